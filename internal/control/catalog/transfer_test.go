package catalog

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// exportAndEmpty exports two subscriptions in mid-flight, and deletes them.
func (w *world) exportAndEmpty() (*fairfeedv1.Export, *Subscription) {
	w.createContiguous(spec("scanning", subscription.MaxParts, scattered(500)...), admission.Census{})
	scanning := must(w.TakeOver(w.ctx, "scanning", 1, nil))
	check(w.t, w.Ack(w.ctx, "scanning", token(scanning, 1, scanning.StartTS, scanning.Parts[1].Ranges[1:]...)))
	running := w.consume("running")
	check(w.t, w.Ack(w.ctx, "running", token(running, 0, w.fake.Advance(time.Minute))))
	paused, rate := true, uint64(50)
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "running", Paused: &paused, ScanRowsPerSecond: &rate}))

	export := must(w.deaf().Export(w.ctx))
	check(w.t, w.Delete(w.ctx, "scanning"))
	check(w.t, w.Delete(w.ctx, "running"))
	return export, running
}

func wantSameButForSessions(t *testing.T, got, want *fairfeedv1.Export) {
	t.Helper()
	got.Holds, got.CatalogId = want.Holds, want.CatalogId // Each cluster has its own.
	for i, sub := range got.Subscriptions {
		sub.Epoch, sub.Stamp = want.Subscriptions[i].Epoch, want.Subscriptions[i].Stamp // An import begins another.
		sub.RestoredEpoch, sub.Takeovers = want.Subscriptions[i].RestoredEpoch, want.Subscriptions[i].Takeovers
		for j, part := range sub.Parts {
			part.Session = want.Subscriptions[i].Parts[j].Session
		}
	}
	if !proto.Equal(got, want) {
		t.Fatalf("after the import, the export is %.2000s", got)
	}
}

func TestImportRestoresEverything(t *testing.T) {
	w := newWorld(t)
	export, running := w.exportAndEmpty()
	must(w.Import(w.ctx, export, noCensus))
	wantSameButForSessions(t, must(w.deaf().Export(w.ctx)), export)
	// Releasing the deleted subscriptions' holds once more leaves the new one.
	w.lead(newUpkeep(w.Catalog), 2*retireGrace)
	w.wantHeld(export.Subscriptions[1].StartTs)

	wantError(t, w.Ack(w.ctx, "running", token(running, 0, w.fake.Advance(time.Second))), codes.Aborted, "import")
	before := w.writeCount()
	if subs := must(w.Import(w.ctx, export, noCensus)); len(subs) != 2 || w.writeCount() != before {
		t.Errorf("a second import returned %d subscriptions and made %d writes", len(subs), w.writeCount()-before)
	}
}

func TestImportKeepsTheRowsThatADDLHasBrought(t *testing.T) {
	w := newWorld(t)
	table := keys.Prefix([]byte("t\x80\x00\x00\x00\x00\x00\x00h_r"))
	w.create("orders", 1, table)
	sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
	must(w.Seek(w.ctx, sub, 0, false, admission.Census{})) // This generation has no snapshot.
	sub = must(w.TakeOver(w.ctx, "orders", 0, nil))
	altered := w.fake.Advance(time.Second)
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, altered, table)))
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))

	imported := must(w.Import(w.ctx, export, noCensus))[0]
	start := must(w.Resume(imported, 0, nil, 0))
	if wantPosition(t, start.At, altered, table); !start.Rolling {
		t.Error("the rows do not come as a rolling snapshot")
	}
}

func TestImportReusesNoGenerationOrSession(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	export := must(w.Export(w.ctx))
	generations, sessions := map[uint64]bool{}, map[uint64]bool{}
	for range 3 {
		for range 2 {
			taken := must(w.TakeOver(w.ctx, "orders", 0, nil))
			sought := must(w.Seek(w.ctx, taken, 0, true, taken.Census))
			generations[sought.Generation], sessions[taken.Parts[0].Session] = true, true
		}
		check(t, w.Delete(w.ctx, "orders"))
		must(w.Import(w.ctx, export, noCensus))
	}
	if len(generations) != 6 || len(sessions) != 6 {
		t.Errorf("six seeks and takeovers gave the generations %v and the sessions %v", generations, sessions)
	}
}

