package catalog

import (
	"testing"
	"time"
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
