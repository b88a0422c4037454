package backfill

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// A pass over a pagedStore's 150 pages takes its six slots about this long.
const pageTime, passTime = 400 * time.Millisecond, 11 * time.Second

// pagedStore gives pages of four rows, and counts the rows.
type pagedStore struct {
	*fakeStore
	rows atomic.Int64
}

func (s *pagedStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	time.Sleep(pageTime)
	r.MaxRows = min(r.MaxRows, 4)
	page, err := s.fakeStore.ReadPage(ctx, r)
	s.rows.Add(int64(page.Rows))
	if rows := page.Changes; r.KeyOnly {
		page.Changes = nil
		for row := range change.All(rows) {
			row.Value = nil
			page.Changes = change.Append(page.Changes, &row)
		}
	}
	return page, err
}

// evenStore deals its shards to the nodes in turn.
func evenStore(seed uint64, shards, valueBytes int) *fakeStore {
	store := newFakeStore(seed, shards)
	store.valueBytes = func(int) int { return valueBytes }
	for i := range store.routes {
		store.routes[i].Node = 1 + uint64(i%nodes)
	}
	return store
}

// scanner is one snapshot and its receiver. A rolling one's timestamp is the milliseconds of the test, less its lag.
type scanner struct {
	ranges, keysOnly keys.Set
	// exactTS is 0 for a rolling one.
	exactTS  uint64
	priority queue.Priority
	// rank is by default after those of the scanners before it.
	rank uint64
	// It begins after so long, takes pause over each page, and gives up after quitsAfter of them, unless that is 0.
	after, lag, pause time.Duration
	quitsAfter        int
	// held, if set, is the only keys that lag.
	held keys.Set
	// holes is how many its position has already.
	holes int64
	// forgetful raises its floor after each page.
	forgetful bool

	// The rest is the outcome.
	endedAt    time.Duration
	sharedWith []string
}

// scan runs the scanners, oldest first, and returns how many times they read the store's rows.
func (f *fixture) scan(scanners ...*scanner) (passes float64) {
	store, began := &pagedStore{fakeStore: f.store}, time.Now()
	f.Store = store
	var running sync.WaitGroup
	for i, s := range scanners {
		running.Go(func() { s.run(f, i, began) })
	}
	running.Wait()
	return float64(store.rows.Load()) / keyCount
}

// run demands each row once, as of its page's timestamp, which must lie between the job's floor and the scanner's present.
func (s *scanner) run(f *fixture, number int, began time.Time) {
	time.Sleep(s.after)
	source := &Snapshot{Name: strconv.Itoa(number), Rolling: s.exactTS == 0, KeysOnly: s.keysOnly, TS: func() uint64 { return s.exactTS }}
	if source.Rolling {
		source.TS = func() uint64 { return snapshotTS + uint64(max(time.Since(began)-s.lag, s.after).Milliseconds()) }
	}
	source.Ahead = func(set keys.Set) uint64 {
		if !source.Rolling || s.held == nil || len(set.Intersect(s.held)) > 0 {
			return source.TS()
		}
		return snapshotTS + uint64(time.Since(began).Milliseconds())
	}
	source.Holes = new(atomic.Int64)
	source.Holes.Store(s.holes)
	if s.ranges == nil {
		s.ranges = keys.Set{keys.Everything}
	}
	floor, unread := source.TS(), s.ranges
	job, stop := f.start(order{Request: Request{Ranges: s.ranges, Source: source, Lane: queue.Lane{Priority: s.priority}, Rank: cmp.Or(s.rank, uint64(2*number+2))}})
	defer stop()
	for page := range pagesOf(job) {
		claimed := s.ranges.Clip(page.Range)
		if page.TS < floor || page.TS > source.Ahead(claimed) || len(claimed.Subtract(unread)) > 0 || !s.isWhole(f.store, page, claimed) {
			f.t.Errorf("scanner %d lacks %v as of %d to %d, and gets a wrong page for %v as of %d", number, unread, floor, source.TS(), page.Range, page.TS)
			return
		}
		page.Recycle()
		unread = unread.Subtract(claimed)
		if names := job.SharedWith(); len(names) > len(s.sharedWith) {
			s.sharedWith = names
		}
		if s.forgetful {
			floor = job.RaiseFloor(source.TS())
		}
		time.Sleep(s.pause)
		if s.quitsAfter--; s.quitsAfter == 0 {
			return
		}
	}
	if s.endedAt = time.Since(began); len(unread) > 0 || job.Err() != nil {
		f.t.Errorf("scanner %d lacks %v, waiting for %s: %v", number, unread, waitingFor(job), job.Err())
	}
}

func (s *scanner) isWhole(store *fakeStore, page Page, claimed keys.Set) bool {
	rows := slices.Collect(change.All(page.Changes))
	for k := range keyCount {
		if name := key(k); claimed.Contains(name) {
			if len(rows) == 0 || string(rows[0].Key) != name || rows[0].CommitTS != page.TS || !s.keysOnly.Contains(name) && !bytes.Equal(rows[0].Value, store.value(k, page.TS)) {
				return false
			}
			rows = rows[1:]
		}
	}
	return len(rows) == 0
}

