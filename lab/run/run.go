// Package run plays a scenario with real processes.
//
// A run has four roles: placement, store, puller and consumer. One machine may
// play all of them, or a share of one. Each role reads the same timeline and
// plays its own part of it against the store's clock. Roles exchange only data,
// through a board, and the placement role judges the evidence that they post.
package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/shaper"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// The roles.
const (
	Placement = "placement"
	Store     = "store"
	Puller    = "puller"
	Consumer  = "consumer"
)

// Roles lists them all.
var Roles = []string{Placement, Store, Puller, Consumer}

// Options says how to run a scenario.
type Options struct {
	// LabBin and PullerBin are the paths of fairfeed-lab and fairfeed.
	LabBin, PullerBin string
	judge.Selection
	// Keep, if set, is a directory in which the logs outlast the run.
	Keep       string
	BareReader bool
	// Lean gives each of the lab's own processes one core, so that many small runs can share a machine.
	Lean bool
	// Cores is AutoCores, OwnCores or SharedCores, which is also the default.
	Cores string

	// Role is empty if this machine plays the whole run. Otherwise it is the Index-th Of that role's machines.
	Role      string
	Index, Of int
	// PD is placement's address, and Host this machine's. With no PD, every port is a free one on loopback.
	PD, Host string

	// Hub carries a scenario's links. HubErr, if set, is why there is none.
	Hub    *shaper.Hub
	HubErr error

	// Progress gets a line in each ProgressEvery.
	Progress      io.Writer
	ProgressEvery time.Duration
	// Ready, if set, is told the addresses once this machine's pullers serve.
	Ready func(pd string, pullers []string)
}

// role is one machine's share of one kind of work. Its methods are called in this order.
type role interface {
	// start returns when the role is ready for time 0.
	start(ctx context.Context) error
	// plan adds the role's part of an event, if it has one.
	plan(e scenario.Event)
	// observe measures from time 0 until ctx ends.
	observe(ctx context.Context)
	finish(ctx context.Context, evidence *judge.Evidence) error
}

// machine is what the roles in one process share.
type machine struct {
	Options
	scenario *scenario.Scenario
	events   []scenario.Event
	logDir   string
	dataDir  string
	// ownCores are those of allCores that the lab has to itself, if any.
	allCores, ownCores []int

	ports    *ports
	network  *proxy.Network
	board    board
	schedule schedule
	abort    context.CancelCauseFunc
	cleanups []func()

	// connect sets these.
	store    *control.Client
	clock    *clock.Clock
	workload *workload.Workload

	printing sync.Mutex
}

// Run plays this machine's part. The machine with the placement role gets a
// report, even of a run that was abandoned; the others get only an error.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	ctx, cancel := context.WithTimeoutCause(ctx, s.WallLimit.Duration(), fmt.Errorf("the run passed its wall limit of %g s", s.WallLimit))
	defer cancel()
	m := &machine{Options: options, scenario: s, events: s.Occurrences(), abort: abort, network: proxy.NewNetwork()}
	m.network.NodeTimeout = s.Store.StreamTimeout.Duration()
	m.onClose(m.network.Close)
	evidence, err := m.play(ctx)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", err, context.Cause(ctx))
	}
	cancel()
	for _, cleanup := range slices.Backward(m.cleanups) {
		cleanup()
	}
	switch {
	case !m.plays(Placement):
		return nil, err
	case err != nil:
		return judge.Abandoned(s, evidence.Cores, options.Selection, err), err
	}
	return judge.Run(s, evidence, options.Selection), nil
}

