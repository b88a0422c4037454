package catalog

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// The ids of the tables of which fakeDefinitions tells.
const addedID, changedID, skippedID = 1, 2, 3

type fakeDefinitions struct {
	err, stop error
	renamed   keys.Set
}

func (*fakeDefinitions) TableKeys(_ context.Context, set keys.Set) keys.Set {
	return set.Clip(schema.TableKeys)
}

func (*fakeDefinitions) Narrow(sub *Subscription) *Subscription {
	return &Subscription{Ranges: keys.Set{row.Range(changedID)}}
}

func (d *fakeDefinitions) Picked(context.Context, []string, uint64, uint64) (keys.Set, error) {
	return row.Ranges([]int64{addedID, changedID}), d.err
}

func (d *fakeDefinitions) Skipped(context.Context, *Subscription, uint64, uint64) (keys.Set, error) {
	return keys.Set{row.Range(skippedID)}, d.err
}

func (d *fakeDefinitions) CheckSkipped(context.Context, *Subscription, uint32, uint64) error {
	return d.stop
}

func (*fakeDefinitions) EachSkipped(context.Context, *Subscription, uint64, uint64, func([]*fairfeedv1.TableChange)) error {
	return nil
}

func (d *fakeDefinitions) Renamed(context.Context, *Subscription, uint64, uint64, uint64, bool) (keys.Set, error) {
	return d.renamed, d.err
}

func (d *fakeDefinitions) Compare(context.Context, *Subscription, Rules, uint64) (Difference, error) {
	return Difference{Added: keys.Set{row.Range(addedID)}, Changed: keys.Set{row.Range(changedID)}}, d.err
}

// shopWorld has the subscription "shop", which follows tables and has acknowledged a position.
type shopWorld struct {
	*world
	definitions *fakeDefinitions
}

func newShopWorld(t *testing.T, start fairfeedv1.SubscriptionSpec_Start, sink string) shopWorld {
	w := shopWorld{&world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: catalogtest.Etcd(t)}, new(fakeDefinitions)}
	w.world = w.start(w.pd, Config{Definitions: func() Definitions { return w.definitions }})
	catalogtest.Background(t, w.Run)
	must(w.Create(w.ctx, must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}, Start: start, Sink: sink})), admission.Census{}))
	w.settle("shop")
	return w
}

func (w shopWorld) changeShop(change Change) *Subscription {
	change.Name = "shop"
	return w.change(change)
}

func (w shopWorld) seekToNow() (*Subscription, error) {
	return w.Seek(w.ctx, w.Cached("shop"), 0, false, admission.Census{})
}

func (w shopWorld) returnTo(export *fairfeedv1.Export) *Subscription {
	check(w.t, w.Delete(w.ctx, "shop"))
	return must(w.Import(w.ctx, export, noCensus))[0]
}

// wantRowsOf checks which of the first four tables a stream clears and scans.
func (w shopWorld) wantRowsOf(want ...int64) {
	w.t.Helper()
	sub := w.Cached("shop")
	start := must(w.ApplyRules(w.ctx, sub, 0, must(w.Resume(sub, 0, nil, 0))))
	for id := int64(1); id <= 4; id++ {
		if owed, cleared := start.At.Unscanned.Overlaps(row.Range(id)), start.Clear.Bounds().Overlaps(row.Range(id)); owed != slices.Contains(want, id) || cleared != owed {
			w.t.Errorf("table %d is owed: %t, and cleared: %t, want the rows of %v", id, owed, cleared, want)
		}
	}
}

var paidOnly = &fairfeedv1.Rules{Rules: []string{"paid = 1"}}

func TestNewRulesBringTheRowsThatWereAskedForAlsoAcrossASeek(t *testing.T) {
	const none, rolling = fairfeedv1.SubscriptionSpec_NOW, fairfeedv1.SubscriptionSpec_ROLLING
	more := []string{"more.*"}
	for name, test := range map[string]struct {
		start  fairfeedv1.SubscriptionSpec_Start
		sink   string
		change Change
		want   []int64
	}{
		"a table with no snapshot":     {none, "", Change{AddTables: more}, nil},
		"a table with --snapshot":      {none, "", Change{AddTables: more, Snapshot: true}, []int64{addedID, changedID}},
		"a table of a replica":         {none, "mysql://db/", Change{AddTables: more}, []int64{addedID, changedID}},
		"a condition with no snapshot": {none, "", Change{Where: paidOnly}, []int64{changedID}},
		"a condition for changes only": {rolling, "", Change{Where: paidOnly, ChangesOnly: true}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newShopWorld(t, test.start, test.sink)
			if !w.changeShop(test.change).SkippedRows() {
				t.Error("its copy passes for whole")
			}
			w.wantRowsOf(test.want...)
			if sought := must(w.seekToNow()); sought.WantsRows() != (test.start == rolling) {
				t.Error("the seek has made it want all rows")
			}
			w.wantRowsOf(append(test.want, skippedID)...)
		})
	}
}

