package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (w *world) setPaused(paused bool) { must(w.Update(w.ctx, "orders", &paused, nil)) }

// serve has the subscription's consumer come to this cluster, and waits until the witness knows.
func (w *world) serve() {
	w.setPaused(false)
	w.settle("orders")
	w.awaitServed("orders")
}

// moveOrders returns a second cluster, to which the subscription has moved as the manual says.
func (w *world) moveOrders() *world {
	w.serve()
	w.setPaused(true)
	other := w.withNewEtcd()
	other.importOrders(w)
	other.serve()
	return other
}

func wantMended(t *testing.T, back *Catalog, elsewhere *world) {
	t.Helper()
	sub, left := back.Cached("orders"), elsewhere.Cached("orders")
	if sub.ImportTS() < left.Epoch || !sub.OwesRefill(back.Progress(sub)[0]) {
		t.Errorf("the epoch was %d, and is %d, with a mend at %d", left.Epoch, sub.Epoch, sub.ImportTS())
	}
}

func TestAReturnIsMendedWhateverTheFirstClusterHasDoneMeanwhile(t *testing.T) {
	for name, meanwhile := range map[string]func(old, w *world){
		"a restart": func(old, w *world) {
			old.openOn(old.etcd)
			w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}})
			w.awaitServed("orders")
		},
		"a change": func(old, _ *world) { old.change(Change{Name: "orders", Remove: keys.Set{span("a", "b")}}) },
		"a seek":   func(old, _ *world) { must(old.Seek(old.ctx, old.Cached("orders"), 0, true, admission.Census{})) },
		"a consumer that waits for the resume": func(old, _ *world) {
			sub, now := must(old.TakeOver(old.ctx, "orders", 0, nil)), old.fake.Advance(2*time.Minute)
			old.NoteReturn(sub, 0, now)
			eventually(func() bool { return old.Progress(sub)[0].advanceTS == now })
		},
	} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.create("orders", 1, span("a", "z"))
			w := old.moveOrders()
			meanwhile(old, w)
			old.setPaused(false)
			wantMended(t, old.Catalog, w)
		})
	}
}

func TestAnAcknowledgementBetweenTheImportAndTheMoveHidesNoReturn(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	w := old.withNewEtcd()
	w.importOrders(old)
	old.serve()
	w.serve()
	wantMended(t, old.openOn(old.etcd), w)
}

func TestAConsumerThatWaitedInTheSecondClusterHidesNoReturn(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	old.serve()
	w := old.withNewEtcd()
	w.importOrders(old)
	w.setPaused(true)
	must(w.TakeOver(w.ctx, "orders", 0, nil))
	w.awaitServed("orders")
	old.serve()
	old.setPaused(true)
	w.serve()
	w.setPaused(true)
	old.setPaused(false)
	wantMended(t, old.Catalog, w)
}

