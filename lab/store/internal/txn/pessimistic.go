package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// lockKeys takes a pessimistic transaction's locks, all or none. Waiting for another's is left to the client.
func (d *Decision) lockKeys(r *kvrpcpb.PessimisticLockRequest) *kvrpcpb.PessimisticLockResponse {
	reply := &kvrpcpb.PessimisticLockResponse{}
	for _, m := range r.Mutations {
		e := d.Data.Get(m.Key)
		if err := d.lockKey(r, m, &e); err != nil {
			d.Writes = nil
			return &kvrpcpb.PessimisticLockResponse{Errors: []*kvrpcpb.KeyError{err}}
		}
		value, exists := e.ValueAt(workload.Never)
		if r.ReturnValues {
			reply.Values = append(reply.Values, value)
		}
		if r.ReturnValues || r.CheckExistence {
			reply.NotFounds = append(reply.NotFounds, !exists)
		}
	}
	return reply
}

func (d *Decision) lockKey(r *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation, e *mvcc.Entry) *kvrpcpb.KeyError {
	if r.WakeUpMode != kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal || r.LockOnlyIfExists {
		return abort("the lab's store has no fair locking, and locks a key whether or not it exists")
	}
	lock := mvcc.Lock{
		Version: mvcc.Version{StartTS: r.StartVersion, Op: kvrpcpb.Op_PessimisticLock}, Primary: r.PrimaryLock, TTLMillis: r.LockTtl,
		MinCommitTS: r.MinCommitTs, ForUpdateTS: r.ForUpdateTs, Shared: m.Op == kvrpcpb.Op_SharedPessimisticLock,
	}
	if own := e.LockOf(r.StartVersion); own != nil {
		if own.Pessimistic() && own.ForUpdateTS < r.ForUpdateTs {
			d.write(workload.Prewrite, m.Key, succeed(own, lock))
		}
		return nil
	}
	others := *e
	if lock.Shared && e.Lock != nil && len(e.Lock.Holders) > 0 {
		others.Lock = nil
	}
	err := d.conflictSince(r.ForUpdateTs, r.StartVersion, r.PrimaryLock, m, &others)
	if conflict := err.GetConflict(); conflict != nil && conflict.Reason == kvrpcpb.WriteConflict_Optimistic {
		conflict.Reason = kvrpcpb.WriteConflict_PessimisticRetry
	}
	if err == nil {
		d.write(workload.Prewrite, m.Key, lock)
	}
	return err
}

// succeed returns next with what its transaction's earlier lock has gained: readers may have pushed the commit, and heartbeats the lifetime.
func succeed(earlier *mvcc.Lock, next mvcc.Lock) mvcc.Lock {
	if earlier != nil {
		next.MinCommitTS, next.TTLMillis = max(next.MinCommitTS, earlier.MinCommitTS), max(next.TTLMillis, earlier.TTLMillis)
		next.ForUpdateTS, next.Shared = max(next.ForUpdateTS, earlier.ForUpdateTS), earlier.Shared
	}
	return next
}

// checkPrewrite says why the i-th mutation cannot be made. As in TiKV, a pessimistic transaction's
// first try overlooks other commits on a key that it never locked, which is how TiDB writes most indexes.
func (d *Decision) checkPrewrite(r *kvrpcpb.PrewriteRequest, i int, e *mvcc.Entry) *kvrpcpb.KeyError {
	action, since := kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK, uint64(workload.Never)
	if i < len(r.PessimisticActions) {
		action = r.PessimisticActions[i]
	}
	switch {
	case e.LockedBy(r.StartVersion):
		return nil
	case r.ForUpdateTs == 0 || action == kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK:
		since = r.StartVersion
	case action == kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK:
		return abort("PessimisticLockNotFound: transaction %d, key %q", r.StartVersion, r.Mutations[i].Key)
	case r.Context.GetIsRetryRequest():
		since = r.ForUpdateTs
	}
	return d.conflictSince(since, r.StartVersion, r.PrimaryLock, r.Mutations[i], e)
}

// unlockKeys releases pessimistic locks. With no keys it looks through the shard.
func (d *Decision) unlockKeys(r *kvrpcpb.PessimisticRollbackRequest) {
	keys := r.Keys
	if len(keys) == 0 {
		keys = d.lockedBy(r.StartVersion)
	}
	for _, key := range keys {
		e := d.Data.Get(key)
		if own := e.LockOf(r.StartVersion); own.Pessimistic() && own.ForUpdateTS <= r.ForUpdateTs {
			d.unlock(key, r.StartVersion)
		}
	}
}

func (d *Decision) unlock(key []byte, startTS uint64) {
	d.Writes = append(d.Writes, mvcc.Write{Kind: workload.Rollback, Key: key, Lock: mvcc.Lock{Version: mvcc.Version{StartTS: startTS}}, Bypass: mvcc.Unlocked})
}

// lockedBy returns the shard's keys on which a transaction has a lock.
func (d *Decision) lockedBy(startTS uint64) (keys [][]byte) {
	for key, lock := range d.Data.Locks(d.Workload.Bounds(d.Span)) {
		if (&mvcc.Entry{Lock: lock}).LockedBy(startTS) {
			keys = append(keys, key)
		}
	}
	return keys
}
