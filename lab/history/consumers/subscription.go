package consumers

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// subscription is an operator who creates one subscription and then keeps interfering with it.
type subscription struct {
	fleet *Fleet
	// index picks the kind of its keys, start and consumers.
	index int
	name  string
	// extra is the workload that added it, if any.
	extra   extras.Name
	hasSink bool
	random  *rand.Rand
	// sharer says that it starts a snapshot with others before each interference, which then strikes in mid-scan.
	sharer bool
	// bands are the keys that the edits extra adds and removes.
	bands bands
	// byName says that it follows TiDB's tables. It then has rules in place of keys.
	byName bool
	rules  []string
	// absent has a bit for each part whose consumers open no stream for now.
	absent atomic.Uint32
	// owesCopy says that it has yet to take the changelog's step, and say whose rows its copy holds.
	owesCopy bool
	// copyUnsaid says that it will not, until a refusal asks. copyAsked is set when that of a stream has.
	copyUnsaid bool
	copyAsked  atomic.Bool
	// lost is the last generation whose history a consumer found gone.
	lost atomic.Pointer[record.Generation]
	// calm is set while nothing more will be done to it.
	calm atomic.Bool
	// gaveUp says that its operator has failed the run, which need not wait for it any more.
	gaveUp atomic.Bool
	// backedUp is its state in the backup of etcd, and lastSaved that just before the loss. Each is nil if it did not exist.
	backedUp, lastSaved *saved
	// unrecovered ends its operator.
	unrecovered error

	// mu guards these, and the slices in the generations. Only the operator adds generations and consumers.
	mu          sync.Mutex
	generations []*record.Generation
	consumers   []*consumer
	positions   map[partInEpoch][]byte
}

func (s *subscription) operate(ctx, faults context.Context, delay time.Duration) error {
	chance.Sleep(faults, delay)
	err := s.fleet.act(func() error { return s.create(ctx, faults) })
	for due := record.Now(); err == nil && chance.Sleep(ctx, 100*time.Millisecond); {
		err = s.fleet.act(func() (err error) {
			switch {
			case s.unrecovered != nil:
				err = s.unrecovered
			case s.owesCopy && s.fleet.isUpgraded(), s.copyAsked.Swap(false):
				err = s.sayCopy(ctx)
			case s.lost.Load() == s.current():
				err = s.seek(ctx, start{snapshot: true, rolling: s.current().Rolling})
			case faults.Err() != nil:
				s.calm.Store(true)
			case record.Now() > due || s.extra == extras.Behind:
				err = s.interfere(ctx, faults)
				due = record.Now() + chance.Between(s.random, 500*time.Millisecond, 8*time.Second)
			}
			return err
		})
	}
	return err
}

func (s *subscription) interfere(ctx, faults context.Context) error {
	if s.extra == extras.Behind {
		return s.operateBehind(ctx, faults)
	}
	if s.sharer {
		if err := s.scanOnTheBeat(ctx, faults); err != nil || faults.Err() != nil {
			return err
		}
	}
	if s.extra != "" && s.random.IntN(3) > 0 {
		return specialties[s.extra](s, ctx, faults)
	}
	c, length := chance.Pick(s.random, s.active()...), chance.Between(s.random, 0, 6*time.Second)
	switch n := s.random.IntN(16); {
	case n < 7:
		s.crash(c)
	case n < 10:
		c.note("stall consumer")
		c.stall.Store(int64(length))
		chance.Sleep(ctx, length)
	case n < 13 && c.habit != peeker && c.habit != restorer: // a successor would not know that the copy had gone back
		s.takeOver(ctx, c)
	case n == 13 || n == 14:
		c.note("pause subscription")
		if err := s.setPaused(ctx, true); err != nil {
			return err
		}
		chance.Sleep(faults, length)
		return s.setPaused(ctx, false)
	case n == 15:
		return s.seek(ctx, s.drawStart(s.random.IntN(4)))
	}
	return nil
}

