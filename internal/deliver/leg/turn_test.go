package leg

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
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

func TestARepairGoesBeforeANewcomersOldChanges(t *testing.T) {
	for established, want := range map[bool]queue.Class{true: queue.History, false: queue.Page} {
		r := newRecorder(t, new(catalog.Subscription), &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Established: established}})
		if got := r.changesTurn(subscribed).lane.Class; got != want {
			t.Errorf("established %t: its changes wait as %v", established, got)
		}
	}
}

func TestOnlyThoseCreatedAfterTheFirstAreNewcomers(t *testing.T) {
	s := newService(emptyCatalog{})
	for after, want := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		sub := &catalog.Subscription{CreateTime: s.config.Catalog.FirstCreated().Add(after)}
		if s.established(sub, position.Position{}) != want {
			t.Errorf("created %v after the first, it is not established %t", after, want)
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

// starting is the model as a feed that notes where it was asked to start.
type starting struct {
	feedOf
	from *uint64
}

func (s starting) Watch(ranges keys.Set, ts uint64, previousValues bool) *feed.Watch {
	*s.from = ts
	return feed.New(feed.Config{Log: s.m.log}).Watch(ranges, ts, previousValues)
}

// Everyone who shares the feed would wait for its catch-up.
func TestALaggardDoesNotStartASharedFeedFarBack(t *testing.T) {
	for _, c := range []struct {
		established bool
		lag, want   time.Duration
	}{{true, 10 * time.Second, 10 * time.Second}, {true, time.Hour, 0}, {false, time.Second, time.Second}, {false, 10 * time.Second, 0}} {
		synctest.Test(t, func(t *testing.T) {
			_, service := startModel(t, 1, 1<<30, 0, 0)
			var from uint64
			service.config.Feed = starting{service.config.Feed.(feedOf), &from}
			request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Established: c.established}, ResumeTs: tso.Add(now(), -c.lag)}
			l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(*pullerv1.ReadResponse) error { return context.Canceled })
			if err := l.run(t.Context()); !errors.Is(err, context.Canceled) || tso.Sub(now(), from) != c.want {
				t.Errorf("for %+v, the feed starts %v ago: %v", c, tso.Sub(now(), from), err)
			}
		})
	}
}

func TestAPullerAsksMoreForALegTheFullerItIs(t *testing.T) {
	f := newFixture(t)
	request := &pullerv1.Leg{Reader: f.open(new(fairfeedv1.SubscribeRequest)).Reader, Scanning: true}
	f.config.Feed, f.config.PlacementSilence = covering{Feed: f.config.Feed}, func() time.Duration { return 0 }
	ask := func(room headroom.Room) *pullerv1.ProbeResponse {
		f.config.Room = func() headroom.Room { return room }
		return catalogtest.Must(f.Probe(t.Context(), request))
	}
	calm, crowded := ask(headroom.Room{}), ask(headroom.Room{Crowded: true})
	f.config.Shed = func() keys.Set { return keys.Set{keys.Everything} }
	// A gateway pays no detour for its own copy, so a shed one must cost more besides.
	if shed := ask(headroom.Room{Crowded: true}); calm.DetourMs >= crowded.DetourMs || shed.DelayMs <= crowded.DelayMs+crowded.DetourMs {
		t.Errorf("calm, it answers %v; crowded, %v; and with the slice shed, %v", calm, crowded, shed)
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