func TestAProcessWithNoDefinitionsSaysThatItCannotApplyRules(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
	sub, sinksOnly := w.changeShop(Change{Where: paidOnly}), w.start(w.etcd, Config{Definitions: func() Definitions { return nil }})
	if _, err := sinksOnly.ApplyRules(w.ctx, sub, 0, must(w.Resume(sub, 0, nil, 0))); !errors.Is(err, subscription.ErrNoDefinitions) {
		t.Errorf("the error is %v", err)
	}
}

func TestAReplicasRulesCannotChangeWithoutTheirRows(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "postgres://db/shop")
	_, err := w.Change(w.ctx, Change{Name: "shop", Where: paidOnly, ChangesOnly: true}, noCensus)
	wantError(t, err, codes.FailedPrecondition, "leave out --changes-only")
	w.changeShop(Change{Where: paidOnly})
}

func TestASeekTakesUnknownDDLsToHaveReplacedEveryTable(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, "")
	w.definitions.err = status.Error(codes.Unavailable, "a node is away")
	_, err := w.seekToNow()
	wantError(t, err, codes.Unavailable, "a node is away; try again, or seek with a snapshot")
	w.wantRowsOf()
	must(w.SeekRolling(w.ctx, w.Cached("shop"), 0, admission.Census{}))

	w.settle("shop")
	w.fake.Collect(w.fake.Advance(time.Hour))
	must(w.seekToNow())
	w.wantRowsOf(1, 2, 3, 4)
}

func TestAChangeDuringADDLsScanAsksForNoOtherRows(t *testing.T) {
	for _, change := range []Change{{AddTables: []string{"more.*"}}, {Parts: 1, ChangesOnly: true}} {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
		check(t, w.Ack(w.ctx, "shop", token(w.Cached("shop"), 0, w.fake.Advance(time.Second), row.Range(4))))
		if w.changeShop(change).WantsRows() {
			t.Errorf("%+v has made it want all rows", change)
		}
		if owed := w.Acked(w.Cached("shop"), 0).Unscanned; !slices.Equal(owed, keys.Set{row.Range(4)}) {
			t.Errorf("after %+v it owes %v", change, owed)
		}
	}
}

func TestAnImportMakesUpForWhatOtherRulesDidToACopyOfChanges(t *testing.T) {
	wantReplay := func(t *testing.T, w shopWorld, sub *Subscription) {
		wantPosition(t, w.Acked(sub, 0), sub.StartTS)
	}
	t.Run("a table was removed", func(t *testing.T) {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
		export := must(w.Export(w.ctx))
		w.changeShop(Change{AddTables: []string{"!shop.orders"}})
		wantReplay(t, w, w.returnTo(export))
	})
	t.Run("an earlier export lacked a table", func(t *testing.T) {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
		earlier := must(w.Export(w.ctx))
		w.changeShop(Change{AddTables: []string{"more.*"}})
		w.settle("shop")
		later := must(w.Export(w.ctx))
		wantPosition(t, w.Acked(w.returnTo(earlier), 0), earlier.Subscriptions[0].Parts[0].CheckpointTs)
		wantReplay(t, w, w.returnTo(later))
	})
	t.Run("a condition replaced rows", func(t *testing.T) {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
		export := must(w.Export(w.ctx))
		w.changeShop(Change{Where: paidOnly})
		w.returnTo(export)
		w.wantGoesOn("shop", 0, true)
	})
}

func TestAnImportLeavesLaterRulesAlone(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, "")
	monday := must(w.Export(w.ctx))
	w.changeShop(Change{Rescan: keys.Set{row.Range(4)}})
	tuesday := must(w.Export(w.ctx))
	w.returnTo(monday)
	changed := w.changeShop(Change{Where: paidOnly})
	if sub := must(w.Import(w.ctx, tuesday, noCensus))[0]; sub.Epoch != changed.Epoch {
		t.Errorf("it has gone back to %+v", sub.Rules())
	}
}

func TestEveryReplicaKeepsItsReceiptAcrossASeek(t *testing.T) {
	for _, uri := range []string{"mysql://db/", "postgres://db/shop"} {
		w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, uri)
		sub := w.Cached("shop")
		receipt := position.Receipt{Base: position.Base{Epoch: sub.Epoch, Session: sub.Parts[0].Session, Serial: 1}, TS: w.fake.Advance(time.Second)}
		check(t, w.Ack(w.ctx, "shop", must(position.Stamp(token(sub, 0, receipt.TS), receipt))))
		if dues := must(w.SinkState.Dues(w.ctx, must(w.seekToNow()))); dues[0].Receipt != receipt {
			t.Errorf("%s is due %+v", uri, dues)
		}
	}
}