func (m *machine) play(ctx context.Context) (evidence judge.Evidence, err error) {
	if err := m.prepare(); err != nil {
		return evidence, fmt.Errorf("preparing: %w", err)
	}
	stopWatching := m.watchCores(ctx)
	defer func() {
		if err != nil {
			cores, _ := stopWatching()
			evidence.Cores = []judge.Cores{cores}
		}
	}()
	all := map[string]role{Placement: &placementRole{machine: m}, Store: &storeRole{machine: m}, Puller: &pullerRole{machine: m}, Consumer: &consumerRole{machine: m}}
	// Placement waits for the nodes as it starts, so they go first.
	roles := slices.DeleteFunc([]string{Store, Placement, Puller, Consumer}, func(name string) bool { return !m.plays(name) })
	for _, name := range roles {
		if err := all[name].start(ctx); err != nil {
			return evidence, fmt.Errorf("starting the %s role: %w", name, err)
		}
	}
	if err := m.awaitZero(ctx); err != nil {
		return evidence, fmt.Errorf("waiting for the standing subscriptions to go live: %w", err)
	}

	crossedBefore := m.crossings(judge.Crossings{})
	timeline, stop := context.WithCancel(ctx)
	var playing sync.WaitGroup
	for _, e := range m.events {
		m.planCut(e)
		for _, name := range roles {
			all[name].plan(e)
		}
	}
	playing.Go(func() { m.playSchedule(timeline) })
	for _, name := range roles {
		playing.Go(func() { all[name].observe(timeline) })
	}
	_, err = gather[bool](ctx, m, topicDrained, Consumer)
	stop()
	playing.Wait()
	if err != nil {
		return evidence, fmt.Errorf("playing the timeline: %w", err)
	}
	cores, err := stopWatching()
	if err != nil {
		return evidence, fmt.Errorf("taking back the pullers' cores: %w", err)
	}
	evidence.Cores, evidence.Crossings = []judge.Cores{cores}, m.crossings(crossedBefore)

	for _, name := range roles {
		if err := all[name].finish(ctx, &evidence); err != nil {
			return evidence, fmt.Errorf("finishing the %s role: %w", name, err)
		}
	}
	if evidence, err = m.share(ctx, evidence); err != nil || !m.plays(Placement) {
		return evidence, err
	}
	commits, err := m.store.Commits(ctx, 0)
	if err != nil {
		return evidence, fmt.Errorf("reading the clients' commits: %w", err)
	}
	for _, c := range commits {
		if c.CommitTS > m.workload.Zero() {
			evidence.Store.ChangeBytes += int64(len(c.Key) + len(c.Value))
		}
	}
	evidence.Store.FollowedChanges = newFollowed(m.workload.Zero(), evidence.Traces).countChanges(m.workload, commits)
	return evidence, nil
}

func (m *machine) plays(role string) bool { return m.Role == "" || m.Role == role }

// onClose adds a clean-up. They run in reverse, however the run ends.
func (m *machine) onClose(cleanup func()) { m.cleanups = append(m.cleanups, cleanup) }

func (m *machine) printf(format string, args ...any) {
	m.printing.Lock()
	defer m.printing.Unlock()
	_, _ = fmt.Fprintf(m.Progress, format+"\n", args...)
}

// prepare makes the directories, the plan of ports and the board.
func (m *machine) prepare() (err error) {
	if err := m.refuseUnsupported(); err != nil {
		return err
	}
	if err := m.divideCores(); err != nil {
		return err
	}
	if m.Hub != nil {
		m.Host = shaper.HubHost
	}
	if m.Keep == "" {
		m.dataDir, err = os.MkdirTemp("", "fairfeed-lab-")
		m.logDir = m.dataDir
	} else {
		// The name is fixed so that a role that lost power finds its disks again.
		m.logDir, m.dataDir = m.Keep, filepath.Join(m.Keep, fmt.Sprintf("fairfeed-lab-data-%s%d", m.Role, m.Index))
		err = os.MkdirAll(m.dataDir, 0o700)
	}
	if err != nil {
		return err
	}
	m.onClose(func() { _ = os.RemoveAll(m.dataDir) })
	if m.ports, err = newPorts(m.PD, m.Host, m.scenario.MaxPullers()); err != nil {
		return err
	}
	m.onClose(m.ports.release)
	if m.PD, err = m.ports.placement(0); err != nil {
		return err
	}
	if m.plays(Placement) {
		// Otherwise this run's nodes and pullers would join another's store.
		if err := vacant(m.PD); err != nil {
			return err
		}
	}
	if m.Role == "" {
		m.board = &memoryBoard{}
		return nil
	}
	shared, err := newEtcdBoard(m.PD)
	if err == nil {
		m.board = shared
		m.onClose(shared.close)
	}
	return err
}

