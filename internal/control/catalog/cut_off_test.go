package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
)

func TestAProcessThatHasLostTheLedgerStartsNoSink(t *testing.T) {
	w := newStillWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	cutOff := w.start(w.etcd, Config{LedgerGrace: time.Nanosecond})
	w.withNewEtcd().importFrom(w)
	_, err := cutOff.TakeOverSink(w.ctx, "orders", 0, anyOwner)
	wantError(t, err, codes.Unavailable, "another cluster may own")
}

func TestAHeldSubscriptionKeepsItsHistoryWhileItsClusterIsStopped(t *testing.T) {
	old := newStillWorld(t)
	start := old.consume("orders").StartTS
	ctx, stop := context.WithCancel(old.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = old.Run(ctx) })
	old.leadInformed(newUpkeep(old.Catalog), 0)
	stop()
	running.Wait()
	w := old.withNewEtcd()
	k := newUpkeep(w.Catalog)
	w.importFrom(old)
	old = old.start(old.etcd, Config{Self: "old"})
	old.wantWithheld("orders", "another cluster")
	old.Owner.Unlist(w.ctx)

	acked := w.fake.Advance(time.Minute)
	check(t, w.Ack(w.ctx, "orders", token(must(w.TakeOver(w.ctx, "orders", 0, nil)), 0, acked)))
	w.beat()
	w.leadInformed(k, 10*time.Second)
	w.wantHeld(start, acked)
	if holders := must(w.Owner.OtherHolders(w.ctx, start)); !strings.Contains(fmt.Sprint(holders), "orders") {
		t.Errorf("the status names %q", holders)
	}

	check(t, old.Delete(w.ctx, "orders"))
	old.beat()
	old.Owner.Unlist(w.ctx)
	w.beat()
	w.leadInformed(k, 10*time.Second)
	if slices.Contains(w.fake.Held(), start) {
		t.Error("the hold outlasts the subscription")
	}
}

func TestAStepOfPDsClockEndsNoRollCall(t *testing.T) {
	pd, elect := electing(t, catalogtest.Etcd(t))
	peer := newListedWorld(t, pd)
	peer.consume("orders")
	elect()
	w := peer.start(pd, Config{Self: "empty"})
	w.fake.Step(2 * ownership.ListedFor)
	w.beat()
	w.wantTakeoverWaits("until puller peer has confirmed")
	w.fake.Advance(ownership.ListedFor)
	w.wantGoesOn("orders", 0, false)
}

func TestARestoreOfPDBringsNoCollectedHistoryBack(t *testing.T) {
	w := newListedWorld(t, catalogtest.Etcd(t))
	sub := w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	backup, safepoint := w.backUpEtcd(), must(w.safepoint(w.ctx))
	w.fake.Collect(w.fake.Advance(time.Hour))
	must(w.safepoint(w.ctx)) // as its keeper does
	w.beat()
	w.Owner.Unlist(w.ctx)

	w.fake = catalogtest.NewStoreAt(w.fake.Advance(time.Minute))
	w.fake.Collect(safepoint)
	restored := w.restorePD(backup, w.config.Witness)
	restored.fake.Advance(ownership.ListedFor)
	restored.wantWithheld("orders", "is gone")
	_, err := restored.Seek(w.ctx, restored.claim("orders"), sub.StartTS, false, admission.Census{})
	wantError(t, err, codes.OutOfRange, "is gone")
}