func TestHowOftenSnapshotsReadTheStore(t *testing.T) {
	everything := keys.Set{keys.Everything}
	for name, c := range map[string]struct {
		scanners []*scanner
		passes   float64
	}{
		"rolling twins":                  {[]*scanner{{}, {}}, 1},
		"one's changes are behind":       {[]*scanner{{}, {lag: 3 * time.Second}}, 1},
		"one has an open transaction":    {[]*scanner{{lag: time.Hour, held: keys.Set{keyRange(0, 10)}}, {after: time.Millisecond}}, 1.05},
		"exact twins":                    {[]*scanner{{exactTS: snapshotTS}, {exactTS: snapshotTS}}, 1},
		"exact at other times":           {[]*scanner{{exactTS: snapshotTS}, {exactTS: snapshotTS + 1}}, 2},
		"rolling, and exact after it":    {[]*scanner{{}, {exactTS: snapshotTS}}, 1},
		"rolling, and exact before it":   {[]*scanner{{}, {exactTS: snapshotTS - 1}}, 2},
		"four, a fifth of a pass apart":  {[]*scanner{{}, {after: passTime / 5}, {after: passTime * 2 / 5}, {after: passTime * 3 / 5}}, 1.65},
		"halves, thirds and the whole":   {[]*scanner{part(0, 300), part(300, 600), part(0, 205), part(205, 410), part(410, 600), {}}, 1},
		"overlapping in part":            {[]*scanner{part(0, 401), part(199, 600)}, 1},
		"keys, behind one with values":   {[]*scanner{{}, {keysOnly: everything}}, 1},
		"keys, ahead of one with values": {[]*scanner{{keysOnly: everything}, {}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, evenStore(1, 30, 10), func(f *fixture) {
				if passes := f.scan(c.scanners...); passes > c.passes+0.1 {
					t.Errorf("they read it %.2f times, and want %.2f", passes, c.passes)
				}
			})
		})
	}
}

func part(from, to int) *scanner { return &scanner{ranges: keys.Set{keyRange(from, to)}} }

func TestNoCompanyHoldsASnapshotBack(t *testing.T) {
	for name, other := range map[string]scanner{
		"slow":       {pause: 700 * time.Millisecond},
		"paused":     {pause: time.Minute, quitsAfter: 2},
		"crashed":    {quitsAfter: 20},
		"far behind": {lag: time.Hour},
		"late":       {after: passTime / 2},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, evenStore(1, 30, 8<<10), func(f *fixture) {
				f.Gate = newGate(4 << 20)
				first := new(scanner)
				if f.scan(first, new(other), new(other)); first.endedAt > passTime*5/4 {
					t.Errorf("the first took %s", first.endedAt)
				}
				if !slices.Equal(first.sharedWith, []string{"1", "2"}) || f.SharedPages() == 0 || f.SharedBytes() < f.SharedPages()*4<<10 {
					t.Errorf("it shared with %v, in all %d pages of %d bytes", first.sharedWith, f.SharedPages(), f.SharedBytes())
				}
			})
		})
	}
}

// If it began with the half that it has missed, the first would stand still for half a pass.
func TestAnUrgentLatecomerJoinsAScanAndGoesRound(t *testing.T) {
	for name, ranges := range map[string][]keys.Range{"in one leg": {keys.Everything}, "in two legs": {keyRange(0, 200), keyRange(200, keyCount)}} {
		t.Run(name, func(t *testing.T) {
			run(t, evenStore(1, 150, 10), func(f *fixture) {
				scanners := []*scanner{{}}
				for _, r := range ranges {
					scanners = append(scanners, &scanner{ranges: keys.Set{r}, after: passTime / 2, priority: queue.High, rank: 100})
				}
				if passes := f.scan(scanners...); scanners[0].endedAt > passTime*5/4 || passes > 1.6 {
					t.Errorf("the first took %s, and all read %.2f passes", scanners[0].endedAt, passes)
				}
			})
		})
	}
}

func TestASlowReceiverOfSharedPagesKeepsToItsShareOfMemory(t *testing.T) {
	const memory = 4 << 20
	run(t, evenStore(1, keyCount, 30<<10), func(f *fixture) {
		f.Gate = newGate(memory)
		var peak atomic.Int64
		for i := range 100 {
			defer time.AfterFunc(time.Duration(i)*pageTime, func() { peak.Store(max(peak.Load(), f.Gate.Used().Memory)) }).Stop()
		}
		if passes := f.scan(new(scanner), &scanner{pause: pageTime / 3}); passes > 1.8 || peak.Load() > memory {
			t.Errorf("they read %.2f passes, and held %d bytes", passes, peak.Load())
		}
	})
}

