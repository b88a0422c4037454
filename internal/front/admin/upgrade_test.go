package admin

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestASubscriptionThatWouldStopAnEarlierPullerWaitsForItsUpgrade(t *testing.T) {
	w := newWorld(t)
	w.protocolOfB = 3
	must(w.create(snapshotOf("plain", 1)))
	export := must(w.ExportSubscriptions(w.ctx, nil))
	must(w.DeleteSubscription(w.ctx, &fairfeedv1.DeleteSubscriptionRequest{Name: "plain"}))
	cache := snapshotOf("cache", 1)
	cache.KeysOnly, export.Subscriptions[0].Spec.KeysOnly = true, true

	refused := func(_ any, err error) {
		t.Helper()
		if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "would stop puller b") || strings.Contains(err.Error(), `""`) {
			t.Fatalf("the error is %v", err)
		}
	}
	refused(w.create(cache))
	refused(w.create(&fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}}))
	refused(w.ImportSubscriptions(w.ctx, export))

	must(newWorld(t).create(cache))
}
