package catalog

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// lead lets d pass and then runs one of k's rounds.
func (w *world) lead(k *upkeep, d time.Duration) {
	w.t.Helper()
	w.fake.Advance(d)
	check(w.t, k.round(w.ctx, true))
}

func (w *world) wantPromise(sub *Subscription, left time.Duration) {
	w.t.Helper()
	now := w.fake.Advance(0)
	until, kept := w.Hold(w.Cached(sub.Name), now)
	if kept != (left > 0) || kept && until.Sub(tso.Time(now)) != left {
		w.t.Fatalf("the hold is kept: %t, for %s; want %s", kept, until.Sub(tso.Time(now)), left)
	}
}

func TestOneHoldFollowsTheSlowestPartUntilItExpires(t *testing.T) {
	w := newWorld(t)
	k := newUpkeep(w.Catalog)
	w.create("orders", 2, span("a", "z"))
	must(w.TakeOver(w.ctx, "orders", 0, nil))
	sub := must(w.TakeOver(w.ctx, "orders", 1, nil))
	w.wantHeld(sub.StartTS) // with no leader at all
	w.wantPromise(sub, DefaultHoldTTL)
	other := w.consume("other")
	w.lead(k, 0)
	slow := w.fake.Advance(time.Hour)
	w.wantHeld(sub.StartTS)

	check(t, w.Ack(w.ctx, "orders", token(sub, 0, slow)))
	check(t, w.Ack(w.ctx, "orders", token(sub, 1, slow)))
	w.lead(k, 0)
	w.wantHeld(other.StartTS)
	check(t, w.Delete(w.ctx, "other"))
	w.lead(k, gchold.MoveInterval)
	w.wantHeld(slow)

	for range 23 {
		check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Hour))))
		w.lead(k, 0)
		w.wantHeld(slow)
	}
	w.wantPromise(sub, time.Hour-gchold.MoveInterval)
	w.lead(k, time.Hour)
	w.wantHeld(w.Acked(sub, 0).TS)
	w.wantPromise(sub, 0)
	w.fake.Advance(DefaultHoldTTL)
	w.wantHeld() // with no leader either
}

func TestSnapshotProgressDoesNotRenewTheHold(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("crawling"), newUpkeep(w.Catalog)
	for hour := range 24 {
		w.lead(k, 0)
		w.wantHeld(sub.StartTS)
		w.fake.Advance(time.Hour)
		check(t, w.Ack(w.ctx, sub.Name, token(sub, 0, sub.StartTS, span(string(rune('b'+hour)), "z"))))
	}
	w.lead(k, 0)
	w.wantHeld()
}

func TestReturningConsumerGetsTimeToCatchUpButNotForEver(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("orders"), newUpkeep(w.Catalog)
	w.lead(k, 0)
	for _, want := range []time.Duration{24 * time.Hour, 2 * time.Hour} {
		now := w.fake.Advance(23 * time.Hour)
		w.NoteReturn(sub, 0, now)
		eventually(func() bool { return w.Progress(sub)[0].AdvanceTS == now })
		w.lead(k, 0)
		w.wantHeld(sub.StartTS)
		w.wantPromise(sub, want)
	}
	w.lead(k, 2*time.Hour)
	w.wantHeld()
}

func TestHoldThatNoLeaderRenewedIsNotPromised(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	w.lead(newUpkeep(w.Catalog), 0)
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(23*time.Hour))))
	w.wantPromise(sub, time.Hour)
	w.fake.Advance(time.Hour)
	w.wantHeld()
	w.wantPromise(sub, 0)
}

func TestNothingIsPromisedWhileTheCollectorIgnoresHolds(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("orders"), newUpkeep(w.Catalog)
	wantLongest := func(want time.Duration) {
		t.Helper()
		if longest := w.deaf().LongestHold(); longest != want {
			t.Fatalf("history is said to last for %s, want %s", longest, want)
		}
	}
	w.lead(k, 0)
	w.wantPromise(sub, DefaultHoldTTL)

	// The safepoint stays below the position, so the truth is known before anything is lost.
	w.fake.SetHeedless(true)
	w.fake.Collect(tso.Add(w.fake.Advance(time.Minute), -30*time.Minute))
	w.lead(k, 0)
	w.wantPromise(sub, 0)
	wantLongest(30 * time.Minute)
	w.lead(k, 10*time.Minute)
	w.lead(newUpkeep(w.Catalog), time.Minute)
	wantLongest(30 * time.Minute)

	w.fake.SetHeedless(false)
	w.fake.Collect(sub.StartTS)
	w.lead(k, time.Minute)
	w.wantPromise(sub, DefaultHoldTTL-13*time.Minute)
	wantLongest(DefaultHoldTTL)
}

func TestPositionThatTheStoreRefusesCostsNoOtherItsHold(t *testing.T) {
	w := newWorld(t)
	w.consume("doomed")
	w.fake.Advance(provisionalTTL)
	w.fake.Refuse(w.fake.Advance(time.Minute))
	sub := w.consume("orders")
	w.lead(newUpkeep(w.Catalog), 0)
	w.wantHeld(sub.StartTS)
}

