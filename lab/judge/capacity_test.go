package judge

import (
	"math"
	"testing"

	"github.com/fairfeed/fairfeed/lab/shaper"
)

// limitLink gives the puller a link of 1,000 bytes a second. It sends 400 until 1 s, and then as given.
func limitLink(e *Evidence, outBytesPerS float64) {
	for i := range 350 {
		at := float64(i) / 10
		out := shaper.Flow{Bytes: int64(400*min(at, 1) + outBytesPerS*max(at-1, 0))}
		e.Pullers[0].Link = append(e.Pullers[0].Link, LinkSample{At: at, BytesPerS: 1000, Flows: [2]shaper.Flow{outbound: out}})
	}
}

func TestAShortageCountsOnlyIfTheLabSawIt(t *testing.T) {
	full := func(e *Evidence) { limitLink(e, 900) }
	busy := func(e *Evidence) { e.Pullers[0].Cores, e.Pullers[0].Demand = 2, [][2]float64{{0, 0}, {35, 70}} }
	rivalled := func(rivalCPU float64) func(*Evidence) {
		return func(e *Evidence) {
			p := &e.Pullers[0]
			p.Cores, p.Demand, p.RivalCPU = 1, [][2]float64{{0, 0}, {35, 10}}, [][2]float64{{0, 0}, {35, rivalCPU}}
		}
	}
	withPeer := func(e *Evidence) {
		full(e)
		e.Pullers = append(e.Pullers, Puller{Index: len(e.Pullers), Address: "peer:7480"})
	}
	for _, c := range []struct {
		reason string
		record func(*Evidence)
		holds  bool
	}{
		{"over capacity: the outbound link of host:7480 is full", full, true},
		{"over capacity: the outbound link of host:7480 is full", func(e *Evidence) { limitLink(e, 700) }, false},
		{"over capacity: the outbound link of host:7480 is full", fillSlots, false},
		{"over capacity: the inbound link of host:7480", full, false},
		{"over capacity: the outbound link and CPU of host:7480", full, false},
		{"over capacity: the outbound link of host:74801", full, false},
		{"over capacity: an outbound link", full, false},
		{"over capacity: queued on host:7480", fillSlots, false},
		{"over capacity: CPU on host:7480", busy, true},
		{"over capacity: CPU on host:7480", rivalled(10), true},
		{"over capacity: CPU on host:7480", rivalled(20), false},
		{"over capacity: memory on host:7480", busy, false},
		{"over capacity: memory on host:7480", func(e *Evidence) { leak(e.Pullers[0].RSS, 1e9) }, true},
		{"over capacity: the outbound link of host:7480; no answer from puller peer:7480", withPeer, true},
		{"over capacity: the outbound link of peer:7480; no answer from puller host:7480", withPeer, false},
		{"over capacity: an outbound link; no answer from puller host:7480", full, false},
		{"over capacity: the outbound link of host:7480; so is the CPU of host:7480", full, false},
		{"waiting for spare capacity on an outbound link", full, true},
		{"queued for spare capacity on the CPU of host:7480", func(e *Evidence) { full(e); fillSlots(e) }, false},
	} {
		checks := []string{"no_silent_stall, within_s: 5"}
		if c.reason[0] == 'o' {
			checks = append(checks, "over_capacity, said: true")
		}
		for _, check := range checks {
			e := healthy()
			stall(&e)
			e.Pullers[0].Address = "host:7480"
			e.Traces[1].Statuses = []Status{{At: 3, Reasons: []string{c.reason}}, {At: 6, Reasons: []string{c.reason}}}
			c.record(&e)
			if r := Run(parse(t, check), e, everything); r.Passed != c.holds {
				t.Errorf("%q: %+v", c.reason, r.Checks[0])
			}
		}
	}
	if Run(parse(t, "over_capacity, said: true"), healthy(), everything).Passed {
		t.Error("it was never said")
	}
}

func TestTheSpareFloorLeavesRoomForTheNewcomersChanges(t *testing.T) {
	e := healthy()
	limitLink(&e, 1000)
	// 100 rows take 100 bytes each on a stream, and changes take 100 of the 600 spare bytes a second.
	tally := &e.Traces[1].Tally
	tally.Rows, tally.SnapshotRows, tally.SnapshotBytes, tally.ChangeBytes = 129, 100, 100*83, 29*83
	if got := Run(parse(t, "spare_ratio, under: 1"), e, everything).Checks[0].Value; math.Abs(got-10.0/20) > 0.01 {
		t.Errorf("10 s on a floor of 20 s gave %v", got)
	}
}
