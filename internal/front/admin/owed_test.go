package admin

import (
	"testing"

	"google.golang.org/grpc/metadata"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

func TestASeekWithNoSnapshotCountsTheShardsThatAreStillOwed(t *testing.T) {
	w := newWorld(t)
	sub := must(w.create(&fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: []*fairfeedv1.KeyRange{shards(0, 600)}}))
	w.consume("orders", sub.StartTs, shards(200, 600))
	if scan := must(w.SeekSubscription(w.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "orders"})).Scan; scan.GetShardsTotal() != 400 || !scan.Rolling {
		t.Errorf("after the seek, the scan is %v", scan)
	}
}

func TestOnlyAnExportForAProgramOfAnotherReleaseIsPacked(t *testing.T) {
	w := newWorld(t)
	must(w.create(&fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: []*fairfeedv1.KeyRange{shards(0, 600)}}))
	for want, header := range map[bool]metadata.MD{true: nil, false: protocol.Header(version.Protocol)} {
		export := must(w.ExportSubscriptions(metadata.NewIncomingContext(w.ctx, header), nil))
		if packed := len(export.Subscriptions[0].CreatedDigest) > 0; packed != want {
			t.Errorf("with the header %v, it is packed: %t", header, packed)
		}
	}
}