func TestAPullerThatMissedAnImportKnowsReadersOfItsEarlierGeneration(t *testing.T) {
	w := newWorld(t)
	exported := w.consume("orders")
	export := must(w.Export(w.ctx))
	must(w.Seek(w.ctx, exported, 0, true, exported.Census))
	behind := []*Catalog{w.deaf(), w.deaf()}
	check(t, w.Delete(w.ctx, "orders"))
	must(w.Import(w.ctx, export, noCensus))
	for i, session := range []uint64{0, must(w.TakeOver(w.ctx, "orders", 0, nil)).Parts[0].Session} {
		reader := &pullerv1.Reader{Name: "orders", SubscriptionId: exported.ID, Generation: exported.Generation, Session: session}
		must(behind[i].Identify(w.ctx, reader))
	}
}

func TestBadImportChangesNothing(t *testing.T) {
	w := newWorld(t)
	export, _ := w.exportAndEmpty()
	taken := w.create("taken", 1, span("a", "z"))
	type exported = fairfeedv1.ExportedSubscription
	for _, test := range []struct {
		code  codes.Code
		cause string
		spoil func(*fairfeedv1.Export, *exported)
	}{
		{codes.InvalidArgument, "format 8", func(e *fairfeedv1.Export, _ *exported) { e.FormatVersion = 8 }},
		{codes.InvalidArgument, "dropped fields", func(_ *fairfeedv1.Export, s *exported) { s.Epoch = 0 }},
		{codes.InvalidArgument, "future", func(_ *fairfeedv1.Export, s *exported) { s.Epoch *= 2 }},
		{codes.FailedPrecondition, "cluster id 9", func(e *fairfeedv1.Export, _ *exported) { e.ClusterId = 9 }},
		{codes.InvalidArgument, "twice", func(e *fairfeedv1.Export, s *exported) { e.Subscriptions = append(e.Subscriptions, s) }},
		{codes.InvalidArgument, "name", func(_ *fairfeedv1.Export, s *exported) { s.Spec = nil }},
		{codes.AlreadyExists, "in use", func(_ *fairfeedv1.Export, s *exported) { s.Spec.Name = "taken" }},
		{codes.InvalidArgument, "needs an id", func(_ *fairfeedv1.Export, s *exported) { s.Id = 0 }},
		{codes.InvalidArgument, "lists 1 parts", func(_ *fairfeedv1.Export, s *exported) { s.Parts = s.Parts[:1] }},
		{codes.InvalidArgument, "key order", func(_ *fairfeedv1.Export, s *exported) { s.Parts[2], s.Parts[3] = s.Parts[3], s.Parts[2] }},
		{codes.InvalidArgument, "no ranges", func(_ *fairfeedv1.Export, s *exported) { s.Parts[2] = nil }},
		{codes.InvalidArgument, "outside", func(_ *fairfeedv1.Export, s *exported) { s.Parts[0].Unscanned[0] = keys.Everything.Proto() }},
		{codes.InvalidArgument, "future", func(_ *fairfeedv1.Export, s *exported) { s.Parts[0].CheckpointTs *= 2 }},
		{codes.OutOfRange, `"scanning": history`, func(_ *fairfeedv1.Export, s *exported) { s.StartTs, s.Parts[0].CheckpointTs = 1, 1 }},
	} {
		spoiled := proto.CloneOf(export)
		test.spoil(spoiled, spoiled.Subscriptions[1])
		_, err := w.Import(w.ctx, spoiled, noCensus)
		wantError(t, err, test.code, test.cause)
		if records := w.count(backend.SubscriptionsPrefix) + w.count(backend.ShapesPrefix); records != 1 {
			t.Fatalf("%s: etcd has %d records", test.cause, records)
		}
		w.wantHeld(taken.StartTS)
	}
}

func TestAnExportOfPositionsAsTheyAreStoredImports(t *testing.T) {
	w := newWorld(t)
	interleaved := admission.Division{{span("a", "c"), span("e", "g")}, {span("c", "e"), span("g", "i")}}
	sub := must(w.createDivided(w.ctx, spec("orders", 2, span("a", "z")), interleaved, admission.Census{}))
	whole := must(w.Export(w.ctx))
	asStored := proto.CloneOf(whole)
	for i, acked := range w.Progress(sub) {
		asStored.Subscriptions[0].Parts[i].Unscanned = acked.Encode(sub.Epoch, sub.Parts[i]).Owed
	}
	if proto.Equal(asStored, whole) {
		t.Fatal("no stored position spans another part's keys")
	}
	check(t, w.Delete(w.ctx, "orders"))
	must(w.Import(w.ctx, asStored, noCensus))
	wantSameButForSessions(t, must(w.Export(w.ctx)), whole)
}
