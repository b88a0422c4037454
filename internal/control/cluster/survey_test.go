package cluster

import (
	"testing"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The reports are those of feed.TestALateLockLeavesAnOwnerAndItsSuccessorEquallyFar:
// the owner stays where it was at the prewrite, and the successor is resolved to the transaction's start.
func TestASuccessorIsAbreastThoughALateLockHoldsItFurtherBack(t *testing.T) {
	after := func(seconds int64) uint64 { return tso.FromTime(time.Unix(1000+seconds, 0)) }
	at := func(resolved, caughtUp int64) report {
		return report{layoutVersion: 1, slices: []*peerv1.Resolved{{Slice: keys.Everything.Proto(), Ts: after(resolved), CaughtUpTs: after(caughtUp)}}}
	}
	for name, test := range map[string]struct {
		owner, successor report
		want             bool
	}{
		"a lock that was taken at once":      {at(0, 0), at(0, 0), true},
		"a late lock":                        {at(5, 5), at(0, 10), true},
		"the owner registered again since":   {at(5, 20), at(0, 10), true},
		"the successor has not heard it end": {at(20, 20), at(0, 10), false},
	} {
		if got := (survey{"owner": test.owner, "successor": test.successor}).abreast("successor", "owner", "order/a", 1); got != test.want {
			t.Errorf("%s: abreast is %t", name, got)
		}
	}
}
