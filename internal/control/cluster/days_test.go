package cluster

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

var (
	days     = flag.Uint64("days", 50, "how many days of faults the model of relief plays")
	firstDay = flag.Uint64("first-day", 0, "the seed of the first")
)

// fault is what is wrong with a model puller.
type fault int

const (
	sound fault = iota
	// starved has less of its core than it sees, and throttled knows how much it has.
	starved
	throttled
	thinLink
	// thinPath reads the store on time, and only its readers fall behind.
	thinPath
	cutFromStore
	// cutFromPeers works on, and answers no other puller.
	cutFromPeers
	faultKinds
)

// machine is a model puller with one core. Work is counted in cores.
type machine struct {
	fault fault
	until time.Time
	// carries is how much work it gets through, and delay how many seconds it is behind.
	carries, delay float64
	// shortage counts as health.Board does. following is for how many seconds it has been listed for keys that it is to take.
	shortage, following int
}

// day is a cluster in which the real relief, drift and hand-overs meet random faults and bursts.
type day struct {
	random   *rand.Rand
	now      time.Time
	pullers  []string
	machines map[string]*machine
	// usual is the work of all keys outside bursts, and load what it is now.
	usual, load float64
	burstUntil  time.Time
	samples     []layout.Sample
	work        *layout.Profile

	relief relief
	drift  layout.Drift
	state  state
	even   state
	// changedAt is when a machine or the load last changed, or a penalty ran out. recuts counts relief's since then.
	changedAt time.Time
	recuts    int
	// troubledAt is changedAt, or the last time at which the load did not fit.
	troubledAt time.Time
}

func newDay(seed uint64) *day {
	d := &day{random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(0, 0), machines: map[string]*machine{}, relief: newRelief(defaultTiming.forget)}
	for i := range 2 + d.random.IntN(7) {
		d.pullers = append(d.pullers, fmt.Sprint("p", i))
		d.machines[d.pullers[i]] = &machine{carries: 1}
	}
	for run := range 100 * len(d.pullers) {
		d.samples = append(d.samples, layout.Sample{Start: shardKey(run), Shards: 1, ChangesPerSecond: d.between(100, 1000)})
	}
	d.work = new(layout.Profile).WithLoad(d.samples, layout.Layout{{Pullers: d.pullers}})
	plan := layout.Cut(d.work, d.pullers)
	d.usual = d.between(0.1, 0.55) * float64(len(d.pullers))
	d.load, d.state = d.usual, state{seats: d.pullers, plan: plan, live: plan}
	d.changed()
	return d
}

func (d *day) between(low, high float64) float64 { return low + (high-low)*d.random.Float64() }

// soon returns a time from now, most often within a few minutes.
func (d *day) soon() time.Time {
	longest := []float64{20, 60, 180, 3600}[d.random.IntN(4)]
	return d.now.Add(time.Duration(d.between(1, longest)) * time.Second)
}

func (d *day) changed() { d.changedAt, d.troubledAt, d.recuts = d.now, d.now, 0 }

func (d *day) beginFault() {
	defer d.changed()
	if d.random.IntN(4) == 0 {
		d.load, d.burstUntil = d.usual*d.between(1, 3), d.soon()
		return
	}
	m := d.machines[d.pullers[d.random.IntN(len(d.pullers))]]
	m.fault, m.until = 1+fault(d.random.IntN(int(faultKinds)-1)), d.soon()
	switch m.fault {
	case cutFromStore:
		m.carries = 0
	case cutFromPeers:
		m.carries = 1
	default:
		m.carries = d.between(0.1, 0.9) * d.usual / float64(len(d.pullers))
	}
}

// endFaults returns when the next one ends, or latest if that is sooner.
func (d *day) endFaults(latest time.Time) time.Time {
	ended := func(until time.Time) bool {
		if until.After(d.now) && until.Before(latest) {
			latest = until
		}
		return !until.After(d.now)
	}
	if d.load != d.usual && ended(d.burstUntil) {
		d.load = d.usual
		d.changed()
	}
	for _, m := range d.machines {
		if m.fault != sound && ended(m.until) {
			m.fault, m.carries = sound, 1
			d.changed()
		}
	}
	return latest
}

