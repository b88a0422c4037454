package leg

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

func TestPagesKeepToWhatThePullerCanSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, page, began := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest)), newPage(40, 100<<10), time.Now()
		r.service.config.Sends = headroom.NewGate(float64(len(page.Changes))/10, 0)
		err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{page})
		if err != nil || time.Since(began).Round(time.Second) != 10*time.Second {
			t.Errorf("ten seconds' worth took %v: %v", time.Since(began), err)
		}
	})
}

func TestALegNamesAConsumerThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest))
		var waitingFor string
		r.out.send = func(*pullerv1.ReadResponse) error {
			time.Sleep(time.Second)
			waitingFor = r.report().WaitingFor
			return nil
		}
		if err := r.send(t.Context(), new(pullerv1.ReadResponse)); err != nil || waitingFor != "its consumer" {
			t.Errorf("it was waiting for %q: %v", waitingFor, err)
		}
	})
}

func TestALegDoesNotBlameItsConsumerForThePullersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest))
		var report *peerv1.LegReport
		r.port, r.out.send = new(budget.Waits), func(*pullerv1.ReadResponse) error {
			r.port.Begin()
			defer r.port.End()
			time.Sleep(time.Second)
			report = r.report()
			return nil
		}
		if err := r.send(t.Context(), new(pullerv1.ReadResponse)); err != nil || !strings.HasPrefix(report.WaitingFor, "memory") || report.SecondsBlocked > 0 {
			t.Errorf("it reported %v: %v", report, err)
		}
	})
}

func TestARepairGoesBeforeANewcomersOldChanges(t *testing.T) {
	for established, want := range map[bool]queue.Class{true: queue.History, false: queue.Page} {
		r := newRecorder(t, new(catalog.Subscription), &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Established: established}})
		if got := r.changesTurn(subscribed).lane.Class; got != want {
			t.Errorf("established %t: its changes wait as %v", established, got)
		}
	}
}

// So a puller finishes one slice after another, and a position has few holes.
func TestASnapshotsShardsFallDueInKeyOrderWithinTheLongestWait(t *testing.T) {
	sub := &catalog.Subscription{StartTime: time.Now()}
	r := newRecorder(t, sub, new(pullerv1.ReadRequest))
	r.service.config.Backfill.Slots = slots.New(slots.Config{})
	clock := r.scanClock(subscribed)
	_, first := clock(0)
	_, last := clock(1)
	if !first.Before(last) || last.Sub(first) >= queue.MaxWait {
		t.Errorf("its first shard is due at %v, and its last at %v", first, last)
	}
}

// owing has scanned none of any subscription.
type owing struct{ emptyCatalog }

func (owing) Progress(*catalog.Subscription) catalog.Progress {
	return catalog.Progress{{Owed: subscribed}}
}

func TestPullersShareTheScanRate(t *testing.T) {
	s := newService(owing{})
	s.config.Layout = func() *pullerv1.Layout {
		return &pullerv1.Layout{Slices: []*fairfeedv1.Slice{
			{Range: keys.Range{End: "d"}.Proto(), Pullers: []string{"a"}},
			{Range: keys.Range{Start: "d", End: "t"}.Proto(), Pullers: []string{"b"}},
			{Range: keys.Range{Start: "t", End: keys.Infinity}.Proto(), Pullers: []string{"c"}},
		}}
	}
	if got := s.rowsPerSecond(&catalog.Subscription{Ranges: subscribed, ScanRowsPerSecond: 100}); got != 50 {
		t.Errorf("as one of two that scan, it sends %v of 100 rows a second", got)
	}
}

// Nearly all of its keys may be new, and none of their rows has been sent.
func TestKeysAddedInPlaceAreOnProbation(t *testing.T) {
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Established: true}, Unscanned: subscribed.Proto(), Rolling: true}
	if newRecorder(t, &catalog.Subscription{Edition: 2}, request).established.Load() {
		t.Error("a leg that owes every row counts as established, so its changes pass no gate")
	}
}

func TestARefillThatWouldGainLittleIsGivenUpEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
		service.config.Backfill.Gate = headroom.NewGate(1e15, 512<<10) // so that it cannot wait in memory
		giveDisk(t, m, service, 40<<10)
		r := &reader{model: m, service: service, ts: now()}
		time.Sleep(2 * time.Minute)
		r.readUntil(t, r.ts+1)
		if behind := tso.Sub(now(), r.ts); behind > time.Minute {
			t.Errorf("it waited for a refill that left it %v behind, where key order brings everything", behind)
		}
	})
}

func TestARelayThatWaitsAtAGateIsHeldBackAndSaysWhy(t *testing.T) {
	f := newFixture(t)
	f.config.Backfill.Gate = headroom.NewGate(1e-3, 0)
	ctx, cancel := context.WithCancel(t.Context())
	relay, leave := f.Relay(ctx, f.open(new(fairfeedv1.SubscribeRequest)).Reader)
	defer leave()
	var waiting sync.WaitGroup
	waiting.Go(func() { _ = relay.AwaitSpare(ctx, 1<<20) })
	for len(f.HeldBack()) == 0 {
		time.Sleep(time.Millisecond)
	}
	if relays := f.Report("orders").Relays; len(relays) != 1 || relays[0].WaitingFor != "spare capacity" || !relays[0].HeldBack {
		t.Errorf("its report is %v", relays)
	}
	cancel()
	waiting.Wait()
	if held := f.HeldBack(); len(held) > 0 {
		t.Errorf("after the wait, %v are held back", held)
	}
}

func TestALegReportsALeapOnlyWhileItIsRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest))
		gainAfter := func(seconds int, behind time.Duration) float64 {
			for range seconds {
				time.Sleep(time.Second)
				if err := r.send(t.Context(), &pullerv1.ReadResponse{ResolvedTs: tso.Add(now(), -behind)}); err != nil {
					t.Fatal(err)
				}
			}
			return r.report().SecondsGained
		}
		if steady, leapt, later := gainAfter(10, time.Minute), gainAfter(3, 0), gainAfter(10, 0); steady != 0 || leapt != 60 || later != 0 {
			t.Errorf("it gained %v s, %v s just after a leap of a minute, and %v s later", steady, leapt, later)
		}
	})
}

func TestOnlyARollingSnapshotsRepairGoesBeforeItsPages(t *testing.T) {
	for _, rolling := range []bool{false, true} {
		r := newRecorder(t, &catalog.Subscription{StartTime: tso.Time(0)}, &pullerv1.ReadRequest{Rolling: rolling, Unscanned: subscribed.Proto()})
		r.service.config.Backfill.Slots = slots.New(slots.Config{})
		_, page := r.scanClock(subscribed)(0)
		if _, changes := (&repair{leg: r.leg, ranges: subscribed}).request().Clock(1); changes.Before(page) != rolling {
			t.Errorf("rolling %t: its changes are due %v after its first page", rolling, changes.Sub(page))
		}
	}
}

// A puller that stops waits for its legs to leave, which a relay never does by itself.
func TestARelayIsNotCountedAsALeg(t *testing.T) {
	f := newFixture(t)
	_, leave := f.Relay(t.Context(), f.open(new(fairfeedv1.SubscribeRequest)).Reader)
	defer leave()
	if legs := f.Readers(); legs != 0 {
		t.Errorf("%d legs are open, want none", legs)
	}
}
