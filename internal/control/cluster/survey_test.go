package cluster

import (
	"errors"
	"testing"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The reports are those of feed.TestALateLockLeavesAnOwnerAndItsSuccessorEquallyFar:
// the owner stays where it was at the prewrite, and the successor at the transaction's start.
func TestASuccessorIsAbreastThoughALateLockHoldsItFurtherBack(t *testing.T) {
	began := tso.FromTime(time.Unix(1000, 0))
	liveAt := func(ts uint64) report {
		return report{layoutVersion: 1, shards: 10, live: 10, resolvedTS: ts, slices: []*peerv1.Resolved{{Slice: keys.Everything.Proto(), Ts: ts}}}
	}
	abreast := func(prewriteAfter time.Duration) bool {
		return survey{"owner": liveAt(tso.Add(began, prewriteAfter)), "successor": liveAt(began)}.abreast("successor", "owner", "order/a", 1)
	}
	if !abreast(0) {
		t.Fatal("a lock that was taken at once keeps the slice from its successor")
	}
	var wrong error
	if !abreast(5 * time.Second) {
		wrong = errors.New("the successor has caught up, and does not get the slice")
	}
	testtool.KnownIssue(t, "hand-over-waits-for-late-lock", wrong)
}
