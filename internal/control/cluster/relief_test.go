package cluster

import (
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

func TestAnOverloadedPullerIsRelievedWhileItIsBehind(t *testing.T) {
	f := newLoadFixture(t)
	all := f.startSettled(3)
	slow := all[2]
	slow.capacity.Store(400)
	f.await("the slow puller's work fits", func() bool { return slow.owns(shardCount) <= 400 })
	relieved := f.settled(all...)
	if owns := slow.owns(shardCount); owns < 250 || relieved.shares.Of(slow.addr) > 0.5 {
		t.Errorf("it owns %d shards, under the shares %v", owns, relieved.shares)
	}

	// Neither the search for an even load nor a new coordinator undoes that.
	all[0].stop()
	all[0] = f.startAt(all[0].addr)
	f.settled(all...)
	f.awaitMore(&slow.gauged)
	if now := f.settled(all...); !now.live.Equal(relieved.live) {
		t.Errorf("%v became %v", relieved.live, now.live)
	}
}

func TestAnOverloadIsRelievedBeforeAnyOtherLimitIsKnown(t *testing.T) {
	f := newLoadFixture(t)
	all := f.startSettled(2)
	all[0].capacity.Store(1000)
	f.await("its work fits", func() bool { return all[0].owns(shardCount) <= 1000 })
}

func TestAPullerThatLeavesAScanLittleRoomGetsLess(t *testing.T) {
	f := newLoadFixture(t)
	f.resource = capacity.OutboundLink
	all := f.startSettled(2)
	all[0].capacity.Store(1250)
	all[1].capacity.Store(2500)
	f.awaitMore(&all[0].inspections)
	if owns := all[0].owns(shardCount); owns != shardCount/2 {
		t.Fatalf("with nothing waiting, it came to own %d shards", owns)
	}
	all[0].scanning.Store(true)
	f.await("both are about as full", func() bool { return all[0].owns(shardCount) <= 900 })
}

func TestAScanThatWaitsForProcessorsMovesNothing(t *testing.T) {
	f := newLoadFixture(t)
	all := f.startSettled(2)
	all[0].capacity.Store(1250)
	all[1].capacity.Store(2500)
	all[0].scanning.Store(true)
	for range 3 {
		f.awaitMore(&all[0].inspections)
	}
	if owns := all[0].owns(shardCount); owns != shardCount/2 {
		t.Errorf("it came to own %d shards", owns)
	}
}

func TestAPullerWithRoomAgainGetsItsShareBack(t *testing.T) {
	f := newLoadFixture(t)
	f.timing.forget = 50 * time.Millisecond
	f.hotShards.Store(shardCount)
	all := f.startSettled(2)
	all[1].capacity.Store(600)
	f.await("it is relieved", func() bool { return all[1].owns(shardCount) <= 600 })
	all[1].capacity.Store(10 * shardCount)
	f.await("it has its share again", func() bool { return len(all[1].snapshot().state.shares) == 0 && all[1].owns(shardCount) > 900 })
}

func TestNothingMovesWhileNobodyHasRoom(t *testing.T) {
	f := newLoadFixture(t)
	all := f.startSettled(2)
	before := f.settled(all...)
	all[0].capacity.Store(1250)
	all[1].capacity.Store(1150)
	f.awaitMore(&all[1].inspections)
	if now := all[0].snapshot().state; !now.plan.Equal(before.plan) {
		t.Errorf("%v became %v", before.plan, now.plan)
	}
}

func TestAnOverloadedHeirIsRelievedBeforeTheSeatIsForgotten(t *testing.T) {
	f := newLoadFixture(t)
	all := f.startSettled(4)
	all[1].capacity.Store(650)
	all[3].stop()
	f.settled(all[:3]...)
	f.await("the heir's work fits", func() bool { return all[1].owns(shardCount) <= 650 })
}

// Behind a full link, a puller often leaves a survey unanswered.
func TestAnOverloadedPullerThatIsSilentHasNoRoom(t *testing.T) {
	full := report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{{Name: string(capacity.InboundLink), OverCapacity: true}}}}
	r, both := newRelief(time.Hour), layout.Roster{Serving: []string{"a", "b"}}
	r.observe(check{roster: both, survey: survey{"a": full, "b": full}})
	for range 2 * strainedChecks {
		if strained, _ := r.observe(check{roster: both, survey: survey{"a": full}}); len(strained) > 0 {
			t.Fatalf("%v would be relieved", strained)
		}
	}
}

