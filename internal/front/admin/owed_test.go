package admin

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestASeekWithNoSnapshotCountsTheShardsThatAreStillOwed(t *testing.T) {
	w := newWorld(t)
	sub := must(w.create(&fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: []*fairfeedv1.KeyRange{shards(0, 600)}}))
	w.consume("orders", sub.StartTs, shards(200, 600))
	if scan := must(w.SeekSubscription(w.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "orders"})).Scan; scan.GetShardsTotal() != 400 || !scan.Rolling {
		t.Errorf("after the seek, the scan is %v", scan)
	}
}