// fits reports whether the sound pullers could carry all of the load, by the rule for sizing a cluster.
func (d *day) fits() bool {
	healthy := slices.DeleteFunc(slices.Clone(d.pullers), func(addr string) bool { return d.machines[addr].fault != sound })
	return d.load <= capacity.MaxFullness*float64(len(healthy))
}

// run has a machine work for a second, and returns what it then says. A backlog past ten seconds goes to the disk, and waits for spare room.
func (m *machine) run(need float64) (report, health.Health) {
	use, over := min(need*(1+m.delay), m.carries), need > m.carries
	lost := 1 - m.carries/max(need, 1e-9)
	if over {
		lost = max(lost, 0.1) // Being late costs some work too.
	}
	if m.delay = min(max(m.delay+lost, 0), 10); need == 0 {
		m.delay = 0
	}
	h := health.Health{Delay: time.Duration(m.delay * float64(time.Second))}
	cpu := &fairfeedv1.Headroom_Resource{Name: string(capacity.CPU), Use: use, LiveUse: min(need, use), Limit: 1}
	link := &fairfeedv1.Headroom_Resource{Name: string(capacity.InboundLink), Use: use, LiveUse: min(need, use)}
	switch m.fault {
	case sound, throttled, cutFromPeers:
		if cpu.OverCapacity = over; over {
			cpu.Limit = m.carries
		}
	case thinLink:
		link.OverCapacity, link.Limit = over, m.carries
	case thinPath:
		cpu.Use, cpu.LiveUse, h.Outrun = min(need, 1), min(need, 1), h.Late()
	}
	if h.Saturated = cpu.OverCapacity || link.OverCapacity; h.HasRoom() {
		m.shortage = max(m.shortage-1, 0)
	} else {
		m.shortage = min(m.shortage+1, 10)
	}
	if h.Saturated = h.Saturated || m.shortage > 2; m.fault == cutFromPeers {
		return report{}, health.Health{Gone: true}
	}
	return report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{cpu, link}}}, h
}

// second plays one. It returns a puller that is given more than it can carry, if there is one, and whether all is at rest.
func (d *day) second() (overloaded string, moved, atRest bool) {
	c := check{now: d.now, roster: layout.Roster{Serving: d.pullers}, target: d.state.plan, survey: survey{}, health: heartbeats{}}
	c.measure = func(layout.Layout) scale { return func(layout.Cost) *layout.Profile { return d.work } }
	owned, before := d.state.live.Owned(d.work), d.state
	atRest = true
	for addr, m := range d.machines {
		need := owned[addr] / d.work.Total() * d.load
		// Nobody can tell that a puller which is cut off is overloaded, and its readers go to the heirs. So do those of a last sliver.
		if need > m.carries && m.fault != cutFromPeers && (m.fault == sound || need > d.load/float64(len(d.pullers))/20) {
			overloaded = addr
		}
		c.survey[addr], c.health[addr] = m.run(need)
		atRest = atRest && (c.health[addr].HasRoom() || m.fault == cutFromPeers)
	}
	var relieved []string
	if d.state, relieved = d.relief.decide(c, d.state); len(relieved) > 0 {
		d.recuts++
	}
	if len(relieved) == 0 && !maps.Equal(d.state.shares, before.shares) || d.boundLapses() {
		d.changed() // Work goes back, since nothing else can show whether a puller has recovered.
	}
	if !d.state.plan.Equal(d.state.live) || !c.health.steady(c.roster) {
		d.drift = layout.Drift{}
	} else if d.now.Unix()%2 == 0 && d.drifts() {
		d.state.plan = layout.Even(d.state.plan, d.pullers, layout.Resource{Weights: d.work, Shares: d.state.shares})
	}
	d.handOver(c, before.plan)
	still := d.state.live.Equal(before.live)
	return overloaded, !still && len(d.state.live.Givers(before.live)) > 0, atRest && still
}

