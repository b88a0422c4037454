package backfill

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// drain reads job for a while. It counts the pages, and the signs that slots are idle.
func drain(job *Job, limit time.Duration) (pages, idle int) {
	for timeout := time.After(limit); ; {
		select {
		case <-timeout:
			return pages, idle
		case batch, open := <-job.Pages():
			if !open {
				return pages, idle
			}
			if pages += len(batch); len(batch) == 0 {
				idle++
			}
		}
	}
}

func TestQueuedShardsFollowASilentNodesFailover(t *testing.T) {
	const shards = 60
	store := newFakeStore(1, shards)
	store.frozen = 1
	run(t, store, func(f *fixture) {
		job, stop := f.start(Request{Ranges: keys.Set{keys.Everything}, TS: snapshotTS})
		defer stop()
		before, _ := drain(job, 2*time.Second)
		store.locked(func() {
			for i := range store.routes {
				store.routes[i].Node = max(store.routes[i].Node, 2)
			}
		})
		// Only the reads that the node has swallowed must run out of patience.
		after, _ := drain(job, 2*time.Second)
		if left := shards - before - after; after == 0 || left != f.Slots.Cap() {
			t.Errorf("%d shards were read before the failover and %d after it, which leaves %d", before, after, left)
		}
		if last, _ := drain(job, forever); last != f.Slots.Cap() || job.Err() != nil {
			t.Errorf("the job ended with %d pages and %v", last, job.Err())
		}
	})
}

func TestSnapshotSaysOnceThatItLeavesSlotsIdle(t *testing.T) {
	store := newFakeStore(1, keyCount)
	run(t, store, func(f *fixture) {
		job, stop := f.start(Request{Ranges: keys.Set{keys.Everything}, TS: snapshotTS})
		defer stop()
		if pages, idle := drain(job, 200*time.Millisecond); pages == 0 || idle > 0 {
			t.Errorf("while every node had work, it sent %d pages and %d signs", pages, idle)
		}
		store.locked(func() { store.frozen = 1 })
		if _, idle := drain(job, 5*time.Second); idle != 1 || job.Status().NextKey == keys.Infinity {
			t.Errorf("with its window full of one node's shards, it sent %d signs and is at %+v", idle, job.Status())
		}
		store.locked(func() { store.frozen = 0 })
	})
}

func TestSnapshotThatWaitsForItsConsumerCallsForNoOther(t *testing.T) {
	run(t, newFakeStore(1, 30), func(f *fixture) {
		job, stop := f.start(Request{Ranges: keys.Set{keys.Everything}, TS: snapshotTS})
		defer stop()
		time.Sleep(time.Minute)
		if pages, idle := drain(job, forever); pages != 30 || idle > 0 {
			t.Errorf("it sent %d pages and %d signs", pages, idle)
		}
	})
}
