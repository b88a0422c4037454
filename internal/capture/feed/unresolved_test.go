package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestOnlyShardsWhoseLocksArePushedAreSettled(t *testing.T) {
	for name, test := range map[string]struct {
		route          tikv.Route
		locked, passed bool
		want           bool
	}{
		"pushed":                   {route: left, locked: true, passed: true, want: true},
		"not pushed":               {route: right, locked: true, passed: true},
		"behind for other reasons": {route: left, passed: true},
		"a timestamp yet to come":  {route: left, locked: true},
	} {
		withRig(t, plentyOfMemory, func(r *rig) {
			followed, lock := keys.Set{test.route.Range}, prewrite(test.route.Range.Start, "1", r.Now())
			r.pass(time.Minute)
			r.directory = []tikv.Route{test.route}
			ts := r.Now()
			r.Follow(followed, ts)
			r.routerTurn(tikv.MaxLookup)
			if test.locked {
				r.groupsOf(lock)
			} else {
				r.groupsOf()
			}
			r.resolve(lock.StartTS, test.route)
			if !test.passed {
				ts = tso.Add(ts, time.Hour)
			}
			if got := len(r.Settle(r.t.Context(), followed, ts)) > 0; got != test.want || r.Resolved(followed) != lock.StartTS {
				r.t.Errorf("%s: settled %t, and resolved to %d beside a lock of %d", name, got, r.Resolved(followed), lock.StartTS)
			}
		})
	}
}

func TestAShardIsSettledBesideOneWhoseLockDoesNotYield(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		followed, startTS := keys.NewSet(left.Range, right.Range), r.Now()
		r.pass(time.Minute)
		r.directory = []tikv.Route{left, right}
		r.Follow(followed, r.Now())
		r.routerTurn(tikv.MaxLookup)
		for _, route := range r.directory {
			r.send(route, prewrite(route.Range.Start, "1", startTS), tikv.Row{Kind: tikv.Initialized})
		}
		r.readSafepoint(0)
		r.resolve(startTS, left, right)
		if got := r.Settle(r.t.Context(), followed, r.Now()); !slices.Equal(got, keys.Set{left.Range}) {
			r.t.Errorf("%v is settled", got)
		}
	})
}

func TestAShardIsSettledBehindATransactionThatBeganAfterItsRegistration(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		followed := keys.Set{left.Range}
		r.startLive(left, right)
		first := prewrite("b", "1", r.Now())
		r.send(left, first)
		r.hold(3, first.StartTS, first)
		r.pass(time.Second)
		second := prewrite("c", "1", r.Now())
		r.send(left, second, rollback("b", first.StartTS))
		r.pass(time.Minute)
		r.resolve(second.StartTS, left)
		if got := r.Settle(r.t.Context(), followed, r.Now()); !slices.Equal(got, followed) {
			r.t.Errorf("%v is settled", got)
		}
	})
}

func TestAShardIsSettledBesideOneWhoseNodeIsAway(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		followed, startTS := keys.NewSet(left.Range, right.Range), r.Now()
		r.pass(time.Minute)
		r.directory = []tikv.Route{left, right}
		r.Follow(followed, r.Now())
		r.routerTurn(tikv.MaxLookup)
		r.send(left, prewrite(left.Range.Start, "1", startTS), tikv.Row{Kind: tikv.Initialized})
		r.readSafepoint(0)
		r.resolve(startTS, left)
		if got := r.Settle(r.t.Context(), followed, r.Now()); !slices.Equal(got, keys.Set{left.Range}) {
			r.t.Errorf("%v is settled", got)
		}
	})
}
