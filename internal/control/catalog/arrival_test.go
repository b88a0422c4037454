package catalog

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// arrive has a consumer take over and acknowledge, and waits until the witness knows. It returns the epoch that the consumer got.
func (w *world) arrive() uint64 {
	sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
	w.awaitServed("orders")
	eventually(func() bool { return must(w.readServed(w.ctx, true, w.fake))[consumersOf(sub)] > sub.Epoch })
	check(w.t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
	return sub.Epoch
}

func TestAConsumerThatReturnsWhereItWasNeverPausedIsMended(t *testing.T) {
	here := newWorld(t)
	here.create("orders", 1, span("a", "z"))
	here.arrive()
	there := here.withNewEtcd()
	there.importOrders(here)
	there.arrive()
	for range 3 {
		epoch := must(here.TakeOver(here.ctx, "orders", 0, nil)).Epoch
		wantMended(t, here.Catalog, there)
		if here.arrive() != epoch {
			t.Error("it was mended twice")
		}
		here, there = there, here
	}
}

func TestATakeoverMendsNothingForOtherConsumers(t *testing.T) {
	for name, elsewhere := range map[string]func(old, w *world){
		"a namesake":                  func(_, w *world) { w.create("orders", 1, span("a", "z")); w.arrive() },
		"an import that nobody reads": func(old, w *world) { w.importOrders(old); w.awaitServed("orders") },
		"an import that others read": func(old, w *world) {
			w.importOrders(old)
			w.arrive()
			check(w.t, old.Ack(w.ctx, "orders", token(old.Cached("orders"), 0, w.fake.Advance(time.Second))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.create("orders", 1, span("a", "z"))
			epoch := old.arrive()
			elsewhere(old, old.withNewEtcd())
			if old.arrive() != epoch {
				t.Error("it was mended")
			}
		})
	}
}

func TestATakeoverGoesOnWithoutTheStoresNotes(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	store := &silentStore{Store: w.fake}
	c := must(Open(w.ctx, Config{Etcd: w.etcd, Store: store, Witnesses: []Witness{store}, Logger: w.logger}))
	store.silent = true
	if must(c.TakeOver(w.ctx, "orders", 0, nil)).Parts[0].Session == 0 {
		t.Error("it has no session")
	}
}

func TestAReturnIsMendedAfterAChangeThatItsConsumerStayedConnectedFor(t *testing.T) {
	here := newWorld(t)
	here.create("orders", 1, span("a", "m"))
	here.arrive()
	there := here.withNewEtcd()
	there.importOrders(here)
	there.arrive()
	mended := here.openOn(here.etcd)
	there.fake.Advance(time.Second)
	changed := there.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
	eventually(func() bool { return there.toldThrough.Load() >= changed.revision })
	if sub := must(mended.TakeOver(here.ctx, "orders", 0, nil)); sub.Epoch < changed.Epoch {
		t.Errorf("it reads under epoch %d, after %d", sub.Epoch, changed.Epoch)
	}
}

func TestAReturnIsMendedOnceTheStoresNotesCanBeRead(t *testing.T) {
	here := newWorld(t)
	here.create("orders", 1, span("a", "z"))
	here.arrive()
	there := here.withNewEtcd()
	store := &silentStore{Store: here.fake}
	c := must(Open(here.ctx, Config{Etcd: here.etcd, Store: store, Witnesses: []Witness{store}, Logger: here.logger}))
	there.importOrders(here)
	there.arrive()

	store.silent = true
	sub := must(c.TakeOver(here.ctx, "orders", 0, nil))
	check(t, here.Ack(here.ctx, "orders", token(sub, 0, here.fake.Advance(time.Second))))
	wantError(t, c.mendUnasked(here.ctx), codes.Unavailable, "no leader")
	store.silent = false
	check(t, c.mendUnasked(here.ctx))
	wantMended(t, c, there)
}

func TestAPausedLeftoverOfAnEarlierReleaseIsNotTakenForInUse(t *testing.T) {
	old := newStillWorld(t) // which tells no witness
	old.consume("orders")
	old.setPaused(true)
	w := old.withNewEtcd()
	w.importOrders(old)
	w.setPaused(false)
	epoch := w.arrive()

	w.fake.Advance(time.Hour)
	catalogtest.Background(t, old.Run)
	eventually(func() bool {
		return must(old.readServed(old.ctx, true, old.fake))[consumersOf(old.Cached("orders"))] != 0
	})
	if w.arrive() != epoch {
		t.Error("it was mended")
	}
}

// arriveUnasked has a consumer take over and acknowledge through a puller that cannot read the notes, and then dies.
func (w *world) arriveUnasked(doomed *Catalog) {
	doomed.store.(*silentStore).silent = true
	sub := must(doomed.TakeOver(w.ctx, "orders", 0, nil))
	check(w.t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
}

func (w *world) openDoomed() *Catalog {
	store := &silentStore{Store: w.fake}
	return must(Open(w.ctx, Config{Etcd: w.etcd, Store: store, Witnesses: []Witness{store}, Logger: w.logger}))
}

func TestAReturnIsMendedThoughItsPullerDiedBeforeItCouldAsk(t *testing.T) {
	for name, next := range map[string]func(here *world, doomed *Catalog){
		"at a takeover": func(here *world, _ *Catalog) { must(here.openOn(here.etcd).TakeOver(here.ctx, "orders", 0, nil)) },
		"by the upkeep": func(here *world, _ *Catalog) { here.leadInformed(newUpkeep(here.Catalog), time.Second) },
		"after a second takeover that could not ask, and a change": func(here *world, doomed *Catalog) {
			here.arriveUnasked(doomed)
			here.change(Change{Name: "orders", Remove: keys.Set{span("a", "b")}})
			here.leadInformed(newUpkeep(here.Catalog), time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			here := newWorld(t)
			here.create("orders", 1, span("a", "z"))
			here.arrive()
			doomed, there := here.openDoomed(), here.withNewEtcd()
			there.importOrders(here)
			there.arrive()

			here.arriveUnasked(doomed)
			next(here, doomed)
			check(t, here.Sync(here.ctx))
			wantMended(t, here.Catalog, there)
		})
	}
}

func TestATakeoverThatCouldNotAskMendsNothingForOtherConsumers(t *testing.T) {
	here := newWorld(t)
	here.create("orders", 1, span("a", "z"))
	epoch, doomed, there := here.arrive(), here.openDoomed(), here.withNewEtcd()
	there.importOrders(here)
	for range 2 { // The second time, what was stored of the first must be gone.
		there.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}})
		there.arrive()
		check(t, here.Ack(here.ctx, "orders", token(here.Cached("orders"), 0, here.fake.Advance(time.Second))))
		here.arriveUnasked(doomed)
		if here.leadInformed(newUpkeep(here.Catalog), time.Second); here.Cached("orders").Epoch != epoch {
			t.Fatal("it was mended")
		}
	}
}

