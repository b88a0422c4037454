package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// backUpEtcd is followed by a heartbeat.
func (w *world) backUpEtcd() *clientv3.Client {
	defer w.beat()
	return w.copyOf(w.etcd)
}

// copyOf returns another etcd with the same records at their revisions.
func (w *world) copyOf(original *clientv3.Client) *clientv3.Client {
	etcd, all := catalogtest.Etcd(w.t), must(original.Get(w.ctx, "/", clientv3.WithPrefix()))
	for revision := must(etcd.Get(w.ctx, backend.MetaKey)).Header.Revision + 1; revision <= all.Header.Revision; revision++ {
		puts := []clientv3.Op{clientv3.OpPut("other", "")}
		for _, record := range all.Kvs {
			if record.ModRevision == revision {
				puts = append(puts, clientv3.OpPut(string(record.Key), string(record.Value)))
			}
		}
		must(etcd.Txn(w.ctx).Then(puts...).Commit())
	}
	return etcd
}

func TestAfterEtcdIsRestoredWhatIsCurrentGoesOnAndTheRestIsHeld(t *testing.T) {
	w := newWorldToRestore(t)
	for _, name := range []string{"claimed", "imported", "same"} {
		w.createSink(name, fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
		w.settle(name)
	}
	etcd := w.backUpEtcd()
	for _, name := range []string{"claimed", "imported"} {
		w.change(Change{Name: name, Add: keys.Set{span("x", "z")}})
	}
	latest, export := w.settle("imported"), must(w.Export(w.ctx))
	w.create("later", 1, span("a", "z"))
	if restarted := w.openOn(w.etcd); restarted.Owner.ID() != w.Owner.ID() {
		t.Fatal("a restart was taken for a restore")
	}

	restored := w.start(etcd, Config{})
	restored.wantGoesOn("same", latest.Epoch, false)
	restored.wantWithheld("claimed", "restored from a backup")
	restored.wantWithheld("imported", "restored from a backup")
	if restored.claim("claimed"); w.openOn(etcd).Cached("same").Epoch != restored.Cached("same").Epoch {
		t.Error("the next puller has mended it again")
	}
	restored.wantGoesOn("claimed", latest.Epoch, true)
	for _, sub := range must(restored.Import(w.ctx, export, noCensus))[:2] {
		if !slices.Equal(sub.Ranges, latest.Ranges) {
			t.Errorf("after the import of a later export %s follows %v", sub.Name, sub.Ranges)
		}
	}
	restored.wantGoesOn("imported", latest.Epoch, false)
	restored.create("later", 1, span("a", "z"))
}

func TestABackupThatIsTriedBesideItsOriginalTakesNothing(t *testing.T) {
	w := newStillWorld(t)
	w = w.start(w.etcd, Config{Self: "original"})
	sub := w.consume("orders")
	trial := w.start(w.backUpEtcd(), Config{})
	_, err := trial.TakeOver(w.ctx, "orders", 0, nil)
	wantError(t, err, codes.Unavailable, "waiting until puller original")
	w.beat()
	w.fake.Advance(ownership.ListedFor)
	trial.wantWithheld("orders", "another cluster")
	w.beat()
	must(w.Identify(w.ctx, reader(sub, 0)))
}

func TestARestoredCloneDoesNotWaitForTheClusterThatItWasOnceCopiedFrom(t *testing.T) {
	w := newStillWorld(t)
	w = w.start(w.etcd, Config{Self: "original"})
	clone := w.start(w.backUpEtcd(), Config{})
	w.beat()
	sub := clone.consume("orders")
	restored := w.start(clone.backUpEtcd(), Config{})
	w.beat()
	restored.beat()
	restored.wantGoesOn("orders", sub.Epoch, false)
}

func TestASeekOrARescanAfterAnImportDoesNotHideALaterExport(t *testing.T) {
	old := newWorld(t)
	old.consume("orders")
	earlier := must(old.Export(old.ctx))
	latest := old.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}})
	w := old.withNewEtcd()
	must(w.Import(w.ctx, earlier, noCensus))
	own := must(w.Export(w.ctx))
	must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{}))
	rescanned := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}})
	for _, export := range []*fairfeedv1.Export{earlier, own} {
		if must(w.Import(w.ctx, export, noCensus))[0].Epoch != rescanned.Epoch {
			t.Error("an export with nothing new has undone the seek")
		}
	}
	if sub := w.importFrom(old)[0]; !slices.Equal(sub.Ranges, latest.Ranges) {
		t.Errorf("it follows %v", sub.Ranges)
	}
}

func TestAClaimAndASeekAfterARestoreDoNotHideALaterExport(t *testing.T) {
	for name, historyIsGone := range map[string]bool{"with its history": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorldToRestore(t)
			w.consume("orders")
			earlier, etcd := must(w.Export(w.ctx)), w.backUpEtcd()
			w.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}})
			latest := w.settle("orders")
			later := must(w.Export(w.ctx))
			if historyIsGone {
				w.fake.Collect(w.Progress(latest)[0].TS)
			}
			restored := w.start(etcd, Config{})
			own := must(restored.Export(w.ctx))
			sought := must(restored.Seek(w.ctx, restored.claim("orders"), 0, true, admission.Census{}))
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

