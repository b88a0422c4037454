package slots

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// horizon bounds a task's times, so that arithmetic on them cannot overflow.
const horizon = 100 * 365 * 24 * time.Hour

var errSilent = errors.New("it is silent, or its answers are late")

// Config describes a Broker.
type Config struct {
	// Self is this puller's address, as it appears among the members.
	Self string
	// Cap is the number of slots per storage node, as in SetCap.
	Cap int
	// Dial returns a connection to another puller. It must not block.
	Dial func(addr string) grpc.ClientConnInterface
	// Probe returns once a storage node has answered this puller, or refused it.
	// If it is nil, nodes are taken to answer.
	Probe func(ctx context.Context, node uint64)
	// ReadThreads returns the size of a storage node's read pool. If it is nil, pages may take every slot.
	ReadThreads func(ctx context.Context, node uint64) (uint32, error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Broker finds slots for this puller's tasks, and lends those of the nodes homed
// here. It is safe for concurrent use.
type Broker struct {
	dial         func(addr string) grpc.ClientConnInterface
	probe        func(ctx context.Context, node uint64)
	readThreads  func(ctx context.Context, node uint64) (uint32, error)
	logger       *slog.Logger
	origin       time.Time
	borrower     *borrower
	lender       *lender
	metrics      *metrics
	violationLog rate.Sometimes

	members        atomic.Pointer[roll]
	membersChanged wait.Signal
	unanswered     atomic.Pointer[[]uint64]
	others         atomic.Pointer[others]
	// knownRates has the lower of the last two feed rates of each node.
	knownRates atomic.Pointer[map[uint64]uint64]
}

// New returns a broker. It starts nothing before Run, and only registrations
// before SetMembers.
func New(cfg Config) *Broker {
	b := &Broker{
		dial:           cfg.Dial,
		probe:          cfg.Probe,
		readThreads:    cfg.ReadThreads,
		logger:         cmp.Or(cfg.Logger, slog.Default()),
		origin:         time.Now(),
		violationLog:   rate.Sometimes{Interval: time.Minute},
		lender:         newLender(cfg.Self),
		membersChanged: wait.NewSignal(),
	}
	b.unanswered.Store(new([]uint64))
	b.others.Store(new(others))
	b.knownRates.Store(new(map[uint64]uint64))
	b.lender.sparesThreads = cfg.ReadThreads != nil
	b.borrower = newBorrower(cfg.Self, b.now)
	b.SetCap(cfg.Cap)
	b.metrics = newMetrics(b, cfg.Metrics)
	return b
}

// Register serves slots to the other pullers.
func (b *Broker) Register(server grpc.ServiceRegistrar) {
	peerv1.RegisterSlotsServer(server, service{broker: b})
}

// SetCap changes the number of slots, at least one, of each node homed here.
// Running tasks are not interrupted.
func (b *Broker) SetCap(slots int) { b.lender.setCap(max(1, slots), b.now()) }

// Cap returns the number of slots per node.
func (b *Broker) Cap() int {
	b.lender.mu.Lock()
	defer b.lender.mu.Unlock()
	return b.lender.cap
}

// Unanswered lists the nodes that did not answer this puller at the last heartbeat. Its
// tasks there wait until they do. The caller must not change the list.
func (b *Broker) Unanswered() []uint64 { return *b.unanswered.Load() }

// roll is the members, and those of them that stand aside.
type roll struct{ all, aside []string }

// SetMembers names every puller that may run tasks, so draining ones too, and those that stand aside. Some member must not.
func (b *Broker) SetMembers(addrs []string, aside ...string) {
	b.members.Store(&roll{slices.Compact(slices.Sorted(slices.Values(addrs))), aside})
	b.membersChanged.Raise()
}

// Submit queues a task. It never blocks and never calls Start itself, so it may
// be called under the caller's mutex or from a Start.
func (b *Broker) Submit(task Task) *Ticket {
	t := &Ticket{start: task.Start, wakes: task.Wakes}
	t.task = queue.Task[*Ticket]{
		Order: queue.Order{Lane: queue.Lane{Class: task.Class, Priority: task.Priority, Owner: task.Owner}, Rank: task.Rank, Due: b.offset(task.Due)},
		Since: b.offset(task.Since),
		Value: t,
	}
	b.borrower.submit(task.Node, t)
	return t
}

// Acquire waits until task has a slot, or ctx ends. It sets the task's Start.
func (b *Broker) Acquire(ctx context.Context, task Task) (*Ticket, error) {
	started := make(chan struct{})
	task.Start = func(*Ticket) { close(started) }
	ticket := b.Submit(task)
	select {
	case <-started:
		return ticket, nil
	case <-ctx.Done():
		ticket.Release()
		return nil, context.Cause(ctx)
	}
}

// SetWire gives a node's queue.Window the round trip to it, how long packets now wait on this puller's own link, and whether answers wait for a processor.
func (b *Broker) SetWire(node uint64, roundTrip, linkQueue time.Duration, saturated bool) {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	if n := b.borrower.nodes[node]; n != nil {
		n.window.SetWire(roundTrip, linkQueue)
		n.window.Saturated = saturated
	}
}

// AllowStandbys sets how many of the standbys' registrations may start until the next call. Their catch-ups pass no gate.
func (b *Broker) AllowStandbys(count int) {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	wereHeld := b.borrower.standbysAllowed == 0
	if b.borrower.standbysAllowed = count; wereHeld == (count == 0) {
		return
	}
	for _, n := range b.borrower.nodes {
		if n.waiting.Len(queue.Standby) > 0 {
			n.touch()
			n.fillWindow()
		}
	}
}

// Run starts tasks and lends slots until ctx ends, and then returns nil. It may
// be called once.
func (b *Broker) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer b.lender.stop()
	defer wg.Wait()
	defer cancel()

	// Leases have a goroutine of their own, so that a slow Start cannot lose one.
	wg.Go(func() { b.keepLeases(ctx) })

	var own *session // nil until the members are known
	ownLink := b.borrower.links[b.borrower.self]
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-b.borrower.wake:
		case <-b.membersChanged:
			members := b.members.Load()
			b.lender.setMembers(members.all, b.now(), members.aside...)
			for _, l := range b.borrower.setMembers(members.all, members.aside...) {
				wg.Go(func() { b.runLink(ctx, l) })
			}
			if own == nil {
				own, _ = b.lender.open(ownLink.addr, ownLink.wake, b.now()) // It is lending, now that it has members.
			}
		}
		if own != nil {
			now := b.now()
			if err := b.lender.receive(own, b.borrower.report(ownLink, now), now); err != nil {
				return fmt.Errorf("borrowing this puller's own slots: %w", err)
			}
			b.borrower.receive(ownLink, b.lender.respond(own, now), now)
		}
		b.startTasks()
	}
}