func TestARecoveredPullerTakesWorkFromOneThatIsOverloaded(t *testing.T) {
	b := newBench("a", "b")
	play := func(cores map[string]float64, seconds int) {
		beats := heartbeats{}
		for range seconds {
			reports := survey{}
			for addr, has := range cores {
				need := 0.2 * b.load(addr)
				cpu := &fairfeedv1.Headroom_Resource{Name: string(capacity.CPU), Use: min(need, has), LiveUse: min(need, has), Limit: 1}
				reports[addr], beats[addr] = report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{cpu}}}, health.Health{Delay: beats[addr].Delay + time.Second}
				if need <= has {
					beats[addr] = health.Health{}
				}
			}
			b.check(reports, beats)
		}
	}
	if play(map[string]float64{"a": 0.04, "b": 1}, 20); b.load("a") > 0.2 {
		t.Fatalf("the puller that limps has %.2f times the mean", b.load("a"))
	}
	if play(map[string]float64{"a": 1, "b": 0.15}, 60); 0.2*b.load("b") > 0.15 {
		t.Errorf("beside an idle puller, the overloaded one has %.2f times the mean", b.load("b"))
	}
}

func TestAShareComesBackWhileAnotherPullerIsStrained(t *testing.T) {
	b := newBench("a", "b", "c")
	b.state.shares = layout.Shares{"a": 0.5}
	full := report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{{Name: string(capacity.Memory), OverCapacity: true}}}}
	for range defaultTiming.forget/time.Second + 1 {
		b.check(survey{"a": {room: new(fairfeedv1.Headroom)}, "b": full}, heartbeats{})
	}
	if b.state.shares.Of("a") <= 0.5 {
		t.Errorf("the shares are %v", b.state.shares)
	}
}

// Each of five pullers has one core, and needs so much of it. The first gets next to none for a while.
func playLimp(need float64, limpSeconds, seconds int) (b *bench, tries int) {
	b, beats := newBench("a", "b", "c", "d", "e"), heartbeats{}
	for second := range seconds {
		reports := survey{}
		for _, addr := range b.state.seats {
			has, needs := 1.0, need*b.load(addr)
			if addr == "a" && second < limpSeconds {
				has = need / 4
			}
			cpu := &fairfeedv1.Headroom_Resource{Name: string(capacity.CPU), Use: min(needs, has), LiveUse: min(needs, has), Limit: 1}
			reports[addr], beats[addr] = report{room: &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{cpu}}}, health.Health{Delay: beats[addr].Delay + time.Second}
			if needs <= has {
				beats[addr] = health.Health{}
			}
		}
		before := b.load("a")
		if b.check(reports, beats); b.load("a") > 2*before {
			tries++
		}
	}
	return b, tries
}

func TestAPullerThatHasLimpedSoonGetsItsWorkBackIfOthersLackRoom(t *testing.T) {
	if b, _ := playLimp(0.65, 30, 60); b.load("a") < 0.8 {
		t.Errorf("beside four that are %.2f full, it has %.2f times the mean", 0.65*b.load("b"), b.load("a"))
	}
	if _, tries := playLimp(0.4, 30, 200); tries > 0 {
		t.Errorf("though the others had room, it was tried %d times", tries)
	}
	if _, tries := playLimp(0.65, 3600, 3600); tries == 0 || tries > 4 {
		t.Errorf("in an hour of limping it was tried %d times", tries)
	}
}

func TestAnothersHiccupsAreNoReasonToTryAPullerThatLimped(t *testing.T) {
	r, roster := newRelief(5*time.Minute), layout.Roster{Serving: []string{"a", "b"}}
	now := time.Unix(0, 0)
	r.pullers["a"], r.pullers["b"] = &history{calmSince: now.Add(-time.Minute)}, &history{}
	tried := func(saturated bool) bool {
		return len(r.rested(check{now: now, roster: roster, health: heartbeats{"b": {Saturated: saturated}}}, layout.Shares{"a": 0.1})) > 0
	}
	for i := range 100 {
		if tried(i%wakingChecks > 0) {
			t.Fatalf("it was tried at check %d", i)
		}
	}
	if tried(true); !tried(true) {
		t.Error("it was not tried, though the other had long lacked room")
	}
}