func TestAnImportEndsTheHoldsOfTwoRestores(t *testing.T) {
	w := newWorldToRestore(t)
	w.consume("orders")
	first, second := w.backUpEtcd(), w.backUpEtcd()
	w.lead(newUpkeep(w.Catalog), 0)
	w.beat()
	once := w.start(first, Config{})
	once.beat()
	restored := w.start(second, Config{})
	export := must(restored.Export(w.ctx))
	export.OldClusterGone = new(true)
	must(restored.Import(w.ctx, export, noCensus))
	restored.beat()
	for _, hold := range append(backend.TermsOf(w.storedHold()), once.Owner.Meta().RestoredTs) {
		if !slices.Contains(backend.TermsOf(restored.storedHold()), hold) {
			t.Errorf("hold %d stays", hold)
		}
	}
}

func TestABackupOfEtcdThatHasOutlivedItsHistoryWaitsForAnExport(t *testing.T) {
	w := newWorldToRestore(t)
	w.consume("orders")
	etcd := w.backUpEtcd()
	w.fake.Advance(time.Hour)
	acked := w.Progress(w.settle("orders"))[0].TS
	export := must(w.Export(w.ctx))
	w.fake.Collect(acked)

	restored := w.openOn(etcd)
	if sub := restored.Cached("orders"); !strings.Contains(sub.Head.Held, "is gone") {
		t.Fatalf("it goes on as %+v", sub)
	}
	if sub := must(restored.Import(w.ctx, export, noCensus))[0]; sub.Failure != "" || restored.Progress(sub)[0].TS != acked || restored.Progress(sub).OwesRows() {
		t.Errorf("after the import it is %+v", sub)
	}
}

// The cache is ahead of etcd's records whatever etcd's revision, so none of its conditional writes could succeed again.
func TestARunningPullerStopsWhenEtcdIsRestored(t *testing.T) {
	for lost, meanwhile := range map[string]func(*world, *Subscription){
		"a takeover": func(w *world, _ *Subscription) { w.settle("orders") },
		"a position": func(w *world, sub *Subscription) {
			check(w.t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
		},
	} {
		t.Run(lost, func(t *testing.T) {
			w := newWorld(t)
			sub := w.consume("orders")
			etcd := w.backUpEtcd()
			meanwhile(w, sub)
			running := w.openOn(w.etcd)
			for revision := int64(0); revision <= running.Revision(); { // as --bump-revision does
				revision = must(etcd.Put(w.ctx, "/other", "")).Header.Revision
			}
			running.etcd.Client = etcd
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			wantError(t, running.Run(ctx), codes.FailedPrecondition, "restart the pullers")
		})
	}
}

func TestAPullerStopsAtABackupThatIsYoungerThanItsHeartbeat(t *testing.T) {
	w := newStillWorld(t)
	running := w.deaf()
	sub := w.consume("orders")
	etcd := w.copyOf(w.etcd)
	check(t, running.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
	must(etcd.Put(w.ctx, "other", ""))
	running.etcd.Client = etcd
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	wantError(t, running.Ack(ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))), codes.Unavailable, "restart the pullers")
}

// restoreTooLate backs etcd up, calls meanwhile, and restores the backup once the store has lost its history.
func (w *world) restoreTooLate(meanwhile func()) *Catalog {
	etcd := w.backUpEtcd()
	meanwhile()
	w.fake.Collect(w.fake.Advance(time.Hour))
	w.fake.Advance(time.Second)
	restored := w.openOn(etcd)
	check(w.t, restored.updateFailure(w.ctx, "orders"))
	return restored
}

func TestASeekAfterAnOldBackupOfEtcdReusesNoGenerationOrSession(t *testing.T) {
	w := newWorld(t)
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
		"a claim and a seek": func(w *world, c *Catalog, _ *fairfeedv1.Export) *Subscription {
			must(c.Claim(w.ctx, nil, noCensus))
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
			w := newWorld(t)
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
	w := newWorldToRestore(t)
	unsunk := w.createSink("a-unsunk", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "m"))
	w.consume("b-paused")
	w.consume("c-same")
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "c-same", ScanRowsPerSecond: new(uint64(50))}))
	etcd := w.backUpEtcd()
	earlier := must(w.Export(w.ctx))
	must(w.SinkState.SetSink(w.ctx, unsunk, ""))
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "b-paused", Paused: new(true)}))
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
	w := newWorldToRestore(t)
	w.consume("orders")
	k := newUpkeep(w.Catalog)
	w.lead(k, 0)
	etcd := w.backUpEtcd()
	w.fake.Advance(time.Hour)
	acked := w.Progress(w.settle("orders"))[0].TS
	w.leadInformed(k, 10*time.Second)
	export := must(w.Export(w.ctx))
	w.fake.Collect(acked)

	restored := w.start(etcd, Config{})
	catalogtest.Background(t, restored.Run)
	k = newUpkeep(restored.Catalog)
	restored.leadInformed(k, 10*time.Second)
	if held := w.fake.Held(); len(held) == 0 || held[0] != acked {
		t.Fatalf("the store holds %v, want %d", held, acked)
	}

	must(restored.Import(w.ctx, export, noCensus))
	restored.beat()
	acked = restored.Progress(restored.settle("orders"))[0].TS
	restored.leadInformed(k, 10*time.Second)
	w.wantHeld(acked)
}

