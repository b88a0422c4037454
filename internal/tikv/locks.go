package tikv

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	pd "github.com/tikv/pd/client"
)

const (
	locksPerScan     = 4096
	resolveBackoffMS = 5000
)

// Bypass lists transactions whose locks need not stop a snapshot read.
type Bypass struct {
	later     []uint64 // rolled back, or certain to commit after the snapshot
	committed []uint64 // committed before it
}

// ResolveForRead settles the locks that a read as of ts met. If blocked, a
// transaction that may still commit below ts is open, and the read must wait.
func (s *Store) ResolveForRead(ctx context.Context, ts uint64, locks []*kvrpcpb.LockInfo, known Bypass) (_ Bypass, blocked bool, _ error) {
	kv, err := s.transactional()
	if err != nil {
		return known, false, err
	}
	met := newLocks(locks)
	resolver, err := resolverFor(ctx, kv, met)
	if err != nil {
		return known, false, err
	}
	waitMS, later, committed, err := resolver.ResolveLocksForRead(tikv.NewBackoffer(ctx, resolveBackoffMS), ts, met, false)
	if err != nil {
		return known, false, fmt.Errorf("resolving locks: %w", err)
	}
	return Bypass{later: union(known.later, later), committed: union(known.committed, committed)}, waitMS > 0, nil
}

// ResolveLocks clears the shard's locks at or below ts whose transactions have
// ended or expired. The feed never does, and until then they hold its resolved
// timestamp. It stops at a transaction that is alive, and says for how long at least.
// An older one does not speak for the transaction that began at ts, if that has locks here.
func (s *Store) ResolveLocks(ctx context.Context, route Route, ts uint64) (alive time.Duration, _ error) {
	kv, err := s.transactional()
	if err != nil {
		return 0, err
	}
	conn, err := s.readConn(ctx, route.Node)
	if err != nil {
		return 0, err
	}
	request := &kvrpcpb.ScanLockRequest{
		Context: route.context(), MaxVersion: ts, Limit: locksPerScan,
		StartKey: []byte(route.Range.Start), EndKey: route.Range.EndBytes(),
	}
	for {
		response, err := tikvpb.NewTikvClient(conn).KvScanLock(ctx, request)
		if err != nil {
			return 0, err
		}
		if response.RegionError != nil {
			return 0, regionError(response.RegionError)
		}
		// Only puts and deletes hold a feed. A caller timestamp of 0 leaves live transactions undisturbed.
		holding := slices.DeleteFunc(newLocks(response.Locks), func(l *txnlock.Lock) bool {
			return l.LockType != kvrpcpb.Op_Put && l.LockType != kvrpcpb.Op_Del
		})
		resolver, err := resolverFor(ctx, kv, holding)
		if err != nil {
			return 0, err
		}
		aliveMS, err := resolver.ResolveLocks(tikv.NewBackoffer(ctx, resolveBackoffMS), 0, holding)
		own := slices.DeleteFunc(slices.Clone(holding), func(l *txnlock.Lock) bool { return l.TxnID != ts })
		if err == nil && aliveMS > 0 && 0 < len(own) && len(own) < len(holding) {
			aliveMS, err = resolver.ResolveLocks(tikv.NewBackoffer(ctx, resolveBackoffMS), 0, own)
		}
		if err != nil || aliveMS > 0 || len(response.Locks) < locksPerScan {
			return time.Duration(aliveMS) * time.Millisecond, err
		}
		request.StartKey = append(response.Locks[locksPerScan-1].Key, 0)
	}
}

// transactional returns the official client, whose lock resolver is all that is used. It is made at the first lock.
func (s *Store) transactional() (*tikv.KVStore, error) {
	s.locks.Lock()
	defer s.locks.Unlock()
	if s.locks.client == nil {
		// Its defaults suit a busy SQL server: four connections and thirty goroutines a node.
		config.UpdateGlobal(func(c *config.Config) { c.TiKVClient.GrpcConnectionCount, c.TiKVClient.MaxBatchSize = 1, 0 })
		// Without the codec it caches the boundaries in a node's errors still encoded,
		// and then resolves a lock near one in the wrong shard, which succeeds.
		placement := tikv.NewCodecPDClient(tikv.ModeTxn, borrowedPD{s.pd})
		nodes := tikv.NewRPCClient(tikv.WithSecurity(s.config.TLS.security()), tikv.WithCodec(placement.GetCodec()))
		client, err := tikv.NewKVStore("fairfeed", placement, tikv.NewMockSafePointKV(), nodes)
		if err != nil {
			return nil, fmt.Errorf("starting the lock resolver: %w", err)
		}
		s.locks.client = client
	}
	return s.locks.client, nil
}

// borrowedPD is a placement client that its user does not close.
type borrowedPD struct{ pd.Client }

func (borrowedPD) Close() {}

// resolverFor first brings the client up to date. A lock is often left because a node froze, and
// the client would wait ten seconds for that node before looking for its keys elsewhere.
func resolverFor(ctx context.Context, kv *tikv.KVStore, locks []*txnlock.Lock) (*txnlock.LockResolver, error) {
	cache := kv.GetRegionCache()
	for _, l := range locks {
		for _, key := range [][]byte{l.Primary, l.Key} {
			if location := cache.TryLocateKey(key); location != nil {
				cache.InvalidateCachedRegion(location.Region)
			}
		}
	}
	// It judges expiry by the last timestamp that it saw, and by itself asks only every two seconds.
	if _, err := kv.GetOracle().GetTimestamp(ctx, &oracle.Option{TxnScope: oracle.GlobalTxnScope}); err != nil {
		return nil, fmt.Errorf("asking the placement server for a timestamp: %w", err)
	}
	return kv.GetLockResolver(), nil
}

func newLocks(infos []*kvrpcpb.LockInfo) []*txnlock.Lock {
	locks := make([]*txnlock.Lock, len(infos))
	for i, info := range infos {
		locks[i] = txnlock.NewLock(info)
	}
	return locks
}

func union(a, b []uint64) []uint64 {
	both := slices.Concat(a, b)
	slices.Sort(both)
	return slices.Compact(both)
}
