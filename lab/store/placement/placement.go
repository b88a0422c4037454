// Package placement is the stand-in for PD. It serves routes, timestamps, GC
// holds and etcd; it moves leaders and notices dead nodes; it decides client
// writes and keeps them on disk; and it gathers the store's record.
//
// Every lasting change of state is an entry that is journaled and then
// applied, so a restart replays the journal through the same code.
package placement

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/keyspacepb"
	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

type server struct {
	scenario  *scenario.Scenario
	config    *scenario.Store
	workload  *workload.Workload
	endpoints *listen.Endpoints
	etcd      *etcd
	oracle    *oracle
	routes    *routes
	initial   *topology.Table // never changes
	// fail stops the process, which cannot go on without its disk.
	fail  context.CancelCauseFunc
	alive context.Context

	// mu guards the rest, and orders what is sent to nodes.
	mu      sync.Mutex
	journal *journal
	random  *rand.Rand
	shards  *topology.Table
	lastID  uint64
	term    uint64
	members []*member
	// frozen lists the members that have gone quiet without closing their link. It is replaced, never changed.
	frozen  []topology.Node
	data    mvcc.Store
	commits []control.Commit
	gc      collector
	record  *record
	// woken says when each shard's follower was first asked for it since its leader was last heard.
	woken map[uint64]uint64
	// flashbacks says when each shard's last one ends.
	flashbacks map[uint64]uint64
}

// entry is one lasting change. The field that is set says which.
type entry struct {
	Header    *header
	Zero      uint64
	SafePoint uint64
	Allocated uint64
	Hold      *hold
	Member    *membership
	Reshape   *reshape
	Writes    []mvcc.Write
	Cleared   []mvcc.Stretch
	Report    *report
	Gauges    *gauges
}

// header is the first entry of a store.
type header struct {
	Origin uint64
	// Shape identifies the scenario, without which the other entries mean nothing.
	Shape string
}

// Run serves until ctx ends, and then returns nil.
func Run(parent context.Context, config store.Config) error {
	endpoints, err := listen.Open(config.Endpoints, 0)
	if err != nil {
		return err
	}
	defer endpoints.Close()
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	s := &server{scenario: config.Scenario, config: &config.Scenario.Store, endpoints: endpoints, oracle: newOracle(config.ClockOffset), fail: fail, alive: ctx}

	s.etcd, err = startEtcd(ctx, filepath.Join(config.Dir, "etcd"), endpoints.Addresses[0], &s.config.Quirks)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer s.etcd.close()
	if err := s.recover(filepath.Join(config.Dir, "journal")); err != nil {
		return fmt.Errorf("read the store in %s: %w", config.Dir, err)
	}
	defer s.journal.close()
	grpcServer, api := s.etcd.newServer(endpoints, len(s.members)), &pd{server: s}
	pdpb.RegisterPDServer(grpcServer, api)
	keyspacepb.RegisterKeyspaceServer(grpcServer, &keyspaces{pd: api})
	meta_storagepb.RegisterMetaStorageServer(grpcServer, &metaStorage{server: s})
	grpcServer.RegisterService(s.controlService(), nil)

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return endpoints.Serve(running, grpcServer, api.web()) })
	group.Go(func() error { s.watch(running); return nil })
	if config.Ready != nil {
		config.Ready(endpoints.Addresses)
	}
	if err := group.Wait(); err != nil || parent.Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

// recover replays the journal, or begins a new store.
func (s *server) recover(dir string) (err error) {
	shape := fmt.Sprintf("seed %d, %d nodes, %d shards", s.scenario.Seed, s.config.Nodes, s.config.Shards)
	s.journal, err = openJournal(dir, func(e *entry) error {
		if e.Header != nil && e.Header.Shape != shape {
			return fmt.Errorf("it has %s, but the scenario has %s", e.Header.Shape, shape)
		}
		s.applyLocked(e)
		return nil
	})
	if err != nil {
		return err
	}
	if s.workload == nil {
		s.commitLocked(&entry{Header: &header{Origin: s.oracle.next(1), Shape: shape}})
	}
	s.random = rand.New(rand.NewPCG(s.scenario.Seed, s.term))
	s.routes, s.woken, s.flashbacks = &routes{table: s.shards.Clone()}, map[uint64]uint64{}, map[uint64]uint64{}
	s.collectLocked()
	return nil
}

// commitLocked makes a change that survives a kill of the process.
func (s *server) commitLocked(e *entry) {
	if err := s.journal.append(e); err != nil {
		s.fail(fmt.Errorf("write the journal: %w", err))
	}
	s.applyLocked(e)
}

func (s *server) applyLocked(e *entry) {
	switch {
	case e.Header != nil:
		s.beginLocked(e.Header.Origin)
	case e.Zero != 0:
		s.workload.SetZero(e.Zero)
	case e.SafePoint != 0:
		s.gc.safePoint.Store(e.SafePoint)
	case e.Allocated != 0:
		s.lastID = e.Allocated
	case e.Hold != nil:
		s.gc.set(e.Hold)
	case e.Member != nil:
		s.members[e.Member.Node].membership = *e.Member
	case e.Reshape != nil:
		s.applyReshapeLocked(e.Reshape)
	case e.Gauges != nil:
		s.record.measured(e.Gauges)
	case e.Report != nil:
		s.members[e.Report.Node].noteReport(e.Report)
		s.record.add(e.Report, s.shards)
	}
	for _, w := range e.Writes {
		s.data.Apply(w)
		if w.Changes() && w.Bypass == 0 {
			s.commits = append(s.commits, commitOf(w))
		}
	}
	for _, stretch := range e.Cleared {
		s.data.Cleared = s.data.Cleared.With(stretch)
	}
}

func (s *server) beginLocked(origin uint64) {
	s.workload = workload.New(s.scenario, origin)
	s.initial = topology.NewTable(s.config, s.workload.Layout)
	s.shards = s.initial.Clone()
	s.lastID = topology.FirstID + uint64(s.config.Shards) - 1
	for key, value := range s.workload.Stored() {
		s.data.Apply(ingested([]byte(key), value, s.workload.BaseTS()))
	}
	s.gc.holds = map[string]*hold{}
	s.record = newRecord(origin, s.config.Nodes)
	for i := range s.config.Nodes {
		s.members = append(s.members, &member{membership: membership{Hello: link.Hello{Node: topology.Node(i)}}})
	}
	for shard := range s.shards.Over(workload.Span{Hi: s.workload.End()}) {
		s.members[shard.Leader].starts = append(s.members[shard.Leader].starts, shard.Span.Lo)
	}
}

// watch does what is due to the passing of time.
func (s *server) watch(ctx context.Context) {
	const period, collectEvery = 10 * time.Millisecond, 10
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var last uint64
	for turn := 0; ; turn++ {
		s.mu.Lock()
		now := s.oracle.now()
		// Nodes cannot be blamed for the time that this process was down or paused.
		if now-last > workload.Ticks(3*link.MaxBeatGap) {
			for _, m := range s.members {
				m.lastSeen = now
			}
		}
		last = now
		s.noteFrozenLocked(now)
		s.failOverLocked(now)
		if turn%collectEvery == 0 {
			s.collectLocked()
			s.measureLocked()
		}
		s.mu.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
