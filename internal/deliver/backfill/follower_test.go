package backfill

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// followed is a store in which node 1 is near, and has a follower of every shard that it does not lead.
type followed struct {
	*fakeStore
	readyAt          time.Time
	hangs, foundFull bool
	near, far        atomic.Int64
}

func (s *followed) lookupNear(ctx context.Context, set keys.Set, limit int, slotsFull bool) ([]tikv.Route, keys.Set, error) {
	s.foundFull = s.foundFull || slotsFull
	routes, rest, err := s.Lookup(ctx, set, limit)
	for i, route := range routes {
		if route.Node > 1 {
			routes[i].Node, routes[i].Peer, routes[i].Follower = 1, route.Node, true
		}
	}
	return routes, rest, err
}

func (s *followed) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	switch {
	case r.Route.Follower && s.hangs:
		<-ctx.Done()
		return tikv.Page{}, ctx.Err()
	case r.Route.Follower && time.Now().Before(s.readyAt):
		return tikv.Page{}, &tikv.ShardError{Reason: tikv.DataIsNotReady}
	case r.Route.Node == 1:
		s.near.Add(1)
	default:
		s.far.Add(1)
	}
	if r.Route.Follower {
		r.Route.Node, r.Route.Peer, r.Route.Follower = r.Route.Peer, 0, false
	}
	return s.fakeStore.ReadPage(ctx, r)
}

func (f *fixture) addFollowers(readyAfter time.Duration) *followed {
	s := &followed{fakeStore: f.store, readyAt: time.Now().Add(readyAfter)}
	f.Store, f.LookupNear = s, s.lookupNear
	return s
}

func TestASnapshotReadsFollowersOnceTheyAreReadyAndLeadersUntilThen(t *testing.T) {
	for _, readyAfter := range []time.Duration{0, 300 * time.Millisecond, forever} {
		run(t, newFakeStore(1, 300), func(f *fixture) {
			s := f.addFollowers(readyAfter)
			f.read(snapshot(keys.Everything))
			near, far := s.near.Load(), s.far.Load()
			if near+far != 300 || (far == 0) != (readyAfter == 0) || (near < 130) != (readyAfter == forever) {
				t.Errorf("with followers ready after %s, %d pages were near and %d far", readyAfter, near, far)
			}
		})
	}
}

func TestOnlyASnapshotThatWaitsForSlotsAsksForOtherZones(t *testing.T) {
	for _, pause := range []time.Duration{0, 200 * time.Millisecond} {
		run(t, newFakeStore(1, 300), func(f *fixture) {
			s := f.addFollowers(0)
			if pause > 0 { // Its memory reaches to one page, so no slot is ever taken.
				f.Gate, f.pause = newGate(2*minPageBytes), pause
			}
			// A reader that pauses takes the last page long after the store has sent it.
			scanning := make(chan bool)
			go func() {
				for s.near.Load()+s.far.Load() < 300 {
					time.Sleep(time.Second)
				}
				time.Sleep(time.Second)
				scanning <- f.Scanning()
			}()
			f.read(snapshot(keys.Everything))
			if scanning := <-scanning; s.foundFull != (pause == 0) || !scanning {
				t.Errorf("with pauses of %s, the slots were full: %t, and it was scanning after its last page: %t", pause, s.foundFull, scanning)
			}
			if time.Sleep(scanningFor); f.Scanning() {
				t.Error("it still counts as scanning")
			}
		})
	}
}

func TestAJobThatWaitsForItsLastNodesLeavesItsZoneToOthers(t *testing.T) {
	for busy, want := range map[int]bool{1: false, 3: false, 20: true} {
		var r router
		for i := range 60 {
			if r.nodes = append(r.nodes, new(node)); i < busy {
				r.nodes[i].reads = map[*task]struct{}{new(task): {}}
			}
		}
		if r.readsWidely() != want {
			t.Errorf("with %d of 60 nodes in use, it reads widely: %t", busy, !want)
		}
	}
}

func TestASnapshotIsWholeThoughFollowersFail(t *testing.T) {
	for seed := range uint64(10) {
		store := newFakeStore(seed, 60)
		store.troubleEvery = 20
		run(t, store, func(f *fixture) {
			f.addFollowers(time.Duration(seed) * 100 * time.Millisecond).hangs = seed == 0
			f.read(snapshot(scattered...))
		})
	}
}

func TestARollingSnapshotAndHistoryAskNoFollower(t *testing.T) {
	run(t, newFakeStore(1, 30), func(f *fixture) {
		f.LookupNear = func(context.Context, keys.Set, int, bool) ([]tikv.Route, keys.Set, error) { panic("it asked") }
		rolling := snapshot(keys.Everything)
		rolling.Source = &Snapshot{Rolling: true, TS: func() uint64 { return snapshotTS }}
		f.read(rolling)
		f.read(history(keys.Everything))
	})
}
