package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	plenty = 1 << 30
	// forever is in a bubble's time, and only turns a stall into a failure.
	forever = time.Hour
)

// scattered has gaps inside shards, and across their boundaries.
var scattered = keys.Set{keyRange(3, 20), keyRange(28, 29), keyRange(45, 58), keyRange(70, 400), {Start: key(420), End: keys.Infinity}}

type fixture struct {
	*Pool
	t     *testing.T
	store *fakeStore
	dir   string
	// pause is how long read takes over each page.
	pause time.Duration
}

// run gives test a pool over store, and then checks that its jobs left nothing behind.
func run(t *testing.T, store *fakeStore, test func(*fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		broker := slots.New(slots.Config{Self: "self", Cap: 2, Probe: store.probe, Logger: slog.New(slog.DiscardHandler)})
		broker.SetMembers([]string{"self"})
		var running sync.WaitGroup
		running.Go(func() { _ = broker.Run(t.Context()) })
		t.Cleanup(running.Wait)

		f := &fixture{t: t, store: store, dir: t.TempDir()}
		f.Pool = &Pool{Store: store, Slots: broker, Gate: newGate(plenty), Disk: scratch.Open(f.dir, plenty)}
		test(f)
		if files, _ := os.ReadDir(f.dir); len(files) > 0 || f.Gate.Used().Memory != 0 {
			t.Errorf("%v and %d bytes of memory are left", files, f.Gate.Used().Memory)
		}
		f.wantSlotsFree()
	})
}

func (f *fixture) wantSlotsFree() {
	f.t.Helper()
	time.Sleep(pageGrace + time.Second)
	_, nodes := f.Slots.Stats()
	for _, node := range nodes {
		if node.ScansRunning > 0 || node.TasksQueued > 0 {
			f.t.Errorf("slots are in use: %v", node)
		}
	}
}

func newGate(memory int64) *headroom.Gate { return headroom.NewGate(1e15, memory) }

// order is a request whose source is still to be made: a snapshot at TS, or history up to there.
type order struct {
	Request
	TS      uint64
	history *History
}

func (f *fixture) start(request order) (_ *Job, stop func()) {
	request.Lane.Class = queue.Page
	if request.Source == nil {
		request.Source = &Snapshot{TS: func() uint64 { return request.TS }}
	}
	if request.history != nil {
		given := request.history
		h := History{From: given.From, Ahead: given.Ahead, Previous: given.Previous, Resolved: given.Resolved, End: given.End, Ceiling: given.Ceiling}
		if h.Resolved == nil {
			h.Resolved = func() uint64 { return request.TS }
		}
		request.Source = &h
	}
	if request.Clock == nil {
		request.Clock = func(n int) (since, due time.Time) { return time.Now(), time.Now().Add(time.Minute + time.Duration(n)) }
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), forever)
	job := f.NewJob(request.Request)
	job.Start(ctx)
	return job, func() {
		cancel()
		for range job.Pages() {
		}
	}
}

func pagesOf(job *Job) iter.Seq[Page] {
	return func(yield func(Page) bool) {
		for batch := range job.Pages() {
			for _, page := range batch {
				if !yield(page) {
					return
				}
			}
			job.Done()
		}
	}
}

// want returns what request owes key k, encoded.
func (f *fixture) want(request order, k int) (encoded []byte) {
	h, name := request.history, []byte(key(k))
	switch {
	case !request.Ranges.Contains(key(k)):
		return nil
	case h == nil:
		return change.Append(nil, &change.Change{Key: name, Value: f.store.value(k, request.TS), CommitTS: request.TS, Op: fairfeedv1.Change_SNAPSHOT})
	}
	for ts := max(h.From, h.Ahead.At(name)) + 1; ts <= min(request.TS, snapshotTS+uint64(f.store.versions(k))); ts++ {
		row := f.store.version(k, ts)
		c := change.Change{Key: name, Value: row.Value, CommitTS: ts, Op: fairfeedv1.Change_PUT}
		if row.Delete {
			c.Op = fairfeedv1.Change_DELETE
		}
		c.PreviousValue = row.OldValue
		c.Keep(h.Previous)
		encoded = change.Append(encoded, &c)
	}
	return encoded
}