func TestAConsumerThatHasReadANamesakeElsewhereIsMended(t *testing.T) {
	here := newWorld(t)
	here.create("orders", 1, span("a", "z"))
	here.arrive()
	there := here.withNewEtcd()
	there.create("orders", 1, span("a", "z"))
	var wrong error
	if elsewhere, back := there.arrive(), here.arrive(); back < elsewhere {
		wrong = fmt.Errorf("it reads under epoch %d, after %d", back, elsewhere)
	}
	testtool.KnownIssue(t, "two-clusters-serve-one-copy", wrong)
}

func TestAPartThatStayedHidesNoOtherPartsReturn(t *testing.T) {
	here := newWorld(t)
	epoch := here.create("orders", 2, span("a", "z")).Epoch
	here.settle("orders")
	here.awaitServed("orders")
	there := here.withNewEtcd()
	there.importOrders(here)
	there.arrive()
	check(t, here.Ack(here.ctx, "orders", token(here.Cached("orders"), 1, here.fake.Advance(time.Second))))
	if must(here.TakeOver(here.ctx, "orders", 1, nil)).Epoch != epoch {
		t.Fatal("it was mended for the part that stayed")
	}
	must(here.TakeOver(here.ctx, "orders", 0, nil))
	wantMended(t, here.Catalog, there)
}
