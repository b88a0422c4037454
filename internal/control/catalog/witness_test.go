package catalog

import (
	"context"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// awaitTestimony waits until the witness has been told of the catalog as it is.
func (w *world) awaitTestimony() {
	present := must(w.sight(w.ctx)).Testimony
	eventually(func() bool {
		return slices.ContainsFunc(must(w.readTestimonies(w.ctx)), func(seen *catalogv1.Testimony) bool { return proto.Equal(seen, present) })
	})
}

func (w *world) editMeta(etcd *clientv3.Client, edit func(*catalogv1.Meta)) {
	meta := new(catalogv1.Meta)
	check(w.t, proto.Unmarshal(must(etcd.Get(w.ctx, metaKey)).Kvs[0].Value, meta))
	edit(meta)
	must(etcd.Put(w.ctx, metaKey, string(marshal(meta))))
}

// backUpVolume is backUpEtcd with a Raft log that is as far ahead as the original's.
func (w *world) backUpVolume() *clientv3.Client {
	backup := w.backUpEtcd()
	w.editMeta(backup, func(meta *catalogv1.Meta) { meta.EtcdLead = must((&Catalog{etcd: backup}).leastLead(w.ctx)) })
	return backup
}

func (w *world) seekWitnessed() *Subscription {
	latest := must(w.SeekRolling(w.ctx, w.Cached("orders"), 0, admission.Census{}))
	w.awaitTestimony()
	return latest
}

func TestACreateAfterEtcdIsLostClearsTheCopy(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.settle("orders")
	check(t, w.Delete(w.ctx, "orders"))
	w.create("orders", 1, span("a", "z"))
	check(t, w.uncleared("b"))
	w.awaitTestimony()

	lost := w.withNewEtcd()
	lost.create("orders", 1, span("a", "z"))
	check(t, lost.uncleared("b"))
	if lost.meta.RestoredTs != 0 || w.openOn(w.etcd).meta.RestoredTs != 0 {
		t.Error("another catalog was taken for a backup of this one")
	}
}

func TestANameThatWasCreatedAfterTheBackupClearsItsCopy(t *testing.T) {
	w := newAgedWorld(t)
	backup := w.backUpEtcd()
	w.create("orders", 1, span("a", "z"))
	restored := &world{t: t, ctx: w.ctx, Catalog: w.openOn(backup)}
	restored.create("orders", 1, span("a", "z"))
	check(t, restored.uncleared("b"))
}

func TestTheRestoreOfAnEarlierReleasesEtcdIsNoticed(t *testing.T) {
	earlier := newStillWorld(t)
	earlier.create("orders", 1, span("a", "z"))
	earlier.editMeta(earlier.etcd, func(meta *catalogv1.Meta) { meta.EtcdLead, meta.CatalogId = nil, 0 })
	backup := earlier.backUpEtcd()

	w := &world{t: t, ctx: t.Context(), fake: earlier.fake, Catalog: earlier.openOn(earlier.etcd)}
	catalogtest.Background(t, w.Run)
	if w.meta.RestoredTs != 0 {
		t.Fatal("the upgrade was taken for a restore")
	}
	latest := w.seekWitnessed()
	if sub := w.openOn(backup).Cached("orders"); sub.Epoch < latest.Epoch {
		t.Errorf("the epoch fell from %d to %d", latest.Epoch, sub.Epoch)
	}
}

func TestAnotherClusterOfAnEarlierReleaseIsNotTakenForABackup(t *testing.T) {
	first := newStillWorld(t)
	second := &world{t: t, ctx: t.Context(), fake: first.fake, Catalog: first.openOn(catalogtest.Etcd(t))}
	for _, w := range []*world{first, second} {
		held := w.create("orders", 1, span("a", "z")).StartTS + 1
		must(w.etcd.Put(w.ctx, holdKey, string(marshal(&catalogv1.Hold{TermTs: held, Ts: held}))))
		w.editMeta(w.etcd, func(meta *catalogv1.Meta) { meta.EtcdLead, meta.CatalogId = nil, 0 })
	}
	backup := first.backUpEtcd()
	first.Catalog = first.openOn(first.etcd)
	catalogtest.Background(t, first.Run)
	first.seekWitnessed()
	if second.openOn(second.etcd).meta.RestoredTs != 0 || first.openOn(backup).meta.RestoredTs == 0 {
		t.Error("the other cluster and the backup are not told apart")
	}
}

func TestTheRestoreOfEtcdsVolumeIsNoticedOnce(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	backup := w.backUpVolume()
	latest := w.seekWitnessed()
	if w.openOn(w.etcd).meta.RestoredTs != 0 {
		t.Fatal("a restart was taken for a restore")
	}
	mended := w.openOn(backup).Cached("orders")
	if mended.Epoch < latest.Epoch {
		t.Errorf("the epoch fell from %d to %d", latest.Epoch, mended.Epoch)
	}
	if w.openOn(backup).Cached("orders").Epoch != mended.Epoch {
		t.Error("the same testimony has raised a second alarm")
	}
}

func TestARunningPullerIsItsOwnWitness(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	backup := w.backUpVolume()
	w.seekWitnessed()
	running := w.openOn(w.etcd)
	running.etcd, running.witnesses = backup, nil
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	wantError(t, running.Run(ctx), codes.FailedPrecondition, "restart the pullers")
	if must(running.sight(w.ctx)).Meta.RestoredTs == 0 {
		t.Error("the next puller will not know of the restore")
	}
}

func TestAnotherStoresTestimonyCountsForNothing(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.awaitTestimony()
	other := catalogtest.NewStoreAt(w.fake.Advance(time.Hour))
	other.ID++
	if must(Open(w.ctx, Config{Etcd: catalogtest.Etcd(t), Store: other, Witnesses: []Witness{w.fake}})).meta.HasPredecessor {
		t.Error("it has a predecessor")
	}
}

func TestAnEtcdThatHasLostTheCatalogIsReported(t *testing.T) {
	w := newWorld(t)
	must(w.etcd.Delete(w.ctx, rootPrefix, clientv3.WithPrefix()))
	for deadline := time.Now().Add(time.Minute); w.EtcdError() == ""; time.Sleep(watchPoll) {
		if time.Now().After(deadline) {
			t.Fatal("the status blames nothing on etcd")
		}
	}
}

func TestAReturnToTheEtcdThatWasLeftRaisesTheEpochOnce(t *testing.T) {
	old := newStillWorld(t)
	old.create("orders", 1, span("a", "z"))
	w := old.withNewEtcd()
	moved := must(w.Import(w.ctx, must(old.Export(old.ctx)), noCensus))[0]
	w.awaitTestimony()
	back := old.openOn(old.etcd).Cached("orders")
	if back.Epoch < moved.Epoch {
		t.Errorf("the epoch fell from %d to %d", moved.Epoch, back.Epoch)
	}
	if old.openOn(old.etcd).Cached("orders").Epoch != back.Epoch || w.openOn(w.etcd).meta.RestoredTs != 0 {
		t.Error("there was a second alarm")
	}
}

func TestTheRestoreOfEtcdsVolumeIsNoticedThoughOnlyPositionsWereStoredSince(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	sub, k := w.settle("orders"), newUpkeep(w.Catalog)
	w.leadInformed(k, 10*time.Second)
	backup := w.backUpVolume()
	w.awaitTestimony()
	if w.openOn(backup).meta.RestoredTs != 0 {
		t.Fatal("a copy that lacks nothing raises an alarm")
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
	w.leadInformed(k, 10*time.Second)
	w.awaitTestimony()
	if w.openOn(w.etcd).meta.RestoredTs != 0 || w.openOn(backup).meta.RestoredTs == 0 {
		t.Error("a restart and a restore are not told apart")
	}
}

func TestAnExportIsNotCurrentOnceAnImportOfItHasBegunARefill(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	old.settle("orders")
	export := must(old.Export(old.ctx))
	for i, step := range []struct{ saidCurrent, refills bool }{{true, false}, {true, false}, {false, true}, {true, true}} {
		w := old.withNewEtcd()
		export.Current = step.saidCurrent
		if sub := must(w.Import(w.ctx, export, noCensus))[0]; w.Progress(sub).owesRows() != step.refills {
			t.Errorf("import %d owes %v", i, w.Progress(sub)[0].Owed)
		}
		w.awaitTestimony()
	}
}

func TestAnotherClusterIsToldFromABackupByItsLatestPosition(t *testing.T) {
	first := newStillWorld(t)
	second := first.withNewEtcd()
	second.create("idle", 1, span("a", "z"))
	second.create("busy", 1, span("a", "z"))
	first.create("orders", 1, span("a", "z"))
	second.settle("busy")
	etcd := second.backUpEtcd()
	for _, earlier := range []*clientv3.Client{first.etcd, etcd} {
		first.editMeta(earlier, func(meta *catalogv1.Meta) { meta.EtcdLead, meta.CatalogId = nil, 0 })
	}
	first.Catalog = first.openOn(first.etcd)
	catalogtest.Background(t, first.Run)
	for first.revision() <= second.revision() {
		first.seekWitnessed()
	}
	first.seekWitnessed()
	if first.openOn(etcd).meta.RestoredTs != 0 {
		t.Error("it was taken for a backup")
	}
}

func TestAClusterThatHasImportedAnothersEldestIsNotTakenForItsBackup(t *testing.T) {
	first := newStillWorld(t)
	first.create("orders", 1, span("a", "z"))
	second := first.withNewEtcd()
	second.importOrders(first)
	etcd := second.backUpEtcd()
	for _, earlier := range []*clientv3.Client{first.etcd, etcd} {
		first.editMeta(earlier, func(meta *catalogv1.Meta) { meta.EtcdLead, meta.CatalogId = nil, 0 })
	}
	first.Catalog = first.openOn(first.etcd)
	catalogtest.Background(t, first.Run)
	for first.revision() <= second.revision() {
		first.seekWitnessed()
	}
	first.seekWitnessed()
	if first.openOn(etcd).meta.RestoredTs != 0 {
		t.Error("it was taken for a backup")
	}
}
