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
	for _, header := range []metadata.MD{nil, protocol.Header(version.Protocol)} { // A gateway names its own for any caller.
		for want, request := range map[bool]*fairfeedv1.ExportSubscriptionsRequest{true: nil, false: {After: new("")}} {
			export := must(w.ExportSubscriptions(metadata.NewIncomingContext(w.ctx, header), request))
			if packed := len(export.Subscriptions[0].CreatedDigest) > 0; packed != want {
				t.Errorf("with the header %v and the request %v, it is packed: %t", header, request, packed)
			}
		}
	}
}
