package merge

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	modelStep = 50 * time.Millisecond
	// Each stream reads one slice of each puller. A fault lasts for faultFor.
	modelPullers, modelStreams = 3, 3
	faultFor                   = 150 * time.Second
	// A sound machine has room for soundPace times its usual load.
	soundPace = 3
)

// machine is a model puller with a second copy of its neighbour's slice.
type machine struct {
	// capacity and path are how many seconds of changes it can read, and send on a leg, in a second. The first is at its usual load.
	capacity, path float64
	// stalls is the chance that a leg stops for stallFor at a step, as when packets are lost.
	stalls   float64
	stallFor time.Duration
	readAt   time.Time
	legs     int
}

// model is a Cluster in which only time passes. Its readers run the real merge.
type model struct {
	mu       sync.Mutex
	random   *rand.Rand
	machines map[string]*machine
	layout   *pullerv1.Layout
	// The store resolves every round, but not past held. consumerPause is what each checkpoint takes.
	round, consumerPause time.Duration
	held                 time.Time
	opened               int
	// blamed has the pullers that a reader has called outrun.
	blamed map[string]bool
	// oneCopy says that no heir is ready.
	oneCopy    bool
	watermarks [modelStreams]uint64
}

func (m *model) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *model) resolved(p *machine) time.Time {
	if !m.held.IsZero() {
		return m.held
	}
	return p.readAt.Truncate(m.round)
}

func (m *model) health(puller string) health.Health {
	return health.Health{Delay: time.Since(m.machines[puller].readAt)}
}

func (m *model) owner(leg *pullerv1.Leg) string {
	return pullerNames[slices.IndexFunc(m.layout.Slices, func(s *fairfeedv1.Slice) bool { return keys.FromProto(s.Range).Contains(string(leg.Span.Start)) })]
}

func (m *model) declines(puller string, leg *pullerv1.Leg) bool {
	return puller != m.owner(leg) && !leg.Insists && m.health(puller).Declines(m.health(m.owner(leg)), false)
}

func (m *model) Layout(context.Context, uint64) (*pullerv1.Layout, error) { return m.layout, nil }

func (m *model) Probe(_ context.Context, puller string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.declines(puller, leg) {
		return nil, errUnavailable
	}
	if leg.Outrun {
		m.blamed[puller] = true
	}
	if m.oneCopy && puller != m.owner(leg) {
		return new(pullerv1.ProbeResponse), nil
	}
	ts, own := tso.FromTime(m.resolved(m.machines[puller])), m.health(puller)
	slow := slices.ContainsFunc(pullerNames[:modelPullers], func(other string) bool { return own.SlowBeside(m.health(other)) })
	ts = tso.Add(ts, time.Duration(m.random.IntN(50))*time.Millisecond) // Two pullers see one round a little differently.
	return &pullerv1.ProbeResponse{ResolvedTs: ts, Abreast: tso.Add(ts, 1250*time.Millisecond) >= leg.ProgressTs, Covers: true, Slow: slow}, nil
}

func (m *model) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) (err error) {
	p, sent, told := m.machines[puller], tso.Time(request.Leg.ProgressTs), request.Leg.ProgressTs
	m.locked(func() { p.legs, m.opened = p.legs+1, m.opened+1 })
	defer m.locked(func() { p.legs-- })
	var buffered time.Duration
	for pause := modelStep; err == nil && wait.Sleep(ctx, pause); {
		message := &pullerv1.ReadResponse{Established: true}
		var backlog bool
		m.locked(func() {
			if pause = modelStep; m.random.Float64() < p.stalls {
				pause = p.stallFor
			}
			sent = sent.Add(time.Duration(p.path * float64(modelStep)))
			if backlog = sent.Before(p.readAt); !backlog {
				sent = p.readAt
			}
			if ts := min(tso.FromTime(sent.Truncate(m.round)), tso.FromTime(m.resolved(p))); ts > told {
				message.ResolvedTs, told = ts, ts
			}
			if m.declines(puller, request.Leg) {
				err = errUnavailable
			}
		})
		began := time.Now()
		if err == nil {
			err = deliver(message)
		}
		if buffered += time.Since(began); backlog && buffered >= modelStep { // the next message is waiting in the socket
			buffered, pause = buffered-modelStep, time.Millisecond
		} else if !backlog {
			buffered = time.Since(began)
		}
	}
	return errUnavailable
}

// outcome is what the streams saw during a fault, and once it had long been over.
type outcome struct {
	lagP99, lastLag time.Duration
	moves, away     int
	blamed          string
}

