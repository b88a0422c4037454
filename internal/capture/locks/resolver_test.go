package locks

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const shards, slotsPerNode = 100, 4

// lockedStore has one transaction's lock in every shard.
type lockedStore struct {
	alive, scanTakes time.Duration
	// refusals is how many scans fail before any succeeds.
	refusals int
	// peer is the id that every shard's peer has by now. The feed knows it as 0.
	peer uint64

	mu                    sync.Mutex
	scans, scanning, peak int
	cleared               map[uint64]bool
}

func (s *lockedStore) ScanLocks(ctx context.Context, route tikv.Route, _ uint64) ([]*tikv.Lock, keys.Range, error) {
	s.mu.Lock()
	s.scans, s.scanning, s.peak = s.scans+1, s.scanning+1, max(s.peak, s.scanning+1)
	s.mu.Unlock()
	select {
	case <-time.After(s.scanTakes):
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scanning--
	if ctx.Err() != nil {
		return nil, keys.Range{}, ctx.Err()
	}
	if s.scans <= s.refusals {
		return nil, keys.Range{}, &tikv.ShardError{Reason: tikv.NotLeader}
	}
	if route.Peer != s.peer {
		return nil, keys.Range{}, &tikv.ShardError{Reason: tikv.PeerMismatch}
	}
	return []*tikv.Lock{{Key: []byte(route.Range.Start), TxnSize: route.Shard}}, keys.Range{}, nil
}

func (s *lockedStore) Lookup(_ context.Context, set keys.Set, _ int) ([]tikv.Route, keys.Set, error) {
	route := routeOf(uint64(set[0].Start[0]))
	route.Peer = s.peer
	return []tikv.Route{route}, nil, nil
}

func routeOf(shard uint64) tikv.Route {
	return tikv.Route{Range: keys.Range{Start: string(rune(shard)), End: string(rune(shard + 1))}, Shard: shard, Node: 1}
}

func (s *lockedStore) ClearLocks(_ context.Context, locks []*tikv.Lock, _ uint64) (time.Duration, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.alive == 0 {
		s.cleared[locks[0].TxnSize] = true
	}
	return s.alive, nil
}

func (s *lockedStore) PushLocks(_ context.Context, locks []*tikv.Lock, _ uint64) ([]*tikv.Lock, error) {
	if s.alive > 0 {
		return nil, nil
	}
	return locks, nil
}

func (s *lockedStore) startResolver(t *testing.T) *Resolver {
	quiet := slog.New(slog.DiscardHandler)
	broker := slots.New(slots.Config{Self: "self", Cap: slotsPerNode, Logger: quiet})
	broker.SetMembers([]string{"self"})
	resolver := NewResolver(Config{Store: s, Slots: broker, Logger: quiet})
	go func() { _ = broker.Run(t.Context()) }()
	go resolver.Run(t.Context())
	return resolver
}

// report does as a feed would, twice a second for a minute, for the shards that are still locked.
func (s *lockedStore) report(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s.cleared = make(map[uint64]bool)
		resolver := s.startResolver(t)
		for range 120 {
			s.mu.Lock()
			for shard := range uint64(shards) {
				if !s.cleared[shard] {
					resolver.Report(routeOf(shard), 100)
				}
			}
			s.mu.Unlock()
			time.Sleep(time.Second / 2)
		}
	})
}

func TestLiveTransactionIsAskedAfterInOneShardOnceALifetime(t *testing.T) {
	store := &lockedStore{alive: 20 * time.Second, scanTakes: time.Millisecond}
	store.report(t)
	if store.scans < 10 || store.scans > int(time.Minute/Lifetime) {
		t.Errorf("%d scans in a minute", store.scans)
	}
}

func TestDeadTransactionIsClearedWithinTheScanCap(t *testing.T) {
	for _, scanTakes := range []time.Duration{time.Millisecond, 2 * Timeout.First} {
		store := &lockedStore{scanTakes: scanTakes}
		store.report(t)
		if len(store.cleared) != shards || store.peak > slotsPerNode+1 { // with one in the puller's window
			t.Errorf("with scans of %v, %d shards were cleared, and up to %d scanned at once", scanTakes, len(store.cleared), store.peak)
		}
	}
}

func TestRefusedScanIsTriedAgain(t *testing.T) {
	store := &lockedStore{scanTakes: time.Millisecond, refusals: 5}
	store.report(t)
	if len(store.cleared) != shards || store.scans > 2*shards {
		t.Errorf("%d shards were cleared in %d scans", len(store.cleared), store.scans)
	}
}

func TestLocksAreClearedThoughTheFeedsRouteNamesAFormerPeer(t *testing.T) {
	store := &lockedStore{scanTakes: time.Millisecond, peer: 7}
	store.report(t)
	if len(store.cleared) != shards {
		t.Errorf("%d shards were cleared in %d scans", len(store.cleared), store.scans)
	}
}

func TestAShardIsPushedOnlyIfItsLocksAreFoundAndYield(t *testing.T) {
	shard := routeOf(1).Range
	locked := keys.Range{Start: shard.Start, End: keys.Next(shard.Start)}
	for store, want := range map[*lockedStore]keys.Set{{alive: time.Minute}: nil, {}: {locked}, {alive: time.Minute, refusals: 1}: {shard}} {
		synctest.Test(t, func(t *testing.T) {
			if got := store.startResolver(t).Push(t.Context(), routeOf(1), 100); !slices.Equal(got, want) {
				t.Errorf("alive for %v, with %d refusals: %v is held", store.alive, store.refusals, got)
			}
		})
	}
}