func (b *Broker) startTasks() {
	now := b.now()
	for _, t := range b.borrower.takeStarting() {
		if !t.released.Load() {
			b.metrics.wait[t.task.Class].Observe(max(0, now-t.task.Since).Seconds())
			t.start(t)
		}
	}
}

func (b *Broker) keepLeases(ctx context.Context) {
	audits := rate.Sometimes{Every: int(time.Second / tick)}
	var probes sync.WaitGroup
	defer probes.Wait()
	for wait.Sleep(ctx, tick) {
		b.others.Store(b.lender.others())
		b.borrower.share(b.others.Load())
		for _, addr := range b.borrower.tick() {
			b.logLost(addr, errSilent)
		}
		for _, addr := range b.lender.tick(b.now()) {
			b.logger.Info("took back the slots of a lost puller", "puller", addr)
		}
		if b.probe != nil {
			due, unanswered := b.borrower.nextProbes()
			b.unanswered.Store(&unanswered)
			for _, node := range due {
				probes.Go(func() {
					b.probe(ctx, node)
					b.borrower.probed(node)
				})
			}
		}
		if b.readThreads != nil {
			for _, node := range b.borrower.nodesToSize() {
				probes.Go(func() { b.sizeNode(ctx, node) })
			}
		}
		audits.Do(b.audit)
	}
}

func (b *Broker) logLost(lender string, cause error) {
	b.logger.Info("borrowing slots elsewhere until a puller answers again", "puller", lender, "error", cause)
}

// now reads the monotonic clock that all of this broker's tasks are timed by.
func (b *Broker) now() time.Duration { return time.Since(b.origin) }

// offset converts a time to that clock. The zero time means now.
func (b *Broker) offset(t time.Time) time.Duration {
	if t.IsZero() {
		return b.now()
	}
	return min(max(t.Sub(b.origin), -horizon), horizon)
}
