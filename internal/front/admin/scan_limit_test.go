package admin

import (
	"slices"
	"strings"
	"testing"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAStatusNamesWhomItWaitsBehindAndFollowsAChangeOfPriority(t *testing.T) {
	w := newWorld(t)
	w.measure(10)
	must(w.create(snapshotOf("first", 3600)))
	must(w.create(snapshotOf("second", 3600)))
	leg := &peerv1.LegReport{Span: shards(0, 3600), Phase: peerv1.LegReport_SNAPSHOT, WaitingFor: "scan slots", Limit: fairfeedv1.ScanStatus_SCAN_CAP}
	w.report("a", &peerv1.SubscriptionReport{Name: "second", Legs: []*peerv1.LegReport{leg}})
	wantLimit := func(limit fairfeedv1.ScanStatus_Limit, remedy string) {
		t.Helper()
		if scan := w.show("second").Scan; scan.Limit != limit || !strings.Contains(scan.Remedy, remedy) {
			t.Errorf("the limit is %v: %q; want %v", scan.Limit, scan.Remedy, limit)
		}
	}
	wantWait := func(name string, seconds int, behind ...string) {
		t.Helper()
		if scan := w.show(name).Scan; int(scan.SecondsLeftEstimate+0.5) != seconds || !slices.Equal(scan.Behind, behind) {
			t.Errorf("%s needs %.1f s behind %v, want %d behind %v", name, scan.SecondsLeftEstimate, scan.Behind, seconds, behind)
		}
	}
	wantState(t, w.show("second"), fairfeedv1.Subscription_SCANNING, "behind the snapshot of first")
	wantLimit(fairfeedv1.ScanStatus_OTHER_SNAPSHOTS, "--priority")
	wantWait("second", 200, "first")

	must(w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "second", Priority: fairfeedv1.SubscriptionSpec_HIGH.Enum()}))
	wantLimit(fairfeedv1.ScanStatus_SCAN_CAP, "--scan-cap")
	wantWait("second", 103)
	wantWait("first", 200, "second")

	leg.Limit = fairfeedv1.ScanStatus_PULLER_MEMORY
	wantLimit(fairfeedv1.ScanStatus_PULLER_MEMORY, "--memory-limit")
	leg.Limit, leg.HeldBack = fairfeedv1.ScanStatus_CONSUMER, true // its pages wait at the gate for sends
	wantLimit(fairfeedv1.ScanStatus_PULLER_CAPACITY, "Add pullers")
	leg.HeldBack, leg.SecondsWaitingForConsumer = false, 5
	wantLimit(fairfeedv1.ScanStatus_CONSUMER, "--parts")
}

func TestAForecastFollowsTheLeadersAndTheSlotsThatOtherTasksKeep(t *testing.T) {
	w := newWorld(t)
	w.measure(10)
	must(w.create(snapshotOf("first", 3600)))
	must(w.create(snapshotOf("second", 3600)))
	want := func(when, name string, seconds int) {
		t.Helper()
		if got := w.show(name).Scan.SecondsLeftEstimate; int(got+0.5) != seconds {
			t.Errorf("%s, %s needs %.1f s, want %d", when, name, got, seconds)
		}
	}
	want("at acceptance", "first", 100)
	w.report("a", &peerv1.SubscriptionReport{Name: "first", UnscannedByNode: map[uint64]uint64{1: 300}})
	want("while one puller has not counted", "first", 100)
	w.report("b", &peerv1.SubscriptionReport{Name: "first", UnscannedByNode: map[uint64]uint64{1: 2100, 2: 1200}})
	want("with two nodes left", "first", 4000)

	node := w.reports["a"].ScanCosts[0]
	node.OtherSlots = 2
	want("beside polls", "first", 6000)

	node.OtherSlots, node.ShardsFollowed = 0, 3600
	w.report("a", &peerv1.SubscriptionReport{Name: "second", UnscannedByNode: map[uint64]uint64{1: 300}})
	w.report("b", &peerv1.SubscriptionReport{Name: "second", UnscannedByNode: map[uint64]uint64{1: 3300}})
	want("with one node left for both", "second", 12000)
}
