package backfill

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// The store has six slots, and each job 300 pages of a second.
func TestAJobWhosePriorityIsRaisedPassesAnOlderOne(t *testing.T) {
	store := newFakeStore(1, keyCount)
	run(t, store, func(f *fixture) {
		f.Store = ploddingStore{store, time.Second}
		older, stopOlder := f.start(order{Request: Request{Ranges: keys.Set{keyRange(0, 300)}, Rank: 1}, TS: snapshotTS})
		defer stopOlder()
		go drain(older, forever)
		time.Sleep(time.Second)

		var priority atomic.Int32
		request := Request{Ranges: keys.Set{keyRange(300, 600)}, Rank: 2, Priority: func() queue.Priority { return queue.Priority(priority.Load()) }}
		job, stop := f.start(order{Request: request, TS: snapshotTS})
		defer stop()
		if pages := drain(job, 5*time.Second); pages != 0 {
			t.Fatalf("it read %d pages behind an older job", pages)
		}
		priority.Store(int32(queue.High))
		if pages := drain(job, 20*time.Second); pages < 100 {
			t.Errorf("with a high priority it read %d of the store's 120 pages", pages)
		}
	})
}

// The urgent job has 50 minutes of work, and the share that it leaves goes to the older of the other two.
func TestNoTaskWaitsTenMinutesBehindAHigherPriority(t *testing.T) {
	store := newFakeStore(1, keyCount)
	for i := range store.routes {
		store.routes[i].Node = 1
	}
	run(t, store, func(f *fixture) {
		f.Store = ploddingStore{store, 20 * time.Second}
		for _, request := range []Request{
			{Ranges: keys.Set{keyRange(0, 300)}, Lane: queue.Lane{Priority: queue.High}, Rank: 3},
			{Ranges: keys.Set{keyRange(300, 500)}, Lane: queue.Lane{Priority: queue.Low}, Rank: 1},
		} {
			job, stop := f.start(order{Request: request, TS: snapshotTS})
			defer stop()
			go drain(job, forever)
			time.Sleep(time.Second)
		}
		job, stop := f.start(order{Request: Request{Ranges: keys.Set{keyRange(500, 504)}, Lane: queue.Lane{Priority: queue.Low}, Rank: 2}, TS: snapshotTS})
		defer stop()
		if pages := drain(job, 3*time.Minute); pages != 0 {
			t.Fatalf("%d pages went ahead of their turn", pages)
		}
		if pages := drain(job, queue.MaxWait-3*time.Minute); pages != 4 {
			t.Errorf("%d of 4 shards were read in ten minutes", pages)
		}
	})
}

func TestMostOfTheMemoryGoesToTheHighestPriority(t *testing.T) {
	pool := &Pool{Gate: newGate(1200)}
	var jobs []*Job
	for _, priority := range []queue.Priority{queue.High, queue.Normal, queue.Low, queue.Low, queue.Low} {
		job := pool.NewJob(Request{Lane: queue.Lane{Class: queue.Page, Priority: priority}})
		job.count(1)
		jobs = append(jobs, job)
	}
	for i, want := range []int64{600, 100, 50} {
		if got := pool.share(&jobs[i].request); got != want {
			t.Errorf("job %d may hold %d bytes, want %d", i, got, want)
		}
	}
}
