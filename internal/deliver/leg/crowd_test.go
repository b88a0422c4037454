package leg

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// ownWatch lets several legs follow one model.
type ownWatch struct {
	feedOf
	gapTS uint64
}

func (*ownWatch) News() <-chan struct{} {
	news := make(chan struct{})
	time.AfterFunc(200*time.Millisecond, func() { close(news) })
	return news
}

func (*ownWatch) TakeFrontier() *feed.Frontier { return nil }

func (w *ownWatch) TakeGap() (ts uint64) {
	w.m.locked(func() {
		if latest := w.m.since.Max(); latest > w.gapTS {
			ts, w.gapTS = latest, latest
		}
	})
	return ts
}

// largeStore has rows of the given sizes, and large changes of the key "a".
type largeStore struct {
	storeOf
	rowBytes map[string]int
}

func (s largeStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	page, err := s.storeOf.ReadPage(ctx, r)
	size := s.rowBytes[r.Span.Start]
	if size > r.MaxBytes {
		return tikv.Page{}, &tikv.PageTooLargeError{Bytes: size * r.MaxRows}
	}
	page = tikv.Page{End: page.End}
	page.Add([]byte(r.Span.Start), make([]byte, size), r.TS)
	return page, err
}

func (s largeStore) History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	wanted := true
	return s.storeOf.History(ctx, request, func(row *tikv.Row) bool {
		if string(row.Key) == "a" {
			row.Value = make([]byte, 8<<10)
		}
		wanted = wanted && visit(row)
		return wanted
	})
}

func (s largeStore) KeyHistory(ctx context.Context, request tikv.HistoryRequest, cursor *tikv.KeyCursor, maxBytes int, visit func(*tikv.Row)) (uint64, error) {
	if request.Span.Start != "a" {
		return s.storeOf.KeyHistory(ctx, request, cursor, maxBytes, visit)
	}
	return s.storeOf.KeyHistory(ctx, request, cursor, maxBytes*200/(8<<10), func(row *tikv.Row) {
		row.Value = make([]byte, 8<<10)
		visit(row)
	})
}

// crowd runs many checked streams on one service.
type crowd struct {
	t       *testing.T
	model   *model
	service *Service
	random  *rand.Rand
	running sync.WaitGroup
	streams []*member
	// released is closed when the stalled consumers read again.
	released chan struct{}
}

type member struct {
	mu sync.Mutex
	*reader
	name  string
	close func()
}

// conduct is called with each message before the stream takes it.
type conduct func(l *leg, message *pullerv1.ReadResponse) error

func healthy(*leg, *pullerv1.ReadResponse) error { return nil }

func runCrowd(t *testing.T, seed uint64, gateBytes int64, test func(*crowd)) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, seed, 1<<30, 300*time.Millisecond, 0)
		gate := headroom.NewGate(1e15, gateBytes)
		service.config.Backfill.Gate = gate
		c := &crowd{t: t, model: m, service: service, random: rand.New(rand.NewPCG(seed, 2)), released: make(chan struct{})}
		test(c)
		for _, stream := range c.streams {
			stream.close()
		}
		c.running.Wait()
		time.Sleep(time.Minute)
		if gate.Used().Memory != 0 || service.config.Backfill.Jobs() != 0 {
			t.Errorf("%d jobs and %d bytes of memory are left", service.config.Backfill.Jobs(), gate.Used().Memory)
		}
	})
}