// read runs request to its end. Each page must hold the next changes owed, and all of those that it claims.
func (f *fixture) read(request order) (largestPage int) {
	f.t.Helper()
	job, stop := f.start(request)
	defer stop()
	owed := make([][]byte, keyCount)
	for k := range owed {
		owed[k] = f.want(request, k)
	}
	var claimed keys.Timeline
	for page := range pagesOf(job) {
		time.Sleep(f.pause)
		largestPage = max(largestPage, len(page.Changes))
		for c := range change.All(page.Changes) {
			k, _ := strconv.Atoi(string(c.Key[1:]))
			var next bool
			owed[k], next = bytes.CutPrefix(owed[k], change.Append(nil, &c))
			if !next || !page.Contains(key(k)) || c.CommitTS > page.TS {
				f.t.Fatalf("the page for %v holds %s at %d, which is not next", page.Range, c.Key, c.CommitTS)
			}
		}
		for k, encoded := range owed {
			if c := new(change.Change); change.Next(encoded, c) > 0 && page.Contains(key(k)) && c.CommitTS <= page.TS {
				f.t.Fatalf("the page for %v up to %d lacks %s at %d", page.Range, page.TS, c.Key, c.CommitTS)
			}
		}
		claimed.Raise(page.Range, page.TS)
	}
	if left := request.Ranges.Subtract(claimed.Reached(request.TS)); job.Err() != nil || len(left) > 0 {
		f.t.Fatalf("%v are left, waiting for %s: %v", left, waitingFor(job), job.Err())
	}
	return largestPage
}

func snapshot(ranges ...keys.Range) order {
	return order{Request: Request{Ranges: ranges}, TS: snapshotTS}
}

func history(ranges ...keys.Range) order {
	ahead := keys.Timeline{{Range: keyRange(5, 10), TS: snapshotTS + 2}, {Range: keyRange(100, 300), TS: snapshotTS + 1}}
	return order{Request: Request{Ranges: ranges}, TS: snapshotTS + 500, history: &History{From: snapshotTS, Ahead: ahead, Previous: change.AllPrevious}}
}

func TestEveryRowComesOnceDespiteTrouble(t *testing.T) {
	for name, request := range map[string]order{"snapshot": snapshot(scattered...), "history": history(scattered...)} {
		for seed, shards := range []int{1, 2, 10, 10, 10, 150} {
			t.Run(fmt.Sprint(name, " with seed ", seed), func(t *testing.T) {
				store := newFakeStore(uint64(seed), shards)
				store.troubleEvery = 12
				run(t, store, func(f *fixture) { f.read(request) })
			})
		}
	}
}

func TestPageThatEndsInAGapSendsNothingOfIt(t *testing.T) {
	run(t, newFakeStore(1, 1), func(f *fixture) { f.read(snapshot(keyRange(0, 10), keyRange(firstPageRows+10, keyCount))) })
}

func TestPagesAdaptToRows(t *testing.T) {
	store := newFakeStore(1, 1)
	store.valueBytes = func(k int) int { return max(10, map[int]int{30: 1 << 20, 31: 1 << 20, 32: 16 << 20}[k]) }
	run(t, store, func(f *fixture) {
		f.read(snapshot(keys.Everything))
		if costs := f.Costs.Report(); len(costs) != 1 || costs[0].ShardsMeasured != 1 || costs[0].SlotSecondsPerShard == 0 {
			t.Errorf("the costs are %v", costs)
		}
	})
}

func (f *fixture) failure(request order) error {
	job, stop := f.start(request)
	defer stop()
	for page := range pagesOf(job) {
		if len(page.Changes) > 0 {
			f.t.Errorf("a page for %v was delivered", page.Range)
		}
	}
	return job.Err()
}

func TestRowTooLargeIsAnError(t *testing.T) {
	store := newFakeStore(1, 1)
	store.valueBytes = func(int) int { return 2 * MaxRowBytes }
	run(t, store, func(f *fixture) {
		if err := f.failure(snapshot(keys.Everything)); !errors.Is(err, ErrRowTooLarge) || !strings.Contains(err.Error(), strconv.Quote(key(0))) {
			t.Errorf("the job ended with %v", err)
		}
	})
}

