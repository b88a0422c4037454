package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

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

func TestAnImportOfManyShortRangesIsSplitAndEndsWithTheClustersState(t *testing.T) {
	spec := &fairfeedv1.SubscriptionSpec{Ranges: slices.Repeat([]*fairfeedv1.KeyRange{{}}, maxImportRanges/2+1)}
	export := &fairfeedv1.Export{
		Subscriptions: []*fairfeedv1.ExportedSubscription{{Spec: spec}, {Spec: spec}}, ScanCap: new(uint32(3)), Holds: []uint64{5}, OldClusterGone: new(true),
	}
	requests := splitExport(export, maxImportBytes)
	if len(requests) != 2 {
		t.Fatalf("there are %d requests", len(requests))
	}
	if first, last := requests[0], requests[1]; first.GetOldClusterGone() || !last.GetOldClusterGone() || len(last.Holds) != 1 || last.GetScanCap() != 3 {
		t.Errorf("the last has the holds %v and a cap of %d; the first releases: %t", last.Holds, last.GetScanCap(), first.GetOldClusterGone())
	}
	if requests[0].NextAfter == nil || requests[1].NextAfter != nil {
		t.Error("a puller cannot tell which request is the last")
	}
}

func TestTheDefaultTimeoutGrowsWithAnImport(t *testing.T) {
	sub := &fairfeedv1.ExportedSubscription{Spec: &fairfeedv1.SubscriptionSpec{Name: strings.Repeat("n", 100)}}
	export := &fairfeedv1.Export{Subscriptions: slices.Repeat([]*fairfeedv1.ExportedSubscription{sub}, 100_000)}
	in := &invocation{cmd: newImportCommand(), timeout: 15 * time.Second}
	if small, large := in.patience(&fairfeedv1.ListSubscriptionsRequest{}), in.patience(export); small != in.timeout || large < 10*time.Minute {
		t.Errorf("a list may take %s, and the import of the largest catalog %s", small, large)
	}
	if err := in.cmd.ParseFlags([]string{"--timeout", "15s"}); err != nil || in.patience(export) != in.timeout {
		t.Errorf("with --timeout it may take %s: %v", in.patience(export), err)
	}
}