// open reads leg after leg until the stream is closed.
func (c *crowd) open(name string, r *reader, behave conduct) *member {
	ctx, cancel := context.WithCancel(c.t.Context())
	r.model, r.service, r.latest = c.model, c.service, make(map[string]uint64)
	s := &member{reader: r, name: name, close: cancel}
	c.streams = append(c.streams, s)
	sub := &catalog.Subscription{ID: uint64(len(c.streams)), Parts: []catalog.Part{{Ranges: subscribed}}}
	c.running.Go(func() {
		for ctx.Err() == nil {
			request := &pullerv1.ReadRequest{
				Leg:       &pullerv1.Leg{Reader: new(pullerv1.Reader), ProgressTs: r.ts, Ahead: r.ahead.Proto(), Established: r.established},
				Unscanned: r.unscanned.Proto(), Rolling: r.rolling, MinPageTs: r.highTS, Remembers: true,
			}
			r.got = make(map[string][]uint64)
			var l *leg
			l = newLeg(c.service, sub, request, func(message *pullerv1.ReadResponse) error {
				if err := behave(l, message); err != nil {
					return err
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				return r.receive(message)
			})
			switch err := l.serve(ctx, &ownWatch{feedOf: c.service.config.Feed.(feedOf)}); {
			case errors.Is(err, errCrashed):
				return
			case ctx.Err() == nil && !errors.Is(err, errOvertaken) && !errors.Is(err, errReleased):
				c.t.Errorf("%s ended with %v", name, err)
				return
			}
		}
	})
	return s
}

func (s *member) wantLive(t *testing.T) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if lag := tso.Sub(now(), s.ts); lag > 5*time.Second || len(s.unscanned) > 0 {
		t.Errorf("%s is %v behind, and lacks the rows of %v", s.name, lag, s.unscanned)
	}
}

// after returns a conduct that does something at every message, once so many have had pages.
func after(pages int, then func(*leg) error) conduct {
	return func(l *leg, message *pullerv1.ReadResponse) error {
		if len(message.Pages) > 0 {
			pages--
		}
		if pages >= 0 {
			return nil
		}
		return then(l)
	}
}

func (c *crowd) stall(*leg) error {
	<-c.released
	return nil
}

func pause(l *leg) error {
	paused := *l.sub.Load()
	paused.Paused = true
	l.sub.Store(&paused)
	return nil
}

func crash(*leg) error { return errCrashed }

func (c *crowd) dawdle(*leg) error {
	select {
	case <-c.released:
	case <-time.After(7 * time.Second):
	}
	return nil
}

// Snapshots and repairs of large rows are paused, stalled, slowed and closed in mid-flow. Those that go on get everything once.
func TestStreamsThatStandStillHoldUpNoOther(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const gateBytes = 1 << 20
			runCrowd(t, seed, gateBytes, func(c *crowd) {
				store := largeStore{storeOf{m: c.model}, make(map[string]int)}
				for _, letter := range letters {
					store.rowBytes[string(letter)] = gateBytes / 8 << c.random.IntN(5)
				}
				c.service.config.Backfill.Store = store
				began := now()
				time.Sleep(10 * time.Second)
				c.model.gapIn('a')
				standing := c.open("a standing stream", &reader{established: true, ts: now()}, healthy)

				var resuming []*member
				for range 16 {
					r := &reader{ts: now(), unscanned: subscribed, rolling: c.random.IntN(2) == 0}
					if c.random.IntN(4) == 0 {
						r = &reader{established: true, ts: began}
					}
					switch pages := c.random.IntN(3); c.random.IntN(4) {
					case 0:
						c.open("a paused stream", r, after(pages, pause))
					case 1:
						c.open("a closed stream", r, after(pages, crash))
					case 2:
						resuming = append(resuming, c.open("a stalled stream", r, after(pages, c.stall)))
					case 3:
						resuming = append(resuming, c.open("a slow stream", r, after(pages, c.dawdle)))
					}
				}
				exact := c.open("an exact snapshot", &reader{ts: now(), unscanned: subscribed}, healthy)
				rolling := c.open("a rolling snapshot", &reader{ts: now(), unscanned: subscribed, rolling: true}, healthy)
				for range 15 {
					c.model.gapIn('f')
					time.Sleep(10 * time.Second)
					standing.wantLive(c.t)
				}
				exact.wantLive(c.t)
				rolling.wantLive(c.t)

				close(c.released)
				time.Sleep(2 * time.Minute)
				for _, stream := range resuming {
					stream.wantLive(c.t)
				}
			})
		})
	}
}