// connect waits until the store is ready, and learns its clock and its truth.
func (m *machine) connect(ctx context.Context) (err error) {
	if m.store != nil {
		return nil
	}
	if m.store, err = control.Dial(m.PD); err != nil {
		return err
	}
	m.onClose(func() { _ = m.store.Close() })
	err = clock.Until(ctx, func() bool {
		status, err := m.store.Status(ctx)
		return err == nil && (status.Ready || status.Zero != 0)
	})
	if err != nil {
		return fmt.Errorf("the store at %s did not become ready", m.PD)
	}
	m.clock, err = clock.Synchronize(func() (uint64, error) {
		status, err := m.store.Status(ctx)
		return status.Now, err
	})
	if err != nil {
		return err
	}
	m.workload, err = m.store.Workload(ctx, m.scenario)
	return err
}

// awaitZero has placement choose time 0 once every consumer machine is live.
func (m *machine) awaitZero(ctx context.Context) error {
	if err := m.connect(ctx); err != nil {
		return err
	}
	m.schedule.rejoined = m.workload.Zero() != 0
	if m.plays(Placement) {
		if _, err := gather[bool](ctx, m, topicLive, Consumer); err != nil {
			return err
		}
		if _, err := m.store.Start(ctx); err != nil {
			return err
		}
	}
	err := clock.Until(ctx, func() bool {
		if status, err := m.store.Status(ctx); err == nil {
			m.workload.SetZero(status.Zero)
		}
		return m.workload.Zero() != 0
	})
	if err == nil {
		m.sleepUntil(ctx, 0)
	}
	return err
}

// since returns the seconds from time 0 to a timestamp.
func (m *machine) since(ts uint64) float64 { return clock.Seconds(m.workload.Zero(), ts) }

// now returns the seconds since time 0.
func (m *machine) now() float64 { return m.since(m.clock.Now()) }

// timestamp returns that of a time on the timeline.
func (m *machine) timestamp(at scenario.Seconds) uint64 { return clock.Add(m.workload.Zero(), at) }

// sleepUntil returns false if ctx ends first.
func (m *machine) sleepUntil(ctx context.Context, at scenario.Seconds) bool {
	return clock.Sleep(ctx, time.Until(m.clock.Time(m.timestamp(at))))
}

// lastCommit is a time after which nothing commits.
func (m *machine) lastCommit() uint64 {
	last := m.timestamp(m.scenario.Duration)
	for _, run := range m.workload.Runs() {
		if run.Commits() {
			last = max(last, run.EndTS)
		}
	}
	return last
}

// share posts this machine's evidence, or on the placement machine collects everyone's.
func (m *machine) share(ctx context.Context, evidence judge.Evidence) (judge.Evidence, error) {
	if m.Role == "" {
		return evidence, nil
	}
	if m.Role != Placement {
		return evidence, post(ctx, m, topicEvidence, m.Role, evidence)
	}
	for _, role := range []string{Consumer, Store, Puller} {
		shares, err := m.gatherEvidence(ctx, role)
		if err != nil {
			return evidence, fmt.Errorf("gathering the %s machines' evidence: %w", role, err)
		}
		for _, share := range shares {
			evidence.Add(share)
		}
	}
	// The last poster has yet to hear that its post arrived.
	clock.Sleep(ctx, time.Second)
	return evidence, nil
}

// gatherEvidence waits only so long for pullers' machines, which may be gone for good.
func (m *machine) gatherEvidence(ctx context.Context, role string) ([]judge.Evidence, error) {
	if role != Puller {
		return gather[judge.Evidence](ctx, m, topicEvidence, role)
	}
	patience, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	shares, err := gather[judge.Evidence](patience, m, topicEvidence, role)
	if errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err()
	}
	return shares, err
}
