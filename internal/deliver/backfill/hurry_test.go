package backfill

import (
	"context"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// ploddingStore takes pageTime over a page of ten rows.
type ploddingStore struct {
	*fakeStore
	pageTime time.Duration
}

func (s ploddingStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	time.Sleep(s.pageTime)
	r.MaxRows = min(r.MaxRows, 10)
	return s.fakeStore.ReadPage(ctx, r)
}

// One node leads all shards but the last, and an earlier job has nine minutes of work there.
func TestShardsThatAJobHasPassedOverStartSoon(t *testing.T) {
	const shards, later = 300, 20
	anHourOff := func(int) (since, due time.Time) { return time.Now(), time.Now().Add(time.Hour) }
	for name, request := range map[string]Request{
		"a later slice of the same snapshot": {Rank: 1, Clock: anHourOff},
		"a younger snapshot":                 {Rank: 2},
	} {
		t.Run(name, func(t *testing.T) {
			store := newFakeStore(1, shards)
			for i := range store.routes {
				store.routes[i].Node = 1
			}
			store.routes[shards-1].Node = 2
			border := store.routes[shards-later].Range.Start
			run(t, store, func(f *fixture) {
				f.Store = ploddingStore{store, 4 * time.Second}
				earlier, stopEarlier := f.start(order{Request: Request{Ranges: keys.Set{{End: border}}, Rank: 1}, TS: snapshotTS})
				defer stopEarlier()
				go drain(earlier, forever)
				time.Sleep(time.Second)

				request.Ranges = keys.Set{{Start: border, End: keys.Infinity}}
				job, stop := f.start(order{Request: request, TS: snapshotTS})
				defer stop()
				if pages := drain(job, hurryInterval-time.Second); pages != 1 || job.Progress().NextKey != keys.Infinity {
					t.Fatalf("with %d pages read, the progress is %+v; want one page, which releases every shard", pages, job.Progress())
				}
				if pages := drain(job, time.Minute); pages != later-1 {
					t.Errorf("%d of the %d shards that were passed over have begun", pages, later-1)
				}
			})
		})
	}
}
