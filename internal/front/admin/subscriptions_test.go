package admin

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

type spec = fairfeedv1.SubscriptionSpec

func TestBadCreateNamesTheCauseAndChangesNothing(t *testing.T) {
	w := newWorld(t)
	taken := must(w.create(snapshotOf("taken", 10)))
	long := bytes.Repeat([]byte("k"), keys.MaxKeyBytes+1)
	refusals := map[codes.Code]float64{}
	for _, test := range []struct {
		code  codes.Code
		cause string
		spoil func(*spec)
	}{
		{codes.InvalidArgument, "must start with a letter", func(s *spec) { s.Name = "" }},
		{codes.InvalidArgument, `"a/b\n"`, func(s *spec) { s.Name = "a/b\n" }},
		{codes.InvalidArgument, "limit of 128", func(s *spec) { s.Name = strings.Repeat("n", 129) }},
		{codes.InvalidArgument, "at least one range", func(s *spec) { s.Ranges = nil }},
		{codes.InvalidArgument, "range 2 is empty", func(s *spec) { s.Ranges = append(s.Ranges, shards(3, 3)) }},
		{codes.InvalidArgument, "range 1 is inverted", func(s *spec) { s.Ranges[0] = shards(4, 3) }},
		{codes.InvalidArgument, "key of 16385 bytes", func(s *spec) { s.Ranges[0].End = long }},
		{codes.InvalidArgument, "prefix 1 has 16385", func(s *spec) { s.Prefixes = [][]byte{long} }},
		{codes.InvalidArgument, "start 9", func(s *spec) { s.Start = 9 }},
		{codes.InvalidArgument, "needs a start_ts", func(s *spec) { s.Start = fairfeedv1.SubscriptionSpec_TIMESTAMP }},
		{codes.InvalidArgument, "takes no start_ts", func(s *spec) { s.Start, s.StartTs = fairfeedv1.SubscriptionSpec_NOW, 1 }},
		{codes.InvalidArgument, "in the future", func(s *spec) { s.StartTs = tso.Add(taken.StartTs, time.Hour) }},
		{codes.OutOfRange, "before the GC safepoint", func(s *spec) { s.StartTs = tso.Add(taken.StartTs, -2*time.Hour) }},
		{codes.AlreadyExists, "differs in ranges", func(s *spec) { s.Name, s.Ranges[0] = "taken", shards(0, 11) }},
		{codes.AlreadyExists, "differs in previous_values", func(s *spec) { s.Name, s.PreviousValues = "taken", true }},
		{codes.ResourceExhausted, "parts is over the limit of 100", func(s *spec) { s.Parts = 101 }},
		{codes.ResourceExhausted, "limit of 1000000", func(s *spec) { s.Prefixes = make([][]byte, subscription.MaxRanges) }},
		{codes.ResourceExhausted, "limit of 24h0m0s for a GC hold", func(s *spec) { s.Ranges[0] = shards(0, 3600); w.measure(9000) }},
		{codes.ResourceExhausted, "rows at 1 a second", func(s *spec) { s.Ranges[0], s.ScanRowsPerSecond = shards(0, 9000), 1; w.measure(0.1) }},
		{codes.Unavailable, "placement server did not answer", func(*spec) { w.SetDown(true) }},
	} {
		request := snapshotOf("orders", 10)
		test.spoil(request)
		_, err := w.create(request)
		wantError(t, err, test.code, test.cause)
		refusals[test.code]++
	}
	_, err := w.create(nil)
	wantError(t, err, codes.InvalidArgument, "name")
	refusals[codes.InvalidArgument]++

	if all, held := w.cfg.Catalog.All(), w.Held(); len(all) != 1 || !slices.Equal(held, []uint64{taken.StartTs}) {
		t.Errorf("there are %d subscriptions, and the store holds %v", len(all), held)
	}
	for code, want := range refusals {
		if got := testutil.ToFloat64(w.refused.WithLabelValues(refusalReasons[code])); got != want {
			t.Errorf("the metric counts %v refusals with %s, want %v", got, code, want)
		}
	}
}

func TestRepeatedCreateSucceedsWhateverChangedSince(t *testing.T) {
	w := newWorld(t)
	first := must(w.create(snapshotOf("orders", 600)))
	must(w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: proto.Uint64(9)}))
	w.measure(1e6)
	if again := must(w.create(snapshotOf("orders", 600))); again.StartTs != first.StartTs || again.Spec.ScanRowsPerSecond != 9 {
		t.Errorf("the second create returned %v", again)
	}
}

