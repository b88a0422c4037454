package catalog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// newWitnessedWorld keeps its catalog in PD's etcd, and has a data directory.
func newWitnessedWorld(t *testing.T) *world {
	pd := catalogtest.Etcd(t)
	w := (&world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: pd}).start(pd, Config{Witness: scratch.NewNotebook(t.TempDir())})
	catalogtest.Background(t, w.Run)
	return w
}

// restorePD starts a puller on a backup of PD's etcd.
func (w *world) restorePD(backup *clientv3.Client, witness ownership.Notebook) *world {
	return (&world{t: w.t, ctx: w.ctx, fake: w.fake, pd: backup}).start(backup, Config{Witness: witness})
}

func TestAfterPDIsRestoredNoStampProvesAnything(t *testing.T) {
	w := newWitnessedWorld(t)
	for _, name := range []string{"changed", "deleted", "same"} {
		w.create(name, 1, span("a", "m"))
		w.settle(name)
	}
	backup := w.backUpEtcd()
	check(t, w.Delete(w.ctx, "deleted"))
	w.change(Change{Name: "changed", Add: keys.Set{span("x", "z")}})
	latest, export := w.settle("changed"), must(w.Export(w.ctx))
	late := w.start(w.etcd, Config{Witness: scratch.NewNotebook(t.TempDir())}).config.Witness
	other := w.start(w.etcd, Config{Witness: scratch.NewNotebook(t.TempDir())}).config.Witness

	unaware := w.restorePD(backup, nil) // A puller with an empty disk comes first, and hides nothing.
	unaware.beat()
	restored := w.restorePD(backup, other)
	restored.wantGoesOn("same", latest.Epoch, true)
	restored.wantWithheld("deleted", "it was deleted")
	restored.wantWithheld("changed", "")
	must(restored.Import(w.ctx, export, noCensus))
	restored.wantGoesOn("changed", latest.Epoch, true)

	if again := w.restorePD(backup, late); again.Cached("same").Epoch != restored.Cached("same").Epoch {
		t.Error("a second witness has had it refilled again")
	}
}

// `consume` prints a first snapshot's clear if the edition is not 0.
func TestANameThatWasLostWithAnEtcdIsNotTakenForANewOne(t *testing.T) {
	for name, lose := range map[string]func(w *world, backup *clientv3.Client) *world{
		"another etcd":   func(w *world, _ *clientv3.Client) *world { return w.withNewEtcd() },
		"PD is restored": func(w *world, backup *clientv3.Client) *world { return w.restorePD(backup, w.config.Witness) },
		"PD is lost":     func(w *world, _ *clientv3.Client) *world { return w.restorePD(catalogtest.Etcd(w.t), w.config.Witness) },
	} {
		t.Run(name, func(t *testing.T) {
			w, request := newWitnessedWorld(t), spec("orders", 1, span("a", "z"))
			backup := w.backUpEtcd()
			if must(w.Create(w.ctx, request, admission.Census{})).Edition != 0 {
				t.Error("a new name has an edition")
			}
			w.settle("orders")
			stopped := w.start(w.etcd, Config{Witness: scratch.NewNotebook(t.TempDir())})
			if request.Claim = true; must(lose(stopped, backup).Create(w.ctx, request, admission.Census{})).Edition == 0 {
				t.Error("it passes for new")
			}
		})
	}
}

func TestTheWitnessKeepsReplaysAndMarkerNumbers(t *testing.T) {
	w := newWitnessedWorld(t)
	start := w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z")).StartTS
	files := spec("files", 1, span("a", "z"))
	files.Options.Sink = "file:files"
	must(w.Create(w.ctx, files, admission.Census{}))
	must(w.SinkState.BindSink(w.ctx, "files", &fairfeedv1.SinkIdentity{Place: "a folder"}, anyOwner))
	sub := w.settle("events")
	backup := w.backUpEtcd()
	must(w.Seek(w.ctx, sub, start-1, false, admission.Census{}))
	writer := w.start(w.etcd, Config{Witness: scratch.NewNotebook(t.TempDir())})
	must(writer.SinkState.ReserveMarkers(w.ctx, "files", 0, 40, anyOwner))

	restored := w.restorePD(backup, writer.config.Witness)
	wantPosition(t, restored.Acked(restored.claim("events"), 0), start-1)
	if due := must(restored.SinkState.Dues(w.ctx, restored.Cached("files")))[0]; due.Ceiling != 40 || !due.Forgotten {
		t.Errorf("the file sink is due %+v", due)
	}
}

func TestARunningPullerNoticesThatTheLedgerWasLost(t *testing.T) {
	w := newStillWorld(t)
	sub := w.consume("orders")
	must(w.pd.Delete(w.ctx, "/", clientv3.WithPrefix()))
	w.beat()
	w.wantGoesOn("orders", sub.Epoch, true)
}

