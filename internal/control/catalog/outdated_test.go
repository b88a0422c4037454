package catalog

import (
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestASinkLearnsThatAnImportUndidAChangeOrASeek(t *testing.T) {
	for name, c := range map[string]struct {
		afterExport func(*world, *Subscription) *Subscription
		outdated    bool
	}{
		"nothing": {afterExport: func(_ *world, sub *Subscription) *Subscription { return sub }},
		"a change": {outdated: true, afterExport: func(w *world, _ *Subscription) *Subscription {
			return w.change(Change{Name: "orders", Remove: keys.Set{span("a", "m")}})
		}},
		"a seek": {outdated: true, afterExport: func(w *world, sub *Subscription) *Subscription {
			return must(w.SeekRolling(w.ctx, sub, 0, admission.Census{}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, request := newWorld(t), spec("orders", 1, span("a", "z"))
			request.Options.Sink = "file:orders"
			must(w.Create(w.ctx, request, admission.Census{}))
			sub := must(w.takeOver(w.ctx, "orders", 0, func(*Subscription) error { return nil }))
			check(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS)))
			export := must(w.Export(w.ctx))
			stored := token(c.afterExport(w, sub), 0, sub.StartTS)

			check(t, w.Delete(w.ctx, "orders"))
			sub = must(w.Import(w.ctx, export, noCensus))[0]
			if refills := len(w.deaf().Acked(sub, 0).Unscanned) > 0; refills != c.outdated || sub.ImportUndid(stored) {
				t.Errorf("with a tombstone, it scans again: %t, and the sink stops: %t", refills, sub.ImportUndid(stored))
			}

			afterLosingEtcd := func(current bool) *Subscription {
				check(t, w.Delete(w.ctx, "orders"))
				must(w.etcd.Delete(w.ctx, tombstoneKey("orders")))
				export.Current = current
				return must(w.Import(w.ctx, export, noCensus))[0]
			}
			if sub = afterLosingEtcd(false); !sub.OwesRefill(w.Progress(sub)[0]) || sub.ImportUndid(stored) {
				t.Error("with no tombstone, the sink is not filled again")
			}
			if sub = afterLosingEtcd(true); len(w.deaf().Acked(sub, 0).Unscanned) > 0 {
				t.Error("it scans again, though the export is said to be current")
			}
			if sub.ImportUndid(stored) != c.outdated {
				t.Errorf("on the operator's word, the sink stops: %t", !c.outdated)
			}
			if must(w.SeekRolling(w.ctx, sub, 0, admission.Census{})).ImportUndid(stored) {
				t.Error("the sink still stops after the seek that it asks for")
			}
		})
	}
}

// A part that is still deleting its strays would otherwise undo the rows that another part sends.
func TestKeysAddedWhileASinkHasStraysAreClearedByThePartThatHadThem(t *testing.T) {
	w, request := newWorld(t), spec("orders", 2, span("a", "f"))
	request.Options.Sink = "file:orders"
	sub := must(w.createDivided(w.ctx, request, admission.Contiguous([]string{"c"}), admission.Census{}))
	sub = must(w.SeekRolling(w.ctx, sub, 0, admission.Census{}))
	added := keys.Set{span("x", "z")}
	if strays := w.Strays(sub, 1); len(added.Subtract(strays.Ranges)) > 0 {
		t.Fatalf("the strays of part 1 are %v", strays)
	}
	sub = w.change(Change{Name: "orders", Add: added})
	if start := must(w.Resume(sub, 1, nil, 0)); len(added.Subtract(start.Clear.Ranges)) > 0 {
		t.Errorf("part 1 clears %v", start.Clear)
	}
}

func TestATombstoneDoesNotVouchForACopyThatItsSinkNoLongerKept(t *testing.T) {
	shared := keys.Set{span("a", "b")}
	for name, lose := range map[string]func(*world){
		"the sink was removed": func(w *world) {
			must(w.SetSink(w.ctx, w.Cached("orders"), ""))
			w.change(Change{Name: "other", Remove: shared})
			w.settle("other")
		},
		"its rescan was still to come": func(w *world) { w.change(Change{Name: "other", Remove: shared}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createAt("other", span("a", "z"))
			w.createAt("orders", shared...)
			w.settle("other")
			w.settle("orders")
			export := must(w.Export(w.ctx))
			export.Subscriptions = export.Subscriptions[:1]
			lose(w)
			check(t, w.Delete(w.ctx, "orders"))
			if sub := must(w.Import(w.ctx, export, noCensus))[0]; !sub.OwesRefill(w.Progress(sub)[0]) {
				t.Error("its rows are not sent again")
			}
		})
	}
}

func TestATombstoneVouchesOnlyForAnExportThatOwesAllThatItDid(t *testing.T) {
	w := newWorld(t)
	must(w.SeekRolling(w.ctx, w.consume("orders"), 0, admission.Census{}))
	sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
	rest := sub.Ranges.Intersect(keys.Set{span("m", "n")})
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second), rest...)))
	inMidScan := must(w.Export(w.ctx))
	replaceBy := func(export *fairfeedv1.Export, wantOwed keys.Set) {
		t.Helper()
		w.fake.Advance(time.Second)
		check(t, w.Delete(w.ctx, "orders"))
		if owed := w.OwedAt(must(w.Import(w.ctx, export, noCensus))[0], 0); !slices.Equal(owed, wantOwed) {
			t.Fatalf("it owes %v, want %v", owed, wantOwed)
		}
	}
	w.settle("orders")
	scanned := must(w.Export(w.ctx))
	replaceBy(scanned, nil)
	replaceBy(inMidScan, rest)
	replaceBy(inMidScan, rest)
	replaceBy(scanned, sub.Ranges)
}