func TestOthersPagesMakeNoMoreHolesInARaggedPosition(t *testing.T) {
	for holes, shares := range map[int64]bool{0: true, holesPerTask * minTasks: false} {
		run(t, evenStore(1, 30, 10), func(f *fixture) {
			ragged, island := &scanner{holes: holes, rank: 10, quitsAfter: 30}, part(402, 418)
			island.after, island.exactTS = pageTime/2, snapshotTS
			if f.scan(ragged, island); f.SharedPages() > 0 != shares {
				t.Errorf("with %d holes it took %d pages", holes, f.SharedPages())
			}
		})
	}
}

func TestSnapshotsKeepUpWithAnUrgentOnesPages(t *testing.T) {
	run(t, evenStore(1, 30, 8<<10), func(f *fixture) {
		f.Gate = newGate(2 << 20)
		if passes := f.scan(&scanner{priority: queue.High}, &scanner{pause: pageTime / 10}, &scanner{pause: pageTime / 10}); passes > 1.15 {
			t.Errorf("they read %.2f passes", passes)
		}
	})
}

func TestSharedScansGiveEachItsOwnRowsDespiteTrouble(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			store := evenStore(seed, []int{1, 7, 150}[seed%3], 2<<10)
			store.troubleEvery = 60
			sometimes := func(most time.Duration) time.Duration {
				return time.Duration(store.roll(2) * store.roll(int(most)))
			}
			someKeys := func() keys.Set {
				from := store.roll(keyCount / 2)
				return []keys.Set{nil, scattered, {keyRange(from, from+1+store.roll(keyCount/2))}}[store.roll(3)]
			}
			scanners := []*scanner{{}, {}}
			for range 6 {
				scanners = append(scanners, &scanner{
					ranges: someKeys(), keysOnly: someKeys(), held: someKeys(), exactTS: uint64(store.roll(3) / 2 * (snapshotTS + 500)), priority: []queue.Priority{queue.High, queue.Low}[store.roll(2)],
					after: sometimes(passTime), lag: sometimes(passTime), pause: sometimes(2 * time.Second), quitsAfter: store.roll(4) / 3 * store.roll(50), forgetful: store.roll(3) == 0,
				})
			}
			run(t, store, func(f *fixture) {
				if seed%2 == 0 {
					f.Gate = newGate(256 << 10)
				}
				if f.scan(scanners...); f.SharedPages() == 0 || len(f.scans.all)+len(f.scans.reading) > 0 {
					t.Errorf("%d pages were shared, and %v and %v are left", f.SharedPages(), f.scans.all, f.scans.reading)
				}
			})
		})
	}
}

func TestARollingSnapshotLeavesAnotherWhoseVersionsAreCollected(t *testing.T) {
	store := evenStore(1, 30, 10)
	run(t, store, func(f *fixture) {
		time.AfterFunc(passTime/4, func() { store.locked(func() { store.safepoint = snapshotTS + 1 }) })
		first := new(scanner)
		if f.scan(first, &scanner{lag: 10 * passTime}); first.endedAt > 2*passTime {
			t.Errorf("the first took %s", first.endedAt)
		}
	})
}

// With an equal share it could fill two of the six slots.
func TestTheFirstSnapshotOfALaneHasMemoryForItsSlots(t *testing.T) {
	run(t, evenStore(1, 30, 8<<10), func(f *fixture) {
		f.Gate = newGate(1 << 20)
		var scanners []*scanner
		for i := range uint64(8) {
			scanners = append(scanners, &scanner{exactTS: snapshotTS + i})
		}
		if f.scan(scanners...); scanners[0].endedAt > 2*passTime {
			t.Errorf("the first took %s", scanners[0].endedAt)
		}
	})
}

func TestSharedPagesThatWaitToBeSentAreNoQueuedShards(t *testing.T) {
	const shards = 3
	run(t, evenStore(1, shards, 10), func(f *fixture) {
		f.Store = &pagedStore{fakeStore: f.store}
		var jobs [2]*Job
		for i := range jobs {
			source := &Snapshot{Name: strconv.Itoa(i), TS: func() uint64 { return snapshotTS }}
			job, stop := f.start(order{Request: Request{Ranges: keys.Set{keys.Everything}, Source: source, Rank: uint64(2*i + 2)}})
			defer stop()
			jobs[i] = job
		}
		go func() {
			for page := range pagesOf(jobs[0]) {
				page.Recycle()
			}
		}()
		slow, most, shared := jobs[1], 0, false
		for page := range pagesOf(slow) {
			page.Recycle()
			time.Sleep(pageTime / 2)
			progress := slow.Progress()
			most, shared = max(most, progress.Queued+progress.Reading), shared || len(slow.SharedWith()) > 0
		}
		if !shared || most > shards {
			t.Errorf("%d of %d shards were queued or being read; shared: %t", most, shards, shared)
		}
	})
}
