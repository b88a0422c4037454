package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

// fakeShards has the keys of its shards at version 1, by id.
type fakeShards struct {
	lastID  uint64
	unsplit map[uint64]keys.Range
	// split has the others, as far as they matter.
	split map[uint64]keys.Range
	err   error
}

func (s *fakeShards) rebuild(span keys.Range) uint64 {
	s.lastID++
	s.unsplit[s.lastID] = span
	return s.lastID
}

func (s *fakeShards) LastShardID(context.Context) (uint64, error) {
	s.lastID++
	return s.lastID, s.err
}

func (s *fakeShards) Rebuilt(_ context.Context, set keys.Set, afterID uint64) (map[uint64]keys.Range, error) {
	found := maps.Clone(s.unsplit)
	maps.DeleteFunc(found, func(id uint64, span keys.Range) bool { return id <= afterID || !set.Overlaps(span) })
	return found, s.err
}

func (s *fakeShards) EachShard(_ context.Context, _ keys.Set, visit func(id, version uint64, span keys.Range)) error {
	all := make(map[uint64]keys.Range)
	maps.Copy(all, s.unsplit)
	maps.Copy(all, s.split)
	for _, id := range slices.SortedFunc(maps.Keys(all), func(a, b uint64) int { return strings.Compare(all[a].Start, all[b].Start) }) {
		if _, isSplit := s.split[id]; isSplit {
			visit(id, 2, all[id])
		} else {
			visit(id, 1, all[id])
		}
	}
	return s.err
}

func newShardsWorld(t *testing.T, definitionsErr error) (*world, *fakeShards) {
	w, shards := newWorld(t), &fakeShards{unsplit: map[uint64]keys.Range{}}
	return w.start(w.etcd, Config{Shards: shards, Definitions: func() Definitions { return &fakeDefinitions{err: definitionsErr} }}), shards
}

func TestARebuiltShardFailsTheSubscriptionsThatMayHaveHadItsRows(t *testing.T) {
	away := errors.New("PD is away")
	for name, c := range map[string]struct {
		lost           keys.Range
		isOlder        bool
		definitionsErr error
		fails          bool
	}{
		"its table":                     {row.Range(changedID), false, nil, true},
		"a newer table":                 {row.Range(addedID), false, nil, true},
		"it was at version 1 all along": {row.Range(addedID), true, nil, false},
		"the definitions":               {schema.Keys, false, nil, true},
		"somebody else's table":         {row.Range(skippedID), false, nil, false},
		"nobody knows whose table":      {row.Range(skippedID), false, away, true},
	} {
		for _, finder := range []string{"a puller", "an import"} {
			t.Run(name+", found by "+finder, func(t *testing.T) {
				w, shards := newShardsWorld(t, c.definitionsErr)
				var id uint64
				if c.isOlder {
					id = shards.rebuild(c.lost)
				}
				must(w.Create(w.ctx, must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Tables: []string{"shop.*"}})), admission.Census{}))
				shards.err = away // An export needs no store.
				export := must(w.Export(w.ctx))
				if shards.err = nil; !c.isOlder {
					id = shards.rebuild(c.lost)
				}
				if finder == "an import" {
					w.reimport(export)
				}
				if finder == "a puller" || !c.fails {
					check(t, w.FailRebuilt(w.ctx, c.lost, id, "the store lost it"))
				}
				if failed := w.Cached("orders").Lost; failed != c.fails {
					t.Errorf("that it has failed is %t", failed)
				}
			})
		}
	}
}

func TestOnlyASnapshotAnswersALossThatNobodyHasNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*world)
		fails     bool
	}{
		"a change":               {func(w *world) { w.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}}) }, true},
		"a seek":                 {func(w *world) { must(w.Seek(w.ctx, w.Cached("orders"), 0, false, admission.Census{})) }, true},
		"a seek with a snapshot": {func(w *world) { must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{})) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, shards := newShardsWorld(t, nil)
			w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			id := shards.rebuild(span("m", "n"))
			c.meanwhile(w)
			check(t, w.FailRebuilt(w.ctx, span("m", "n"), id, "the store lost m"))
			if failed := w.Cached("orders").Lost; failed != c.fails {
				t.Errorf("that it has failed is %t", failed)
			}
		})
	}
}

func TestTheLastReleasesRecordsStillTellOfALoss(t *testing.T) {
	w, split := newWorld(t), keys.Set{span("a", "p")}.Proto()
	w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	export := must(w.Export(w.ctx))
	export.Subscriptions[0].SplitKeys = split
	must(w.etcd.Put(w.ctx, splitsPrefix, string(must(proto.Marshal(&fairfeedv1.Keys{Ranges: split})))))
	shards := &fakeShards{unsplit: map[uint64]keys.Range{}}
	accepted := shards.rebuild(span("x", "y"))
	w = w.start(w.etcd, Config{Shards: shards})
	lost := shards.rebuild(span("m", "n"))
	if id := must(w.LastOldShard(w.ctx)); id < accepted || id >= lost {
		t.Errorf("the shards up to %d are old, where %d is and %d is not", id, accepted, lost)
	}
	if !w.reimport(export).Lost {
		t.Error("its export goes on")
	}
}

func TestALossOfTheDefinitionsFailsASubscriptionToTables(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "")
	check(t, w.FailLost(w.ctx, schema.Keys, w.fake.Advance(time.Second), "the store lost m"))
	if !w.Cached("shop").Lost {
		t.Error("it goes on, and its next list of tables is empty")
	}
}
