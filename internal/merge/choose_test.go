package merge

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestALostLegIsOpenedAgainThoughNoOtherPullerCouldServeIt(t *testing.T) {
	script(t, plenty, writeFor, func(_ *testing.T, c *fakeCluster) {
		c.cut(nil, []string{"a"})
		time.Sleep(writeFor / 2)
		c.locked(func() { c.lost = c.reads })
	})
}

func TestALegSoonLeavesAHungPullerForAHotStandby(t *testing.T) {
	for phase := time.Duration(0); phase < maxProbeGap; phase += maxProbeGap / 4 {
		script(t, plenty, writeFor, func(t *testing.T, c *fakeCluster) {
			time.Sleep(writeFor/2 + phase)
			c.set("a", condition{hung: true})
			time.Sleep(1500 * time.Millisecond)
			c.locked(func() {
				if c.open["b"] != 1 {
					t.Errorf("the open legs are %v", c.open)
				}
			})
		})
	}
}

func TestALegLeavesACutOffPullerSoonerForOneThatHearsItsNode(t *testing.T) {
	for heldBy, wantLegsAtHeir := range map[uint64]int{0: 0, 7: 1} {
		script(t, plenty, writeFor, func(t *testing.T, c *fakeCluster) {
			c.set("b", condition{cold: true})
			time.Sleep(writeFor / 2)
			c.set("a", condition{cutOff: true, heldBy: heldBy})
			time.Sleep(1250 * time.Millisecond)
			c.locked(func() {
				if c.open["b"] != wantLegsAtHeir {
					t.Errorf("held by node %d, the open legs are %v", heldBy, c.open)
				}
			})
		})
	}
}

func TestALegThatAFullPullerDoesNotLetInGoesToAnotherUntilThereIsRoom(t *testing.T) {
	for _, fullWait := range []time.Duration{0, time.Minute} {
		script(t, plenty, 3*writeFor, func(t *testing.T, c *fakeCluster) {
			c.wantLegsSoon(t, map[string]int{"a": 1})
			c.set("a", condition{full: true, fullWait: fullWait})
			c.wantLegsSoon(t, map[string]int{"a": 1})
			c.locked(func() { c.lost = c.reads })
			time.Sleep(deadAfter)
			c.wantLegsSoon(t, map[string]int{"b": 1})
			c.set("a", condition{})
			c.wantLegsSoon(t, map[string]int{"a": 1})
		})
	}
}

func TestBriefCutOffsDoNotAddUpToAMove(t *testing.T) {
	script(t, plenty, writeFor, func(t *testing.T, c *fakeCluster) {
		c.set("b", condition{cold: true})
		for range 12 {
			time.Sleep(stallAfter)
			c.set("a", condition{cutOff: true})
			time.Sleep(stallAfter + cutOffFor/4)
			c.set("a", condition{})
		}
		c.locked(func() {
			if c.reads != 1 {
				t.Errorf("it opened %d legs", c.reads)
			}
		})
	})
}

// runAMinute streams a snapshot with the callbacks that change sets, and returns the bytes that reached the consumer.
func (c *fakeCluster) runAMinute(t *testing.T, change func(context.Context, *Config)) (bytes int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := Config{
		Plan:    &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: c.ranges.Proto(), Unscanned: c.ranges.Proto(), ResumeTs: c.startTS, Layout: c.layout},
		Cluster: c, Memory: budget.New(plenty),
		Changes: func(encoded []byte) error { bytes += len(encoded); return nil },
		Event:   func(*fairfeedv1.SubscribeResponse) error { return nil },
	}
	change(ctx, &config)
	if err := Run(ctx, config); ctx.Err() == nil {
		t.Fatal(err)
	}
	return bytes
}

func TestAStoppedConsumerIsNotHeldAgainstItsLeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		c.runAMinute(t, func(ctx context.Context, config *Config) {
			config.Changes = func([]byte) error { wait.Sleep(ctx, forever); return nil }
		})
		if c.reads != 1 || c.probes > 4 { // as it begins and ends
			t.Errorf("it opened %d legs, and sent %d probes to its two pullers", c.reads, c.probes)
		}
	})
}

func TestLegsThatGetNowhereBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		c.breakEvery = 1
		c.runAMinute(t, func(context.Context, *Config) {})
		if c.reads > 3*60 {
			t.Errorf("it opened %d legs in a minute", c.reads)
		}
	})
}

func TestAGatewayWithNothingToSpareRelaysNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bytes := newFakeCluster(1).runAMinute(t, func(_ context.Context, config *Config) {
			config.Spare = func(ctx context.Context, _ string, _ int) error { <-ctx.Done(); return ctx.Err() }
		})
		if bytes > 0 {
			t.Errorf("it relayed %d bytes", bytes)
		}
	})
}

