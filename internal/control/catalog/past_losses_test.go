package catalog

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// newLossWorld follows the keys from a to m, and has had no loss.
func newLossWorld(t *testing.T) (*world, *fakeShards) {
	w, shards := newShardsWorld(t, nil)
	catalogtest.Background(t, w.Run)
	must(w.LastOldShard(w.ctx))
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	w.settle("orders")
	return w, shards
}

func TestALossBeforeItsKeysWereAddedFailsNothingThenOrAtAnImport(t *testing.T) {
	w, shards := newLossWorld(t)
	lost := span("x", "y")
	id := shards.rebuild(lost)
	w.change(Change{Name: "orders", Add: keys.Set{span("w", "z")}})
	check(t, w.FailRebuilt(w.ctx, lost, id, "the feed has come to it"))
	if sub := w.Cached("orders"); sub.Lost {
		t.Fatalf("after the change: %s", sub.Failure)
	}
	other := w.start(catalogtest.Etcd(t), Config{Shards: shards})
	export := must(w.Export(w.ctx))
	export.Claim = true
	if sub := must(other.Import(w.ctx, export, noCensus))[0]; sub.Lost {
		t.Errorf("after the import: %s", sub.Failure)
	}
}

// pickedByName gives each rule the table whose id is its length.
type pickedByName struct{ fakeDefinitions }

func (*pickedByName) Picked(_ context.Context, rules []string, _, _ uint64) (picked keys.Set, _ error) {
	for _, rule := range rules {
		picked = picked.Union(keys.Set{row.Range(int64(len(rule)))})
	}
	return picked, nil
}

func TestALossBeforeItsTableWasAddedFailsNothing(t *testing.T) {
	w, shards := newWorld(t), &fakeShards{unsplit: map[uint64]keys.Range{}}
	w = w.start(w.etcd, Config{Shards: shards, Definitions: func() Definitions { return new(pickedByName) }})
	must(w.LastOldShard(w.ctx))
	must(w.Create(w.ctx, must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"a.b"}})), admission.Census{}))
	id := shards.rebuild(row.Range(4))
	w.change(Change{Name: "shop", AddTables: []string{"a.bc"}})
	if check(t, w.FailRebuilt(w.ctx, row.Range(4), id, "the feed has come to it")); w.Cached("shop").Lost {
		t.Error("it has failed")
	}
}

func TestAnImportKnowsOfALossWhoseShardHasBeenSplit(t *testing.T) {
	for name, notice := range map[string]func(*world, keys.Range, uint64) error{
		"an empty shard": func(w *world, lost keys.Range, id uint64) error { return w.FailRebuilt(w.ctx, lost, id, "lost") },
		"an older one": func(w *world, lost keys.Range, _ uint64) error {
			return w.FailLost(w.ctx, lost, w.fake.Advance(time.Second), "lost")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, shards := newLossWorld(t)
			export := must(w.Export(w.ctx))
			check(t, w.Delete(w.ctx, "orders"))
			check(t, notice(w, span("b", "c"), shards.rebuild(span("b", "c"))))
			clear(shards.unsplit)
			if !must(w.Import(w.ctx, export, noCensus))[0].Lost {
				t.Error("it goes on")
			}
		})
	}
}

func TestNothingStartsBeforeALossOfItsKeys(t *testing.T) {
	for _, isNoticed := range []bool{true, false} {
		w, shards := newLossWorld(t)
		before := w.Acked(w.Cached("orders"), 0).TS
		w.fake.Advance(time.Second)
		if id := shards.rebuild(span("b", "c")); isNoticed {
			check(t, w.FailRebuilt(w.ctx, span("b", "c"), id, "lost"))
			clear(shards.unsplit)
		}
		create := func(name string, ts uint64, followed keys.Range) error {
			request := spec(name, 1, followed)
			request.Options.StartTs = ts
			_, err := w.Create(w.ctx, request, admission.Census{})
			return err
		}
		wantError(t, create("early", before, span("a", "z")), codes.OutOfRange, "unsafe recovery")
		for _, snapshot := range []bool{true, false} {
			_, err := w.Seek(w.ctx, w.Cached("orders"), before, snapshot, admission.Census{})
			wantError(t, err, codes.OutOfRange, "unsafe recovery")
		}
		check(t, create("elsewhere", before, span("x", "z")))
		check(t, create("late", w.fake.Advance(time.Second), span("a", "z")))
		must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{}))
	}
}

func (w *world) startAt(ts uint64) error {
	request := spec("past", 1, span("a", "z"))
	request.Options.StartTs = ts
	_, err := w.Create(w.ctx, request, admission.Census{})
	return err
}