func TestATombstoneFromABackupVouchesForNoExport(t *testing.T) {
	w := newWorldToRestore(t)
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

func TestTheLastRequestOfAnImportEndsTheHoldOfARestore(t *testing.T) {
	w := newWorldToRestore(t)
	etcd := w.backUpEtcd()
	w.consume("first")
	w.consume("second")
	w.lead(newUpkeep(w.Catalog), 0) // under a term that the backup does not know
	export := must(w.Export(w.ctx))
	export.Holds, export.CatalogId = nil, 0 // as an earlier release saves it
	restored := w.start(etcd, Config{})
	for i, exported := range export.Subscriptions {
		request := &fairfeedv1.Export{FormatVersion: exports.Version, ClusterId: export.ClusterId, Subscriptions: export.Subscriptions[i : i+1]}
		if i == 0 {
			request.NextAfter = &exported.Spec.Name
		}
		must(restored.Import(w.ctx, request, noCensus))
		check(t, restored.Owner.Heartbeat(w.ctx))
		for _, hold := range append(backend.TermsOf(w.storedHold()), restored.Owner.Meta().RestoredTs) {
			if ended := slices.Contains(backend.TermsOf(restored.storedHold()), hold); ended != (i == 1) {
				t.Errorf("request %d ends hold %d: %t", i, hold, ended)
			}
		}
	}
}

func TestTheMendsOfARestoreShareOneHold(t *testing.T) {
	w := newWorldToRestore(t)
	w.consume("too-old")
	w.fake.Advance(time.Minute)
	collected := w.fake.Advance(time.Minute)
	for i := range 20 {
		w.consume(fmt.Sprint("later-", i))
	}
	etcd := w.backUpEtcd()
	for _, sub := range w.All() {
		w.Catalog.pd.TryRelease(w.ctx, sub.Epoch)
	}
	w.fake.Collect(collected)

	restored := w.openOn(etcd)
	if held := w.fake.Held(); !slices.Equal(held, []uint64{collected, collected}) {
		t.Errorf("the store holds %v, want the restore's hold and one more at %d", held, collected)
	}
	for _, sub := range restored.All() {
		if tooOld := sub.Name == "too-old"; (sub.Head.Held != "") != tooOld || (sub.Epoch < restored.Owner.Meta().RestoredTs) != tooOld {
			t.Errorf("%s has epoch %d, and the failure %q", sub.Name, sub.Epoch, sub.Failure)
		}
	}
}

func TestAnExportThatIsLaterOnlyInItsSettingsSendsNoRowsAgain(t *testing.T) {
	w := newWorldToRestore(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	acked := w.Acked(w.settle("orders"), 0).TS
	etcd := w.backUpEtcd()
	must(w.SinkState.SetSink(w.ctx, w.settle("orders"), topicURI+"?later"))
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: new(uint64(7))}))
	export := must(w.Export(w.ctx))

	restored := w.start(etcd, Config{})
	sub := must(restored.Import(w.ctx, export, noCensus))[0]
	if uri, _ := sub.Sink(); sub.ScanRowsPerSecond != 7 || uri != topicURI+"?later" {
		t.Errorf("it has %v", sub.Options())
	}
	wantPosition(t, restored.Acked(sub, 0), acked) // Its replay may have begun, so the export's would be too far.
	restored.wantGoesOn("orders", 0, false)
}

func TestARestoredCatalogTakesNoAcknowledgementFromBeforeItsRestore(t *testing.T) {
	w := newStillWorld(t)
	w = w.start(w.etcd, Config{Self: "original"})
	replaced := w.consume("waiting")
	w.consume("held")
	etcd := w.backUpEtcd()
	must(w.TakeOver(w.ctx, "waiting", 0, nil))
	unknown := must(w.TakeOver(w.ctx, "held", 0, nil))
	w.change(Change{Name: "held", Add: keys.Set{span("0", "1")}})
	now := w.fake.Advance(time.Second)
	restored := w.start(etcd, Config{})
	catalogtest.Background(t, func(ctx context.Context) error { return restored.Run(Stepped(ctx)) })
	t.Run("a session that has been replaced since the backup", func(t *testing.T) {
		wantError(t, restored.Ack(w.ctx, "waiting", token(replaced, 0, now)), codes.Unavailable, "waiting until puller original")
	})
	t.Run("one that began since", func(t *testing.T) {
		restored.wantWithheld("held", "restored from a backup")
		wantError(t, restored.Ack(w.ctx, "held", token(unknown, 0, now)), codes.Aborted, "")
	})
}