func TestASnapshotLeavesAThrottledPullerForAnIdleOne(t *testing.T) {
	puller := func(room float64, idle bool) answer {
		return answer{ProbeResponse: &pullerv1.ProbeResponse{ScanRoom: room, Idle: idle, Abreast: true, Covers: true}}
	}
	plenty := math.Inf(1)
	scanning, moved := place{scanning: true}, place{scanning: true, movedForRoom: true}
	for name, test := range map[string]struct {
		owner, heir   answer
		at            place
		current, want int
	}{
		"the heir is idle":                        {puller(1e6, false), puller(plenty, true), scanning, 0, 1},
		"the heir is idle, but as short":          {puller(1e6, false), puller(2e6, true), scanning, 0, 0},
		"the heir has a scan of its own":          {puller(1e6, false), puller(plenty, false), scanning, 0, 0},
		"neither is short":                        {puller(plenty, false), puller(plenty, true), scanning, 0, 0},
		"the snapshot is over":                    {puller(1e6, false), puller(plenty, true), place{}, 0, 0},
		"it has moved, and is still reading":      {puller(1e6, true), puller(plenty, false), moved, 1, 1},
		"it has moved, and now the heir is short": {puller(plenty, true), puller(1e6, false), moved, 1, 1},
		"it has moved, and has finished":          {puller(1e6, true), puller(plenty, true), place{movedForRoom: true}, 1, 0},
		"it left a dead owner, which is back":     {puller(plenty, true), puller(plenty, false), scanning, 1, 0},
	} {
		if got, _ := pick([]answer{test.owner, test.heir}, test.current, test.at); got != test.want {
			t.Errorf("%s: it chose puller %d, want %d", name, got, test.want)
		}
	}
}

func TestAGapInAFewShardsDoesNotKeepALegAtASuspectedPuller(t *testing.T) {
	for nearly, want := range map[bool]int{false: 0, true: 1} {
		heir := answer{ProbeResponse: &pullerv1.ProbeResponse{Abreast: true, NearlyCovers: nearly}}
		if got, _ := pick([]answer{{}, heir}, 0, place{suspected: true}); got != want {
			t.Errorf("with an heir that answers %v, it picked puller %d", heir, got)
		}
	}
}

func TestAStreamKeepsAwayFromAPullerForAsLongAsThatIsUnfit(t *testing.T) {
	script(t, plenty, 3*writeFor, func(t *testing.T, c *fakeCluster) {
		c.wantLegsSoon(t, map[string]int{"a": 1})
		for range 30 { // It hears the store now and then, as when it loses packets.
			c.set("a", condition{cutOff: true, heldBy: 7})
			time.Sleep(900 * time.Millisecond)
			c.set("a", condition{})
			time.Sleep(300 * time.Millisecond)
		}
		c.locked(func() {
			if c.reads != 2 {
				t.Errorf("it opened %d legs", c.reads)
			}
		})
		c.wantLegsSoon(t, map[string]int{"a": 1})
	})
}

func TestNewKeysBeginAtTheHeirOfAPullerThatTheStreamHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		m := &merger{Config: Config{Plan: new(pullerv1.Plan), Cluster: c}, ranges: c.ranges}
		m.record.Leave("a", time.Second)
		m.recut(ctx, c.layout, keys.Timeline{{Range: keys.Everything, TS: c.startTS}})
		if m.retire(m.pieces); m.pieces[0].puller != "b" {
			t.Errorf("they begin at %s", m.pieces[0].puller)
		}
	})
}

func TestAStreamReturnsFromASubstituteAfterACutAndBlamesNobody(t *testing.T) {
	script(t, plenty, 4*writeFor, func(t *testing.T, c *fakeCluster) {
		// Each puller is the heir of the other's slice. A third stands in.
		c.cut([]int{10, 20}, []string{"a", "b"}, []string{"b", "a"}, []string{"c", "a"})
		c.wantLegsSoon(t, map[string]int{"a": 1, "b": 1, "c": 1})
		c.set("a", condition{hung: true})
		c.set("b", condition{hung: true})
		c.wantLegsSoon(t, map[string]int{"c": 3})
		c.set("a", condition{noCopies: true})
		c.set("b", condition{noCopies: true})
		time.Sleep(2 * time.Second)
		c.locked(func() { c.blames = 0 })
		time.Sleep(10 * time.Second)
		c.wantLegsSoon(t, map[string]int{"a": 1, "b": 1, "c": 1})
		c.locked(func() {
			if c.blames > 0 {
				t.Errorf("it has called a sound puller slow %d times", c.blames)
			}
		})
	})
}

func TestAPullerThatOwnsNothingStandsIn(t *testing.T) {
	script(t, plenty, 2*writeFor, func(t *testing.T, c *fakeCluster) {
		c.cut([]int{10}, []string{"a", "b"}, []string{"b", "c"})
		c.wantLegsSoon(t, map[string]int{"a": 1, "b": 1})
		c.set("a", condition{down: true})
		c.set("b", condition{down: true})
		time.Sleep(2 * deadAfter)
		c.wantLegsSoon(t, map[string]int{"c": 2})
	})
}
