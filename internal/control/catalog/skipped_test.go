package catalog

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestSkippedRowsAreRememberedUntilASnapshotOfAll(t *testing.T) {
	var none admission.Census
	for name, c := range map[string]struct {
		step    func(*world, *Subscription) (*Subscription, error)
		skipped bool
	}{
		"a seek forward": {func(w *world, s *Subscription) (*Subscription, error) { return w.Seek(w.ctx, s, 0, false, none) }, true},
		"a seek back": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.Seek(w.ctx, s, s.StartTS, false, none)
		}, false},
		"a bare move": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.MoveSink(w.ctx, s, hook+"2", false, false, none)
		}, true},
		"a full move": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.MoveSink(w.ctx, s, hook+"2", true, true, none)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("s", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
			sub := w.settle("s")
			w.fake.Advance(time.Second)
			if sub = must(c.step(w, sub)); sub.SkippedRows() != c.skipped {
				t.Errorf("SkippedRows is %t", !c.skipped)
			}
			if sub = must(w.Seek(w.ctx, sub, sub.StartTS, false, none)); sub.SkippedRows() != c.skipped {
				t.Errorf("after a seek to the same time, SkippedRows is %t", !c.skipped)
			}
			if must(w.SeekRolling(w.ctx, sub, 0, none)).SkippedRows() {
				t.Error("rows are skipped after a snapshot")
			}
		})
	}
}

// Each case is judged from an earlier release's catalog, and from its export.
func TestAnEarlierReleasesCopyIsWholeOnlyIfItsRecordShowsThat(t *testing.T) {
	var none admission.Census
	first, second, third := keys.Set{span("a", "b")}, keys.Set{span("c", "d")}, keys.Set{span("e", "f")}
	add := func(w *world) { w.change(Change{Name: "s", Add: third}) }
	finishScan := func(w *world) { w.settle("s") } // That release's seek forgot an unfinished scan too.
	seek := func(snapshot bool) func(*world) {
		return func(w *world) { must(w.Seek(w.ctx, w.Cached("s"), 0, snapshot, none)) }
	}
	rescan := func(set keys.Set) func(*world) {
		return func(w *world) { w.change(Change{Name: "s", Rescan: set}) }
	}
	undelete := func(w *world) {
		export := must(w.Export(w.ctx))
		check(w.t, w.Delete(w.ctx, "s"))
		must(w.Import(w.ctx, export, noCensus))
	}
	addForChanges := func(w *world) { w.change(Change{Name: "s", Add: third, ChangesOnly: true}) }
	type steps = []func(*world)
	for name, c := range map[string]struct {
		steps
		beginsWithRows, whole bool
	}{
		"keys added":                              {steps: steps{add}},
		"keys added, and an import":               {steps: steps{add, undelete}},
		"some keys scanned again":                 {steps: steps{rescan(first)}},
		"a bare seek, and keys added":             {steps: steps{seek(false), add}},
		"keys added, and a bare seek":             {steps: steps{add, finishScan, seek(false)}},
		"a snapshot, and bare keys":               {steps: steps{seek(true), addForChanges}},
		"first rows, and bare keys":               {steps: steps{addForChanges}, beginsWithRows: true},
		"first rows, and a bare seek":             {steps: steps{finishScan, seek(false)}, beginsWithRows: true},
		"first rows, a bare seek, and keys added": {steps: steps{finishScan, seek(false), add}, beginsWithRows: true},
		"first rows, a bare seek, and a snapshot": {steps: steps{finishScan, seek(false), seek(true)}, beginsWithRows: true, whole: true},
		"first rows, and keys added":              {steps: steps{add}, beginsWithRows: true, whole: true},
		"a snapshot":                              {steps: steps{seek(true)}, whole: true},
		"all keys scanned, then added":            {steps: steps{rescan(first.Union(second)), add}, whole: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, request := newWorld(t), spec("s", 1, first[0], second[0])
			if request.Options.Start = fairfeedv1.SubscriptionSpec_NOW; c.beginsWithRows {
				request.Options.Start = fairfeedv1.SubscriptionSpec_ROLLING
			}
			must(w.Create(w.ctx, request, none))
			for _, step := range c.steps {
				step(w)
			}
			export := must(w.Export(w.ctx))
			export.FormatVersion, export.Subscriptions[0].Epoch, export.Subscriptions[0].SkippedRows = 2, 0, false
			w.forgetSkippedRows(w.Cached("s"))

			upgraded := &world{t: t, ctx: w.ctx, fake: w.fake, Catalog: w.openOn(w.etcd)}
			catalogtest.Background(t, upgraded.Run)
			if upgraded.Cached("s").SkippedRows() == c.whole || must(upgraded.Export(w.ctx)).Subscriptions[0].SkippedRows == c.whole {
				t.Errorf("after an upgrade, it or its export is whole: %t", !c.whole)
			}
			must(upgraded.SeekRolling(w.ctx, upgraded.Cached("s"), 0, none))
			if upgraded.change(Change{Name: "s", Add: keys.Set{span("g", "h")}}).SkippedRows() {
				t.Error("rows are skipped after a snapshot")
			}
			for _, export.Current = range []bool{true, false} {
				if whole := !must(w.withNewEtcd().Import(w.ctx, export, noCensus))[0].SkippedRows(); whole != (c.whole || !export.Current) {
					t.Errorf("after an import it is whole: %t, and was sent again: %t", whole, !export.Current)
				}
			}
		})
	}
}