func TestEveryReturnIsMended(t *testing.T) {
	for name, create := range map[string]func(*world){
		"a consumer": func(w *world) { w.create("orders", 1, span("a", "z")) },
		"a table": func(w *world) {
			request := spec("orders", 1, span("a", "z"))
			request.Options.Sink = "postgres://db.example/shop?table=orders"
			must(w.Create(w.ctx, request, admission.Census{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			here := newWorld(t)
			create(here)
			there := here.moveOrders()
			for range 3 {
				there.setPaused(true)
				here.setPaused(false)
				wantMended(t, here.Catalog, there)
				here.serve()
				here, there = there, here
			}
		})
	}
}

func TestAfterAReturnACopyLosesTheKeysThatWereAddedElsewhere(t *testing.T) {
	for name, comeBack := range map[string]func(*world){
		"resumed": func(w *world) { w.setPaused(false) },
		"created again": func(w *world) {
			check(w.t, w.Delete(w.ctx, "orders"))
			w.create("orders", 1, span("a", "m"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.create("orders", 1, span("a", "m"))
			old.moveOrders().change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
			comeBack(old)
			if !must(old.Resume(old.Cached("orders"), 0, nil, 0)).Reassigned {
				t.Error("it is not told which keys to keep")
			}
		})
	}
}

func TestAMendMakesNoExportTheLaterOne(t *testing.T) {
	old := newWorld(t)
	old.createAt("orders", span("a", "m"))
	w := old.withNewEtcd()
	w.importOrders(old)
	w.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
	latest := w.awaitServed("orders")
	export := must(old.openOn(old.etcd).Export(old.ctx))
	if export.Subscriptions[0].Epoch < latest.Epoch {
		t.Fatal("it was not mended")
	}
	if sub := must(w.Import(w.ctx, export, noCensus))[0]; sub.Epoch != latest.Epoch {
		t.Errorf("it was replaced, and follows %v", sub.Ranges)
	}
}

// silentStore is one whose notes cannot be read for now.
type silentStore struct {
	*catalogtest.Store
	silent bool
}

func (s *silentStore) Notes(ctx context.Context) ([][]byte, error) {
	if s.silent {
		return nil, errors.New("there is no leader")
	}
	return s.Store.Notes(ctx)
}

func TestNeitherAResumeNorAStartGoesOnWithoutTheStoresNotes(t *testing.T) {
	old := newWorld(t)
	old.createAt("orders", span("a", "z"))
	w, store := old.moveOrders(), &silentStore{Store: old.fake}
	config := Config{Etcd: old.etcd, Store: store, Witnesses: []Witness{store}, Logger: old.logger}
	back := must(Open(old.ctx, config))

	store.silent = true
	_, err := back.Update(old.ctx, "orders", new(false), nil)
	wantError(t, err, codes.Unavailable, "no leader")
	_, err = Open(old.ctx, config)
	wantError(t, err, codes.Unavailable, "no leader")

	store.silent = false
	must(back.Update(old.ctx, "orders", new(false), nil))
	wantMended(t, back, w)
}

func TestAnImportEndsEveryHoldFromBeforeARestore(t *testing.T) {
	for name, restore := range map[string]func(*world) (restored *Catalog, holds []uint64){
		"the second": func(w *world) (*Catalog, []uint64) {
			first, second := w.backUpEtcd(), w.backUpEtcd()
			w.lead(newUpkeep(w.Catalog), 0)
			w.awaitTestimony()
			once := w.openOn(first)
			once.testify(w.ctx, once.opened, make([]*catalogv1.Testimony, 1))
			return w.openOn(second), append(must(w.sight(w.ctx)).Holds, once.meta.RestoredTs)
		},
		"of an earlier release's backup": func(w *world) (*Catalog, []uint64) {
			backup := w.backUpEtcd()
			w.editMeta(backup, func(meta *catalogv1.Meta) { meta.CatalogId, meta.EtcdLead = 0, nil })
			w.lead(newUpkeep(w.Catalog), 0)
			w.seekWitnessed()
			upgraded := must(w.sight(w.ctx)).Testimony
			upgraded.Meta.Adopted = true
			w.testify(w.ctx, upgraded, make([]*catalogv1.Testimony, 1))
			return w.openOn(backup), upgraded.Holds
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newAgedWorld(t)
			w.consume("orders")
			restored, holds := restore(w)
			export := must(restored.Export(w.ctx))
			export.OldClusterGone = new(true)
			must(restored.Import(w.ctx, export, noCensus))
			for _, hold := range holds {
				if !slices.Contains(must(restored.sight(w.ctx)).Holds, hold) {
					t.Errorf("hold %d stays", hold)
				}
			}
		})
	}
}

func TestAPauseReturnsOnceOtherClustersCanKnowOfItsConsumer(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.awaitServed("orders")
	eventually(func() bool { return w.toldThrough.Load() != 0 })
	w.pausePatience = time.Minute
	sub := w.settle("orders")
	w.setPaused(true)
	if told := must(w.readServed(w.ctx, true, w.fake))[copyOf("orders", sub.head)]; told <= sub.Epoch {
		t.Errorf("the witness knows only of %d", told)
	}
}

func TestAFileSinkThatIsSoughtOnItsReturnGoesOn(t *testing.T) {
	old, request := newWorld(t), spec("orders", 1, span("a", "z"))
	request.Options.Sink = "file:orders"
	must(old.Create(old.ctx, request, admission.Census{}))
	w := old.moveOrders()
	must(w.SeekRolling(w.ctx, w.Cached("orders"), 0, admission.Census{}))
	w.serve()
	stored := token(w.Cached("orders"), 0, w.fake.Advance(time.Second))
	w.setPaused(true)

	must(old.SeekRolling(old.ctx, old.Cached("orders"), 0, admission.Census{}))
	old.setPaused(false)
	if sub := old.Cached("orders"); sub.ImportUndid(stored) {
		t.Errorf("it stops in generation %d, at the folder's %d", sub.Generation, w.Cached("orders").Generation)
	}
}

func TestAnExportFromBeforeTheRefillOfAReturnIsNotCurrent(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	old.create("stays", 1, span("a", "z"))
	old.moveOrders().setPaused(true)
	before := must(old.Export(old.ctx))
	old.serve()
	after, mended := must(old.Export(old.ctx)), old.Cached("orders")
	eventually(func() bool { return old.toldThrough.Load() >= mended.revision })
	for _, export := range []*fairfeedv1.Export{after, before} {
		refills := export == before
		export.Current = true
		for _, sub := range must(old.withNewEtcd().Import(old.ctx, export, noCensus)) {
			if refilled := sub.Edition == sub.Epoch; refilled != (refills && sub.Name == "orders") {
				t.Errorf("%s is refilled: %t, from an export before the return: %t", sub.Name, refilled, refills)
			}
		}
	}
}

func TestAMendThatNobodyReadLeavesAnExportCurrent(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	w := old.moveOrders()
	old.setPaused(false)
	mended := old.Cached("orders")
	if mended.Epoch < w.Cached("orders").Epoch {
		t.Fatal("it was not mended")
	}
	eventually(func() bool { return old.toldThrough.Load() >= mended.revision })
	export := must(w.Export(w.ctx))
	export.Current = true
	var wrong error
	if sub := must(w.withNewEtcd().Import(w.ctx, export, noCensus))[0]; sub.Edition == sub.Epoch {
		wrong = errors.New("it is refilled")
	}
	testtool.KnownIssue(t, "idle-clusters-mend-voids-current", wrong)
}

func TestAnExportIsNotCurrentOnceAConsumerHasComeForAMend(t *testing.T) {
	old := newStillWorld(t)
	running, crash := context.WithCancel(old.ctx)
	defer crash()
	var puller sync.WaitGroup
	puller.Go(func() { _ = old.Run(running) })
	old.create("orders", 1, span("a", "z"))
	elsewhere := old.moveOrders()
	elsewhere.setPaused(true)
	export := must(old.Export(old.ctx))
	old.setPaused(false)
	mended := old.Cached("orders")
	eventually(func() bool { return old.toldThrough.Load() >= mended.revision })
	crash()
	puller.Wait()

	// This puller is lost with etcd before its next word to the witnesses.
	last := old.deaf()
	must(last.TakeOver(old.ctx, "orders", 0, nil))
	wantMended(t, last, elsewhere)
	export.Current = true
	if sub := must(old.withNewEtcd().Import(old.ctx, export, noCensus))[0]; sub.Edition != sub.Epoch {
		t.Error("the cleared copy is not refilled")
	}
}
