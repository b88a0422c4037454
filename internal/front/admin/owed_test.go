package admin

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func TestASeekWithNoSnapshotCountsTheShardsThatAreStillOwed(t *testing.T) {
	w := newWorld(t)
	sub := must(w.create(&fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: []*fairfeedv1.KeyRange{shards(0, 600)}}))
	w.consume("orders", sub.StartTs, shards(200, 600))
	if scan := must(w.SeekSubscription(w.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "orders"})).Scan; scan.GetShardsTotal() != 400 || !scan.Rolling {
		t.Errorf("after the seek, the scan is %v", scan)
	}
}

func TestTheScanThatADDLBringsIsDescribedAsRolling(t *testing.T) {
	w := newWorld(t)
	tables := &fairfeedv1.KeyRange{Start: []byte("t\x80"), End: []byte("t\x81")}
	sub := must(w.create(&fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: []*fairfeedv1.KeyRange{tables}}))
	w.acknowledge("orders", position.Position{TS: sub.StartTs + 1, Unscanned: keys.Set{schema.TableKeys}, Rows: 1})
	if scan := must(w.DescribeSubscription(w.ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: "orders"})).Scan; !scan.GetRolling() {
		t.Errorf("the scan is %v", scan)
	}
}
