package tikv

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/pd/client/clients/router"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// The peers of an idle shard hibernate, and can take many minutes to miss a dead leader. A request to a follower, which it refuses,
// makes it look. Whatever waits for a shard keeps looking its route up, so look-ups say which shards to wake.

const (
	wakeInterval = time.Second
	// wakeAgainAfter is about what an election takes.
	wakeAgainAfter = 10 * time.Second
	// One round wakes at most maxSleepers shards, with wakesAtOnce calls at a time. The rest are looked up again.
	maxSleepers, wakesAtOnce = 8192, 32
)

// sleepers is the shards that may have lost their leaders.
type sleepers struct {
	mu sync.Mutex
	// doubted is the nodes that have failed, and not been heard since.
	doubted map[uint64]bool
	shards  map[uint64]*router.Region
	wokenAt map[uint64]time.Time
}

func (s *sleepers) lock() {
	if s.mu.Lock(); s.doubted == nil {
		s.doubted, s.shards, s.wokenAt = map[uint64]bool{}, map[uint64]*router.Region{}, map[uint64]time.Time{}
	}
}

func (s *sleepers) doubt(node uint64, doubted bool) {
	s.lock()
	defer s.mu.Unlock()
	if delete(s.doubted, node); doubted {
		s.doubted[node] = true
	}
}

// note takes the answer to a look-up.
func (s *sleepers) note(regions []*router.Region) {
	s.lock()
	defer s.mu.Unlock()
	for _, region := range regions {
		id, leader := region.Meta.GetId(), region.Leader.GetStoreId()
		if (leader == 0 || s.doubted[leader]) && len(s.shards) < maxSleepers && s.wokenAt[id].IsZero() {
			s.shards[id], s.wokenAt[id] = region, time.Now()
		}
	}
}

func (s *sleepers) doubts(node uint64) bool {
	s.lock()
	defer s.mu.Unlock()
	return s.doubted[node]
}

// take returns a round's shards, and the nodes that may be away.
func (s *sleepers) take() (shards map[uint64]*router.Region, doubted []uint64) {
	s.lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.wokenAt, func(_ uint64, at time.Time) bool { return time.Since(at) > wakeAgainAfter })
	shards, s.shards = s.shards, map[uint64]*router.Region{}
	return shards, slices.Collect(maps.Keys(s.doubted))
}

func (s *Store) keepWaking(ctx context.Context) {
	for wait.Sleep(ctx, wakeInterval) {
		shards, doubted := s.sleepers.take()
		if len(shards) == 0 {
			continue
		}
		s.endDoubts(ctx, doubted)
		var calls errgroup.Group
		calls.SetLimit(wakesAtOnce)
		for _, region := range shards {
			if leader := region.Leader.GetStoreId(); leader == 0 || s.sleepers.doubts(leader) {
				calls.Go(func() error { s.wake(ctx, region.Meta); return nil })
			}
		}
		_ = calls.Wait()
	}
}

// endDoubts clears the nodes that answer.
func (s *Store) endDoubts(ctx context.Context, doubted []uint64) {
	ctx, cancel := context.WithTimeout(ctx, wakeInterval)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range doubted {
		asking.Go(func() {
			if conn, err := s.readConn(ctx, node); err == nil && s.greet(ctx, conn) == nil {
				s.sleepers.doubt(node, false)
			}
		})
	}
	asking.Wait()
}

func (s *Store) wake(ctx context.Context, region *metapb.Region) {
	for _, peer := range region.Peers {
		if peer.Role == metapb.PeerRole_Learner || s.sleepers.doubts(peer.StoreId) {
			continue
		}
		route := newRoute(region, peer)
		limited, cancel := context.WithTimeout(ctx, wakeInterval)
		if _, err := s.get(limited, route, route.Range.Start); err != nil {
			s.sleepers.doubt(peer.StoreId, true)
		}
		cancel()
	}
}
