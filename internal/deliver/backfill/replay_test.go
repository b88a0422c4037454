package backfill

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// ploddingHistory also takes its time over each catch-up.
type ploddingHistory struct {
	ploddingStore
	catchUpTime time.Duration
}

func (s ploddingHistory) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	time.Sleep(s.catchUpTime)
	return s.fakeStore.History(ctx, r, visit)
}

// The store has two slots, and an urgent snapshot has 50 minutes of work for them.
func TestAReplayBehindASnapshotEndsInTenMinutesOrIsCalledPaced(t *testing.T) {
	for catchUpTime, inTime := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false} {
		store := newFakeStore(1, keyCount)
		for i := range store.routes {
			store.routes[i].Node = 1
		}
		run(t, store, func(f *fixture) {
			f.Store = ploddingHistory{ploddingStore{store, 20 * time.Second}, catchUpTime}
			urgent, stopUrgent := f.start(order{Request: Request{Ranges: keys.Set{keyRange(0, 300)}, Lane: queue.Lane{Priority: queue.High}}, TS: snapshotTS})
			defer stopUrgent()
			go drain(urgent, forever)
			time.Sleep(time.Second)
			replay, stop := f.start(history(keyRange(300, 500)))
			defer stop()
			count := func(keys.Set) uint64 { return 200 }
			if drain(replay, 3*time.Minute); replay.Progress().ShardsDone > 10 || replay.Pacing(count) != "" {
				t.Fatalf("it has gone ahead of its turn, to %+v: %q", replay.Progress(), replay.Pacing(count))
			}
			drain(replay, queue.MaxWait-3*time.Minute)
			if done, pacing := replay.Progress().ShardsDone, replay.Pacing(count); inTime != (done == 200) || !inTime && !strings.Contains(pacing, "paced") {
				t.Errorf("with catch-ups of %v, it has read %d shards, and says %q", catchUpTime, done, pacing)
			}
			if !inTime && replay.Aged() {
				t.Error("it still passes the snapshot, though it is paced")
			}
		})
	}
}
