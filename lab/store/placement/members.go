package placement

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// membership is the part of a member that is journaled.
type membership struct {
	link.Hello // Incarnation is 0 until the node first joins
	// Down is set from the node's failover until it joins again.
	Down bool
	// Draining keeps new leaders away.
	Draining bool
	// Lent holds the first rows of the shards that it has handed off and will take back.
	Lent          []workload.Row
	IsolatedUntil uint64
	LastReport    uint64
}

// member is a node, as placement sees it.
type member struct {
	membership
	// starts holds the first row of every shard that it leads, and of some that it once led.
	starts        []workload.Row
	registrations int
	lastSeen      uint64
	frozen        bool
	session       *session // nil while it has no link
}

// session is one link to a node.
type session struct {
	updates chan *link.Update
	end     context.CancelFunc
	began   uint64
	// synced is set by the first beat, which a node sends once it has its shards.
	synced bool
}

// maxUnsentUpdates is how far a node may fall behind before its link is reset.
const maxUnsentUpdates = 4096

// send does nothing for a node with no link, since its next link begins with all it needs.
func (m *member) send(u *link.Update) {
	if m.session == nil {
		return
	}
	select {
	case m.session.updates <- u:
	default:
		m.hangUp()
	}
}

func (m *member) hangUp() {
	if m.session != nil {
		m.session.end()
		m.session = nil
	}
}

func (m *member) noteReport(r *report) { m.LastReport, m.registrations = r.Number, r.Registrations }

// available reports whether the node may be given leaders.
func (m *member) available() bool { return m.session != nil && !m.Draining }

// amendLocked journals a change to a node's membership.
func (s *server) amendLocked(m *member, change func(*membership)) {
	changed := m.membership
	change(&changed)
	s.commitLocked(&entry{Member: &changed})
}

// ledByLocked returns a node's shards in key order.
func (s *server) ledByLocked(m *member) (shards []topology.Shard) {
	shards = make([]topology.Shard, 0, len(m.starts))
	slices.Sort(m.starts)
	m.starts = slices.DeleteFunc(slices.Compact(m.starts), func(start workload.Row) bool {
		shard, ok := s.shards.StartingAt(start)
		led := ok && shard.Leader == m.Node
		if led {
			shards = append(shards, shard)
		}
		return !led
	})
	return shards
}

// grantLocked adds a shard and its client data to an update.
func (s *server) grantLocked(u *link.Update, shard topology.Shard) {
	u.Grants = append(u.Grants, shard)
	if s.data.Len() > 0 {
		u.Entries = slices.AppendSeq(u.Entries, s.data.Entries(s.workload.Bounds(shard.Span)))
	}
	for _, run := range s.workload.Runs() {
		if run.Abandoned() {
			lo, hi := run.Over(shard.Span)
			cleared, _ := s.data.Cleared.Split(mvcc.Stretch{Run: run.Number, Lo: lo, Hi: hi})
			u.Cleared = append(u.Cleared, cleared...)
		}
	}
}

func (s *server) serveLink(_ any, stream grpc.ServerStream) error {
	conn := link.NewConn[link.Update, link.Request](stream)
	first, err := conn.Receive()
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(stream.Context())
	defer end()
	current := &session{updates: make(chan *link.Update, maxUnsentUpdates), end: end, began: s.oracle.now()}
	m, err := s.join(first.Hello, current)
	if err != nil {
		return err
	}
	// Only returning from the handler unblocks these two, so it cannot wait for them.
	go func() {
		defer end()
		for {
			request, err := conn.Receive()
			if err != nil {
				return
			}
			s.handle(m, current, request)
		}
	}()
	go func() {
		defer end()
		for {
			select {
			case <-ctx.Done():
				return
			case u := <-current.updates:
				if conn.Send(u) != nil {
					return
				}
			}
		}
	}()
	<-ctx.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.session == current {
		m.frozen = false
		m.hangUp()
	}
	return nil
}

