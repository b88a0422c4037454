package catalog

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// lead lets d pass and then runs one of k's rounds.
func (w *world) lead(k *keeper, d time.Duration) {
	w.t.Helper()
	w.fake.Advance(d)
	check(w.t, k.round(w.ctx, true))
}

func TestHoldFollowsTheSlowestPartAndExpires(t *testing.T) {
	w := newWorld(t)
	k := newKeeper(w.Catalog)
	w.create("orders", 2, span("a", "z"))
	must(w.TakeOver(w.ctx, "orders", 0, nil))
	sub := must(w.TakeOver(w.ctx, "orders", 1, nil))
	slow := w.fake.Advance(time.Hour)
	w.wantHeld(sub.StartTS) // with no leader at all

	check(t, w.Ack(w.ctx, "orders", token(sub, 0, slow)))
	w.lead(k, 0)
	w.wantHeld(sub.StartTS)
	check(t, w.Ack(w.ctx, "orders", token(sub, 1, slow)))
	w.lead(k, moveInterval)
	w.wantHeld(slow)

	for range 23 {
		check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Hour))))
		w.lead(k, 0)
		w.wantHeld(slow)
	}
	w.lead(k, time.Hour)
	w.wantHeld()

	now := w.fake.Advance(0)
	check(t, w.Ack(w.ctx, "orders", token(sub, 1, now)))
	w.lead(k, 0)
	w.wantHeld(w.Acked(sub, 0).TS)
}

func TestFailureFollowsTheSafepoint(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	catalogtest.Background(t, func(ctx context.Context) error { return w.RunHolds(ctx, func() bool { return true }) })
	safepoint := w.fake.Advance(time.Minute)
	w.fake.Collect(safepoint)
	<-sub.Outdated()
	if failure := w.lookup("orders").Failure; !strings.Contains(failure, fmt.Sprint("oldest usable timestamp is ", safepoint)) {
		t.Fatalf("the failure is %q", failure)
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, safepoint-1)))
	if w.lookup("orders").Failure == "" {
		t.Fatal("an unusable position cleared the failure")
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, safepoint)))
	if failure := w.lookup("orders").Failure; failure != "" {
		t.Fatalf("a usable position left the failure %q", failure)
	}
}

func TestSeekClearsAFailureForGood(t *testing.T) {
	w := newWorld(t)
	old := w.consume("orders")
	check(t, w.Fail(w.ctx, old, "history is gone"))
	if failure := w.deaf().lookup("orders").Failure; failure != "history is gone" {
		t.Fatalf("the failure is %q", failure)
	}
	must(w.Seek(w.ctx, old, 0, false, admission.Census{}))
	check(t, w.Fail(w.ctx, old, "a late report"))
	if failure := w.lookup("orders").Failure; failure != "" {
		t.Errorf("after a seek, the failure is %q", failure)
	}
}

func TestFormerLeaderNeitherDropsNorLeaksAHold(t *testing.T) {
	for _, survives := range []bool{true, false} {
		w := newWorld(t)
		sought := w.consume("sought")
		w.consume("deleted")
		former := newKeeper(w.deaf())
		back := tso.Add(sought.StartTS, -time.Minute)
		must(w.Seek(w.ctx, sought, back, false, admission.Census{}))
		check(t, w.Delete(w.ctx, "deleted"))

		w.lead(former, time.Second)
		if held := w.fake.Held(); len(held) != 3 || held[0] != back {
			t.Fatalf("after the late writes, the store holds %v", held)
		}
		if survives {
			check(t, former.Sync(w.ctx))
			check(t, former.round(w.ctx, false))
		} else {
			w.lead(newKeeper(w.Catalog), retireGrace)
			if left := w.count(retiredPrefix); left != 0 {
				t.Errorf("%d retired holds are still recorded", left)
			}
		}
		w.wantHeld(back)
	}
}

func TestLeaderRepairsAnOverwrittenHold(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("orders"), newKeeper(w.Catalog)
	w.lead(k, 0)
	check(t, w.release(w.ctx, sub.head.AcceptTs))
	w.lead(k, renewInterval)
	w.wantHeld(sub.StartTS)
}

func TestHoldCallsAreBoundedAndFair(t *testing.T) {
	w := newWorld(t)
	for i := range roundCalls + 50 {
		w.create(fmt.Sprint("s", i), 1, span("a", "z"))
	}
	k := newKeeper(w.Catalog)
	for round, want := range []int{0, roundCalls, 50, 0} {
		before := w.fake.HoldCalls()
		w.fake.Advance(time.Second)
		check(t, k.round(w.ctx, round > 0))
		if calls := w.fake.HoldCalls() - before; calls != want {
			t.Errorf("round %d made %d calls, want %d", round, calls, want)
		}
	}
}

func TestInterruptedCreateIsSweptAndCannotFinish(t *testing.T) {
	w := newWorld(t)
	request := spec("orders", 1, scattered(500)...)
	a := &acceptance{
		name: "orders", shape: newShape(request.Ranges, nil, admission.Census{}),
		head: &catalogv1.Head{Spec: request.Options, Sessions: []uint64{0}},
	}
	check(t, w.stage(w.ctx, a))
	k := newKeeper(w.Catalog)
	w.lead(k, provisionalTTL/2)
	if w.count(shapesPrefix) != 1 {
		t.Fatal("an upload under way was swept")
	}
	w.lead(k, provisionalTTL)
	w.wantHeld()
	_, err := w.publishNew(w.ctx, a, func() (*Subscription, error) { return w.Find(w.ctx, request) })
	wantError(t, err, codes.Unavailable, "try again")
	if records := w.count(rootPrefix); records != 1 {
		t.Errorf("etcd has %d records, want the meta alone", records)
	}
}