func TestLostDataFailsEveryPositionUntilASeek(t *testing.T) {
	w := newWorld(t)
	sub, apart := w.consume("orders"), w.create("apart", 1, span("0", "9"))
	noticed := w.fake.Advance(time.Second)
	check(t, w.FailLost(w.ctx, span("m", "n"), noticed, "the store lost m"))
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, noticed)))
	w.lead(newUpkeep(w.Catalog), 0)
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))
	must(w.Import(w.ctx, export, noCensus))
	if failed := w.deaf().Cached("orders"); !failed.Lost || !strings.Contains(failed.Failure, "lost m") || w.Cached(apart.Name).Lost {
		t.Fatalf("the failure is %q", failed.Failure)
	}
	must(w.Seek(w.ctx, w.Cached("orders"), 0, true, admission.Census{}))
	check(t, w.FailLost(w.ctx, span("m", "n"), noticed, "a late report"))
	if sought := w.Cached("orders"); sought.Lost || sought.Failure != "" {
		t.Errorf("after a seek, the failure is %q", sought.Failure)
	}
}

func TestFailureFollowsTheSafepoint(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	catalogtest.Background(t, func(ctx context.Context) error { return w.RunUpkeep(ctx, func() bool { return true }) })
	safepoint := w.fake.Advance(time.Minute)
	w.fake.Collect(safepoint)
	<-sub.Outdated()
	if failure := w.Cached("orders").Failure; !strings.Contains(failure, fmt.Sprint("oldest usable timestamp is ", safepoint)) {
		t.Fatalf("the failure is %q", failure)
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, safepoint-1)))
	if w.Cached("orders").Failure == "" {
		t.Fatal("an unusable position cleared the failure")
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, safepoint)))
	if failure := w.Cached("orders").Failure; failure != "" {
		t.Fatalf("a usable position left the failure %q", failure)
	}
}

func TestSeekClearsAFailureForGood(t *testing.T) {
	w := newWorld(t)
	old := w.consume("orders")
	check(t, w.Fail(w.ctx, old, "history is gone"))
	if failure := w.deaf().Cached("orders").Failure; failure != "history is gone" {
		t.Fatalf("the failure is %q", failure)
	}
	must(w.Seek(w.ctx, old, 0, false, admission.Census{}))
	check(t, w.Fail(w.ctx, old, "a late report"))
	if failure := w.Cached("orders").Failure; failure != "" {
		t.Errorf("after a seek, the failure is %q", failure)
	}
}

func TestFormerLeaderNeitherDropsNorLeaksAHold(t *testing.T) {
	for _, survives := range []bool{true, false} {
		w := newWorld(t)
		sought := w.consume("sought")
		former, current := newUpkeep(w.openOn(w.etcd)), newUpkeep(w.Catalog)
		running, freeze := context.WithCancel(w.ctx)
		frozen := make(chan error)
		go func() { frozen <- former.Run(running) }()
		w.lead(former, 0)
		freeze()
		check(t, <-frozen)

		back := tso.Add(sought.StartTS, -time.Minute)
		must(w.Seek(w.ctx, sought, back, false, admission.Census{}))
		check(t, w.Sync(w.ctx))
		w.lead(current, 0)
		w.wantHeld(back)
		check(t, former.keeper.Lead(w.ctx, w.fake.Advance(gchold.RenewInterval), 0))
		w.wantHeld(back, sought.StartTS)
		if survives {
			check(t, former.Sync(w.ctx))
			check(t, former.round(w.ctx, false))
		} else {
			w.lead(current, time.Second)
			if left := w.count(backend.RetiredPrefix); left != 0 {
				t.Errorf("%d retired holds are still recorded", left)
			}
		}
		w.wantHeld(back)
	}
}

// The former leader was paused after its round had begun, and has heard of its successor since.
func TestFormerLeaderDoesNotRecordItsTermOverItsSuccessors(t *testing.T) {
	w := newWorld(t)
	sub, former, current := w.consume("orders"), newUpkeep(w.Catalog), newUpkeep(w.Catalog)
	w.lead(former, 0)
	w.lead(current, time.Second)
	term := holdLedger{w.Catalog}.Placed().TermTs
	check(t, former.keeper.Lead(w.ctx, w.fake.Advance(gchold.RenewInterval), 0))
	if recorded := (holdLedger{w.Catalog}).Placed().TermTs; recorded != term {
		t.Errorf("term %d has replaced %d, whose leader will release its own hold and may have released the other", recorded, term)
	}
	w.wantHeld(sub.StartTS)
}

func TestLateWriteCannotMoveTheHoldPastASeek(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("orders"), newUpkeep(w.Catalog)
	w.lead(k, 0)
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Minute))))
	land := w.fake.DelayNextHold()
	if k.round(w.ctx, true) == nil {
		t.Fatal("the round did not see its write fail")
	}
	must(w.Seek(w.ctx, sub, sub.StartTS, false, admission.Census{}))
	w.lead(k, time.Second)
	w.lead(k, time.Second)
	land()
	if held := w.fake.Held(); held[0] != sub.StartTS {
		t.Fatalf("the store holds %v, want %d", held, sub.StartTS)
	}
	w.lead(k, 2*retireGrace)
	w.wantHeld(sub.StartTS)
}

