package cli

import (
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestALargeExportIsImportedInSeveralRequests(t *testing.T) {
	export := &fairfeedv1.Export{FormatVersion: 1, ClusterId: 7}
	for _, size := range []int{2000, 400, 400, 400, 10} {
		spec := &fairfeedv1.SubscriptionSpec{Name: strings.Repeat("n", size)}
		export.Subscriptions = append(export.Subscriptions, &fairfeedv1.ExportedSubscription{Spec: spec})
	}
	for maxBytes, want := range map[int][]int{1000: {1, 2, 2}, 10_000: {5}} {
		var counts []int
		var all []*fairfeedv1.ExportedSubscription
		for _, request := range splitExport(export, maxBytes) {
			if request.GetFormatVersion() != 1 || request.GetClusterId() != 7 {
				t.Errorf("a request has version %d and cluster id %d", request.GetFormatVersion(), request.GetClusterId())
			}
			counts, all = append(counts, len(request.GetSubscriptions())), append(all, request.GetSubscriptions()...)
		}
		if !slices.Equal(counts, want) || !slices.Equal(all, export.GetSubscriptions()) {
			t.Errorf("within %d bytes, the requests hold %v subscriptions, want %v in their order", maxBytes, counts, want)
		}
	}
}
