package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func (w *world) change(change Change) *Subscription {
	return must(w.Change(w.ctx, change, noCensus))
}

func TestAddedKeysAloneAreScannedAndRemovedOnesClearedUntilAcknowledged(t *testing.T) {
	w := newWorld(t)
	before := w.consume("orders")
	ts := w.fake.Advance(time.Second)
	check(t, w.Ack(w.ctx, "orders", token(before, 0, ts)))
	after := w.change(Change{Name: "orders", Add: keys.Set{span("0", "c")}, Remove: keys.Set{span("x", "~")}})
	if after.Generation != before.Generation || after.Parts[0].Session != before.Parts[0].Session || !after.Rolling {
		t.Fatalf("the subscription became %+v", after)
	}

	// An acknowledgement from before the change still counts, for the keys that it knew.
	ts = w.fake.Advance(time.Second)
	check(t, w.Ack(w.ctx, "orders", token(before, 0, ts)))
	start := must(w.deaf().Resume(after, 0, nil, 0))
	wantPosition(t, start.At, ts, span("0", "a"))
	if !slices.Equal(start.Clear.Ranges, keys.Set{span("0", "a"), span("x", "z")}) {
		t.Fatalf("it is told to clear %v", start.Clear)
	}

	check(t, w.Ack(w.ctx, "orders", token(after, 0, ts, span("5", "a"))))
	check(t, w.Ack(w.ctx, "orders", token(before, 0, w.fake.Advance(time.Second))))
	start = must(w.deaf().Resume(after, 0, nil, 0))
	wantPosition(t, start.At, ts, span("5", "a"))
	if len(start.Clear.Ranges) > 0 {
		t.Errorf("it is told again to clear %v", start.Clear)
	}
}

func TestSeeksClearingOutlastsAnAdditionWithNoScan(t *testing.T) {
	w := newWorld(t)
	must(w.Seek(w.ctx, w.consume("orders"), 0, true, admission.Census{}))
	sub := w.change(Change{Name: "orders", Add: keys.Set{span("0", "9")}, ChangesOnly: true})
	start := must(w.Resume(sub, 0, nil, 0))
	wantPosition(t, start.At, sub.StartTS, span("a", "z"))
	if !slices.Equal(start.Clear.Ranges, keys.Set{span("a", "z")}) {
		t.Errorf("it is told to clear %v", start.Clear)
	}
	if whole := must(w.Resume(sub, 0, &position.Position{TS: sub.StartTS}, 0)); len(whole.Clear.Ranges)+len(whole.At.Unscanned) > 0 {
		t.Errorf("a consumer that has every row resumes with %+v", whole)
	}
}

// A position's unscanned ranges may span keys that are not followed, and an earlier edit may have asked for their scan.
func TestKeysAddedForTheirChangesOnlyAreNotScannedWithTheirNeighbours(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}})
	holed := w.change(Change{Name: "orders", Remove: keys.Set{span("k", "p")}})
	sub := w.change(Change{Name: "orders", Add: keys.Set{span("k", "p")}, ChangesOnly: true})
	outline := &position.Position{TS: sub.StartTS, Unscanned: keys.Set{span("a", "z")}}
	for _, start := range []Resumption{must(w.Resume(sub, 0, outline, holed.Edition)), must(w.Resume(sub, 0, outline, 0)), must(w.Resume(sub, 0, nil, 0))} {
		wantPosition(t, start.At, sub.StartTS, span("a", "k"), span("p", "z"))
	}

	sub = w.change(Change{Name: "orders", Rescan: keys.Set{span("k", "m")}})
	wantPosition(t, must(w.Resume(sub, 0, outline, 0)).At, sub.StartTS, span("a", "m"), span("p", "z"))
}

