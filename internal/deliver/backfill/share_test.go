package backfill

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestJobsShareTheirReadsOfHistory(t *testing.T) {
	const shards, jobs = 200, 8
	store := newFakeStore(1, shards)
	run(t, store, func(f *fixture) {
		var readers sync.WaitGroup
		for range jobs {
			readers.Go(func() { f.read(history(keys.Everything)) })
		}
		readers.Wait()
	})
	if store.historyReads > 2*shards {
		t.Errorf("%d jobs read %d shards %d times", jobs, shards, store.historyReads)
	}
}

func TestReadersThatMeetAGapTogetherReadItsShardOnce(t *testing.T) {
	store := newFakeStore(1, 1)
	run(t, store, func(f *fixture) {
		var readers sync.WaitGroup
		for range 6 {
			readers.Go(func() { f.read(history(keys.Everything)) })
			time.Sleep(10 * time.Millisecond)
		}
		readers.Wait()
	})
	if store.historyReads != 1 {
		t.Errorf("it was read %d times", store.historyReads)
	}
}

// The jobs differ in keys, timestamps and previous values, some keys take many pages, some rows are larger than one, and one job gives up.
func TestSharedReadsGiveEachJobItsOwn(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			store := newFakeStore(seed, 30)
			store.troubleEvery = 15
			store.valueBytes = func(k int) int { return map[bool]int{true: minPageBytes, false: 1000}[k%20 == 1] }
			store.versions = func(k int) int { return k%8 + 600*(k%100/99) }
			run(t, store, func(f *fixture) {
				if seed%2 == 0 {
					f.Gate, f.Disk = newGate(2<<20), scratch.Open(f.dir, 300<<10)
				}
				_, stop := f.start(history(keys.Everything))
				var readers sync.WaitGroup
				for i, ranges := range []keys.Set{{keys.Everything}, scattered, {keys.Everything}, {keyRange(90, 310)}, scattered} {
					request := order{
						Request: Request{Ranges: ranges}, TS: snapshotTS + 4 + 150*uint64(i),
						history: &History{From: snapshotTS + uint64(store.roll(4)), Previous: change.Previous(i % 3)},
					}
					readers.Go(func() { f.read(request) })
				}
				time.Sleep(time.Duration(store.roll(200)) * time.Millisecond)
				stop()
				readers.Wait()
			})
		})
	}
}

// Each job begins at another key, and has memory for a small part of the large rows that they all want.
func TestJobsShareOneCopyOfALargeRow(t *testing.T) {
	const jobs, largeKey = 8, 23
	store := newFakeStore(1, 2)
	store.valueBytes = func(k int) int { return map[bool]int{true: 5 << 20, false: 10}[k == largeKey] }
	store.versions = func(int) int { return 2 }
	run(t, store, func(f *fixture) {
		f.Gate = newGate(8 << 20)
		var taken [2]*slots.Ticket // all of the node's slots, until every job waits
		for i := range taken {
			taken[i], _ = f.Slots.Acquire(f.t.Context(), slots.Task{Node: 1, Class: queue.Page})
		}
		var started []*Job
		for i := range jobs {
			job, stop := f.start(history(keyRange(i, largeKey+1)))
			defer stop()
			started = append(started, job)
			time.Sleep(time.Millisecond)
		}
		taken[0].Release()
		defer taken[1].Release()

		copies := make(map[*byte]int)
		for _, job := range started {
			for page := range pagesOf(job) {
				if len(page.Changes) > 5<<20 {
					copies[&page.Changes[0]]++
				}
			}
		}
		if counts := slices.Collect(maps.Values(copies)); !slices.Equal(counts, []int{jobs, jobs}) || store.historyReads != 1 {
			t.Errorf("after %d reads, the copies of its two versions went to %v jobs", store.historyReads, counts)
		}
	})
}

func TestWhichReadsAreTakenAlong(t *testing.T) {
	for name, c := range map[string]struct {
		shard    keys.Range
		start    string
		from     uint64
		previous change.Previous
		taken    bool
	}{
		"a like one":                   {shard: keys.Range{End: "q"}, start: "b", from: 985, taken: true},
		"one that begins further on":   {shard: keys.Range{End: "q"}, start: "c", from: 990, taken: true},
		"but not in a fragile shard":   {shard: keys.Everything, start: "c", from: 990},
		"nor one that begins before":   {shard: keys.Range{End: "q"}, start: "a", from: 990},
		"nor a far longer one":         {shard: keys.Range{End: "q"}, start: "b", from: 1},
		"but one with previous values": {shard: keys.Range{End: "q"}, start: "b", from: 990, previous: change.AllPrevious, taken: true},
	} {
		reader := func(start string, from uint64, previous change.Previous) *historyReader {
			t := &task{span: keys.Range{Start: start, End: "q"}, route: tikv.Route{Range: c.shard}, history: historyState{newest: 1000}}
			return &historyReader{read: &read{oldest: from, task: t}, source: &History{Previous: previous}, run: new(historyRun)}
		}
		var shared sharedReads
		shared.add(reader(c.start, c.from, c.previous))
		if taken := len(shared.takeAlong(reader("b", 990, change.NoPrevious))) > 0; taken != c.taken {
			t.Errorf("%s: taken is %t", name, taken)
		}
	}
}