func TestACopyThatAnEarlierReleaseSoughtForwardIsNotWhole(t *testing.T) {
	w := newWorld(t)
	w.createSink("s", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	sub := w.settle("s")
	w.fake.Advance(time.Second)
	w.forgetSkippedRows(must(w.Seek(w.ctx, sub, 0, false, admission.Census{})))
	if !w.openOn(w.etcd).Cached("s").SkippedRows() {
		t.Error("it lacks the changes of a second, and is whole after the upgrade")
	}
}

const plainTable, forgivingTable = "postgres://db/shop?table=s", "postgres://db/shop?table=s&dead-letter=file:letters"

func (w *world) createTable(uri string) {
	request := spec("s", 1, span("a", "z"))
	request.Options.Start, request.Options.Sink = fairfeedv1.SubscriptionSpec_ROLLING, uri
	must(w.Create(w.ctx, request, admission.Census{}))
	w.settle("s")
}

func TestATableThatAnEarlierReleaseMayHaveLeftARowOutOfIsNotWhole(t *testing.T) {
	pass := func(w *world) { must(w.PassKey(w.ctx, "s", []byte("k"))) }
	update := func(uri string) func(*world) {
		return func(w *world) { must(w.SetSink(w.ctx, w.Cached("s"), uri)) }
	}
	refill := func(w *world) {
		w.fake.Advance(time.Second)
		must(w.SeekRolling(w.ctx, w.Cached("s"), 0, admission.Census{}))
	}
	upgrade := func(w *world) { w.forgetSkippedRows(w.Cached("s")); must(w.Refresh(w.ctx, "s")) }
	type steps = []func(*world)
	for name, c := range map[string]struct {
		uri string
		steps
		whole bool
	}{
		"a pass":                            {plainTable, steps{pass, upgrade}, false},
		"dead letters":                      {forgivingTable, steps{upgrade}, false},
		"dead letters, until the upgrade":   {forgivingTable, steps{upgrade, update(plainTable)}, false},
		"a pass, and a snapshot":            {plainTable, steps{pass, refill, upgrade}, true},
		"dead letters, and a snapshot":      {forgivingTable, steps{upgrade, refill}, true},
		"a pass since the upgrade":          {plainTable, steps{upgrade, pass}, true},
		"dead letters since the upgrade":    {plainTable, steps{upgrade, update(forgivingTable)}, true},
		"dead letters of this release only": {forgivingTable, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createTable(c.uri)
			for _, step := range c.steps {
				step(w)
			}
			if w.Cached("s").SkippedRows() == c.whole {
				t.Errorf("it is whole: %t", !c.whole)
			}
		})
	}
}

// Its record is that of any table which that release has paused and resumed.
func TestATableWhoseDeadLetterPlaceAnEarlierReleaseRemovedIsNotWhole(t *testing.T) {
	w := newWorld(t)
	w.createTable(forgivingTable)
	w.forgetSkippedRows(must(w.SetSink(w.ctx, w.Cached("s"), plainTable)))
	var wrong error
	if !w.openOn(w.etcd).Cached("s").SkippedRows() {
		wrong = errors.New("it may lack a row, and is whole after the upgrade")
	}
	testtool.KnownIssue(t, "upgraded-table-without-snapshot-reads-whole", wrong)
}

// forgetSkippedRows stores sub as a release did that kept no such record.
func (w *world) forgetSkippedRows(sub *Subscription) {
	head := proto.CloneOf(sub.head)
	head.SkippedRows = nil
	must(w.etcd.Put(w.ctx, headKey(sub.Name), string(marshal(head))))
}

// That release carries the record through its change, as a field that it does not know.
func TestKeysThatAnEarlierReleaseAddsWithNoRowsOutweighTheRecord(t *testing.T) {
	w := newWorld(t)
	w.createTable(plainTable)
	head := proto.CloneOf(w.change(Change{Name: "s", Add: keys.Set{span("0", "1")}, ChangesOnly: true}).head)
	head.SkippedRows = new(false)
	must(w.etcd.Put(w.ctx, headKey("s"), string(marshal(head))))
	sub := must(w.Refresh(w.ctx, "s"))
	if !sub.SkippedRows() {
		t.Error("it lacks the rows of the added keys, and is whole")
	}
	if must(w.SeekRolling(w.ctx, sub, 0, admission.Census{})).SkippedRows() {
		t.Error("it is not whole after a snapshot")
	}
}
