package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const topicURI = "kafka://broker/topic"

// settle takes every part over, and acknowledges the present with nothing owed.
func (w *world) settle(name string) (sub *Subscription) {
	for part := range w.Cached(name).Parts {
		sub = must(w.TakeOverSink(w.ctx, name, uint32(part), func(*Subscription) error { return nil }))
		check(w.t, w.Ack(w.ctx, name, token(sub, uint32(part), w.fake.Advance(time.Second))))
	}
	return sub
}

func (w *world) createSink(name string, start fairfeedv1.SubscriptionSpec_Start, ranges ...keys.Range) *Subscription {
	request := spec(name, 1, ranges...)
	request.Options.Sink, request.Options.Start = topicURI, start
	return must(w.Create(w.ctx, request, admission.Census{}))
}

// wantDuties checks what another puller tells a stream that begins at part 0's acknowledged position.
func (w *world) wantDuties(name string, scanned, cleared keys.Set) Resumption {
	w.t.Helper()
	other := w.deaf()
	sub := other.Cached(name)
	start := must(other.Resume(sub, 0, nil, 0))
	if got := start.At.Unscanned.Intersect(sub.Ranges); !slices.Equal(got, scanned) || !slices.Equal(start.Clear.Bounds(), cleared) {
		w.t.Errorf("it scans %v and clears %v, want %v and %v", got, start.Clear.Bounds(), scanned, cleared)
	}
	return start
}

func TestANewGenerationWithNoSnapshotOwesWhatTheLastDid(t *testing.T) {
	for name, begin := range map[string]func(*world, *Subscription){
		"a seek back": func(w *world, sub *Subscription) {
			must(w.Seek(w.ctx, sub, sub.StartTS-1, false, admission.Census{}))
		},
		"a seek forward": func(w *world, sub *Subscription) { must(w.Seek(w.ctx, sub, 0, false, admission.Census{})) },
		"a move": func(w *world, sub *Subscription) {
			must(w.MoveSink(w.ctx, sub, Move{URI: topicURI + "2"}, false, false, admission.Census{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("scanning", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
			sub := must(w.TakeOverSink(w.ctx, "scanning", 0, func(*Subscription) error { return nil }))
			check(t, w.Ack(w.ctx, "scanning", token(sub, 0, sub.StartTS, span("m", "z"))))
			begin(w, sub)
			w.wantDuties("scanning", keys.Set{span("m", "z")}, keys.Set{span("m", "z")})

			w.createSink("changed", fairfeedv1.SubscriptionSpec_NOW, span("a", "m"))
			w.settle("changed")
			begin(w, w.change(Change{Name: "changed", Add: keys.Set{span("x", "z")}, Remove: keys.Set{span("a", "c")}, Snapshot: true}))
			w.wantDuties("changed", keys.Set{span("x", "z")}, keys.Set{span("a", "c"), span("x", "z")})

			begin(w, w.settle("scanning"))
			w.wantDuties("scanning", nil, nil)
		})
	}
}

func TestAMoveInAnExactSnapshotLeavesItExact(t *testing.T) {
	w := newWorld(t)
	sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_SNAPSHOT, span("a", "z"))
	must(w.MoveSink(w.ctx, sub, Move{URI: topicURI + "2"}, false, false, admission.Census{}))
	if start := w.wantDuties("orders", sub.Ranges, sub.Ranges); start.Rolling || start.At.TS != sub.StartTS {
		t.Errorf("it begins with %+v", start)
	}
}

func TestAGenerationThatBeginsBeforeARescanRepeatsIt(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		w := newWorld(t)
		w.create("orders", 1, span("a", "z"))
		before := w.Progress(w.settle("orders"))[0].TS
		rescanned := w.change(Change{Name: "orders", Rescan: keys.Set{span("c", "f")}})
		// The first seek must not forget the rescan, although it is not behind it.
		sub := must(w.Seek(w.ctx, w.settle("orders"), 0, false, admission.Census{}))
		sub = must(w.Seek(w.ctx, sub, before, snapshot, admission.Census{}))
		start := must(w.Resume(sub, 0, nil, 0))
		if !start.Rolling || start.ReplanTS != rescanned.Edition || !start.At.Unscanned.Contains("d") || start.At.Unscanned.Contains("x") != snapshot {
			t.Errorf("with a snapshot: %t, it begins with %+v", snapshot, start)
		}
	}
}

func TestAMoveBeginsAtWhatEtcdHasAndNotAtTheCache(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	checked := must(w.TakeOverSink(w.ctx, "orders", 0, func(*Subscription) error { return nil }))
	other, acked := w.deaf(), w.fake.Advance(time.Minute)
	check(t, w.Ack(w.ctx, "orders", token(checked, 0, acked)))
	moved := must(other.MoveSink(w.ctx, other.Cached("orders"), Move{URI: topicURI + "2"}, false, false, admission.Census{}))
	if moved.StartTS != acked {
		t.Errorf("it begins at %d, and %d was acknowledged", moved.StartTS, acked)
	}

	// Beginning where it had been would undo the seek.
	must(w.Seek(w.ctx, must(w.Refresh(w.ctx, "orders")), checked.StartTS, false, admission.Census{}))
	_, err := other.MoveSink(w.ctx, moved, Move{URI: topicURI + "3"}, false, false, admission.Census{})
	wantError(t, err, codes.Aborted, "try again")
}

func TestThatThereWasASnapshotOutlastsSeeksAndImports(t *testing.T) {
	w := newWorld(t)
	sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	if sub = must(w.Seek(w.ctx, sub, 0, false, admission.Census{})); sub.WantsRows() {
		t.Fatal("it wants rows before any snapshot")
	}
	must(w.SeekRolling(w.ctx, sub, 0, admission.Census{}))
	must(w.Seek(w.ctx, w.settle("orders"), 0, false, admission.Census{}))
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))
	if !must(w.Import(w.ctx, export, noCensus))[0].WantsRows() {
		t.Error("it has forgotten its snapshot")
	}
}

