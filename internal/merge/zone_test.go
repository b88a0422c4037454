package merge

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

var threeZones = []*pullerv1.Zone{
	{Name: "east", Pullers: []string{"c", "d"}}, {Name: "north", Pullers: []string{"b"}}, {Name: "west", Pullers: []string{"a"}},
}

// inZone is script for a live reader in a zone. The slice's owner is in the west, and its heir in the north.
func inZone(t *testing.T, zone string, memoryBytes int64, steps func(*testing.T, *fakeCluster)) (c *consumer) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1)
		cluster.live, cluster.zones = true, threeZones
		cluster.cut(nil, []string{"a", "b"})
		c = newConsumer(cluster, memoryBytes)
		c.zone = zone
		var stepping sync.WaitGroup
		defer stepping.Wait()
		stepping.Go(func() { steps(t, cluster) })
		c.catchUp(t, 4*writeFor)
	})
	return c
}

func TestALiveReaderStaysInItsZone(t *testing.T) {
	for zone, puller := range map[string]string{"": "a", "west": "a", "north": "b", "east": "d", "one with no puller": "a"} {
		t.Run(zone, func(t *testing.T) {
			inZone(t, zone, plenty, func(t *testing.T, c *fakeCluster) {
				c.wantLegsSoon(t, map[string]int{puller: 1})
				var before int
				c.locked(func() { before = c.probes })
				time.Sleep(writeFor)
				c.locked(func() {
					if c.probes > before {
						t.Errorf("at home, it made %d probes", c.probes-before)
					}
				})
			})
		})
	}
}

func TestAReaderLeavesItsZoneForAFresherPullerAndReturns(t *testing.T) {
	faults := map[string]condition{"down": {down: true}, "hung": {hung: true}, "cut off": {cutOff: true}, "late": {lag: 3 * time.Second}}
	for name, fault := range faults {
		for zone, near := range map[string]string{"north": "b", "east": "d"} {
			t.Run(fmt.Sprint(name, " in the ", zone), func(t *testing.T) {
				inZone(t, zone, plenty, func(t *testing.T, c *fakeCluster) {
					c.wantLegsSoon(t, map[string]int{near: 1})
					c.set(near, fault)
					c.wantLegsSoon(t, map[string]int{"a": 1})
					c.set(near, condition{})
					time.Sleep(10 * time.Second)
					c.wantLegsSoon(t, map[string]int{near: 1})
				})
			})
		}
	}
}

func TestAReaderLeavesAProxyWhoseLegsFailThoughItsProbesAreSound(t *testing.T) {
	inZone(t, "east", plenty, func(t *testing.T, c *fakeCluster) {
		c.set("d", condition{brittle: true})
		c.wantLegsSoon(t, map[string]int{"a": 1})
	})
}

func TestAReaderDoesNotMoveToItsZoneIfThatWouldBeARewind(t *testing.T) {
	c := inZone(t, "east", 0, func(t *testing.T, c *fakeCluster) { c.wantLegsSoon(t, map[string]int{"a": 1}) })
	if c.rewinds > 0 {
		t.Errorf("there were %d rewinds", c.rewinds)
	}
}

func TestAZonesPullersAreProxiesForEqualSharesOfTheOthers(t *testing.T) {
	layout := &pullerv1.Layout{Zones: []*pullerv1.Zone{
		{Name: "east", Pullers: []string{"a", "b", "c"}}, {Name: "north", Pullers: []string{"d", "e"}}, {Name: "west", Pullers: []string{"f", "g", "h"}},
	}}
	m, served := &merger{Config: Config{Zone: "north"}}, map[string]int{}
	for _, owner := range []string{"a", "b", "c", "f", "g", "h"} {
		served[m.pathTo(layout, []string{owner}).near]++
	}
	if served["d"] != 3 || served["e"] != 3 {
		t.Errorf("the proxies have %v owners", served)
	}
}

func TestTheNearPullerStandsInOnceNoOtherAnswers(t *testing.T) {
	for name, fault := range map[string]condition{"down": {down: true}, "hung": {hung: true}} {
		t.Run(name, func(t *testing.T) {
			inZone(t, "east", plenty, func(t *testing.T, c *fakeCluster) {
				c.wantLegsSoon(t, map[string]int{"d": 1})
				c.set("a", fault)
				c.set("b", fault)
				c.set("d", condition{noProxy: true})
				c.locked(func() { c.lost = c.reads })
				time.Sleep(5 * deadAfter)
				c.wantLegsSoon(t, map[string]int{"d": 1})
				var opened int
				c.locked(func() { c.pullers, opened = map[string]condition{}, c.reads })
				time.Sleep(20 * time.Second)
				c.wantLegsSoon(t, map[string]int{"d": 1})
				c.locked(func() {
					if c.reads == opened {
						t.Error("it still has the near puller follow the keys")
					}
				})
			})
		})
	}
}
