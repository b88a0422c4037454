package tikv

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	pd "github.com/tikv/pd/client"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// recordsPerScan is for locks and commit records, each a few hundred bytes at most.
	recordsPerScan   = 4096
	resolveBackoffMS = 5000
)

// Bypass lists transactions whose locks need not stop a snapshot read.
type Bypass struct {
	// TS is the timestamp of the reads that it holds for.
	TS        uint64
	later     []uint64 // rolled back, or certain to commit after the snapshot
	committed []uint64 // committed before it
}

// ResolveForRead settles the locks that a read as of ts met. If blocked, a
// transaction that may still commit below ts is open, and the read must wait.
func (s *Store) ResolveForRead(ctx context.Context, ts uint64, locks []*kvrpcpb.LockInfo, known Bypass) (_ Bypass, blocked bool, _ error) {
	var met []*txnlock.Lock
	for _, transaction := range byTransaction(locks) {
		met = append(met, transaction[0]) // the read bypasses the rest
	}
	resolver, err := s.resolverFor(ctx, met)
	if err != nil {
		return known, false, err
	}
	waitMS, later, committed, err := resolver.ResolveLocksForRead(tikv.NewBackoffer(ctx, resolveBackoffMS), ts, met, false)
	if err != nil {
		return known, false, fmt.Errorf("resolving locks: %w", keylessError{err})
	}
	return Bypass{TS: ts, later: union(known.later, later), committed: union(known.committed, committed)}, waitMS > 0, nil
}

// PushLocks has the transactions of locks commit above ts, if at all, as a read at ts does. It returns the locks of those that may not.
func (s *Store) PushLocks(ctx context.Context, locks []*Lock, ts uint64) (unpushed []*Lock, _ error) {
	bypass, _, err := s.ResolveForRead(ctx, ts, locks, Bypass{})
	return slices.DeleteFunc(slices.Clone(locks), func(l *Lock) bool {
		_, later := slices.BinarySearch(bypass.later, l.LockVersion)
		return later
	}), err
}

// ScanLocks returns the first locks at or below ts that hold the shard's resolved timestamp, and the
// keys that it did not get to. From then on the shard lets no new write commit at or below ts.
func (s *Store) ScanLocks(ctx context.Context, route Route, ts uint64) (locks []*Lock, rest keys.Range, _ error) {
	span, onlyTiDB := route.Range, s.knownToHaveKeyspaces()
	if onlyTiDB { // No other key can be scanned, or followed.
		served := tidbKeys.Clip(span)
		if len(served) == 0 {
			return nil, rest, nil
		}
		span, rest = served[0], served[1:].Span()
	}
	conn, err := s.readConn(ctx, route.Node)
	if err != nil {
		return nil, rest, err
	}
	response, err := tikvpb.NewTikvClient(conn).KvScanLock(ctx, &kvrpcpb.ScanLockRequest{
		Context: s.header(route), MaxVersion: ts, Limit: recordsPerScan,
		StartKey: []byte(span.Start), EndKey: span.EndBytes(),
	})
	switch {
	case err != nil:
		return nil, rest, err
	case response.RegionError != nil:
		return nil, rest, regionError(response.RegionError)
	case response.Error.GetLocked() != nil:
		return nil, rest, &writeInFlightError{response.Error.Locked.LockVersion}
	case !onlyTiDB && wrongKeyMode.MatchString(response.Error.GetAbort()):
		s.hasKeyspaces.Store(new(true))
		return s.ScanLocks(ctx, route, ts)
	case response.Error != nil:
		return nil, rest, fmt.Errorf("the store refused a scan for locks: %w", keyError(response.Error))
	case countHolders(response.Locks) >= recordsPerScan:
		rest = keys.Range{Start: keys.Next(string(response.Locks[len(response.Locks)-1].Key)), End: route.Range.End}
	}
	return slices.DeleteFunc(response.Locks, func(l *Lock) bool { return l.LockType != kvrpcpb.Op_Put && l.LockType != kvrpcpb.Op_Del }), rest, nil
}

// countHolders counts locks as a scan's limit does. A shared lock has one entry for all of its holders, none of which writes its key.
func countHolders(locks []*Lock) (count int) {
	for _, l := range locks {
		count += max(len(l.SharedLockInfos), 1)
	}
	return count
}

// writeInFlightError means that a one-phase or async commit has its timestamp, and is not on disk yet.
type writeInFlightError struct{ startTS uint64 }

func (e *writeInFlightError) Error() string {
	return fmt.Sprintf("transaction %d is being written", e.startTS)
}

