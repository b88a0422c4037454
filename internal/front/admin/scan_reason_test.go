package admin

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestARateLimitIsNotBlamedForAScanThatIsFarBelowIt(t *testing.T) {
	w := newWorld(t)
	w.measure(10)
	start := must(w.create(snapshotOf("orders", 1000))).StartTs
	must(w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: proto.Uint64(20)}))
	w.acknowledge("orders", position.Position{TS: start, Unscanned: keys.Set{keys.FromProto(shards(100, 1000))}, Rows: 1000})
	w.report("a", &peerv1.SubscriptionReport{Name: "orders", Legs: []*peerv1.LegReport{
		{Span: shards(0, 1000), Phase: peerv1.LegReport_SNAPSHOT, NextKey: []byte(key(100)), WaitingFor: "scan slots"},
	}})
	w.Advance(50 * time.Second)
	wantState(t, w.show("orders"), fairfeedv1.Subscription_SCANNING, "its own rate limit")
	w.Advance(200 * time.Second)
	wantState(t, w.show("orders"), fairfeedv1.Subscription_SCANNING, "waiting for scan slots")
}

func TestASnapshotThatWaitsForItsChangesSaysWhatHoldsThem(t *testing.T) {
	const heldShard = "shard 7 on node 2 is waiting for its catch-up scan"
	for name, test := range map[string]struct {
		rolling bool
		leg     *peerv1.LegReport
		want    string
	}{
		"rolling, behind a shard": {true, &peerv1.LegReport{Phase: peerv1.LegReport_SNAPSHOT}, heldShard},
		"sent, behind a shard":    {false, &peerv1.LegReport{Phase: peerv1.LegReport_LOG}, heldShard},
		"sent, reading history":   {false, &peerv1.LegReport{Phase: peerv1.LegReport_HISTORY, WaitingFor: "scan slots"}, "old changes from the store; waiting for scan slots"},
	} {
		t.Run(name, func(t *testing.T) {
			w, request := newWorld(t), snapshotOf("orders", 10)
			if test.rolling {
				request.Start = fairfeedv1.SubscriptionSpec_ROLLING
			}
			start := must(w.create(request)).StartTs
			w.acknowledge("orders", position.Position{TS: start, Unscanned: keys.Set{keys.FromProto(shards(5, 10))}, Rows: 50})
			test.leg.Span, test.leg.SentTs = shards(0, 10), start
			w.report("a", &peerv1.SubscriptionReport{
				Name: "orders", Legs: []*peerv1.LegReport{test.leg},
				SlowestShards: []*fairfeedv1.ShardStatus{{ShardId: 7, NodeId: 2, ResolvedTs: start, WaitingFor: "its catch-up scan"}},
			})
			if reason := w.show("orders").StateReason; strings.Contains(reason, test.want) {
				t.Errorf("with fresh changes, the reason is %q", reason)
			}
			w.Advance(time.Minute)
			wantState(t, w.show("orders"), fairfeedv1.Subscription_SCANNING, test.want)
		})
	}
}

func TestAScanNamesThoseWithWhichAnyLegShares(t *testing.T) {
	w := newWorld(t)
	must(w.create(snapshotOf("orders", 30)))
	w.report("a", &peerv1.SubscriptionReport{Name: "orders", Legs: []*peerv1.LegReport{
		{Span: shards(0, 10), Phase: peerv1.LegReport_SNAPSHOT, SharedWith: []string{"lake", "search"}},
		{Span: shards(10, 20), Phase: peerv1.LegReport_SNAPSHOT, SharedWith: []string{"audit", "lake"}},
		{Span: shards(20, 30), Phase: peerv1.LegReport_LOG, SharedWith: []string{"finished"}},
	}})
	if names := strings.Join(w.show("orders").GetScan().GetSharedWith(), " "); names != "audit lake search" {
		t.Errorf("it shares with %q", names)
	}
}

func TestALegWithNoSlotIsHeardBeforeOneThatReads(t *testing.T) {
	reads := &peerv1.LegReport{WaitingFor: "pages", Limit: fairfeedv1.ScanStatus_SCAN_CAP, ShardsScanning: 6}
	waits := &peerv1.LegReport{WaitingFor: "slots", Limit: fairfeedv1.ScanStatus_SCAN_CAP}
	for want, legs := range map[string][]*peerv1.LegReport{"pages": {{}, reads, reads}, "slots": {reads, waits}, "a node": {{WaitingFor: "a node"}, waits}} {
		if got := (scanActivity{legs: legs}).obstacle(); got != "waiting for "+want {
			t.Errorf("it says %q, and not %s", got, want)
		}
	}
}
