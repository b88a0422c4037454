package catalog

import (
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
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
			sub := must(w.TakeOverSink(w.ctx, "orders", 0, func(*Subscription) error { return nil }))
			check(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS)))
			export := must(w.Export(w.ctx))
			ledger := w.copyOf(w.pd)
			stored := token(c.afterExport(w, sub), 0, sub.StartTS)

			check(t, w.Delete(w.ctx, "orders"))
			sub = must(w.Import(w.ctx, export, noCensus))[0]
			if refills := len(w.deaf().Acked(sub, 0).Unscanned) > 0; refills != c.outdated || sub.ImportUndid(stored) {
				t.Errorf("it scans again: %t, and the sink stops: %t", refills, sub.ImportUndid(stored))
			}

			// The ledger goes back unnoticed, to when the export was current.
			w = (&world{t: t, ctx: w.ctx, fake: w.fake, pd: ledger}).start(catalogtest.Etcd(t), Config{})
			if sub = must(w.Import(w.ctx, export, noCensus))[0]; sub.ImportUndid(stored) != c.outdated {
				t.Errorf("on the ledger's word, the sink stops: %t", !c.outdated)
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
	if strays := w.SinkState.Strays(sub, 1); len(added.Subtract(strays.Ranges)) > 0 {
		t.Fatalf("the strays of part 1 are %v", strays)
	}
	sub = w.change(Change{Name: "orders", Add: added})
	if start := must(w.Resume(sub, 1, nil, 0)); len(added.Subtract(start.Clear.Ranges)) > 0 {
		t.Errorf("part 1 clears %v", start.Clear)
	}
}

func TestAnImportThatGoesBackIntoAScanOutdatesLaterExports(t *testing.T) {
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
	replaceBy(inMidScan, rest)
	replaceBy(scanned, sub.Ranges)
}
