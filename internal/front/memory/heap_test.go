package memory

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
)

func collections() uint32 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.NumForcedGC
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
		if _, err := conn.take(t.Context(), largeClaimBytes, 0); err != nil || collections() > before != c.sweeps {
			t.Errorf("with %s it swept %d times: %v", name, collections()-before, err)
		}
	}
}

func TestLargeClaimsGoOneAtATimeInACrowdedHeap(t *testing.T) {
	guard, _, _ := newQueueingStream(t.Context(), 0)
	guard.heap.footprint = func() footprint { return footprint{inUse: guard.heap.limit} }
	guard.room.limit.Store(4 * claimCost * largeClaimBytes)
	c := &call{guard: guard, conn: new(conn)}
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
		if _, err := conn.take(t.Context(), guard.transitBytes, 0); err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
		if guard.transit.TryAcquire(1) {
			t.Fatal("the budget is free while the message is still in memory")
		}
	}), httptest.NewRecorder(), request)
	if err != nil || !guard.transit.TryAcquire(guard.transitBytes) {
		t.Errorf("the budget has not come back: %v", err)
	}
}
