package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// restartPD starts a process after an election that none has run through. PD then has safepoint.
func (w *world) restartPD(safepoint uint64) *world {
	pd, elect := electing(w.t, w.pd)
	elect()
	w.fake = catalogtest.NewStoreAt(w.fake.Advance(0))
	w.fake.Collect(safepoint)
	restarted := (&world{t: w.t, ctx: w.ctx, fake: w.fake, pd: pd}).start(pd, Config{Self: "peer", Witness: w.config.Witness})
	restarted.fake.Advance(ownership.ListedFor)
	restarted.beat()
	return restarted
}

// The collector goes as far as it may while no process runs, and PD forgets that. Nothing below may then be usable, and all that was held must be.
func TestACollectionWhileNoPullerRanOutlastsARestoreOfPD(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
			w := newListedWorld(t, catalogtest.Etcd(t))
			keeper, forgotten := newUpkeep(w.Catalog), must(w.safepoint(w.ctx))
			sub, isHeedless := w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z")), seed%4 == 3
			w.fake.SetHeedless(isHeedless)
			w.lead(keeper, upTo(time.Hour))
			w.beat()
			w.Owner.Unlist(w.ctx)

			now := w.fake.Advance(upTo([]time.Duration{ownership.ShortestGCLifetime, DefaultHoldTTL, 3 * DefaultHoldTTL}[seed%3]))
			collected, held := tso.Add(now, -ownership.ShortestGCLifetime), w.fake.Held()
			isKept := len(held) > 0 && !isHeedless
			if isKept {
				collected = min(collected, held[0])
			}
			w.fake.Advance(time.Second)
			w = w.restartPD(forgotten)
			w.lead(newUpkeep(w.Catalog), 0)
			if safepoint := must(w.safepoint(w.ctx)); safepoint < collected || tso.Sub(safepoint, collected) > 2*ownership.ListedFor {
				t.Fatalf("the safepoint is %s after what was collected", tso.Sub(safepoint, collected))
			}
			if failure := w.Cached("orders").Failure; isKept && failure != "" || sub.StartTS < collected && failure == "" {
				t.Errorf("its hold has stood: %t, and its failure is %q", isKept, failure)
			}
			_, err := w.Seek(w.ctx, w.Cached("orders"), collected-1, false, admission.Census{})
			wantError(t, err, codes.OutOfRange, "is gone")
		})
	}
}

func TestAnAssumedSafepointOutlastsItsProcessAndBlamesNoCollector(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	forgotten := must(w.safepoint(w.ctx))
	w.Owner.Unlist(w.ctx)
	w = w.restartPD(forgotten)
	assumed := must(w.safepoint(w.ctx))
	w.lead(newUpkeep(w.Catalog), 0)
	if lifetime := w.CollectorLifetime(); assumed <= forgotten || lifetime != 0 {
		t.Fatalf("the safepoint rose by %s, and the collector is said to ignore holds after %s", tso.Sub(assumed, forgotten), lifetime)
	}
	w.Owner.Unlist(w.ctx)

	w.fake = catalogtest.NewStoreAt(w.fake.Advance(time.Hour))
	w.fake.Collect(forgotten)
	if w = w.start(w.pd, Config{Self: "other"}); must(w.safepoint(w.ctx)) != assumed {
		t.Errorf("after a restart of only the puller, the safepoint moved by %s", tso.Sub(must(w.safepoint(w.ctx)), assumed))
	}
}

func TestAPositionThatOnlyItsOwnHoldKeepsOutlastsARestartOfPD(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	safepoint := must(w.safepoint(w.ctx))
	sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	w.lead(newUpkeep(w.Catalog), time.Minute)
	must(w.Seek(w.ctx, sub, safepoint, false, admission.Census{}))
	w.beat()
	w.Owner.Unlist(w.ctx)
	w.fake.Advance(time.Hour)
	if w = w.restartPD(safepoint); must(w.safepoint(w.ctx)) != safepoint {
		t.Error("the safepoint has passed a position that is held")
	}
}

// The collector follows a hold at once, and no process may live to write another heartbeat.
func TestAHoldsLastMoveOutlastsARestoreOfPD(t *testing.T) {
	// Each returns how far the collector may go once the keeper has followed it.
	moves := map[string]func(*world, *Subscription) uint64{
		"a consumer catches up": func(w *world, sub *Subscription) uint64 {
			caughtUp := w.fake.Advance(time.Second)
			check(w.t, w.Ack(w.ctx, "orders", token(sub, 0, caughtUp)))
			return caughtUp
		},
		"a seek": func(w *world, sub *Subscription) uint64 {
			return must(w.Seek(w.ctx, sub, w.fake.Advance(time.Second), false, admission.Census{})).StartTS
		},
		"a delete": func(w *world, _ *Subscription) uint64 {
			check(w.t, w.Delete(w.ctx, "orders"))
			return w.fake.Advance(30 * time.Minute)
		},
	}
	for name, move := range moves {
		for _, age := range []time.Duration{time.Second, time.Hour} { // A young one still has a hold of its own at the backup.
			t.Run(fmt.Sprint(name, " after ", age), func(t *testing.T) {
				t.Parallel()
				w := newListedWorld(t, catalogtest.Etcd(t))
				keeper, forgotten := newUpkeep(w.Catalog), must(w.safepoint(w.ctx))
				first := w.Catalog
				catalogtest.Background(t, func(ctx context.Context) error {
					first.commitWrites(ctx)
					return nil
				})
				sub := w.consume("orders")
				w.lead(keeper, age)
				w.beat()
				backup := w.backUpEtcd()
				collected := move(w, sub)
				w.lead(keeper, time.Minute)
				if held := w.fake.Held(); len(held) > 0 && held[0] != collected {
					t.Fatalf("the hold is %s before where it should have moved", tso.Sub(collected, held[0]))
				}
				w.Owner.Unlist(w.ctx)

				w.fake = catalogtest.NewStoreAt(w.fake.Advance(time.Hour))
				w.fake.Collect(forgotten)
				w = w.restorePD(backup, w.config.Witness)
				w.fake.Advance(ownership.ListedFor)
				w.beat()
				if safepoint := must(w.safepoint(w.ctx)); safepoint < collected {
					t.Errorf("the safepoint is %s before what may have been collected", tso.Sub(collected, safepoint))
				}
			})
		}
	}
}

func TestAHoldThatWasLoweredOutlastsARestartOfPD(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	keeper, safepoint := newUpkeep(w.Catalog), must(w.safepoint(w.ctx))
	sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	w.lead(keeper, time.Minute)
	w.beat()
	must(w.Seek(w.ctx, sub, safepoint, false, admission.Census{}))
	w.lead(keeper, time.Second)
	w.wantHeld(safepoint)
	w.Owner.Unlist(w.ctx)
	w.fake.Advance(time.Hour)
	if w = w.restartPD(safepoint); must(w.safepoint(w.ctx)) != safepoint {
		t.Error("the safepoint has passed a position that is held")
	}
}
