package feed

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// quietStore refuses some catch-ups, and then brings nothing to each for a time.
type quietStore struct {
	Store
	refusals int
	quietFor []time.Duration
}

func (s *quietStore) History(ctx context.Context, _ tikv.HistoryRequest, _ func(*tikv.Row) bool) error {
	if s.refusals > 0 {
		s.refusals--
		return &tikv.ShardError{Reason: tikv.ShardNotFound}
	}
	if len(s.quietFor) == 0 {
		return nil
	}
	quiet := s.quietFor[0]
	s.quietFor = s.quietFor[1:]
	select {
	case <-time.After(quiet):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func TestOnlyStallsLengthenAPollsPatience(t *testing.T) {
	const lost, slow = time.Hour, 100 * time.Second
	for name, test := range map[string]struct {
		store  quietStore
		within time.Duration
	}{
		"lost after refusals": {quietStore{refusals: 3, quietFor: []time.Duration{lost}}, 20 * time.Second},
		"slow every time":     {quietStore{quietFor: []time.Duration{slow, slow, lost}}, slow + 20*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withPolls(t, plentyOfMemory, set("r", "s"), &polledStore{lockTS: never}, func(r *rig) {
				test.store.Store, r.store = r.store, &test.store
				began := r.Now()
				for waited := time.Duration(0); r.Resolved(set("r", "s")) <= began; waited += time.Second {
					if waited > test.within {
						t.Fatalf("after %s the shard waits for %s", waited, r.Slowest(set("r", "s"), 1)[0].WaitingFor)
					}
					r.pass(time.Second)
					r.routerTurn(tikv.MaxLookup)
				}
			})
		})
	}
}

// slowLocks takes most of a first try's time for each page of locks.
type slowLocks struct{ Store }

func (s slowLocks) page(ctx context.Context) error {
	wait.Sleep(ctx, locks.Timeout.First*3/4)
	return ctx.Err()
}

func (s slowLocks) Resolve(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error) {
	for range 2 {
		if err := s.page(ctx); err != nil {
			return 0, err
		}
		heard()
	}
	return s.Store.Resolve(ctx, route, floor, ts, heard)
}

func (s slowLocks) ScanLocks(ctx context.Context, route tikv.Route, ts uint64) ([]*tikv.Lock, keys.Range, error) {
	if err := s.page(ctx); err != nil {
		return nil, keys.Range{}, err
	}
	return s.Store.ScanLocks(ctx, route, ts)
}

func TestUnfedKeysGoOnArrivingBesideLocksThatAreSlowToScan(t *testing.T) {
	store := &polledStore{lockTS: 100}
	withPolls(t, plentyOfMemory, set("r", "s"), store, func(r *rig) {
		r.settle()
		r.store, store.rows = slowLocks{r.store}, []tikv.Row{committed("r1", "1", r.Now()+1)}
		for range 60 {
			r.reroute()
		}
		r.pass(time.Minute)
		r.wantLogged(fmt.Sprint("PUT r1=1@", store.rows[0].CommitTS))
	})
}