func TestBadChangeChangesNothing(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 2, span("a", "z"))
	wire := func(start, end string) *fairfeedv1.Keys {
		return &fairfeedv1.Keys{Ranges: []*fairfeedv1.KeyRange{span(start, end).Proto()}}
	}
	before := w.writeCount()
	for cause, request := range map[string]*fairfeedv1.ChangeSubscriptionRequest{
		"a change needs":    {},
		"inverted":          {Add: wire("b", "a")},
		"added and removed": {Add: wire("0", "5"), Remove: wire("4", "9")},
		"delete it instead": {Remove: wire("a", "z")},
		"follows none":      {Rescan: wire("0", "9")},
	} {
		request.Name = "orders"
		change, err := command.ParseChange(request)
		if err == nil {
			_, err = w.Change(w.ctx, change, noCensus)
		}
		wantError(t, err, codes.InvalidArgument, cause)
	}
	if w.writeCount() != before {
		t.Error("etcd was written to")
	}
	want := proto.CloneOf(w.Cached("orders").Head)
	got := w.change(Change{Name: "orders", Add: keys.Set{span("b", "c")}, Remove: keys.Set{span("0", "9")}}).Head
	if want.EmptyChangeTs = got.EmptyChangeTs; !proto.Equal(got, want) || w.writeCount() != before+1 {
		t.Errorf("a change with nothing to do has stored more than its time: %v", got)
	}
}

func TestChangeUndoesNoAcknowledgement(t *testing.T) {
	w := newWorld(t)
	sub, ts := w.consume("orders"), w.fake.Advance(time.Second)
	other := w.deaf()
	racing := func(ctx context.Context, _ keys.Set) (admission.Census, error) {
		return admission.Census{}, w.Ack(ctx, "orders", token(sub, 0, ts))
	}
	changed := must(other.Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "9")}}, racing))
	wantPosition(t, w.deaf().Acked(changed, 0), ts, span("0", "9"))
}

func TestChangeIsRefusedOnlyIfThePresentPositionsHistoryIsGone(t *testing.T) {
	w := newWorld(t)
	sub, ts := w.consume("orders"), w.fake.Advance(time.Second)
	racing := func(ctx context.Context, _ keys.Set) (admission.Census, error) {
		defer w.fake.Refuse(ts)
		return admission.Census{}, w.Ack(ctx, "orders", token(sub, 0, ts))
	}
	changed := must(w.deaf().Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "9")}}, racing))
	wantPosition(t, w.deaf().Acked(changed, 0), ts, span("0", "9"))

	w.fake.Refuse(ts + 1)
	_, err := w.Change(w.ctx, Change{Name: "orders", Remove: keys.Set{span("0", "9")}}, noCensus)
	wantError(t, err, codes.OutOfRange, "can no longer be held")
}

func TestPositionOfAnEditionThatAnImportUndidIsRefused(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	export := must(w.Export(w.ctx))
	undone := w.change(Change{Name: "orders", Remove: keys.Set{span("a", "m")}})
	check(t, w.Delete(w.ctx, "orders"))
	must(w.Import(w.ctx, export, noCensus))
	sub := w.change(Change{Name: "orders", Add: keys.Set{span("0", "9")}})
	_, err := w.Resume(sub, 0, &position.Position{TS: sub.StartTS}, undone.Edition)
	wantError(t, err, codes.Aborted, "no longer knows")
}

func TestEditsAreForgottenOnlyOnceAcknowledged(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	rescan := Change{Name: "orders", Rescan: keys.Set{span("a", "b")}}
	for range subscription.MaxEdits {
		sub = w.change(rescan)
	}
	_, err := w.Change(w.ctx, rescan, noCensus)
	wantError(t, err, codes.ResourceExhausted, "not acknowledged")
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.Edition)))
	w.change(rescan)
}

// A consumer resumes from a position of its own that is older than its acknowledgement, as after a restore.
// It is told to clear, does so, acknowledges that it owes those rows again, and is replaced by one with no position.
func TestRowsThatAStreamClearedAreOwedAgain(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	sub := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}})
	older := position.Position{TS: w.fake.Advance(time.Second), Unscanned: keys.Set{span("a", "z")}}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second), span("m", "z"))))

	sub = must(w.TakeOver(w.ctx, "orders", 0, nil))
	if start := must(w.Resume(sub, 0, &older, sub.Edition)); !start.Clear.Contains([]byte("b")) {
		t.Fatalf("it is told to clear only %v", start.Clear)
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second), span("a", "z"))))

	if next := must(w.deaf().Resume(sub, 0, nil, 0)); !next.At.Unscanned.Contains("b") {
		t.Errorf("the consumer has deleted a..z and said so, but the next stream scans only %v", next.At.Unscanned)
	}
}