// slowStore takes a second for each page, and notes those that are cancelled meanwhile.
type slowStore struct {
	*fakeStore
	cancelled atomic.Int64
}

func (s *slowStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	time.Sleep(time.Second)
	if ctx.Err() != nil {
		s.cancelled.Add(1)
	}
	return s.fakeStore.ReadPage(ctx, r)
}

// Only the node's answer shows that it has freed the slot.
func TestAnUnwantedPageIsLeftToFinish(t *testing.T) {
	store := &slowStore{fakeStore: newFakeStore(1, 20)}
	run(t, store.fakeStore, func(f *fixture) {
		f.Store = store
		job, stop := f.start(snapshot(keys.Everything))
		<-job.Pages()
		time.Sleep(time.Second / 2) // the next pages are now being read
		stop()
		if store.cancelled.Load() > 0 {
			t.Errorf("%d pages were cancelled", store.cancelled.Load())
		}
	})
}

func TestCollectedHistoryIsAnError(t *testing.T) {
	store := newHotStore()
	store.safepoint = snapshotTS + 1
	run(t, store, func(f *fixture) {
		for _, request := range []order{snapshot(keys.Everything), history(keyRange(hotKey, keyCount))} {
			if gone, ok := errors.AsType[*GoneError](f.failure(request)); !ok || *gone != (GoneError{snapshotTS, store.safepoint}) {
				t.Errorf("the job ended with %v", gone)
			}
		}
		// These keys are ahead of the safepoint.
		f.read(history(keyRange(100, 300)))
	})
}

func TestARollingPageThatTheStoreCollectedUnderIsReadAgain(t *testing.T) {
	store := newFakeStore(1, 1)
	store.safepoint = snapshotTS
	run(t, store, func(f *fixture) {
		// Its stream stays below the safepoint for a minute, as one that replays the log may.
		request, began := snapshot(keys.Everything), time.Now()
		request.Source = &Snapshot{Rolling: true, TS: func() uint64 { return snapshotTS - 1 + min(uint64(time.Since(began)/time.Minute), 1) }}
		f.read(request)
	})
}

func TestABusyNodeIsAskedSeldomAndEndsNothing(t *testing.T) {
	store := newFakeStore(1, 200)
	run(t, store, func(f *fixture) {
		store.busyUntil = time.Now().Add(time.Minute)
		f.read(snapshot(keys.Everything))
		if most := 61 * nodes * f.Slots.Cap(); store.refusals == 0 || store.refusals > most {
			t.Errorf("%d pages were refused in a minute, want at most %d", store.refusals, most)
		}
	})
}

// In a table, tiny index rows sort just before the records.
func TestTinyRowsOfOneShardAskNoHugePageOfTheNext(t *testing.T) {
	const rowBytes = 32 << 10
	store := newFakeStore(1, 1)
	store.split(10)
	store.frozen, store.routes[0].Node, store.routes[1].Node = 2, 1, 2
	store.valueBytes = func(k int) int { return map[bool]int{true: 1, false: rowBytes}[k < 10] }
	run(t, store, func(f *fixture) {
		time.AfterFunc(time.Minute, func() { store.locked(func() { store.frozen = 0 }) })
		f.read(snapshot(keys.Everything))
		if store.largestReply > firstPageRows*(rowBytes+changeOverheadBytes) {
			t.Errorf("a node built a page of %d rows", store.largestReply/rowBytes)
		}
	})
}

func TestAWaitCountsFromWhenTheRequestSays(t *testing.T) {
	store := newFakeStore(1, 300)
	store.frozen = 1
	run(t, store, func(f *fixture) {
		request, accepted := snapshot(keys.Everything), time.Now().Add(-time.Hour)
		request.Clock = func(int) (since, due time.Time) { return accepted, accepted }
		job, stop := f.start(request)
		defer stop()
		drain(job, time.Second)
		if queues, _ := f.Slots.Stats(); queues[queue.Page].OldestWaitSeconds < time.Hour.Seconds() {
			t.Errorf("the oldest wait is given as %v s", queues[queue.Page].OldestWaitSeconds)
		}
		store.locked(func() { store.frozen = 0 })
	})
}

