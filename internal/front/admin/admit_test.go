package admin

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestARateAtWhichTheSnapshotWouldOutlastItsHoldIsRefused(t *testing.T) {
	w := newWorld(t)
	start := must(w.create(snapshotOf("orders", 1000))).StartTs // It has 10,000 rows.
	setRate := func(rate uint64) error {
		_, err := w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: &rate})
		return err
	}
	w.Advance(23 * time.Hour)
	wantError(t, setRate(1), codes.ResourceExhausted, "outlast")
	if rate := w.show("orders").Spec.ScanRowsPerSecond; rate != 0 {
		t.Errorf("the refusal left a rate of %d", rate)
	}
	if err := setRate(10); err != nil {
		t.Errorf("a rate that fits: %v", err)
	}
	w.consume("orders", start, shards(900, 1000))
	if err := setRate(1); err != nil {
		t.Errorf("with a tenth left: %v", err)
	}
}