func (s *subscription) crash(c *consumer) {
	if crash := c.crash.Load(); crash != nil {
		c.note("crash consumer")
		(*crash)()
	}
}

func (s *subscription) takeOver(ctx context.Context, c *consumer) {
	c.note("take over")
	c.retire()
	s.startConsumer(ctx, c.part, chance.Pick(s.random, s.vias()...), c.habit)
}

// vias leaves plain gRPC out of slow takeovers, since only the Go client withholds rows that it has received.
func (s *subscription) vias() []record.Via {
	switch s.extra {
	case extras.Takeovers:
		return []record.Via{record.Direct, record.Gateway}
	case extras.Batches:
		return []record.Via{record.Batched}
	}
	if !s.fleet.isUpgraded() {
		return []record.Via{record.GRPC}
	}
	return []record.Via{record.Direct, record.Gateway, record.GRPC}
}

// supersede retires the consumers of the current generation, which is about to end.
func (s *subscription) supersede() *record.Generation {
	for _, c := range s.active() {
		c.retire()
	}
	s.current().Superseded = record.Now()
	return s.current()
}

func (s *subscription) current() *record.Generation { return s.generations[len(s.generations)-1] }

func (s *subscription) active() []*consumer {
	return slices.DeleteFunc(slices.Clone(s.consumers), func(c *consumer) bool { return c.retired.Load() })
}

func (s *subscription) addGeneration(g *record.Generation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g.Tables, g.CopyUnsaid, s.generations = s.rules, s.copyUnsaid, append(s.generations, g)
}

// begin starts a generation's consumers. Nine subscriptions cover every way of reading with every habit.
func (s *subscription) begin(ctx context.Context, g *record.Generation) {
	s.addGeneration(g)
	turn, vias, habits := s.index+int(s.fleet.Seed%9), s.vias(), []habit{keeper, truster, amnesiac}
	if s.extra != "" {
		turn = s.random.IntN(9)
	}
	switch s.extra {
	case extras.Takeovers, extras.Imports:
		habits = []habit{keeper, truster} // both need acknowledged positions to start from
	case extras.Flapping:
		habits = []habit{flapper}
	case extras.Backups:
		habits = []habit{restorer}
	case extras.Batches:
		habits = []habit{hoarder}
	}
	for part := range g.Parts {
		s.startConsumer(ctx, part, vias[(turn+part)%len(vias)], habits[turn/3%len(habits)])
	}
	if s.random.IntN(4) == 0 {
		s.startConsumer(ctx, 0, chance.Pick(s.random, vias...), peeker)
	}
}

func (s *subscription) startConsumer(ctx context.Context, part int, via record.Via, habit habit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &consumer{subscription: s, generation: s.current(), id: len(s.consumers), part: part, via: via, habit: habit}
	c.random = chance.New(s.fleet.Seed, fmt.Sprint(s.name, " consumer ", c.id))
	isFirst := !slices.ContainsFunc(s.consumers, func(o *consumer) bool { return o.generation == c.generation && o.part == part })
	if isFirst && habit == keeper {
		c.stored = s.inheritance(part)
		c.latest = c.stored
	}
	ctx, c.stop = context.WithCancelCause(ctx)
	s.consumers = append(s.consumers, c)
	s.fleet.running.Go(func() { c.run(ctx) })
}

// progress returns its consumers' lowest watermark, and whether a replaced one is still reading.
func (s *subscription) progress() (lowest uint64, lingering bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.active()) == 0 {
		return 0, false
	}
	lowest = math.MaxUint64
	for _, c := range s.consumers {
		if !c.retired.Load() || !c.exited.Load() && c.mayOutliveImport() {
			lowest = min(lowest, c.watermark.Load())
		} else if !c.exited.Load() {
			lingering = true
		}
	}
	return lowest, lingering
}
