package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

// bench checks once a second, among shards of equal weight. Its hand-overs take a second.
type bench struct {
	relief relief
	state  state
	work   *layout.Profile
	now    time.Time
	recuts int
}

func newBench(pullers ...string) *bench {
	b := &bench{relief: newRelief(defaultTiming.forget), work: new(layout.Profile), now: time.Unix(0, 0)}
	for shard := range shardCount {
		b.work.AddShards(shardKey(shard), 1)
	}
	plan := layout.Cut(b.work, pullers)
	b.state = state{seats: pullers, plan: plan, live: plan}
	return b
}

// load returns what a puller owns, as a multiple of the mean.
func (b *bench) load(addr string) float64 {
	return b.state.plan.Owned(b.work)[addr] / b.work.Total() * float64(len(b.state.seats))
}

func (b *bench) check(reports survey, beats heartbeats) (relieved []string) {
	b.now = b.now.Add(time.Second)
	measure := func(layout.Layout) scale { return func(layout.Cost) *layout.Profile { return b.work } }
	before := b.state.plan
	b.state, relieved = b.relief.decide(check{b.now, layout.Roster{Serving: b.state.seats}, b.state.plan, reports, beats, measure}, b.state)
	b.state.live, b.recuts = before, b.recuts+min(len(relieved), 1)
	return relieved
}

// limping is a model cluster whose pullers all claim four cores. Those that have fewer fall behind, and name no shortage.
type limping struct {
	pullers []string
	// cores is what each really has, and usual what each needs at first.
	cores map[string]float64
	usual float64
}

// play checks once a second for five minutes. It returns the recuts, and the longest delay of the last minute.
func (m limping) play() (recuts int, lastDelay time.Duration) {
	b, beats := newBench(m.pullers...), heartbeats{}
	for second := range 300 {
		reports := survey{}
		for _, addr := range m.pullers {
			need := max(b.load(addr)*m.usual, 1e-9)
			beats[addr] = health.Health{Delay: max(beats[addr].Delay+time.Duration((1-min(m.cores[addr]/need, 5))*float64(time.Second)), 0)}
			if second > 240 {
				lastDelay = max(lastDelay, beats[addr].Delay)
			}
			use := min(need, m.cores[addr])
			reports[addr] = report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{{Name: string(capacity.CPU), Use: use, LiveUse: use, Limit: 4}}}}
		}
		b.check(reports, beats)
	}
	return b.recuts, lastDelay
}

func TestKeysGoByWhatEachPullerCanCarry(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := limping{cores: map[string]float64{}, usual: 0.5 + 1.3*random.Float64()}
		for i := range 3 + random.IntN(6) {
			m.pullers = append(m.pullers, fmt.Sprint("p", i))
			m.cores[m.pullers[i]] = 4
		}
		if recuts, _ := m.play(); recuts > 0 {
			t.Errorf("seed %d: sound pullers had %d recuts", seed, recuts)
		}
		weak := m.pullers[:1+random.IntN(len(m.pullers)/3)]
		for _, addr := range weak {
			m.cores[addr] = m.usual * (0.1 + 0.85*random.Float64())
		}
		if recuts, delay := m.play(); recuts > 3*len(weak) || delay > 0 {
			t.Errorf("seed %d: with the cores %v, %d recuts left a delay of %v", seed, m.cores, recuts, delay)
		}
		for _, addr := range m.pullers {
			m.cores[addr] = m.usual * (0.3 + 0.3*random.Float64())
		}
		if recuts, _ := m.play(); recuts > 0 {
			t.Errorf("seed %d: all were slow, and had %d recuts", seed, recuts)
		}
	}
}

// Each puller's host withholds now more and now less, and together they have too little. Their feeds stay on time,
// since they let some streams fall behind, and whichever is best off for the moment seems to have room.
func TestNothingMovesAmongPullersThatAreFullInTurn(t *testing.T) {
	for seed := range uint64(20) {
		random, pullers := rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c", "d", "e", "f"}
		b, cores, owed, beats := newBench(pullers...), map[string]float64{}, map[string]float64{}, heartbeats{}
		for second := range 300 {
			reports := survey{}
			for _, addr := range pullers {
				if second%5 == 0 {
					cores[addr] = 1.2 + 0.8*random.Float64()
				}
				need := 1.8 * b.load(addr)
				if owed[addr] = max(owed[addr]+need-cores[addr], 0); owed[addr] > 0 {
					need *= 0.75 // The rest counts as bulk work.
				}
				beats[addr] = health.Health{Saturated: owed[addr] > 0}
				cpu := &fairfeedv1.Headroom_Resource{Name: string(capacity.CPU), Use: cores[addr], LiveUse: min(need, cores[addr]), Limit: 2}
				if cpu.OverCapacity = cpu.LiveUse == cpu.Use; cpu.OverCapacity {
					cpu.Limit = cpu.Use
				}
				reports[addr] = report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{cpu}}}
			}
			b.check(reports, beats)
		}
		if b.recuts > 3 { // These come before all have fallen behind. By live use alone there are about forty.
			t.Errorf("seed %d: %d recuts", seed, b.recuts)
		}
	}
}

func TestAPullerIsNotJudgedWhileItTakesUpKeys(t *testing.T) {
	for name, c := range map[string]struct {
		// live is how many of its thousand shards are so at a check.
		live       func(check int) int
		from, upTo int
	}{
		"it fills for 20 s":          {func(check int) int { return min(50*check, 1000) }, 40, 45},
		"it gets no further":         {func(check int) int { return min(50*check, 100) }, 3, 8},
		"it keeps losing some nodes": {func(check int) int { return 1000 - check%5*100 }, 1, 4},
	} {
		b, check := newBench("a", "b"), 0
		for ; check < 100; check++ {
			reports := survey{"a": {shards: 1000, live: uint64(c.live(check)), room: new(fairfeedv1.Headroom)}}
			if len(b.check(reports, heartbeats{"a": {Delay: time.Duration(1+check) * time.Second}})) > 0 {
				break
			}
		}
		if check < c.from || check > c.upTo {
			t.Errorf("%s, and was found strained at check %d", name, check)
		}
	}
}
