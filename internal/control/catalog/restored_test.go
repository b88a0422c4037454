package catalog

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// newAgedWorld has an etcd whose log is well ahead of its revision.
func newAgedWorld(t *testing.T) *world {
	etcd := catalogtest.Etcd(t)
	for range 200 {
		must(etcd.Grant(t.Context(), 3600))
	}
	return newWorldOn(t, etcd)
}

// backUpEtcd returns another etcd with the catalog's records at their revisions, and a Raft log of its own.
func (w *world) backUpEtcd() *clientv3.Client {
	etcd, all := catalogtest.Etcd(w.t), must(w.etcd.Get(w.ctx, rootPrefix, clientv3.WithPrefix()))
	for revision := must(etcd.Get(w.ctx, metaKey)).Header.Revision + 1; revision <= all.Header.Revision; revision++ {
		puts := []clientv3.Op{clientv3.OpPut("/other", "")}
		for _, record := range all.Kvs {
			if record.ModRevision == revision {
				puts = append(puts, clientv3.OpPut(string(record.Key), string(record.Value)))
			}
		}
		must(etcd.Txn(w.ctx).Then(puts...).Commit())
	}
	return etcd
}

func TestAfterEtcdIsRestoredTheEpochRisesAndCopiesAreFilledAgain(t *testing.T) {
	w := newAgedWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	w.createSink("changes", fairfeedv1.SubscriptionSpec_NOW, span("a", "m"))
	backedUp, etcd := w.settle("orders"), w.backUpEtcd()
	w.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
	latest, export := w.settle("orders"), must(w.Export(w.ctx))
	if restarted := w.openOn(w.etcd); restarted.Cached("orders").Epoch != latest.Epoch {
		t.Fatal("a restart was taken for a restore")
	}

	restored := w.openOn(etcd)
	sub, changes := restored.Cached("orders"), restored.Cached("changes")
	if sub.Epoch <= latest.Epoch || !slices.Equal(sub.Ranges, backedUp.Ranges) || !sub.OwesRefill(restored.Progress(sub)[0]) {
		t.Errorf("after the restore it is %+v", sub)
	}
	if changes.Epoch <= latest.Epoch || restored.Progress(changes).owesRows() {
		t.Errorf("the sink that takes only changes is %+v", changes)
	}
	if w.openOn(etcd).Cached("orders").Epoch != sub.Epoch {
		t.Error("the next puller has mended it again")
	}
	if must(restored.Import(w.ctx, must(restored.Export(w.ctx)), noCensus))[1].Epoch != sub.Epoch {
		t.Error("its own export has replaced it")
	}
	if sub = must(restored.Import(w.ctx, export, noCensus))[1]; !slices.Equal(sub.Ranges, latest.Ranges) {
		t.Errorf("after the import of a later export it follows %v", sub.Ranges)
	}
}

func TestABackupOfEtcdThatHasOutlivedItsHistoryWaitsForAnExport(t *testing.T) {
	w := newAgedWorld(t)
	w.consume("orders")
	etcd := w.backUpEtcd()
	w.fake.Advance(time.Hour)
	acked := w.Progress(w.settle("orders"))[0].TS
	export := must(w.Export(w.ctx))
	w.fake.Collect(acked)

	restored := w.openOn(etcd)
	if sub := restored.Cached("orders"); !sub.Lost {
		t.Fatalf("it goes on as %+v", sub)
	}
	if sub := must(restored.Import(w.ctx, export, noCensus))[0]; sub.Failure != "" || restored.Progress(sub)[0].TS != acked {
		t.Errorf("after the import it is %+v", sub)
	}
}