func TestASeekAfterALossOfDataOwesEveryRow(t *testing.T) {
	w := newWorld(t)
	sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	w.settle("orders")
	check(t, w.FailLost(w.ctx, span("c", "d"), w.fake.Advance(time.Second), "the store lost them"))
	_, err := w.MoveSink(w.ctx, w.Cached("orders"), Move{URI: topicURI + "2"}, false, false, admission.Census{})
	wantError(t, err, codes.FailedPrecondition, "the store lost them")
	must(w.Seek(w.ctx, w.Cached("orders"), 0, false, admission.Census{}))
	w.wantDuties("orders", sub.Ranges, sub.Ranges)
}

func TestACopyThatIsRebuiltDropsKeysThatChangedPartsWithNoScan(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.change(Change{Name: "orders", Parts: 2, ChangesOnly: true})
	for range 2 {
		sub := must(w.Seek(w.ctx, w.settle("orders"), 0, true, admission.Census{}))
		if !must(w.Resume(sub, 0, nil, 0)).Reassigned {
			t.Errorf("in generation %d, a copy from before the change keeps the other part's keys", sub.Generation)
		}
	}
}

func TestKeysThatComeBackAreClearedFirst(t *testing.T) {
	w, gone := newWorld(t), keys.Set{span("m", "z")}
	w.create("orders", 1, span("a", "z"))
	w.change(Change{Name: "orders", Remove: gone})
	must(w.Seek(w.ctx, w.settle("orders"), 0, false, admission.Census{}))
	sub := must(w.Seek(w.ctx, w.settle("orders"), 0, true, admission.Census{}))
	if !w.wantDuties("orders", sub.Ranges, sub.Ranges).Reassigned {
		t.Error("a copy that is rebuilt is not told which keys to keep")
	}
	w.settle("orders")
	w.change(Change{Name: "orders", Add: keys.Set{span("0", "1"), gone[0]}})
	w.wantDuties("orders", keys.Set{span("0", "1"), gone[0]}, keys.Set{span("0", "1"), gone[0]})
}

// The new parts begin at the oldest edition, and so clear the keys once more.
func TestAChangeOfPartsScansTheKeysThatItClearsAgain(t *testing.T) {
	w, some := newWorld(t), keys.Set{span("a", "c")}
	must(w.createDivided(w.ctx, spec("orders", 2, span("a", "z")), admission.Contiguous([]string{"m"}), admission.Census{}))
	w.settle("orders")
	w.change(Change{Name: "orders", Remove: some})
	sub := w.change(Change{Name: "orders", Add: some, ChangesOnly: true})
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Minute))))
	w.change(Change{Name: "orders", Parts: 1, ChangesOnly: true})
	w.wantDuties("orders", some, some)
}

