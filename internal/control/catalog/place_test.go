package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (w *world) bindHere(name string) {
	must(w.SinkState.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: "here"}, anyOwner))
}

// sinkHere asks for a sink at the place that all such share.
func sinkHere(name string, start fairfeedv1.SubscriptionSpec_Start, followed ...keys.Range) Spec {
	request := spec(name, 1, followed...)
	request.Options.Sink, request.Options.Start, request.SinkPlace = topicURI, start, "here"
	return request
}

func (w *world) createAt(name string, followed ...keys.Range) *Subscription {
	must(w.Create(w.ctx, sinkHere(name, fairfeedv1.SubscriptionSpec_ROLLING, followed...), admission.Census{}))
	w.bindHere(name)
	return w.settle(name)
}

func TestEachKeyOfAPlaceHasOneWriter(t *testing.T) {
	w, shared := newWorld(t), keys.Set{span("b", "c")}
	w.createAt("old", shared...)
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "old"))
	w.createAt("first", span("a", "m"))
	w.createAt("second", span("n", "z"))
	elsewhere := w.createSink("elsewhere", fairfeedv1.SubscriptionSpec_ROLLING, shared...)

	_, create := w.Create(w.ctx, sinkHere("third", fairfeedv1.SubscriptionSpec_NOW, shared...), admission.Census{})
	_, change := w.Change(w.ctx, Change{Name: "second", Add: shared}, noCensus)
	_, move := w.MoveSink(w.ctx, elsewhere, Move{URI: topicURI, Place: "here"}, true, true, admission.Census{})
	export.Claim = true
	_, restore := w.Import(w.ctx, export, noCensus)
	for _, err := range []error{create, change, move, restore} {
		wantError(t, err, codes.FailedPrecondition, `subscription "first" delivers the keys from "b"`)
	}
}

func TestKeysAreHandedOverOnceTheirClearIsAcknowledged(t *testing.T) {
	w, handed := newWorld(t), keys.Set{span("b", "c")}
	w.createAt("giver", span("a", "m"))
	w.createAt("taker", span("n", "z"))
	w.change(Change{Name: "giver", Remove: handed})
	_, err := w.Change(w.ctx, Change{Name: "taker", Add: handed}, noCensus)
	wantError(t, err, codes.FailedPrecondition, "has yet to delete its rows")
	w.settle("giver")
	w.change(Change{Name: "taker", Add: handed})
	w.settle("taker")
	w.change(Change{Name: "giver", Add: keys.Set{span("0", "1")}})
	last := w.settle("giver")

	moved := w.withNewEtcd()
	moved.importFrom(w)
	moved.wantGoesOn("giver", last.Epoch, false)
	moved.wantGoesOn("taker", last.Epoch, false)
}