func TestACatalogNoticesThatTheLedgerWasLostWithEveryDataDirectory(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"it starts first":            func(*world) {},
		"a new cluster starts first": func(w *world) { w.start(catalogtest.Etcd(w.t), Config{}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newStillWorld(t)
			first, second := w.start(catalogtest.Etcd(t), Config{}), w.start(catalogtest.Etcd(t), Config{})
			first.consume("orders") // Its first stamp replaces none, which is what an empty ledger has.
			second.importFrom(first)
			elsewhere := second.change(Change{Name: "orders", Add: keys.Set{span("0", "1")}})
			must(w.pd.Delete(w.ctx, "/", clientv3.WithPrefix()))
			meanwhile(w)

			first = w.start(first.etcd, Config{})
			first.wantGoesOn("orders", elsewhere.Epoch, true)
			w.start(second.etcd, Config{}).wantWithheld("orders", "another cluster")
			if w.start(first.etcd, Config{}).Cached("orders").Epoch != first.Cached("orders").Epoch {
				t.Error("one loss has had it refilled twice")
			}
		})
	}
}

func TestAFormerOwnerIsWaitedForThoughItsListingWasLost(t *testing.T) {
	second := newStillWorld(t)
	first := second.start(catalogtest.Etcd(t), Config{Self: "first"})
	first.consume("orders")
	second.beat()
	first.fake.Advance(ownership.ListedFor)
	first.beat()
	must(second.pd.Delete(second.ctx, "/", clientv3.WithPrefix()))
	request := spec("orders", 1, span("a", "z"))
	request.Claim = true
	must(second.Create(second.ctx, request, admission.Census{}))
	_, err := second.TakeOver(second.ctx, "orders", 0, nil)
	wantError(t, err, codes.Unavailable, "waiting until puller first")
	first.wantWithheld("orders", "another cluster")
	must(second.TakeOver(second.ctx, "orders", 0, nil))
}

func (w *world) hasRollback() bool {
	return must(w.pd.Get(w.ctx, ownership.Prefix+ownership.RollbackKey)).Count > 0
}

func TestAnOldDiskOrAnotherStoresRaisesNoAlarm(t *testing.T) {
	w, dir, old := newStillWorld(t), t.TempDir(), t.TempDir()
	running := w.start(w.etcd, Config{Witness: scratch.NewNotebook(dir)})
	check(t, os.CopyFS(old, os.DirFS(dir)))
	running.create("orders", 1, span("a", "z"))
	for _, dir := range []string{old, dir, old} {
		if w.start(w.etcd, Config{Witness: scratch.NewNotebook(dir)}).hasRollback() {
			t.Error("the ledger is taken to have gone back")
		}
	}
	other := &world{t: t, ctx: w.ctx, fake: catalogtest.NewStore(), pd: catalogtest.Etcd(t)}
	other.fake.ID++
	if other.start(other.pd, Config{Witness: scratch.NewNotebook(dir)}).hasRollback() {
		t.Error("another store's ledger is taken to have gone back")
	}
}

func TestADiskThatFailsStopsNothing(t *testing.T) {
	w, file := newStillWorld(t), filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(file, nil, 0o600))
	w.start(w.etcd, Config{Witness: scratch.NewNotebook(file)}).consume("orders")
}

// fullDisk has no block left for a note.
type fullDisk struct{ *scratch.Notebook }

func (fullDisk) PutNote(context.Context, string, []byte) error { return syscall.ENOSPC }

func TestAFullDiskStillShowsARollbackOfPD(t *testing.T) {
	pd, dir := catalogtest.Etcd(t), t.TempDir()
	running := (&world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: pd}).start(pd, Config{Witness: fullDisk{scratch.NewNotebook(dir)}})
	catalogtest.Background(t, running.Run)
	running.consume("orders")
	backup := running.backUpEtcd()
	running.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}})
	if !running.restorePD(backup, scratch.NewNotebook(dir)).hasRollback() {
		t.Error("it went unnoticed")
	}
}

func TestTheRollbackOfPDAndOfEveryDataDirectoryIsNoticed(t *testing.T) {
	w := newWitnessedWorld(t)
	w.consume("orders")
	backup := w.backUpEtcd()
	served := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}}).Epoch
	var wrong error
	if sub := w.restorePD(backup, nil).Cached("orders"); sub.Epoch < served && sub.Head.Held == "" {
		wrong = errors.New("the epoch has fallen")
	}
	testtool.KnownIssue(t, "etcd-lost-with-every-witness", wrong)
}

func TestAnEtcdThatHasLostTheCatalogIsReportedAndGivesUpNoName(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	must(w.etcd.Delete(w.ctx, backend.RootPrefix, clientv3.WithPrefix()))
	for deadline := time.Now().Add(time.Minute); w.EtcdError() == ""; time.Sleep(watchPoll) {
		if time.Now().After(deadline) {
			t.Fatal("the status blames nothing on etcd")
		}
	}
	_, err := w.Create(w.ctx, spec("other", 1, span("a", "z")), admission.Census{})
	wantError(t, err, codes.Unavailable, "has lost the subscriptions")
	_, err = w.withNewEtcd().Create(w.ctx, spec("orders", 1, span("a", "z")), admission.Census{})
	wantError(t, err, codes.FailedPrecondition, "--claim")
}