// The cache is ahead of etcd's records whatever etcd's revision, so none of its conditional writes could succeed again.
func TestARunningPullerStopsWhenEtcdIsRestored(t *testing.T) {
	for lost, meanwhile := range map[string]func(*world, *Subscription){
		"a takeover": func(w *world, _ *Subscription) { w.settle("orders") },
		// No testimony shows this one.
		"a position": func(w *world, sub *Subscription) {
			check(w.t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
		},
	} {
		t.Run(lost, func(t *testing.T) {
			w := newAgedWorld(t)
			sub := w.consume("orders")
			etcd := w.backUpEtcd()
			meanwhile(w, sub)
			running := w.openOn(w.etcd)
			for revision := int64(0); revision <= running.Revision(); { // as --bump-revision does
				revision = must(etcd.Put(w.ctx, "/other", "")).Header.Revision
			}
			running.etcd = etcd
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			wantError(t, running.Run(ctx), codes.FailedPrecondition, "restart the pullers")
		})
	}
}

// restoreTooLate backs etcd up, calls meanwhile, and restores the backup once the store has lost its history.
func (w *world) restoreTooLate(meanwhile func()) *Catalog {
	etcd := w.backUpEtcd()
	meanwhile()
	w.fake.Collect(w.fake.Advance(time.Hour))
	w.fake.Advance(time.Second)
	return w.openOn(etcd)
}

func TestASeekAfterAnOldBackupOfEtcdReusesNoGenerationOrSession(t *testing.T) {
	w := newAgedWorld(t)
	later := w.consume("orders")
	restored := w.restoreTooLate(func() {
		must(w.Seek(w.ctx, later, 0, false, later.Census))
		later = w.settle("orders")
	})
	sought := must(restored.Seek(w.ctx, restored.Cached("orders"), 0, true, later.Census))
	if sought.Generation <= later.Generation || sought.Parts[0].Session <= later.Parts[0].Session {
		t.Errorf("it was %v, and is now %v", reader(later, 0), reader(sought, 0))
	}
}

func TestAfterAnOldBackupOfEtcdACopyLosesTheKeysThatWereAddedSince(t *testing.T) {
	for name, remedy := range map[string]func(*world, *Catalog, *fairfeedv1.Export) *Subscription{
		"a seek with a snapshot": func(w *world, c *Catalog, _ *fairfeedv1.Export) *Subscription {
			return must(c.Seek(w.ctx, c.Cached("orders"), 0, true, admission.Census{}))
		},
		"a seek": func(w *world, c *Catalog, _ *fairfeedv1.Export) *Subscription {
			return must(c.Seek(w.ctx, c.Cached("orders"), 0, false, admission.Census{}))
		},
		"a delete and a create": func(w *world, c *Catalog, _ *fairfeedv1.Export) *Subscription {
			check(w.t, c.Delete(w.ctx, "orders"))
			return must(c.Create(w.ctx, spec("orders", 1, span("a", "z")), admission.Census{}))
		},
		"an import": func(w *world, c *Catalog, export *fairfeedv1.Export) *Subscription {
			export.Subscriptions[0].Parts[0].CheckpointTs = must(c.Now(w.ctx))
			return must(c.Import(w.ctx, export, noCensus))[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newAgedWorld(t)
			w.consume("orders")
			export := must(w.Export(w.ctx))
			restored := w.restoreTooLate(func() { w.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}}) })
			if start := must(restored.Resume(remedy(w, restored, export), 0, nil, 0)); !start.Reassigned {
				t.Errorf("its stream begins with %+v", start)
			}
		})
	}
}

func TestAnExportReplacesARestoredStateThatDiffersOnlyInItsSettings(t *testing.T) {
	w := newAgedWorld(t)
	unsunk := w.createSink("a-unsunk", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	w.consume("b-paused")
	w.consume("c-same")
	must(w.Update(w.ctx, "c-same", nil, new(uint64(50))))
	etcd := w.backUpEtcd()
	earlier := must(w.Export(w.ctx))
	must(w.SetSink(w.ctx, unsunk, ""))
	must(w.Update(w.ctx, "b-paused", new(true), nil))
	later := must(w.Export(w.ctx))

	restored := w.openOn(etcd)
	same := restored.Cached("c-same")
	for _, export := range []*fairfeedv1.Export{later, earlier} {
		subs := must(restored.Import(w.ctx, export, noCensus))
		if uri, _ := subs[0].Sink(); uri != "" || !subs[1].Paused || subs[2].Epoch != same.Epoch {
			t.Errorf("the sink is %q, the pause %t, and the third has gone from epoch %d to %d", uri, subs[1].Paused, same.Epoch, subs[2].Epoch)
		}
	}
}

func TestARestoreKeepsTheHistoryOfALaterExportUntilThatIsImported(t *testing.T) {
	w := newAgedWorld(t)
	w.consume("orders")
	k := newUpkeep(w.Catalog)
	w.lead(k, 0)
	etcd := w.backUpEtcd()
	w.fake.Advance(time.Hour)
	acked := w.Progress(w.settle("orders"))[0].TS
	w.leadInformed(k, 10*time.Second)
	export := must(w.Export(w.ctx))
	w.fake.Collect(acked)

	restored := &world{t: t, ctx: w.ctx, fake: w.fake, Catalog: w.openOn(etcd)}
	catalogtest.Background(t, restored.Run)
	k = newUpkeep(restored.Catalog)
	restored.leadInformed(k, 10*time.Second)
	w.wantHeld(acked)

	must(restored.Import(w.ctx, export, noCensus))
	acked = restored.Progress(restored.settle("orders"))[0].TS
	restored.leadInformed(k, 10*time.Second)
	w.wantHeld(acked)
}

func TestATombstoneFromABackupVouchesForNoExport(t *testing.T) {
	w := newAgedWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.settle("orders")
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))
	etcd := w.backUpEtcd()
	must(w.Import(w.ctx, export, noCensus))
	w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})

	restored := w.openOn(etcd)
	if sub := must(restored.Import(w.ctx, export, noCensus))[0]; !sub.OwesRefill(restored.Progress(sub)[0]) {
		t.Error("the keys that were cleared after the backup are not sent again")
	}
}

