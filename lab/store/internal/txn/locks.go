package txn

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func notFound(key []byte, startTS uint64) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{TxnNotFound: &kvrpcpb.TxnNotFound{StartTs: startTS, PrimaryKey: key}}
}

func expired(lock *mvcc.Lock, now uint64) bool {
	return lock.StartTS/workload.Millisecond+lock.TTLMillis < now/workload.Millisecond
}

func (d *Decision) heartbeat(r *kvrpcpb.TxnHeartBeatRequest) *kvrpcpb.TxnHeartBeatResponse {
	e := d.Data.Get(r.PrimaryLock)
	if !e.LockedBy(r.StartVersion) {
		return &kvrpcpb.TxnHeartBeatResponse{Error: notFound(r.PrimaryLock, r.StartVersion)}
	}
	lock := *e.Lock
	lock.TTLMillis = max(lock.TTLMillis, r.AdviseLockTtl)
	if lock.Generation > 0 {
		lock.MinCommitTS = max(lock.MinCommitTS, r.MinCommitTs)
	}
	if lock.TTLMillis != e.Lock.TTLMillis || lock.MinCommitTS != e.Lock.MinCommitTS {
		d.write(workload.Prewrite, r.PrimaryLock, lock)
	}
	return &kvrpcpb.TxnHeartBeatResponse{LockTtl: lock.TTLMillis}
}

func (d *Decision) checkStatus(r *kvrpcpb.CheckTxnStatusRequest) *kvrpcpb.CheckTxnStatusResponse {
	if h, computed := d.Workload.Find(r.PrimaryKey); computed {
		return d.checkComputed(&h, r)
	}
	e := d.Data.Get(r.PrimaryKey)
	if commitTS, ended := e.Outcome(r.LockTs); ended {
		return &kvrpcpb.CheckTxnStatusResponse{CommitVersion: commitTS}
	}
	if !e.LockedBy(r.LockTs) {
		if !r.RollbackIfNotExist {
			return &kvrpcpb.CheckTxnStatusResponse{Error: notFound(r.PrimaryKey, r.LockTs)}
		}
		if r.ResolvingPessimisticLock {
			return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_LockNotExistDoNothing}
		}
		d.rollBack(r.PrimaryKey, r.LockTs)
		return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_LockNotExistRollback}
	}
	lock, action := *e.Lock, kvrpcpb.Action_NoAction
	switch {
	case r.VerifyIsPrimary && !slices.Equal(lock.Primary, r.PrimaryKey):
		return &kvrpcpb.CheckTxnStatusResponse{Error: &kvrpcpb.KeyError{PrimaryMismatch: &kvrpcpb.PrimaryMismatch{LockInfo: lock.Info(r.PrimaryKey)}}}
	case lock.Async && !r.ForceSyncCommit:
		// Only its secondaries can tell the fate of an async commit.
	case expired(&lock, r.CurrentTs) && lock.Pessimistic() && r.ResolvingPessimisticLock:
		d.unlock(r.PrimaryKey, r.LockTs)
		return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_TTLExpirePessimisticRollback}
	case expired(&lock, r.CurrentTs):
		d.rollBack(r.PrimaryKey, r.LockTs)
		return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_TTLExpireRollback}
	case r.CallerStartTs == workload.Never:
		action = kvrpcpb.Action_MinCommitTSPushed
	case lock.MinCommitTS != 0 && r.CallerStartTs != 0:
		action = kvrpcpb.Action_MinCommitTSPushed
		if lock.MinCommitTS <= r.CallerStartTs {
			lock.MinCommitTS = max(r.CallerStartTs+1, r.CurrentTs)
			d.write(workload.Prewrite, r.PrimaryKey, lock)
		}
	}
	return &kvrpcpb.CheckTxnStatusResponse{LockTtl: lock.TTLMillis, LockInfo: lock.Info(r.PrimaryKey), Action: action}
}

// checkComputed cannot move a commit timestamp, but may say that it is above the caller's.
func (d *Decision) checkComputed(h *workload.History, r *kvrpcpb.CheckTxnStatusRequest) *kvrpcpb.CheckTxnStatusResponse {
	if v := h.Version(h.At(r.LockTs) + 1); v.StartTS == r.LockTs && v.CommitTS <= d.Now {
		return &kvrpcpb.CheckTxnStatusResponse{CommitVersion: v.CommitTS}
	}
	lock, v := d.Data.ComputedLock(h, d.Now)
	if lock == nil || lock.StartTS != r.LockTs {
		return &kvrpcpb.CheckTxnStatusResponse{}
	}
	if expired(lock, min(r.CurrentTs, d.Now)) && d.finish(r.PrimaryKey, r.LockTs, 0) == nil {
		return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_TTLExpireRollback}
	}
	reply := &kvrpcpb.CheckTxnStatusResponse{LockTtl: lock.TTLMillis, LockInfo: lock.Info(r.PrimaryKey)}
	if r.CallerStartTs != 0 && (r.CallerStartTs < v.CommitTS || r.CallerStartTs == workload.Never) {
		reply.Action = kvrpcpb.Action_MinCommitTSPushed
	}
	return reply
}

func (d *Decision) checkSecondaries(r *kvrpcpb.CheckSecondaryLocksRequest) *kvrpcpb.CheckSecondaryLocksResponse {
	reply := &kvrpcpb.CheckSecondaryLocksResponse{}
	for _, key := range r.Keys {
		e := d.Data.Get(key)
		if !e.LockedBy(r.StartVersion) || e.Lock.Pessimistic() {
			commitTS, _ := e.Outcome(r.StartVersion)
			// A key that was never locked is rolled back, so that it never will be.
			return &kvrpcpb.CheckSecondaryLocksResponse{CommitTs: commitTS, Error: d.finish(key, r.StartVersion, commitTS)}
		}
		reply.Locks = append(reply.Locks, e.Lock.Info(key))
	}
	return reply
}

func (d *Decision) resolve(r *kvrpcpb.ResolveLockRequest) *kvrpcpb.KeyError {
	if len(r.Keys) > 0 {
		return d.finishAll(r.Keys, r.StartVersion, r.CommitVersion)
	}
	outcomes := r.TxnInfos
	if r.StartVersion != 0 {
		outcomes = []*kvrpcpb.TxnInfo{{Txn: r.StartVersion, Status: r.CommitVersion}}
	}
	start, end := d.Workload.Bounds(d.Span)
	for _, outcome := range outcomes {
		if err := d.finishAll(d.lockedBy(outcome.Txn), outcome.Txn, outcome.Status); err != nil {
			return err
		}
		if err := d.resolveComputed(start, end, outcome.Txn, outcome.Status); err != nil {
			return err
		}
	}
	return nil
}

// resolveComputed clears an abandoned transaction event's locks in [start, end).
// Other computed locks end by themselves. TiKV would obey a resolution that
// contradicts the transaction and corrupt it; here the truth is fixed, so it is an error.
func (d *Decision) resolveComputed(start, end []byte, startTS, commitTS uint64) *kvrpcpb.KeyError {
	for _, run := range d.Workload.Runs() {
		switch {
		case run.StartTS != startTS:
		case d.Now < run.EndTS || run.Commits() != (commitTS != 0):
			return abort("transaction %d is alive, or did not end that way", startTS)
		case run.Abandoned():
			lo, hi := run.Within(start, end)
			_, left := d.Data.Cleared.Split(mvcc.Stretch{Run: run.Number, Lo: lo, Hi: hi})
			d.Cleared = append(d.Cleared, left...)
		}
	}
	return nil
}