func TestLeaderRepairsALostHold(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("orders"), newUpkeep(w.Catalog)
	w.lead(k, 0)
	check(t, w.Catalog.pd.Holds.Release(w.ctx, holdLedger{w.Catalog}.Placed().TermTs))
	w.lead(k, gchold.RenewInterval)
	w.wantHeld(sub.StartTS)
}

func TestHoldCallsDoNotGrowWithSubscriptions(t *testing.T) {
	w := newWorld(t)
	var subs []*Subscription
	for i := range 50 {
		subs = append(subs, w.consume(fmt.Sprint("s", i)))
	}
	k := newUpkeep(w.Catalog)
	w.lead(k, 0)
	w.lead(k, 0)
	before, now := w.fake.HoldCalls(), w.fake.Advance(time.Minute)
	for _, sub := range subs {
		check(t, w.Ack(w.ctx, sub.Name, token(sub, 0, now)))
	}
	w.lead(k, 0)
	w.lead(k, time.Second)
	w.wantHeld(now)
	if calls := w.fake.HoldCalls() - before; calls != 1 {
		t.Errorf("following 50 subscriptions took %d calls", calls)
	}
}

func TestInterruptedCreateIsSweptAndCannotFinish(t *testing.T) {
	w := newWorld(t)
	a := w.planCreate(spec("orders", 1, scattered(500)...))
	check(t, w.stage(w.ctx, a))
	k := newUpkeep(w.Catalog)
	w.lead(k, provisionalTTL/2)
	if w.count(backend.ShapesPrefix) != 1 {
		t.Fatal("an upload under way was swept")
	}
	w.lead(k, provisionalTTL)
	w.wantHeld()
	_, err := w.publish(w.ctx, a)
	wantError(t, err, codes.Unavailable, "try again")
	if records := w.count(backend.RootPrefix); records != 3 {
		t.Errorf("etcd has %d records, want the meta, the beat and the hold's alone", records)
	}
}

func TestNewSubscriptionIsHeldAsPromisedThoughNoKeeperEverRuns(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	w.wantPromise(sub, DefaultHoldTTL)
	w.fake.Advance(DefaultHoldTTL - time.Hour)
	w.wantHeld(sub.StartTS)
	w.wantPromise(sub, time.Hour)

	acked := w.fake.Advance(0)
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, acked)))
	w.lead(newUpkeep(w.Catalog), 0)
	w.wantHeld(acked)
}

func TestHoldOfAFailedCreateIsSweptThoughItArrivesLate(t *testing.T) {
	w := newWorld(t)
	land := w.fake.DelayNextHold()
	err := w.stage(w.ctx, w.planCreate(spec("orders", 1, span("a", "z"))))
	wantError(t, err, codes.Unavailable, "did not answer")
	land()
	w.lead(newUpkeep(w.Catalog), 2*retireGrace)
	w.wantHeld()
}

func TestEveryReturnRenewsTheHoldThoughOtherPartsAreTakenOverMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 2, span("a", "z"))
	// This puller has not heard of the second takeover when it first writes.
	first := must(w.TakeOver(w.ctx, "orders", 0, nil))
	behind := w.deaf()
	must(w.TakeOver(w.ctx, "orders", 1, nil))
	now := w.fake.Advance(time.Hour)
	behind.NoteReturn(first, 0, now)
	check(t, behind.commitBatch(w.ctx, behind.writes.takeBatch()))

	catalogtest.Background(t, behind.Run)
	for deadline := time.Now().Add(time.Minute); w.Progress(first)[0].AdvanceTS != now; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the return was never stored")
		}
	}
}

func TestReturnIsPromisedInTheNextRound(t *testing.T) {
	w := newWorld(t)
	sub, k := w.consume("orders"), newUpkeep(w.Catalog)
	w.lead(k, time.Hour)
	now := w.fake.Advance(time.Second)
	w.NoteReturn(sub, 0, now)
	eventually(func() bool { return w.Progress(sub)[0].AdvanceTS == now })
	w.lead(k, 0)
	w.wantPromise(sub, DefaultHoldTTL)
}

func TestAnotherPullerKeepsTheHoldWhileTheChosenOneCannot(t *testing.T) {
	w := newWorld(t)
	sub, chosen, other := w.consume("orders"), newUpkeep(w.Catalog), newUpkeep(w.Catalog)
	rounds := func(chosenRuns bool) (acked uint64) {
		for range 5 {
			acked = w.fake.Advance(gchold.RenewInterval)
			check(t, w.Ack(w.ctx, "orders", token(sub, 0, acked)))
			if chosenRuns {
				w.lead(chosen, 0)
			}
			check(t, other.round(w.ctx, false))
		}
		return acked
	}
	for _, chosenRuns := range []bool{true, false, true} {
		w.wantHeld(rounds(chosenRuns))
		if other.keeper.Leads() == chosenRuns {
			t.Fatalf("the chosen puller runs: %t, and the other leads: %t", chosenRuns, other.keeper.Leads())
		}
	}
}
