package feed

import (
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
			if got := r.Settle(r.t.Context(), followed, ts); got != test.want || r.Resolved(followed) != lock.StartTS {
				r.t.Errorf("%s: settled %t, and resolved to %d beside a lock of %d", name, got, r.Resolved(followed), lock.StartTS)
			}
		})
	}
}
