package backfill

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// runShort reads a history whose one result fills all memory, while other work keeps asking for some.
func runShort(t *testing.T, receive func(*Job)) (reads int, othersServed bool) {
	const largeKey = 5
	store := newFakeStore(1, 2)
	store.valueBytes = func(k int) int { return map[bool]int{true: 5 << 20, false: minPageBytes}[k == largeKey] }
	store.versions = func(k int) int { return map[bool]int{true: 2, false: 1}[k == largeKey] }
	run(t, store, func(f *fixture) {
		f.Gate = newGate(8 << 20)
		request := history(keyRange(0, largeKey+1))
		request.history.Ahead = nil
		job, stop := f.start(request)
		defer stop()
		<-job.Pages()

		ctx, cancel := context.WithCancel(f.t.Context())
		var others sync.WaitGroup
		others.Go(func() {
			for f.Gate.Wait(ctx, headroom.Request{Cost: queue.Cost{Memory: 1}}) == nil {
				f.Gate.Settle(queue.Cost{Memory: -1})
				othersServed = true
				if !wait.Sleep(ctx, time.Second) {
					return
				}
			}
		})
		receive(job)
		cancel()
		others.Wait()
	})
	return store.historyReads, othersServed
}

func TestAReceiverThatKeepsTakingPagesLosesNone(t *testing.T) {
	reads, _ := runShort(t, func(job *Job) {
		for open := true; open; _, open = <-job.Pages() {
			time.Sleep(stalledAfter / 2)
			job.Done()
		}
	})
	if reads != 1 {
		t.Errorf("its shard was read %d times", reads)
	}
}

func TestAStalledReceiversPagesAreGivenUpAndNotReadAgainMeanwhile(t *testing.T) {
	reads, othersServed := runShort(t, func(*Job) { time.Sleep(time.Minute) })
	if reads != 1 || !othersServed {
		t.Errorf("its shard was read %d times, and other work was served: %t", reads, othersServed)
	}
}

// A leg keeps its last job for its status, also while its consumer stands still.
func TestAJobThatHasEndedKeepsNoPageAlive(t *testing.T) {
	run(t, newWideStore(minPageBytes), func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		page := weak.Make(&(<-job.Pages())[0].Changes[0])
		stop()
		runtime.GC()
		if page.Value() != nil {
			t.Error("the batch is still in memory")
		}
		runtime.KeepAlive(job)
	})
}
