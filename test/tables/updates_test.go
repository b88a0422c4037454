package tables

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// A leg leaves out the row that an update replaced. One of the two pullers must pass on the other's leg.
func TestAnUpdateStaysOneThroughAnyPuller(t *testing.T) {
	im := startTiDB(t)
	must(im.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{
		Spec: &fairfeedv1.SubscriptionSpec{Name: "busy", Tables: []string{"shop.busy"}, Start: fairfeedv1.SubscriptionSpec_NOW},
	}))
	im.commit(rowKey([2]int64{busy, 1}), "\x00")
	for _, puller := range im.pullers {
		api := must(client.New(client.Config{Addrs: []string{puller}}))
		t.Cleanup(func() { _ = api.Close() })
		stream := must(api.Subscribe(t.Context(), "busy", client.Options{Peek: true, Gateway: true}))
		t.Cleanup(stream.Close)
		for found := false; !found; {
			for row, err := range must(stream.Next(t.Context())).Rows() {
				check(t, err)
				if found = true; row.Op != fairfeedv1.Row_UPDATE {
					t.Errorf("through %s it is an %v", puller, row.Op)
				}
			}
		}
	}
}