func (s *server) join(hello *link.Hello, current *session) (*member, error) {
	if hello == nil || hello.Node < 0 || int(hello.Node) >= len(s.members) || len(hello.Addresses) != len(s.endpoints.Addresses) {
		return nil, status.Errorf(codes.InvalidArgument, "a node needs a number below %d, and %d endpoints", len(s.members), len(s.endpoints.Addresses))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m, now := s.members[hello.Node], s.oracle.now()
	if now < m.IsolatedUntil {
		return nil, status.Error(codes.Unavailable, "the node is isolated")
	}
	m.hangUp()
	restarted := m.Incarnation != hello.Incarnation
	if restarted && m.Incarnation != 0 && !m.Down {
		// It is back before it was missed, but leads nothing all the same.
		s.deposeLocked(m, max(now, s.failoverAt(m)))
	}
	s.amendLocked(m, func(m *membership) {
		m.Hello, m.Down = *hello, false
		if restarted {
			m.LastReport = 0
		}
	})
	m.session, m.lastSeen, m.frozen = current, now, false
	u := &link.Update{Origin: s.workload.Origin(), Zero: s.workload.Zero()}
	led := s.ledByLocked(m)
	u.Grants = make([]topology.Shard, 0, len(led))
	for _, shard := range led {
		s.grantLocked(u, shard)
	}
	u.Tick = s.tickLocked()
	m.send(u)
	s.adoptStrandedLocked(now)
	return m, nil
}

func (s *server) tickLocked() *link.Tick {
	return &link.Tick{TS: s.oracle.next(1), SafePoint: s.gc.safePoint.Load(), Leaderless: s.etcd.full.Load(), Frozen: s.frozen}
}

func (s *server) handle(m *member, from *session, r *link.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case m.session != from:
	case r.Command != nil:
		s.executeLocked(m, r.Command)
	case r.Beat != nil:
		tick := s.tickLocked()
		m.lastSeen, m.frozen, from.synced = tick.TS, false, true
		s.wakeLocked(m, r.Beat.Asked)
		if r.Beat.Report != nil && r.Beat.Number > m.LastReport {
			s.commitLocked(&entry{Report: &report{Node: m.Node, Number: r.Beat.Number, Report: *r.Beat.Report}})
		}
		// The answer lets the node forget its report, so it comes after the journal.
		m.send(&link.Update{Zero: s.workload.Zero(), Tick: tick})
	}
}

// noteFrozenLocked tells a node that has stopped from one that has died, whose peers are refused at once.
func (s *server) noteFrozenLocked(now uint64) {
	if s.config.LeaderCheckTimeout == 0 {
		return
	}
	s.frozen = nil
	for _, m := range s.members {
		// Only a word from the node thaws it, though a pause of placement also moves lastSeen.
		if m.session != nil && now > m.lastSeen+workload.Ticks(2*link.MaxBeatGap) {
			m.frozen = true
		}
		if m.frozen {
			s.frozen = append(s.frozen, m.Node)
		}
	}
}

// failoverAt assumes that a quiet node died halfway to its next beat.
func (s *server) failoverAt(m *member) uint64 {
	return m.lastSeen + workload.Ticks(max(s.config.Failover.Duration()+link.MaxBeatGap/2, 4*link.MaxBeatGap))
}

func (s *server) failOverLocked(now uint64) {
	for _, m := range s.members {
		if m.Incarnation != 0 && !m.Down && now > s.failoverAt(m) {
			m.hangUp()
			s.amendLocked(m, func(m *membership) { m.Down = true })
			s.deposeLocked(m, now)
		}
	}
	if s.config.Hibernation > 0 {
		s.adoptStrandedLocked(now)
	}
}

// adoptStrandedLocked finds leaders for shards whose whole group was down, or that were hibernating.
func (s *server) adoptStrandedLocked(now uint64) {
	for _, m := range s.members {
		if m.Down && len(m.starts) > 0 {
			s.deposeLocked(m, now)
		}
	}
}
