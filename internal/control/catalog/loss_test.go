package catalog

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func (w *world) reimport(export *fairfeedv1.Export) *Subscription {
	check(w.t, w.Delete(w.ctx, export.Subscriptions[0].Spec.Name))
	return must(w.Import(w.ctx, export, noCensus))[0]
}

func TestAStateFromBeforeALostShardFailsToo(t *testing.T) {
	for name, prepare := range map[string]func(*world) (goBack func() *world){
		"an export": func(w *world) func() *world {
			export := must(w.Export(w.ctx))
			return func() *world { w.reimport(export); w.reimport(export); return w }
		},
		"an export in another cluster": func(w *world) func() *world {
			export, other := must(w.Export(w.ctx)), w.withNewEtcd()
			return func() *world { must(other.Import(w.ctx, export, noCensus)); return other }
		},
		"a backup of etcd": func(w *world) func() *world {
			backup := w.backUpEtcd()
			return func() *world { restored := w.start(backup, Config{}); restored.claim("orders"); return restored }
		},
		"a backup of PD": func(w *world) func() *world {
			backup := w.backUpEtcd()
			return func() *world {
				restored := w.restorePD(backup, w.config.Witness)
				restored.claim("orders")
				return restored
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWitnessedWorld(t)
			w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			goBack := prepare(w)
			check(t, w.FailLost(w.ctx, span("m", "n"), w.fake.Advance(time.Second), "the store lost m"))
			w = goBack()
			if sub := w.Cached("orders"); !sub.Lost || !strings.Contains(sub.Failure, "seek with a snapshot") {
				t.Fatalf("the failure is %q", sub.Failure)
			}
			sub := must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{}))
			w.wantDuties("orders", sub.Ranges, sub.Ranges)
		})
	}
}

func TestALostShardFailsNoImportThatMakesUpForIt(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	before := must(w.Export(w.ctx))
	check(t, w.FailLost(w.ctx, span("m", "n"), w.fake.Advance(time.Second), "the store lost m"))
	must(w.Seek(w.ctx, w.Cached("orders"), 0, false, admission.Census{}))
	if sub := w.reimport(must(w.Export(w.ctx))); sub.Lost {
		t.Errorf("an export from after the seek has failed: %s", sub.Failure)
	}
	if !w.reimport(before).Lost {
		t.Error("an export from before the loss replays across it")
	}
	must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{}))
	if sub := w.reimport(before); sub.Lost {
		t.Errorf("an export that sends its rows again has failed: %s", sub.Failure)
	}
	w.wantGoesOn("orders", 0, true)
}

func TestOnlyASeekAnswersALossThatHasBeenNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*world)
		fails     bool
	}{
		"a change":  {func(w *world) { w.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}}) }, true},
		"an import": {func(w *world) { w.reimport(must(w.Export(w.ctx))) }, true},
		"a seek":    {func(w *world) { must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{})) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			noticed := w.fake.Advance(time.Second)
			c.meanwhile(w)
			check(t, w.FailLost(w.ctx, span("m", "n"), noticed, "the store lost m"))
			if failed := w.Cached("orders").Lost; failed != c.fails {
				t.Errorf("that it has failed is %t", failed)
			}
		})
	}
}

// splitStore has been followed in some keys, and has lost others.
type splitStore struct{ followed, rebuilt keys.Set }

func (s splitStore) Known() keys.Set { return s.followed }

func (s splitStore) Unsplit(_ context.Context, set keys.Set) (keys.Set, error) {
	return s.rebuilt.Intersect(set), nil
}

func TestAnImportNoticesTheLostShardOfATableThatIsNewerThanItsExport(t *testing.T) {
	older, newer := keys.Set{row.Range(100)}, keys.Set{row.Range(200)}
	importAfterLosing := func(table keys.Set) error {
		w := newWorld(t)
		w = w.start(w.etcd, Config{Splits: func() Splits { return splitStore{older, table} }})
		must(w.Create(w.ctx, must(ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Tables: []string{"shop.*"}})), admission.Census{}))
		if !w.reimport(must(w.Export(w.ctx))).Lost {
			return errors.New("the subscription goes on")
		}
		return nil
	}
	check(t, importAfterLosing(older))
	testtool.KnownIssue(t, "import-misses-loss-of-newer-table", importAfterLosing(newer))
}