func TestAMoveFillsAReplicaThatBeganWithNoSnapshotThoughItsHistoryIsGone(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "mysql://old/?adopt=true")
	w.fake.Collect(w.fake.Advance(time.Hour))
	const uri = "mysql://new/?adopt=true"
	must(w.MoveSink(w.ctx, w.Cached("shop"), Move{URI: uri}, w.Cached("shop").WantsRowsAt(uri), true, admission.Census{}))
	w.wantRowsOf(1, 2, 3, 4)
}

func TestNoStateIsPublishedThatOwesLess(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	w.settle("orders")
	sub := w.change(Change{Name: "orders", Rescan: keys.Set{span("b", "c")}, Remove: keys.Set{span("x", "z")}})
	acked := w.Progress(sub)
	for dropped, next := range map[string]PartProgress{
		"rows":    {TS: sub.Edition, Edition: sub.Edition},
		"a clear": {TS: acked[0].TS, Edition: sub.Edition},
		"changes": {TS: acked[0].TS + 1},
	} {
		d := &command.Draft{Name: "orders", Head: &catalogv1.Head{Id: sub.ID, Generation: sub.Generation, AcceptTs: w.fake.Advance(time.Second), Spec: sub.Options(), Sessions: []uint64{0}},
			Shape: sub.Shape, Positions: Progress{next}}
		d.Build = func(Standing) error { return nil }
		err := d.Over(w.Standing(sub))
		wantError(t, err, codes.Internal, "would drop "+dropped)
	}
}

func TestAnImportThatWouldDropADebtIsNotPublished(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	w.settle("orders")
	sub := w.change(Change{Name: "orders", Rescan: keys.Set{span("b", "c")}, Remove: keys.Set{span("x", "z")}})
	export, acked := must(w.Export(w.ctx)), w.Progress(sub)[0]
	check(t, w.Delete(w.ctx, "orders"))
	for _, c := range []struct {
		dropped  string
		outdated bool
		next     PartProgress
	}{
		{"rows", false, PartProgress{TS: sub.Edition, Edition: sub.Edition}},
		{"a clear", false, PartProgress{TS: acked.TS, Edition: sub.Edition}},
		{"changes", false, PartProgress{TS: acked.TS + 1}},
		{"rows", true, acked},
	} {
		r := &restoring{Import: must(exports.Parse(export, w.fake.ID))[0]}
		check(t, w.findImported(w.ctx, r))
		if c.outdated {
			r.Recall(command.History{}, 0) // The ledger has no record of it.
		}
		d := must(r.Plan(w.ctx, Standing{}, command.Env{Now: w.fake.Advance(time.Second), Count: noCensus}))
		d.Positions, d.Shape.Editions = Progress{c.next}, r.Exported.Shape.Editions
		err := d.Over(Standing{})
		wantError(t, err, codes.Internal, "would drop "+c.dropped)
	}
}

func TestASeekBringsRenamedTablesOnlyToWholeCopiesThatMayGoByNames(t *testing.T) {
	const renamedID = 4
	for name, test := range map[string]struct {
		start fairfeedv1.SubscriptionSpec_Start
		sink  string
		want  []int64
	}{
		"a consumer":   {fairfeedv1.SubscriptionSpec_ROLLING, "", []int64{renamedID}},
		"a webhook":    {fairfeedv1.SubscriptionSpec_ROLLING, "https://example.com/hook", []int64{renamedID}},
		"a replica":    {fairfeedv1.SubscriptionSpec_ROLLING, "postgres://db/shop", nil},
		"only changes": {fairfeedv1.SubscriptionSpec_NOW, "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newShopWorld(t, test.start, test.sink)
			w.definitions.renamed = keys.Set{row.Range(renamedID)}
			must(w.Seek(w.ctx, w.Cached("shop"), w.Cached("shop").StartTS, false, admission.Census{}))
			w.wantRowsOf(test.want...)
		})
	}
}

func TestASeekBringsTheRowsOfNewRulesThoughTheHistoryIsGone(t *testing.T) {
	for name, test := range map[string]struct {
		change Change
		want   []int64
	}{
		"a table":     {Change{AddTables: []string{"more.*"}, Snapshot: true}, []int64{addedID, changedID}},
		"a condition": {Change{Where: paidOnly}, []int64{changedID}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
			w.changeShop(test.change)
			w.fake.Collect(w.fake.Advance(time.Hour))
			must(w.seekToNow())
			w.wantRowsOf(test.want...)
		})
	}
}