// Resolve does for one shard what a node does for its feeds. It returns a timestamp, from floor up to ts, at or
// below which every commit has been applied and no other can come. It returns floor if it cannot get further.
//
// The placement server must have issued ts. A later two-phase commit then gets a higher timestamp,
// ScanLocks sees to one-phase and async commits, and an open transaction commits above its start.
// It calls heard after each page of locks.
func (s *Store) Resolve(ctx context.Context, route Route, floor, ts uint64, heard func()) (uint64, error) {
	for ts > floor {
		resolved, err := s.lowerToLocks(ctx, route, ts, ts, heard)
		write, inFlight := errors.AsType[*writeInFlightError](err)
		if !inFlight {
			return max(resolved, floor), err
		}
		ts = max(min(ts, write.startTS), 1) - 1
	}
	return floor, nil
}

// ResolveSettled is Resolve for a timestamp that the shard's node has already resolved for one of its feeds.
//
// The node then lets no new write commit at or below ts, so the scan need not tell it of ts, and asks for every lock
// instead. That spares the node: it checks a fresh timestamp with the placement server, and logs a warning about it.
func (s *Store) ResolveSettled(ctx context.Context, route Route, floor, ts uint64, heard func()) (uint64, error) {
	ts, err := s.lowerToLocks(ctx, route, ts, math.MaxUint64, heard)
	if _, inFlight := errors.AsType[*writeInFlightError](err); inFlight {
		return floor, nil
	}
	return max(ts, floor), err
}

// lowerToLocks returns the lower of ts and the start of the oldest lock at or below scanTS, or 0 with an error.
func (s *Store) lowerToLocks(ctx context.Context, route Route, ts, scanTS uint64, heard func()) (uint64, error) {
	for !route.Range.Empty() {
		locks, rest, err := s.ScanLocks(ctx, route, scanTS)
		if err != nil {
			return 0, err
		}
		heard()
		for _, l := range locks {
			ts, scanTS = min(ts, l.LockVersion), min(scanTS, l.LockVersion)
		}
		route.Range = rest
	}
	return ts, nil
}

// ClearLocks resolves the locks of the transaction that began at ts, if that has ended or expired, which the feed
// never does. If it has none, it tries every other's. It returns for how long at least one that it tried is alive.
func (s *Store) ClearLocks(ctx context.Context, locks []*Lock, ts uint64) (alive time.Duration, _ error) {
	// A shard with n old transactions is cleared n times, and each must not ask after all of them.
	if own := slices.DeleteFunc(slices.Clone(locks), func(l *Lock) bool { return l.LockVersion != ts }); len(own) > 0 {
		locks = own
	}
	resolver, err := s.resolverFor(ctx, newLocks(locks))
	if err != nil {
		return 0, err
	}
	for _, transaction := range byTransaction(locks) {
		// A caller timestamp of 0 leaves a live transaction undisturbed.
		aliveMS, err := resolver.ResolveLocks(tikv.NewBackoffer(ctx, resolveBackoffMS), 0, transaction[:1])
		if err == nil && aliveMS == 0 {
			aliveMS, err = resolver.ResolveLocks(tikv.NewBackoffer(ctx, resolveBackoffMS), 0, transaction[1:])
		}
		if err != nil {
			return 0, keylessError{err}
		}
		if left := time.Duration(aliveMS) * time.Millisecond; left > 0 && (alive == 0 || left < alive) {
			alive = left
		}
	}
	return alive, nil
}

// byTransaction groups locks. The client's resolver remembers only the transactions that
// are over, and would ask a live one's primary key once for each lock that it is given.
func byTransaction(locks []*Lock) map[uint64][]*txnlock.Lock {
	transactions := make(map[uint64][]*txnlock.Lock)
	for _, l := range newLocks(locks) {
		transactions[l.TxnID] = append(transactions[l.TxnID], l)
	}
	return transactions
}

// transactional returns the official client, whose lock resolver is all that is used. It is made at the first lock.
func (s *Store) transactional() (*tikv.KVStore, error) {
	s.locks.Lock()
	defer s.locks.Unlock()
	if s.locks.client == nil {
		// Its defaults suit a busy SQL server: four connections and thirty goroutines a node.
		config.UpdateGlobal(func(c *config.Config) {
			c.TiKVClient.GrpcConnectionCount, c.TiKVClient.MaxBatchSize = 1, 0
			c.Security = s.config.TLS.security() // for its probe of a node that has failed a call
		})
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
func (s *Store) resolverFor(ctx context.Context, locks []*txnlock.Lock) (*txnlock.LockResolver, error) {
	kv, err := s.transactional()
	if err != nil {
		return nil, err
	}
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