// Part 0 has finished a rescan after a range delete. Part 1 has none of those keys, and is behind.
func TestAChangeOfPartsRepeatsARescanThatItMovesBehind(t *testing.T) {
	w := newWorld(t)
	w.createContiguous(spec("orders", 2, span("a", "c"), span("x", "z")), admission.Census{})
	must(w.TakeOver(w.ctx, "orders", 0, nil))
	must(w.TakeOver(w.ctx, "orders", 1, nil))
	behind := w.fake.Advance(time.Second)
	sub := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}})
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
	check(t, w.Ack(w.ctx, "orders", token(sub, 1, behind)))

	joined := w.change(Change{Name: "orders", Parts: 1, ChangesOnly: true})
	start := must(w.Resume(joined, 0, nil, 0))
	wantPosition(t, start.At, behind, span("a", "b"))
	if set, upTo := joined.FromStore(behind); !slices.Equal(set, keys.Set{span("a", "b")}) || upTo != sub.Edition {
		t.Errorf("the rows that the rescan removed could come from a log again: it distrusts %v up to %d", set, upTo)
	}
	if set, _ := sub.FromStore(behind); len(set) > 0 {
		t.Errorf("before the change of parts, a log's changes to %v would be withheld", set)
	}
	start.At.TS = start.ReplanTS
	if again := must(w.Resume(joined, 0, &start.At, joined.Edition)); again.At.TS < sub.Edition || !again.Clear.Contains([]byte("a")) {
		t.Errorf("after replaying what came before the rescan, it resumes with %+v", again)
	}
}

// The consumer acknowledged the checkpoint at which its stream reached the rescan, and crashed before the clear.
func TestARescanThatIsStillOwedIsClearedAfterItsEditIsForgotten(t *testing.T) {
	w := newWorld(t)
	check(t, w.Ack(w.ctx, "orders", token(w.consume("orders"), 0, w.fake.Advance(time.Second))))
	rescanned := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "c")}})
	check(t, w.Ack(w.ctx, "orders", token(rescanned, 0, w.fake.Advance(3*DefaultHoldTTL), span("a", "c"))))
	w.fake.Collect(rescanned.Edition)

	sub := w.change(Change{Name: "orders", Add: keys.Set{span("0", "9")}})
	start := must(w.Resume(sub, 0, nil, 0))
	if sub.Shape.Editions.Base != rescanned.Edition || !slices.Equal(start.Clear.Ranges, keys.Set{span("0", "9"), span("a", "c")}) || start.ClearTS != rescanned.Edition {
		t.Errorf("with the editions %+v it resumes with %+v", sub.Shape.Editions, start)
	}
}

func TestAChangeForgetsNoEditThatAConsumerRestoredMeanwhileNeeds(t *testing.T) {
	w := newWorld(t)
	first := w.consume("orders")
	removed := w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
	ts := w.fake.Advance(3 * DefaultHoldTTL)
	check(t, w.Ack(w.ctx, "orders", token(removed, 0, ts)))
	restore := sync.OnceValue(func() error {
		restored := reader(must(w.TakeOver(w.ctx, "orders", 0, nil)), 0)
		restored.Edition = first.Edition
		return w.Ack(w.ctx, "orders", must(position.Encode(restored, position.Position{TS: ts})))
	})
	racing := func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, restore() }
	sub := must(w.Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "9")}}, racing))
	if start := must(w.Resume(sub, 0, nil, 0)); !start.Clear.Contains([]byte("y")) {
		t.Errorf("it is told to clear only %v", start.Clear)
	}
}

func TestRepeatedCreateSucceedsOnlyWhileAllItsKeysAreFollowed(t *testing.T) {
	w := newWorld(t)
	first := spec("orders", 1, span("a", "c"))
	w.create("orders", 1, first.Ranges...)
	w.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}, Parts: 2})
	if found, err := w.Find(w.ctx, first); found == nil {
		t.Errorf("after an add, repeating the create gave %v", err)
	}
	w.change(Change{Name: "orders", Remove: keys.Set{span("b", "c")}})
	_, err := w.Find(w.ctx, first)
	wantError(t, err, codes.AlreadyExists, "ranges")
	if found, err := w.Find(w.ctx, spec("orders", 2, span("a", "b"), span("x", "z"))); found == nil {
		t.Errorf("a create of the subscription as it now is gave %v", err)
	}
}