func (d *day) boundLapses() bool {
	lapses := func(b bound) bool { return d.now.Sub(b.shown) == d.relief.forget }
	for _, h := range d.relief.pullers {
		if lapses(h.penalty) || lapses(h.limits[capacity.CPU]) || lapses(h.limits[capacity.InboundLink]) {
			return true
		}
	}
	return false
}

// drifts spares Drift the measurements that it has found even already.
func (d *day) drifts() bool {
	if d.even.plan.Equal(d.state.plan) && maps.Equal(d.even.shares, d.state.shares) {
		return false
	}
	lasting := d.drift.Observe(d.state.plan, d.samples, d.pullers, d.state.shares, false)
	if d.drift == (layout.Drift{}) {
		d.even = d.state
	}
	return lasting
}

// handOver takes two seconds for a successor that hears the store and the coordinator.
func (d *day) handOver(c check, lastPlan layout.Layout) {
	if d.state.live.Equal(d.state.plan) {
		return
	}
	for _, m := range d.machines {
		if m.following++; !d.state.plan.Equal(lastPlan) || m.fault == cutFromStore || m.fault == cutFromPeers {
			m.following = 0
		}
	}
	d.state.live = layout.Step(d.state.live, d.state.plan, c.roster, func(successor, owner, _ string) bool {
		return d.machines[successor].following >= 2 && !c.health[successor].SlowBeside(c.health[owner])
	})
}

// play passes over the times in which nothing can happen.
func (d *day) play() error {
	var rested int
	for end, nextFault := d.now.Add(24*time.Hour), d.soon(); d.now.Before(end); {
		if !nextFault.After(d.now) {
			d.beginFault()
			if nextFault = d.soon(); d.random.IntN(3) == 0 {
				nextFault = nextFault.Add(4 * time.Hour)
			}
		}
		next := d.endFaults(nextFault)
		if !d.fits() {
			d.troubledAt = d.now
		}
		overloaded, moved, atRest := d.second()
		settled := d.now.Sub(d.troubledAt) > time.Minute
		switch {
		case settled && overloaded != "":
			return fmt.Errorf("%s is still overloaded", overloaded)
		case settled && moved:
			return fmt.Errorf("keys still move")
		case d.recuts > 3*len(d.pullers)+int(d.now.Sub(d.changedAt)/boundStands): // While the load does not fit, weak pullers are tried again.
			return fmt.Errorf("there have been %d recuts since anything changed", d.recuts)
		}
		if rested++; !atRest {
			rested = 0
		}
		if d.now = d.now.Add(time.Second); settled && rested > strainedChecks && next.After(d.now) {
			if len(d.state.shares) == 0 {
				d.now = next
			} else {
				d.now = d.now.Add(min(next.Sub(d.now), time.Minute))
			}
		}
	}
	return nil
}

func (d *day) String() string {
	text, owned := fmt.Sprintf("at %d s, with a load of %.2f and the shares %.2v:", d.now.Unix(), d.load, d.state.shares), d.state.live.Owned(d.work)
	for _, addr := range d.pullers {
		m := d.machines[addr]
		text += fmt.Sprintf("\n%s has fault %d, carries %.3f and owns %.3f", addr, m.fault, m.carries, owned[addr]/d.work.Total()*d.load)
	}
	return text
}

func TestAMinuteAfterTheLoadFitsNoPullerIsOverloadedAndNoKeyMoves(t *testing.T) {
	seeds := []uint64{413, 453, 512, 758, 919, 1140, 1187, 1453, 1545, 2695, 3666, 3691, 4434, 7300, 8445, 8912} // Some rule has failed each.
	for seed := range *days {
		seeds = append(seeds, *firstDay+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDay(seed)
			if err := d.play(); err != nil {
				t.Errorf("%v, %s", err, d)
			}
		})
	}
}
