package catalog

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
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

// splitStore has been followed in some keys, and has others at version 1.
type splitStore struct {
	followed, unsplit keys.Set
	err               error
}

func (s *splitStore) Known() keys.Set { return s.followed }

func (s *splitStore) Unsplit(_ context.Context, set keys.Set) (keys.Set, error) {
	return s.unsplit.Intersect(set), s.err
}

func TestAnImportNoticesTheLostShardOfATableThatIsNewerThanItsExport(t *testing.T) {
	older, newer, others := keys.Set{row.Range(changedID)}, keys.Set{row.Range(addedID)}, keys.Set{row.Range(skippedID)}
	away := errors.New("PD is away")
	for name, c := range map[string]struct {
		atExport       splitStore
		unsplit        keys.Set
		definitionsErr error
		fails          bool
	}{
		"a newer table":                      {splitStore{followed: older}, newer, nil, true},
		"nothing was followed":               {splitStore{}, newer, nil, true},
		"it was at version 1 all along":      {splitStore{followed: older, unsplit: newer}, newer, nil, false},
		"the definitions":                    {splitStore{followed: older}, keys.Set{schema.Keys}, nil, true},
		"somebody else's table":              {splitStore{followed: older.Union(others)}, others, nil, false},
		"nobody knows whose table":           {splitStore{followed: older}, others, away, true},
		"an export without the store":        {splitStore{followed: older, err: away}, newer, nil, true},
		"one where not all shards are split": {splitStore{followed: others, err: away}, newer, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, store := newWorld(t), &c.atExport
			w = w.start(w.etcd, Config{Splits: func() Splits { return store }, Definitions: func() Definitions { return &fakeDefinitions{err: c.definitionsErr} }})
			must(w.Create(w.ctx, must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Tables: []string{"shop.*"}})), admission.Census{}))
			export := must(w.Export(w.ctx))
			store = &splitStore{unsplit: c.unsplit}
			if failed := w.reimport(export).Lost; failed != c.fails {
				t.Errorf("that it has failed is %t", failed)
			}
		})
	}
}

func TestALossOfTheDefinitionsFailsASubscriptionToTables(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
	check(t, w.FailLost(w.ctx, schema.Keys, w.fake.Advance(time.Second), "the store lost m"))
	if !w.Cached("shop").Lost {
		t.Error("it goes on, and its next list of tables is empty")
	}
}