func TestRepeatedCreateSucceedsUntilTablesAreRemoved(t *testing.T) {
	w := newWorld(t)
	of := func(rules ...string) Spec {
		return must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Tables: rules}))
	}
	first := of("shop.*", "!shop.tmp")
	must(w.Create(w.ctx, first, admission.Census{}))
	w.change(Change{Name: "orders", AddTables: []string{"blog.notes"}})
	if found, err := w.Find(w.ctx, first); found == nil {
		t.Errorf("after an add, repeating the create gave %v", err)
	}
	_, err := w.Find(w.ctx, of("shop.*", "!shop.tmp", "blog.users"))
	wantError(t, err, codes.AlreadyExists, "tables")
	w.change(Change{Name: "orders", AddTables: []string{"!shop.orders"}})
	_, err = w.Find(w.ctx, first)
	wantError(t, err, codes.AlreadyExists, "tables")
}

func TestAnAddIsRememberedUntilEveryPositionHasPassedIt(t *testing.T) {
	w := newWorld(t)
	behind, added := w.consume("orders").StartTS, keys.Set{span("0", "9")}
	sub := w.change(Change{Name: "orders", Add: added, ChangesOnly: true})
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, behind)))
	w.fake.Advance(w.Catalog.pd.Holds.MaxAge() + time.Hour)
	sub = w.change(Change{Name: "orders", Remove: keys.Set{span("y", "z")}})
	if got, _ := sub.FromStore(behind); !slices.Equal(got, added) {
		t.Errorf("the keys whose earlier changes must come from the store are %v", got)
	}
}

func TestASlowCreateCannotLowerTheEpoch(t *testing.T) {
	w := newWorld(t)
	slow := w.planCreate(spec("orders", 1, span("a", "z")))
	check(t, w.stage(w.ctx, slow))
	w.consume("orders")
	check(t, w.Delete(w.ctx, "orders"))
	if _, err := w.publish(w.ctx, slow); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("an earlier epoch was to follow a later one, and got %v", err)
	}
}

func TestNoRequestFailsForASinksOwnRescan(t *testing.T) {
	w := newWorld(t)
	checked := w.consume("orders")
	rescan := func() { must(w.Change(w.ctx, Change{Name: "orders", Rescan: checked.Ranges}, noCensus)) }
	rescan()
	checked = must(w.Seek(w.ctx, checked, 0, true, admission.Census{}))

	racing := sync.OnceFunc(rescan)
	must(w.deaf().Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "9")}}, func(context.Context, keys.Set) (admission.Census, error) {
		racing()
		return admission.Census{}, nil
	}))
	_, err := w.Seek(w.ctx, checked, 0, true, admission.Census{})
	wantError(t, err, codes.Aborted, "changed during the seek")
}

func TestAChangeKeepsAPositionThatWasAcknowledgedAfterItsTimestamp(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	sub := w.settle("orders")
	var acked uint64
	changed := must(w.Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "9")}}, func(context.Context, keys.Set) (admission.Census, error) {
		acked = w.fake.Advance(time.Second)
		return admission.Census{}, w.Ack(w.ctx, "orders", token(sub, 0, acked))
	}))
	wantPosition(t, w.Acked(changed, 0), acked, span("0", "9"))
}

func TestASlowChangeCannotLowerTheEpoch(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	overtake := sync.OnceFunc(func() { sub = w.change(Change{Name: "orders", Rescan: sub.Ranges}) })
	slow := must(w.Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "9")}}, func(context.Context, keys.Set) (admission.Census, error) {
		overtake()
		return admission.Census{}, nil
	}))
	if slow.Epoch <= sub.Epoch || !slow.Shape.Editions.Knows(sub.Edition) {
		t.Errorf("epoch %d follows %d, and has forgotten its rescan: %t", slow.Epoch, sub.Epoch, !slow.Shape.Editions.Knows(sub.Edition))
	}
}