// play runs the streams through a fault, which may begin at any phase of the store's rounds.
func play(t *testing.T, seed uint64, fault func(m *model, victim *machine)) (o outcome) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0)), machines: map[string]*machine{}, blamed: map[string]bool{}, layout: &pullerv1.Layout{Version: 1}}
		m.round = []time.Duration{200 * time.Millisecond, time.Second}[seed%2]
		for i, name := range pullerNames[:modelPullers] {
			m.machines[name] = &machine{capacity: soundPace, path: soundPace, readAt: time.Now()}
			m.layout.Slices = append(m.layout.Slices, &fairfeedv1.Slice{Range: keyRange(i, i+1).Proto(), Pullers: []string{name, pullerNames[(i+1)%modelPullers]}})
		}
		ctx, cancel := context.WithCancel(t.Context())
		var streams sync.WaitGroup
		defer streams.Wait()
		defer cancel()
		for i := range modelStreams {
			streams.Go(func() { m.stream(ctx, i) })
		}
		m.run(5*time.Second + time.Duration(seed*137%1000)*time.Millisecond)
		m.locked(func() { m.opened = 0; fault(m, m.machines["a"]) })
		lags := m.run(faultFor)
		slices.Sort(lags)
		m.locked(func() {
			o.blamed = strings.Join(slices.Sorted(maps.Keys(m.blamed)), "")
			o.lagP99, o.moves, m.held, m.consumerPause = lags[len(lags)*99/100], m.opened, time.Time{}, 0
			for _, p := range m.machines {
				p.capacity, p.path, p.stalls = soundPace, soundPace, 0
			}
		})
		lags = m.run(5 * time.Minute)
		o.lastLag = lags[len(lags)-1]
		m.locked(func() {
			for _, p := range m.machines {
				o.away += max(p.legs-modelStreams, 0)
			}
		})
	})
	return o
}

func (m *model) stream(ctx context.Context, i int) {
	_ = Run(ctx, Config{ // It ends with ctx, or its watermark stops.
		Plan:    &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: keys.Set{keyRange(0, modelPullers)}.Proto(), ResumeTs: now(), Layout: m.layout, Established: true},
		Cluster: m, Memory: budget.New(plenty),
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			var pause time.Duration
			m.locked(func() {
				m.watermarks[i], pause = max(m.watermarks[i], event.GetCheckpoint().GetWatermark()), m.consumerPause
			})
			wait.Sleep(ctx, pause)
			return nil
		},
	})
}

// run lets the machines read the store, and returns the worst stream's lag at each step. Legs are half of a machine's usual load.
func (m *model) run(period time.Duration) (lags []time.Duration) {
	for range period / modelStep {
		time.Sleep(modelStep)
		m.locked(func() {
			for _, p := range m.machines {
				pace := p.capacity / (0.5 + 0.5*float64(p.legs)/modelStreams)
				p.readAt = p.readAt.Add(min(time.Duration(pace*float64(modelStep)), time.Since(p.readAt)))
			}
			lags = append(lags, time.Since(tso.Time(slices.Min(m.watermarks[:]))))
		})
	}
	return lags
}

func (m *model) between(low, high float64) float64 { return low + (high-low)*m.random.Float64() }

func TestWorkGoesWhereItIsFresherAndComesToRest(t *testing.T) {
	const legs, anyLag = modelPullers * modelStreams, time.Hour
	all := func(slow func(*machine, float64)) func(*model, *machine) {
		return func(m *model, _ *machine) {
			pace := m.between(0.3, 0.9)
			for _, p := range m.machines {
				slow(p, pace)
			}
		}
	}
	for name, c := range map[string]struct {
		fault    func(*model, *machine)
		lagP99   time.Duration
		maxMoves int
		// blamed is the pullers that its readers call outrun, unless it is "?".
		blamed string
	}{
		// A try at the owner and the flight from it are two moves, and the holds allow four in faultFor.
		"a starved puller": {func(m *model, p *machine) { p.capacity = m.between(0.1, 0.95) }, 2500 * time.Millisecond, 8 * modelStreams, "a"},
		"a thin path":      {func(m *model, p *machine) { p.path = m.between(0.1, 0.95) }, 2500 * time.Millisecond, 8 * modelStreams, "a"},
		"lost packets": {
			func(m *model, p *machine) { p.stalls, p.stallFor = m.between(0.02, 0.2), 1400*time.Millisecond }, 2500 * time.Millisecond, 8 * modelStreams, "a",
		},
		"a thin path, and one copy": {func(m *model, p *machine) { p.path, m.oneCopy = m.between(0.1, 0.95), true }, anyLag, 0, "a"},
		"too much load for all":     {all(func(p *machine, pace float64) { p.capacity = pace }), anyLag, 0, ""},
		"an open transaction":       {func(m *model, p *machine) { m.held = m.resolved(p) }, anyLag, 0, ""},
		"a slow consumer":           {func(m *model, _ *machine) { m.consumerPause = 2 * m.round }, anyLag, 0, ""},
		// Nothing but a try tells this from a thin path to one puller.
		"the reader's own thin link": {all(func(p *machine, pace float64) { p.path = pace }), anyLag, 12 * legs, "?"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				o := play(t, seed, c.fault)
				if o.lagP99 > c.lagP99 || o.moves > c.maxMoves || o.lastLag > 1200*time.Millisecond || o.away > 0 || c.blamed != "?" && o.blamed != c.blamed {
					t.Errorf("seed %d: %s", seed, o)
				}
			}
		})
	}
}

func (o outcome) String() string {
	return fmt.Sprintf("lag p99 %v and %d moves, with the blame on %q; afterwards a lag of %v, and %d legs away from their owners", o.lagP99, o.moves, o.blamed, o.lastLag, o.away)
}
