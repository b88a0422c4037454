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

// limping is a model cluster whose pullers all claim four cores. Those that have fewer fall behind, and name no shortage.
type limping struct {
	pullers []string
	// cores is what each really has, and usual what each needs at first.
	cores map[string]float64
	usual float64
}

// play checks once a second for five minutes. It returns the recuts, and the longest delay of the last minute.
func (m limping) play() (recuts int, lastDelay time.Duration) {
	work := new(layout.Profile)
	for shard := range shardCount {
		work.AddShards(shardKey(shard), 1)
	}
	plan, s, delays := layout.Cut(work, m.pullers), newStrain(), map[string]time.Duration{}
	cfg := Config{Health: func(addr string) health.Health { return health.Health{Delay: delays[addr]} }}
	p := &pass{roster: layout.Roster{Serving: m.pullers}}
	for second := range 300 {
		reports := survey{}
		for _, addr := range m.pullers {
			need := max(plan.Owned(work)[addr]/work.Total()*m.usual*float64(len(m.pullers)), 1e-9)
			delays[addr] = max(delays[addr]+time.Duration((1-min(m.cores[addr]/need, 5))*float64(time.Second)), 0)
			if second > 240 {
				lastDelay = max(lastDelay, delays[addr])
			}
			use := min(need, m.cores[addr])
			reports[addr] = report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{{Name: string(capacity.CPU), Use: use, LiveUse: use, Limit: 4}}}}
		}
		if len(s.observe(m.pullers, reports, p.delaysOfSlow(cfg))) == 0 {
			continue
		}
		if next := s.relieve(plan, m.pullers, nil, func(layout.Cost) *layout.Profile { return work }); !next.Equal(plan) {
			s.settling, s.givers = strainedChecks, plan.Givers(next)
			plan, recuts = next, recuts+1
		}
	}
	return recuts, lastDelay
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
		random, work, pullers := rand.New(rand.NewPCG(seed, 0)), new(layout.Profile), []string{"a", "b", "c", "d", "e", "f"}
		for shard := range shardCount {
			work.AddShards(shardKey(shard), 1)
		}
		plan, s, cores, owed := layout.Cut(work, pullers), newStrain(), map[string]float64{}, map[string]float64{}
		cfg := Config{Health: func(addr string) health.Health { return health.Health{Saturated: owed[addr] > 0} }}
		p, recuts := &pass{roster: layout.Roster{Serving: pullers}}, 0
		for second := range 300 {
			reports := survey{}
			for _, addr := range pullers {
				if second%5 == 0 {
					cores[addr] = 1.2 + 0.8*random.Float64()
				}
				need := 1.8 * plan.Owned(work)[addr] / work.Total() * float64(len(pullers))
				if owed[addr] = max(owed[addr]+need-cores[addr], 0); owed[addr] > 0 {
					need *= 0.75 // The rest counts as bulk work.
				}
				cpu := &fairfeedv1.Headroom_Resource{Name: string(capacity.CPU), Use: cores[addr], LiveUse: min(need, cores[addr]), Limit: 2}
				if cpu.OverCapacity = cpu.LiveUse == cpu.Use; cpu.OverCapacity {
					cpu.Limit = cpu.Use
				}
				reports[addr] = report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{cpu}}}
			}
			if len(s.observe(pullers, reports, nil)) == 0 {
				continue
			}
			if next := s.relieve(plan, pullers, p.saturated(cfg), func(layout.Cost) *layout.Profile { return work }); !next.Equal(plan) {
				s.settling, s.givers = strainedChecks, plan.Givers(next)
				plan, recuts = next, recuts+1
			}
		}
		if recuts > 3 { // These come before all have fallen behind. By live use alone there are about forty.
			t.Errorf("seed %d: %d recuts", seed, recuts)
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
		s, pullers, check := newStrain(), []string{"a", "b"}, 0
		for ; check < 100; check++ {
			reports := survey{"a": {shards: 1000, live: uint64(c.live(check)), room: new(fairfeedv1.Headroom)}}
			if len(s.observe(pullers, reports, map[string]time.Duration{"a": time.Duration(1+check) * time.Second})) > 0 {
				break
			}
		}
		if check < c.from || check > c.upTo {
			t.Errorf("%s, and was found strained at check %d", name, check)
		}
	}
}