func TestALaterExportReplacesAnEarlierOneThatWasImported(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "m"))
	earlier := must(old.Export(old.ctx))
	changed := old.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
	later := must(old.Export(old.ctx))

	w := old.withNewEtcd()
	must(w.Import(w.ctx, earlier, noCensus))
	sub := must(w.Import(w.ctx, later, noCensus))[0]
	if !slices.Equal(sub.Ranges, changed.Ranges) {
		t.Errorf("it follows %v", sub.Ranges)
	}
	for i, export := range []*fairfeedv1.Export{earlier, later, must(w.Export(w.ctx))} {
		if must(w.Import(w.ctx, export, noCensus))[0].Epoch != sub.Epoch {
			t.Errorf("export %d has replaced it again", i)
		}
	}
}

func TestASeekAfterARestoreDoesNotHideALaterExport(t *testing.T) {
	for name, historyIsGone := range map[string]bool{"mended": false, "failed": true} {
		t.Run(name, func(t *testing.T) {
			w := newAgedWorld(t)
			w.consume("orders")
			earlier, etcd := must(w.Export(w.ctx)), w.backUpEtcd()
			w.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}})
			latest := w.settle("orders")
			later := must(w.Export(w.ctx))
			if historyIsGone {
				w.fake.Collect(w.Progress(latest)[0].TS)
			}
			restored := w.openOn(etcd)
			own := must(restored.Export(w.ctx))
			must(restored.Import(w.ctx, own, noCensus)) // It has no usable position, and needs none.
			must(restored.Seek(w.ctx, restored.Cached("orders"), 0, true, admission.Census{}))
			sought := must(restored.Seek(w.ctx, restored.Cached("orders"), 0, true, admission.Census{}))
			for _, export := range []*fairfeedv1.Export{earlier, own} {
				if must(restored.Import(w.ctx, export, noCensus))[0].Epoch != sought.Epoch {
					t.Error("an export with nothing new has undone the seek")
				}
			}
			if sub := must(restored.Import(w.ctx, later, noCensus))[0]; !slices.Equal(sub.Ranges, latest.Ranges) {
				t.Errorf("it follows %v", sub.Ranges)
			}
		})
	}
}

func TestTheLastRequestOfAnImportEndsTheHoldOfARestore(t *testing.T) {
	w := newAgedWorld(t)
	etcd := w.backUpEtcd()
	w.consume("first")
	w.consume("second")
	w.lead(newUpkeep(w.Catalog), 0) // under a term that the backup does not know
	w.awaitTestimony()
	export := must(w.Export(w.ctx))
	export.Holds, export.CatalogId = nil, 0 // as an earlier release saves it
	restored := w.openOn(etcd)
	for i, exported := range export.Subscriptions {
		request := &fairfeedv1.Export{FormatVersion: exportVersion, ClusterId: export.ClusterId, Subscriptions: export.Subscriptions[i : i+1]}
		if i == 0 {
			request.NextAfter = &exported.Spec.Name
		}
		must(restored.Import(w.ctx, request, noCensus))
		for _, hold := range append(must(w.sight(w.ctx)).Holds, restored.meta.RestoredTs) {
			if ended := slices.Contains(must(restored.sight(w.ctx)).Holds, hold); ended != (i == 1) {
				t.Errorf("request %d ends hold %d: %t", i, hold, ended)
			}
		}
	}
}

func TestARescanAfterARestoreDoesNotHideALaterExport(t *testing.T) {
	w := newAgedWorld(t)
	w.consume("orders")
	etcd := w.backUpEtcd()
	latest := w.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}})
	later := must(w.Export(w.ctx))
	restored := w.openOn(etcd)
	for range 2 {
		must(restored.Change(w.ctx, Change{Name: "orders", Rescan: keys.Set{span("a", "b")}}, noCensus))
	}
	if sub := must(restored.Import(w.ctx, later, noCensus))[0]; !slices.Equal(sub.Ranges, latest.Ranges) {
		t.Errorf("it follows %v", sub.Ranges)
	}
}

func TestTheMendsOfARestoreShareOneHold(t *testing.T) {
	w := newAgedWorld(t)
	w.consume("too-old")
	w.fake.Advance(time.Minute)
	collected := w.fake.Advance(time.Minute)
	for i := range 20 {
		w.consume(fmt.Sprint("later-", i))
	}
	etcd := w.backUpEtcd()
	for _, sub := range w.All() {
		check(t, w.Delete(w.ctx, sub.Name))
	}
	w.fake.Collect(collected)

	restored := w.openOn(etcd)
	if held := w.fake.Held(); !slices.Equal(held, []uint64{collected, collected}) {
		t.Errorf("the store holds %v, want the restore's hold and one more at %d", held, collected)
	}
	for _, sub := range restored.All() {
		if tooOld := sub.Name == "too-old"; sub.Lost != tooOld || restored.isUnmended(sub) != tooOld {
			t.Errorf("%s has epoch %d, and the failure %q", sub.Name, sub.Epoch, sub.Failure)
		}
	}
}