func TestLarkspurIsNeitherPacedNorRefused(t *testing.T) {
	w := newWorld(t)
	w.measure(0.081)
	request := snapshotOf("analyst", 450_000)
	request.Parts = 3
	sub := must(w.create(request))
	wantState(t, sub, fairfeedv1.Subscription_PENDING, "waiting for a consumer")
	if scan := sub.Scan; scan.Pacing != nil || scan.ShardsTotal != 450_000 || scan.ShardsDone != 0 || int(scan.SecondsLeftEstimate) != 101 {
		t.Errorf("the scan is %v", scan)
	}
	if cut := string(sub.Parts[1].Ranges[0].Start); cut < key(149_500) || cut > key(150_500) {
		t.Errorf("the second of three parts starts at %s", cut)
	}
}

func TestOtherSnapshotsCountUntilPausedOrDeleted(t *testing.T) {
	w := newWorld(t)
	w.measure(40)
	paced := func(name string) bool { return w.show(name).Scan.Pacing != nil }
	if first := must(w.create(snapshotOf("first", 3600))); first.Scan.Pacing != nil {
		t.Fatal("a scan of 400 s is paced")
	}
	pacing := must(w.create(snapshotOf("second", 3600))).Scan.GetPacing()
	if pacing.GetShardsHeldBack() != 3600 || !strings.Contains(pacing.GetReason(), "queued behind the snapshot of first") {
		t.Fatalf("the reply's pacing is %v", pacing)
	}
	must(w.create(snapshotOf("tiny", 10)))
	if paced("tiny") || paced("first") {
		t.Error("a tiny scan, or the oldest, is paced")
	}
	pause := func(paused bool) *fairfeedv1.Subscription {
		return must(w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "first", Paused: &paused}))
	}
	wantState(t, pause(true), fairfeedv1.Subscription_PAUSED, "resumed")
	if paced("second") {
		t.Error("a paused scan paces another")
	}
	pause(false)
	if !paced("second") {
		t.Error("a resumed scan does not count")
	}
	must(w.DeleteSubscription(w.ctx, &fairfeedv1.DeleteSubscriptionRequest{Name: "first"}))
	if paced("second") {
		t.Error("a deleted scan paces another")
	}
}

// The scheduler goes by the subscription's age, so a seek passes snapshots that were accepted before it.
func TestASnapshotThatASeekPassesIsToldSo(t *testing.T) {
	w := newWorld(t)
	w.measure(40)
	must(w.create(snapshotOf("old", 3600)))
	must(w.create(snapshotOf("young", 3600)))
	if pacing := must(w.SeekSubscription(w.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "old", Snapshot: true})).Scan.Pacing; pacing != nil {
		t.Errorf("the one that is served first is %s", pacing.Reason)
	}
	if pacing := w.show("young").Scan.Pacing; !strings.Contains(pacing.GetReason(), "queued behind the snapshot of old") {
		t.Errorf("the pacing of the one that waits is %v", pacing)
	}
}

func TestALongScanIsAdvisedToRollAndIsThenNeverRefused(t *testing.T) {
	w := newWorld(t)
	w.measure(40)
	if short, long := must(w.create(snapshotOf("short", 10))), must(w.create(snapshotOf("long", 3600))); short.Scan.Advice != "" || !strings.Contains(long.Scan.Advice, "rolling") {
		t.Errorf("the advice is %q for 40 s and %q for 400 s", short.Scan.Advice, long.Scan.Advice)
	}
	w.measure(1e6)
	request := snapshotOf("rolling", 3600)
	request.Start, request.ScanRowsPerSecond = fairfeedv1.SubscriptionSpec_ROLLING, 1
	if scan := must(w.create(request)).Scan; !scan.Rolling || scan.Advice != "" || scan.Pacing == nil {
		t.Errorf("the scan is %v", scan)
	}
	must(w.SeekSubscription(w.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "long", Rolling: true}))
}

func TestSeekAndImportTakeANewCensus(t *testing.T) {
	w := newWorld(t)
	request := snapshotOf("orders", 600)
	request.Start = fairfeedv1.SubscriptionSpec_NOW
	wantState(t, must(w.create(request)), fairfeedv1.Subscription_RUNNING, "waiting for a consumer")

	seek := &fairfeedv1.SeekSubscriptionRequest{Name: "orders", Snapshot: true}
	w.measure(1e6)
	_, err := w.SeekSubscription(w.ctx, seek)
	wantError(t, err, codes.ResourceExhausted, "GC hold")
	w.measure(1)
	sub := must(w.SeekSubscription(w.ctx, seek))
	if sub.Generation != 2 || sub.Scan.GetShardsTotal() != 600 {
		t.Fatalf("the seek returned %v", sub)
	}

	w.consume("orders", sub.StartTs, shards(200, 600))
	export := must(w.ExportSubscriptions(w.ctx, nil))
	must(w.DeleteSubscription(w.ctx, &fairfeedv1.DeleteSubscriptionRequest{Name: "orders"}))
	if scan := must(w.ImportSubscriptions(w.ctx, export)).Subscriptions[0].Scan; scan.GetShardsDone() != 200 {
		t.Errorf("after the import, the scan is %v", scan)
	}
}