func TestAChangeOfPartsRepeatsTheClearsThatSomePartOwes(t *testing.T) {
	w, removed := newWorld(t), keys.Set{span("x", "z")}
	must(w.createDivided(w.ctx, spec("orders", 2, span("a", "z")), admission.Contiguous([]string{"m"}), admission.Census{}))
	w.settle("orders")
	heard := w.change(Change{Name: "orders", Remove: removed})
	at := w.Acked(heard, 0)
	start := must(w.Resume(w.change(Change{Name: "orders", Parts: 1}), 0, &at, heard.Edition))
	if len(removed.Subtract(start.Clear.Bounds())) > 0 {
		t.Errorf("a part that resumes from its own position clears %v", start.Clear)
	}
}

func TestASinkThatComesBackAfterASnapshotDeletesItsStrays(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	sub := must(w.SinkState.BindSink(w.ctx, "orders", &fairfeedv1.SinkIdentity{Place: "table"}, func(*Subscription) error { return nil }))
	must(w.SinkState.SetSink(w.ctx, sub, ""))
	w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
	sub = must(w.SinkState.SetSink(w.ctx, must(w.SeekRolling(w.ctx, w.settle("orders"), 0, admission.Census{})), topicURI))
	if strays := w.SinkState.Strays(sub, 0); !strays.Contains([]byte("y")) {
		t.Errorf("its strays are %v", strays)
	}
}

func (w *world) addTenants(count int, acknowledge bool) {
	for i := range count {
		w.change(Change{Name: "orders", Add: keys.Set{keys.Prefix([]byte(fmt.Sprintf("~%d/%03d/", w.revision(), i)))}})
		if acknowledge {
			w.settle("orders")
		}
	}
}

func TestAPositionOutlastsAnyNumberOfChanges(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.addTenants(3, true)
	backup := w.Cached("orders")
	at := w.Acked(backup, 0)
	w.change(Change{Name: "orders", Remove: keys.Set{span("m", "z")}})
	w.addTenants(subscription.MaxEdits+20, true)
	other := w.deaf()
	sub := other.Cached("orders")
	start := must(other.Resume(sub, 0, &at, backup.Edition))
	if added := sub.Ranges.Subtract(backup.Ranges); len(added.Subtract(start.At.Unscanned)) > 0 || start.At.Unscanned.Contains("b") ||
		!slices.Equal(start.Clear.Ranges, start.At.Unscanned.Union(keys.Set{span("m", "z")})) {
		t.Errorf("the backup resumes with %+v", start)
	}

	w.addTenants(subscription.MaxEdits, false)
	_, err := w.Change(w.ctx, Change{Name: "orders", Add: keys.Set{span("0", "1")}}, noCensus)
	wantError(t, err, codes.ResourceExhausted, "101 changes")
}

func TestASinkWithAsManyChangesAsAreAllowedIsImported(t *testing.T) {
	for _, acknowledged := range []bool{true, false} {
		w := newWorld(t)
		w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
		w.addTenants(subscription.MaxEdits, acknowledged)
		export, empty := must(w.Export(w.ctx)), w.openOn(catalogtest.Etcd(t))
		export.Subscriptions[0].Stamp = 0
		if sub := must(empty.Import(w.ctx, export, noCensus))[0]; !sub.OwesRefill(empty.Progress(sub)[0]) {
			t.Error("it is not filled again")
		}
	}
}

func TestACreateOwesWhatADeletedSubscriptionLeftInItsCopy(t *testing.T) {
	w, followed := newWorld(t), keys.Set{span("a", "m")}
	w.create("orders", 1, span("a", "z"))
	w.settle("orders")
	w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
	check(t, w.Delete(w.ctx, "orders"))
	w.create("orders", 1, followed...)
	if !w.wantDuties("orders", followed, keys.Set{followed[0], span("x", "z")}).Reassigned {
		t.Error("the copy is not told which keys to keep")
	}

	check(t, w.Delete(w.ctx, "orders"))
	must(w.etcd.Delete(w.ctx, backend.TombstoneKey("orders"))) // as after a day
	w.create("orders", 1, followed...)
	w.wantDuties("orders", followed, followed)
}

// Nothing here knows who filled the copy before: every record of that may have been lost.
func TestAFirstSnapshotBeginsWithAClearUntilAPositionIsPastIt(t *testing.T) {
	w, followed := newWorld(t), keys.Set{span("a", "z")}
	w.createSink("delivered", fairfeedv1.SubscriptionSpec_ROLLING, followed...)
	w.wantDuties("delivered", followed, followed)
	sub := w.consume("orders")
	if !w.wantDuties("orders", followed, followed).Reassigned {
		t.Error("the copy is not told which keys to keep")
	}
	rest := keys.Set{span("m", "z")}
	check(t, w.Ack(w.ctx, "orders", must(position.Encode(reader(sub, 0), position.Position{TS: sub.StartTS, Unscanned: rest, Rows: 1}))))
	w.wantDuties("orders", rest, nil)
}

