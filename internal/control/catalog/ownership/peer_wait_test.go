package ownership

import (
	"testing"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var began = tso.FromTime(time.Unix(1e9, 0))

func listed(stamp uint64, released bool) map[string]record {
	return map[string]record{"peer": {Claim: &catalogv1.Claim{CatalogId: 1, Stamp: stamp, RollCallTs: 1, Released: released}}}
}

func TestAWaitForPeersLastsAsItsTableSays(t *testing.T) {
	silent, stopped, answered := listed(began-1, false), listed(began-1, true), listed(began, false)
	for name, c := range map[string]struct {
		view  peerView
		phase waitPhase
		lasts time.Duration
	}{
		"checked, and all answer":            {peerView{memory: memoryBlank, listings: answered}, waitIsOver, 0},
		"checked, and one is silent":         {peerView{memory: memoryBlank, listings: silent}, delaysTakeovers, ShortPeerWait},
		"an election while it ran":           {peerView{mayBeRestored: true, listings: silent}, delaysTakeovers, ShortPeerWait},
		"a quick restart":                    {peerView{mayBeRestored: true, memory: memoryRecent, listings: silent}, delaysStreams, ShortPeerWait},
		"an old disk, and all answer":        {peerView{mayBeRestored: true, memory: memoryStale, listings: answered}, delaysStreams, ShortPeerWait},
		"an old disk, and one is silent":     {peerView{mayBeRestored: true, memory: memoryStale, listings: silent}, delaysStreams, ListedFor},
		"an old disk, and one had stopped":   {peerView{mayBeRestored: true, memory: memoryStale, listings: stopped}, delaysStreams, ListedFor},
		"an empty disk, and nobody is known": {peerView{mayBeRestored: true, memory: memoryBlank}, delaysStreams, ListedFor},
	} {
		t.Run(name, func(t *testing.T) {
			v := c.view
			v.now, v.registryTerm, v.mayEnd, v.leaseHasExpired = began, 1, true, true
			w := peerWait{}.next(v)
			if w.phase != c.phase {
				t.Fatalf("it begins in phase %d", w.phase)
			}
			for w.isOpen() {
				v.now = tso.Add(v.now, time.Second)
				w = w.next(v)
			}
			if lasted := tso.Sub(v.now, began); lasted != c.lasts {
				t.Errorf("it lasted %s", lasted)
			}
		})
	}
}

func TestNeitherAStepOfTheClockNorAnElectionShortensALongWait(t *testing.T) {
	v := peerView{now: began, registryTerm: 1, mayBeRestored: true, memory: memoryBlank, mayEnd: true}
	w := peerWait{}.next(v)
	v.now, v.memory = tso.Add(began, time.Hour), memoryCurrent
	if w = w.next(v); !w.isLong() {
		t.Fatal("it has ended before its lease")
	}
	v.registryTerm, v.leaseHasExpired = 2, true
	if w = w.next(v); !w.isLong() || w.ts != v.now || w.phase != delaysStreams {
		t.Errorf("after an election it is %+v", w)
	}
}