func TestNothingStartsBeforeALossThatAnotherCatalogHasSeen(t *testing.T) {
	w, shards := newLossWorld(t)
	before := w.Acked(w.Cached("orders"), 0).TS
	w.fake.Advance(time.Second)
	check(t, w.FailRebuilt(w.ctx, span("b", "c"), shards.rebuild(span("b", "c")), "lost"))
	clear(shards.unsplit)
	other := w.start(catalogtest.Etcd(t), Config{Shards: shards})
	wantError(t, other.startAt(before), codes.OutOfRange, "unsafe recovery")
	check(t, other.startAt(w.fake.Advance(time.Second)))
}

// Release 5f0f7990 leaves no record of a loss that it has judged, so the empty shard is simply older than the upgrade.
func TestNothingStartsBeforeALossThatTheLastReleaseHasJudged(t *testing.T) {
	for name, since := range map[string]func(*world){
		"still failed": func(*world) {},
		"sought":       func(w *world) { must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{})) },
		"deleted":      func(w *world) { check(t, w.Delete(w.ctx, "orders")) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t) // With no shards to ask, it records nothing, as that release.
			w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "m"))
			before, shards := w.fake.Advance(time.Second), &fakeShards{lastID: 1, unsplit: map[uint64]keys.Range{}}
			if shards.rebuild(span("b", "c")); name != "still failed" { // TiKV's first id stays with its last keys.
				shards.split = map[uint64]keys.Range{1: span("c", "z")}
			}
			check(t, w.FailLost(w.ctx, span("b", "c"), w.fake.Advance(time.Second), "lost"))
			since(w)
			w = w.start(w.etcd, Config{Shards: shards})
			must(w.LastOldShard(w.ctx))
			clear(shards.unsplit)
			wantError(t, w.startAt(before), codes.OutOfRange, "unsafe recovery")
			check(t, w.startAt(w.fake.Advance(time.Second)))
		})
	}
}

// A shard that has never been split is at version 1 too.
func TestAnUpgradeTakesNoFirstShardForALoss(t *testing.T) {
	w, shards := newWorld(t), &fakeShards{unsplit: map[uint64]keys.Range{}}
	shards.lastID = 1
	shards.rebuild(span("b", "c"))
	shards.split, shards.lastID = map[uint64]keys.Range{5: span("a", "aa"), 1: span("aa", "b"), 4: span("c", "d"), 3: span("d", "z")}, 5
	for _, name := range []string{"sought", "deleted"} {
		must(w.Create(w.ctx, spec(name, 1, span("a", "m")), admission.Census{}))
	}
	before := w.fake.Advance(time.Second)
	w.fake.Advance(time.Second)
	must(w.Seek(w.ctx, w.Cached("sought"), 0, true, admission.Census{}))
	check(t, w.Delete(w.ctx, "deleted"))
	w = w.start(w.etcd, Config{Shards: shards})
	must(w.LastOldShard(w.ctx))
	check(t, w.startAt(before))
}

func TestTheLastShardIsALossIfItsIDIsLaterThanASplit(t *testing.T) {
	w, shards := newWorld(t), &fakeShards{lastID: 9, unsplit: map[uint64]keys.Range{}}
	before := w.fake.Advance(time.Second)
	w.fake.Advance(time.Second)
	shards.rebuild(span("m", "z"))
	shards.split = map[uint64]keys.Range{8: span("a", "b"), 4: span("b", "m")}
	w = w.start(w.etcd, Config{Shards: shards})
	must(w.LastOldShard(w.ctx))
	wantError(t, w.startAt(before), codes.OutOfRange, "unsafe recovery")
}

func TestADryRunStartsBeforeNoLossThatIsYetToBeJudged(t *testing.T) {
	w, shards := newLossWorld(t)
	request := spec("past", 1, span("a", "z"))
	request.Options.StartTs = w.fake.Advance(time.Second)
	w.fake.Advance(time.Second)
	id := shards.rebuild(span("b", "c"))
	_, err := w.Create(DryRun(w.ctx), request, admission.Census{})
	if wantError(t, err, codes.OutOfRange, "unsafe recovery"); w.Cached("orders").Lost {
		t.Error("it has failed another subscription")
	}
	check(t, w.FailRebuilt(w.ctx, span("b", "c"), id, "lost"))
	request.Options.StartTs = w.fake.Advance(time.Second)
	w.fake.Advance(time.Second)
	must(w.Create(DryRun(w.ctx), request, admission.Census{}))
}
