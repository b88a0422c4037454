package memory

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func collections() uint32 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.NumForcedGC
}

func prepareOn(t *testing.T, on *conn, bytes int, relayed bool) (any, error) {
	c := &call{ctx: t.Context(), guard: on.guard, conn: on, room: on.guard.others, relayed: relayed}
	return c.prepare(&fairfeedv1.Heartbeat{WaitingFor: strings.Repeat("x", bytes)})
}

func TestALargeMessageIsEncodedOnlyAfterASweepThatItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		sixteenths footprint
		sweeps     bool
	}{
		"room":                      {footprint{inUse: 8, garbage: 4, idle: 8}, false},
		"nothing to sweep":          {footprint{inUse: 16}, false},
		"garbage":                   {footprint{inUse: 16, garbage: 4}, true},
		"idle pages past the limit": {footprint{inUse: 8, idle: 12}, true},
	} {
		guard, conn, _ := newQueueingStream(t.Context(), 0)
		guard.heap.footprint = func() footprint {
			unit := guard.heap.limit / 16
			return footprint{c.sixteenths.inUse * unit, c.sixteenths.garbage * unit, c.sixteenths.idle * unit}
		}
		before := collections()
		if _, err := prepareOn(t, conn, largeClaimBytes, false); err != nil || collections() > before != c.sweeps {
			t.Errorf("with %s it swept %d times: %v", name, collections()-before, err)
		}
	}
}

func TestLargeClaimsGoOneAtATimeInACrowdedHeap(t *testing.T) {
	guard, conn, _ := newQueueingStream(t.Context(), 0)
	guard.heap.footprint = func() footprint { return footprint{inUse: guard.heap.limit} }
	guard.others.limit.Store(4 * claimCost * largeClaimBytes)
	c := &call{guard: guard, conn: conn, room: guard.others}
	first, second := c.newClaim(), c.newClaim()
	if !first.Cover(largeClaimBytes) || second.Cover(largeClaimBytes) {
		t.Fatal("not just the first was let in")
	}
	first.Release()
	if !second.Cover(largeClaimBytes) {
		t.Error("the second is still refused")
	}
}

func TestAClosedConnectionKeepsItsBudgetWhileJSONIsMadeForIt(t *testing.T) {
	guard, conn, _ := newQueueingStream(t.Context(), 0)
	request := httptest.NewRequestWithContext(context.WithValue(t.Context(), http.LocalAddrContextKey, conn.LocalAddr()), http.MethodGet, "/", nil)
	err := guard.ServeJSON(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if _, err := prepareOn(t, conn, messageBytes, true); err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
		if guard.others.used() == 0 {
			t.Fatal("the budget is free while the message is still in memory")
		}
	}), httptest.NewRecorder(), request)
	if err != nil || guard.others.used() != 0 {
		t.Errorf("the budget has not come back: %v", err)
	}
}
