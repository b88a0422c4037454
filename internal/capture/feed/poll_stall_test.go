package feed

import (
	"context"
	"testing"
	"time"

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
				node, began := r.nodes[1], r.Now()
				node.noteCatchUpLocked(10 * time.Millisecond)
				for waited := time.Duration(0); r.Resolved(set("r", "s")) <= began; waited += time.Second {
					if waited > test.within {
						t.Fatalf("after %s the shard waits for %s", waited, r.Slowest(set("r", "s"), 1)[0].WaitingFor)
					}
					r.pass(time.Second)
					node.mu.Lock()
					node.pulse.highTS = r.Now()
					node.mu.Unlock()
					r.routerTurn(tikv.MaxLookup)
				}
			})
		})
	}
}