func TestASinkIsRefilledIfAnotherHasHadItsKeysMeanwhile(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"and was deleted": func(w *world) { check(w.t, w.Delete(w.ctx, "other")) },
		"and has moved": func(w *world) {
			must(w.MoveSink(w.ctx, w.Cached("other"), Move{URI: topicURI, Place: "there"}, true, true, admission.Census{}))
		},
		"and has cleared them": func(w *world) {
			w.change(Change{Name: "other", Remove: keys.Set{span("a", "m")}})
			must(w.Seek(w.ctx, w.settle("other"), 0, false, admission.Census{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createAt("imported", span("a", "b"))
			export := must(w.Export(w.ctx))
			check(t, w.Delete(w.ctx, "imported"))
			unsunk := must(w.SinkState.SetSink(w.ctx, w.createAt("unsunk", span("c", "d")), ""))
			other := w.createAt("other", span("a", "z"))
			meanwhile(w)

			must(w.Import(w.ctx, export, noCensus))
			must(w.SinkState.SetSink(w.ctx, unsunk, topicURI))
			w.beat()
			w.wantGoesOn("imported", other.Epoch, true)
			w.wantGoesOn("unsunk", other.Epoch, true)
		})
	}
}

func TestASinkThatTakesOnlyChangesGoesBackToWhereItsRivalBegan(t *testing.T) {
	first := newWorld(t)
	must(first.Create(first.ctx, sinkHere("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "m")), admission.Census{}))
	neighbour := first.createAt("neighbour", span("n", "z"))
	listed := first.start(first.etcd, Config{Self: "first"})
	request := sinkHere("rival", fairfeedv1.SubscriptionSpec_TIMESTAMP, span("b", "c"))
	request.Options.StartTs = first.Acked(first.settle("events"), 0).TS
	first.settle("events")

	second := first.withNewEtcd()
	_, err := second.Create(second.ctx, request, admission.Census{})
	wantError(t, err, codes.FailedPrecondition, `in the cluster of puller first, subscription "events" delivers`)
	request.Claim = true
	rival := must(second.Create(second.ctx, request, admission.Census{}))
	_, err = second.TakeOverSink(second.ctx, "rival", 0, anyOwner)
	wantError(t, err, codes.Unavailable, "waiting until puller first")
	listed.wantWithheld("events", "has taken over its keys")
	second.wantGoesOn("rival", 0, false)

	check(t, second.Delete(second.ctx, "rival"))
	wantPosition(t, first.Acked(first.claim("events"), 0), rival.StartTS)
	first.wantGoesOn("events", rival.Epoch, false)
	must(first.Identify(first.ctx, reader(neighbour, 0)))
}

func TestASinkThatFindsItsKeysTakenAtItsPlaceIsHeldUntilItMoves(t *testing.T) {
	w := newWorld(t)
	w.createSink("late", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	w.createAt("first", span("a", "z"))
	_, err := w.SinkState.BindSink(w.ctx, "late", &fairfeedv1.SinkIdentity{Place: "here"}, anyOwner)
	wantError(t, err, codes.FailedPrecondition, `subscription "first" delivers`)
	if _, isHeld := w.Owner.Withheld(w.Cached("late")); !isHeld {
		t.Error("its status does not say so")
	}
	must(w.MoveSink(w.ctx, w.Cached("late"), Move{URI: topicURI, Place: "there"}, true, true, admission.Census{}))
	w.settle("late")
	w.settle("first")
}

func TestASinkThatIsHeldForOneThatARestoredClusterDeletedIsToldToClaim(t *testing.T) {
	second := newWorldToRestore(t)
	first := second.start(catalogtest.Etcd(t), Config{})
	second.createSink("late", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	must(first.Create(first.ctx, sinkHere("gone", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z")), admission.Census{}))
	first.bindHere("gone")
	backup := first.backUpEtcd()
	first.change(Change{Name: "gone", Rescan: keys.Set{span("a", "z")}})
	first.beat()
	restored := first.start(backup, Config{})
	check(t, restored.Delete(restored.ctx, "gone"))

	_, err := second.SinkState.BindSink(second.ctx, "late", &fairfeedv1.SinkIdentity{Place: "here"}, anyOwner)
	wantError(t, err, codes.FailedPrecondition, "resume late --claim")
	second.claim("late")
	second.settle("late")
}

// Its deletes would have the later epoch, and so outrank the other's rows.
func TestASinkLeavesItsStraysToAnotherClustersThatFollowsThem(t *testing.T) {
	first := newWorld(t)
	first.createAt("giver", span("a", "m"))
	export := must(first.Export(first.ctx))
	first.change(Change{Name: "giver", Add: keys.Set{span("n", "z")}})
	check(t, first.Delete(first.ctx, "giver"))
	first.withNewEtcd().createAt("taker", span("n", "p"))
	strays := first.SinkState.Strays(must(first.Import(first.ctx, export, noCensus))[0], 0)
	if strays.Contains([]byte("o")) || !strays.Contains([]byte("q")) {
		t.Errorf("it deletes its rows of %v", strays)
	}
}

func TestASinkWaitsForOneThatHadItsKeysAndHasLostItsName(t *testing.T) {
	second := newStillWorld(t)
	second.ctx = Stepped(second.ctx)
	first := second.start(catalogtest.Etcd(t), Config{Self: "first"})
	must(first.Create(first.ctx, sinkHere("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m")), admission.Census{}))
	namesake := sinkHere("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("n", "z"))
	namesake.Claim = true
	must(second.Create(second.ctx, namesake, admission.Census{}))
	must(second.Create(second.ctx, sinkHere("taker", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m")), admission.Census{}))
	_, err := second.TakeOverSink(second.ctx, "taker", 0, anyOwner)
	wantError(t, err, codes.Unavailable, "waiting until puller first")
}

func TestAMoveThatAnotherUpdateHasOvertakenIsRefused(t *testing.T) {
	w := newWorld(t)
	checked := w.createAt("orders", span("a", "z"))
	must(w.SinkState.SetSink(w.ctx, checked, topicURI))
	_, err := w.MoveSink(w.ctx, checked, Move{URI: topicURI, Place: "there"}, true, true, admission.Census{})
	wantError(t, err, codes.Aborted, "changed meanwhile")
}