// The rows of the limited snapshot are taken back while they wait, and it still gets its rate.
func TestAScanRateHoldsUpNoOtherSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		pool := service.config.Backfill
		pool.Gate, pool.Store = headroom.NewGate(1e15, 1<<20), largeStore{pool.Store.(storeOf), map[string]int{"a": 2 << 20, "b": 2 << 20}}
		scan := func(rate uint64, pace *scanPace) (took time.Duration) {
			r, began := newRecorder(t, &catalog.Subscription{ScanRowsPerSecond: rate}, new(pullerv1.ReadRequest)), time.Now()
			r.service, r.scanPace = service, pace
			if err := r.scan(t.Context(), subscribed, now); err != nil || r.report().SnapshotRows != uint64(len(subscribedLetters)) {
				t.Errorf("it sent %d rows: %v", r.report().SnapshotRows, err)
			}
			return time.Since(began)
		}
		busy := new(scanPace)
		busy.reserve(10*time.Minute, 1) // by the subscription's other legs
		var scans sync.WaitGroup
		var limited time.Duration
		scans.Go(func() { limited = scan(1, busy) })
		time.Sleep(time.Minute)
		free := scan(0, nil)
		scans.Wait()
		if free > time.Minute || limited < 10*time.Minute || limited > 11*time.Minute {
			t.Errorf("a snapshot took %v, beside one that took %v to wait for ten minutes", free, limited)
		}
	})
}

func TestANewScanRateAppliesAtOnce(t *testing.T) {
	for _, rate := range []uint64{0, 1000} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRecorder(t, &catalog.Subscription{ScanRowsPerSecond: 1}, new(pullerv1.ReadRequest)), time.Now()
			r.scanPace.reserve(10*time.Minute, 1) // by the subscription's other legs
			time.AfterFunc(time.Minute, func() {
				raised := *r.sub.Load()
				raised.ScanRowsPerSecond = rate
				r.sub.Store(&raised)
			})
			if err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{newPage(100, 1)}); err != nil || time.Since(began) > 2*time.Minute {
				t.Errorf("with the limit set to %d after a minute, the page took %v: %v", rate, time.Since(began), err)
			}
		})
	}
}

// lateStore has no routes before a time.
type lateStore struct {
	backfill.Store
	opens time.Time
}

func (s lateStore) Lookup(ctx context.Context, set keys.Set, limit int) ([]tikv.Route, keys.Set, error) {
	time.Sleep(time.Until(s.opens))
	return s.Store.Lookup(ctx, set, limit)
}

// While they wait to begin, their overlays would take all of the gate's memory, half of which a large row needs.
func TestManyRollingSnapshotsAllEnd(t *testing.T) {
	runCrowd(t, 0, 8<<10, func(c *crowd) {
		c.service.config.Backfill.Store = lateStore{largeStore{storeOf{m: c.model}, map[string]int{"e": 100 << 10}}, time.Now().Add(10 * time.Second)}
		for range 20 {
			c.open("a rolling snapshot", &reader{ts: now(), unscanned: subscribed, rolling: true}, healthy)
		}
		time.Sleep(5 * time.Minute)
		for _, stream := range c.streams {
			stream.wantLive(c.t)
		}
	})
}

// There is memory for one overlay, and the first to have it never goes on.
func TestARollingSnapshotThatStandsStillGivesUpItsOverlay(t *testing.T) {
	for _, paused := range []bool{false, true} {
		runCrowd(t, 0, overlayParts*bytesPerKey*2*int64(len(subscribedLetters)), func(c *crowd) {
			stop := map[bool]func(*leg) error{false: c.stall, true: pause}[paused]
			c.open("the first", &reader{ts: now(), unscanned: subscribed, rolling: true}, after(4, stop))
			time.Sleep(time.Minute)
			second := c.open("the second", &reader{ts: now(), unscanned: subscribed, rolling: true}, healthy)
			time.Sleep(5 * time.Minute)
			second.wantLive(c.t)
			close(c.released)
		})
	}
}

