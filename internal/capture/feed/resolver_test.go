package feed

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// lockedStore has a lock in every shard, which takes a while to find.
type lockedStore struct {
	Store
	alive   time.Duration
	refusal error

	mu             sync.Mutex
	asked          []uint64
	scanning, peak int
}

func (s *lockedStore) ScanLocks(_ context.Context, route tikv.Route, _ uint64) ([]*tikv.Lock, keys.Range, error) {
	s.mu.Lock()
	s.asked, s.scanning, s.peak = append(s.asked, route.Shard), s.scanning+1, max(s.peak, s.scanning+1)
	s.mu.Unlock()
	time.Sleep(time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scanning--; s.refusal != nil {
		return nil, keys.Range{}, s.refusal
	}
	return []*tikv.Lock{{}}, keys.Range{}, nil
}

func (s *lockedStore) ClearLocks(context.Context, []*tikv.Lock, uint64) (time.Duration, error) {
	return s.alive, nil
}

func TestOneShardSpeaksForATransactionUntilItIsDead(t *testing.T) {
	routes := slices.Repeat([]tikv.Route{left}, 100)
	for name, test := range map[string]struct {
		store *lockedStore
		asks  int
	}{
		"alive":   {&lockedStore{alive: time.Second}, 1},
		"refused": {&lockedStore{refusal: &tikv.ShardError{Reason: tikv.NotLeader}}, 1},
		"dead":    {&lockedStore{}, len(routes)},
	} {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.store = test.store
			alive, err := r.resolveTransaction(r.t.Context(), 100, routes, time.Minute)
			if alive != test.store.alive || (err == nil) != (test.store.refusal == nil) || len(test.store.asked) != test.asks {
				t.Errorf("%s: asked %d shards; alive for %v, error %v", name, len(test.store.asked), alive, err)
			}
			if test.store.peak > slotsPerNode+1 { // with the puller's spare
				t.Errorf("%s: %d scans for locks ran at once", name, test.store.peak)
			}
		})
	}
}