func TestReadsThatWaitForTheGateHoldNoSlot(t *testing.T) {
	run(t, newWideStore(10<<10), func(f *fixture) {
		f.Gate = headroom.NewGate(1, plenty)
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		f.wantSlotsFree()
		if what, heldBack := job.WaitingFor(); what != "spare capacity" || !heldBack {
			t.Errorf("it is waiting for %s, and is held back: %t", what, heldBack)
		}
	})
}

const hotKey = 50

// newHotStore has two keys whose changes take many pages, and go on past the end of a history.
func newHotStore() *fakeStore {
	store := newFakeStore(1, 2)
	hot := func(k int) bool { return k == hotKey || k == hotKey+2 }
	store.valueBytes = func(k int) int { return map[bool]int{true: 16 << 10, false: 10}[hot(k)] }
	store.versions = func(k int) int { return map[bool]int{true: 600, false: k % 4}[hot(k)] }
	return store
}

func TestHotKeyIsTurnedInBoundedMemory(t *testing.T) {
	for name, disk := range map[string]func(dir string) *scratch.Disk{
		"no need of a disk": func(string) *scratch.Disk { return nil },
		"good disk":         func(dir string) *scratch.Disk { return scratch.Open(dir, plenty) },
		"small disk":        func(dir string) *scratch.Disk { return scratch.Open(dir, 2500<<10) },
		"missing disk":      func(string) *scratch.Disk { return scratch.Open(filepath.Join(os.DevNull, "data"), plenty) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newHotStore(), func(f *fixture) {
				f.Disk, f.store.hidesVersions = disk(f.dir), name != "no need of a disk"
				if largest, whole := f.read(history(keyRange(hotKey-3, hotKey+1))), len(f.want(history(keys.Everything), hotKey)); largest > whole/4 {
					t.Errorf("one page held %d of the key's %d bytes", largest, whole)
				}
				f.store.troubleEvery = 8
				f.read(history(scattered...))
			})
		})
	}
}

func TestAListedKeyIsWholeWhenOtherPagesAreReadyBehindIt(t *testing.T) {
	store := newHotStore()
	store.hidesVersions = true
	store.split(hotKey + 1)
	store.split(hotKey + 2)
	store.split(hotKey + 3)
	run(t, store, func(f *fixture) {
		f.pause = time.Second
		f.read(history(keyRange(hotKey, hotKey+4)))
	})
}

func TestCancelledJobFreesEverything(t *testing.T) {
	run(t, newHotStore(), func(f *fixture) {
		f.store.troubleEvery = 10
		for i := range 20 {
			_, stop := f.start([]order{snapshot(scattered...), history(scattered...)}[i%2])
			time.Sleep(time.Duration(i*i) * time.Millisecond)
			stop()
		}
	})
}

func newWideStore(valueBytes int) *fakeStore {
	store := newFakeStore(1, 60)
	store.valueBytes = func(int) int { return valueBytes }
	return store
}

func TestStalledConsumerHoldsNoSlotAndLittleMemory(t *testing.T) {
	run(t, newWideStore(maxUnsentBytes/200), func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		for page := range pagesOf(job) {
			if len(page.Changes) > 0 {
				break
			}
		}
		time.Sleep(time.Minute)
		f.wantSlotsFree()
		if used := f.Gate.Used().Memory; used > 2*maxUnsentBytes {
			t.Errorf("it holds %d bytes", used)
		}
	})
}

func TestStalledConsumersDoNotStopAnother(t *testing.T) {
	run(t, newWideStore(40<<10), func(f *fixture) {
		f.Gate = newGate(1 << 20)
		for range 12 {
			_, stop := f.start(snapshot(keys.Everything))
			defer stop()
			time.Sleep(time.Second)
		}
		began := time.Now()
		f.read(snapshot(keyRange(0, 100)))
		f.read(history(keyRange(0, 100)))
		if time.Since(began) > forever/2 {
			t.Error("it waited for the stalled jobs to end")
		}
	})
}