// The gate has lent more than it has for as long as such a row is on its way, and changes come meanwhile.
func TestARowLargerThanTheGateLeavesItsOverlayRoom(t *testing.T) {
	r := newRecorder(t, new(catalog.Subscription), &pullerv1.ReadRequest{Leg: &pullerv1.Leg{ProgressTs: 4}})
	r.service.config.Backfill.Gate = headroom.NewGate(1e15, 12<<20)
	r.service.config.Backfill.Gate.Settle(queue.Cost{Memory: 60 << 20})
	r.beginOverlay()
	if err := r.send(t.Context(), &pullerv1.ReadResponse{Changes: change.Append(nil, &change.Change{Key: []byte("a"), CommitTS: 6})}); err != nil {
		t.Fatal(err)
	}
	if err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{newPage(1, 1)}); err != nil {
		t.Errorf("after one change of another key, the page failed: %v", err)
	}
}

// A turn at the log's disk is granted whether or not its leg is looking, and few exist.
func TestALegUsesItsTurnAtTheDiskThoughItsConsumerHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		r, began := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest)), time.Now()
		r.service, r.out.send = service, func(*pullerv1.ReadResponse) error {
			time.Sleep(10 * time.Minute)
			return nil
		}
		r.ranges = subscribed
		cursor := newTail(t.Context(), r.leg, nil).cursor
		granted := make(chan struct{})
		time.AfterFunc(time.Minute, func() { close(granted) })
		if err := cursor.AwaitDisk(granted); err != nil || time.Since(began) > time.Minute || r.report().WaitingFor != "its consumer" {
			t.Errorf("a turn that came after a minute was used after %v, and the leg waits for %q: %v", time.Since(began), r.report().WaitingFor, err)
		}
		time.Sleep(10 * time.Minute)
	})
}

// Nothing counts a message that a leg has handed to a merge which is busy with another.
func TestAStalledMergeIsHandedOnePageByAllItsLegs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		relay, leave := service.Relay(t.Context(), new(pullerv1.Reader))
		defer leave()
		pool := service.config.Backfill
		pool.Gate, pool.Store = headroom.NewGate(1e15, 1<<20), largeStore{pool.Store.(storeOf), map[string]int{"a": 2 << 20}}
		var handed atomic.Int32
		var legs sync.WaitGroup
		released := make(chan struct{})
		for range 8 {
			r := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest))
			r.service, r.pageTurn, r.out.send = service, relay.pageTurn, func(message *pullerv1.ReadResponse) error {
				if len(message.Changes) > 0 {
					handed.Add(1)
				}
				if handed.Load() > 0 {
					<-released
				}
				return nil
			}
			legs.Go(func() {
				if err := r.scan(t.Context(), subscribed, now); err != nil || r.report().SnapshotRows != uint64(len(subscribedLetters)) {
					t.Errorf("a leg sent %d rows: %v", r.report().SnapshotRows, err)
				}
			})
		}
		time.Sleep(time.Minute)
		if handed.Load() != 1 {
			t.Errorf("the merge was handed %d messages of pages", handed.Load())
		}
		close(released)
		legs.Wait()
	})
}

// Every key changes several times while a page is read, and the overlay has room for two.
func TestARollingSnapshotOfMoreBusyKeysThanItsOverlayHoldsEnds(t *testing.T) {
	for seed := range uint64(4) {
		runCrowd(t, seed, overlayParts*bytesPerKey*4, func(c *crowd) {
			stream := c.open("a rolling snapshot", &reader{ts: now(), unscanned: subscribed, rolling: true}, healthy)
			time.Sleep(time.Minute)
			stream.wantLive(c.t)
		})
	}
}