// outdatedExport returns one from before b was swapped for c, and deletes the subscription.
func (w *world) outdatedExport() *fairfeedv1.Export {
	w.create("orders", 1, span("a", "c"))
	w.settle("orders")
	export := must(w.Export(w.ctx))
	w.change(Change{Name: "orders", Remove: keys.Set{span("b", "c")}, Add: keys.Set{span("c", "d")}})
	w.settle("orders")
	check(w.t, w.Delete(w.ctx, "orders"))
	return export
}

func TestAnOutdatedImportMendsAConsumersCopy(t *testing.T) {
	w := newWorld(t)
	sub := must(w.Import(w.ctx, w.outdatedExport(), noCensus))[0]
	if start := w.wantDuties("orders", sub.Ranges, keys.Set{span("c", "d")}); start.ReplanTS != sub.Epoch {
		t.Errorf("it begins with %+v", start)
	}
}

func TestAnOutdatedImportMendsAConsumersCopyAfterEtcdIsLost(t *testing.T) {
	w := newWorld(t)
	export, empty := w.outdatedExport(), w.openOn(catalogtest.Etcd(t))
	sub := must(empty.Import(w.ctx, export, noCensus))[0]
	if start := must(empty.Resume(sub, 0, nil, 0)); !start.Reassigned || !slices.Equal(start.At.Unscanned, sub.Ranges) {
		t.Errorf("it begins with %+v", start)
	}

	export.Current, empty = true, w.openOn(catalogtest.Etcd(t))
	if sub = must(empty.Import(w.ctx, export, noCensus))[0]; !empty.Progress(sub).OwesRows() {
		t.Error("the operator's word has passed for proof")
	}
}

func TestAPositionOfADivisionThatAnImportUndidIsVoid(t *testing.T) {
	w := newWorld(t)
	exported := w.consume("orders")
	export := must(w.Export(w.ctx))
	divided := reader(w.change(Change{Name: "orders", Parts: 2}), 0)
	divided.Edition, divided.Session = exported.Edition, 0 // as in the position that a stream opens with
	check(t, w.Delete(w.ctx, "orders"))
	must(w.Import(w.ctx, export, noCensus))
	_, err := w.Identify(w.ctx, divided)
	wantError(t, err, codes.Aborted, "import")
}

func TestAnImportReplacesAnEarlierStateThatEtcdWasRestoredTo(t *testing.T) {
	for _, format := range []uint32{2, exports.Version} {
		w := newWorldToRestore(t)
		w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
		w.settle("orders")
		etcd := w.backUpEtcd()
		must(etcd.Delete(w.ctx, backend.MetaKey)) // as in a backup of a release that gave catalogs no id
		w.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
		latest, export := w.settle("orders"), must(w.Export(w.ctx))
		if export.FormatVersion = format; format == 2 {
			export.Subscriptions[0].Epoch, export.Subscriptions[0].Stamp = 0, 0
		}

		restored := w.openOn(etcd)
		sub := must(restored.Import(w.ctx, export, noCensus))[0]
		if sub.Epoch <= latest.Epoch || !slices.Equal(sub.Ranges, latest.Ranges) || sub.OwesRefill(restored.Progress(sub)[0]) != (format == 2) {
			t.Errorf("after an import of format %d it is %+v", format, sub)
		}
		if again := must(restored.Import(w.ctx, export, noCensus))[0]; again.Epoch != sub.Epoch {
			t.Error("a second import has replaced it again")
		}
	}
}

func TestAnImportKeepsPassedKeysAndTheRateThatItWasCreatedWith(t *testing.T) {
	w, request := newWorld(t), spec("orders", 1, span("a", "z"))
	request.Options.Sink, request.Options.ScanRowsPerSecond = topicURI, 10
	must(w.Create(w.ctx, request, admission.Census{}))
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: new(uint64(20))}))
	passed := must(w.SinkState.PassKey(w.ctx, "orders", []byte("bad"))).PassedKeys()
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))
	sub := must(w.Import(w.ctx, export, noCensus))[0]
	if len(sub.PassedKeys()) != 1 || !proto.Equal(sub.PassedKeys()[0], passed[0]) || sub.ScanRowsPerSecond != 20 {
		t.Errorf("it passes %v, at a rate of %d", sub.PassedKeys(), sub.ScanRowsPerSecond)
	}
	must(w.Find(w.ctx, request))
}
