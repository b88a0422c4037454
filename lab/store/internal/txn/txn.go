// Package txn holds the rules of TiKV's optimistic and pessimistic transactions: two-phase,
// one-phase and async commit, pipelining, and the resolution of locks. It does no I/O and
// changes nothing; it says what to write and what to answer.
package txn

import (
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Decision is the handling of one request to one shard.
type Decision struct {
	Data     *mvcc.Store
	Workload *workload.Workload
	Span     workload.Span
	// Now is a fresh timestamp, so it is above that of every read so far.
	Now uint64

	// Writes and Cleared are what the caller must apply before it answers.
	Writes  []mvcc.Write
	Cleared []mvcc.Stretch
}

// Decide returns the answer, which is empty for a kind of request that it does not know.
func (d *Decision) Decide(request *tikvpb.BatchCommandsRequest_Request) *tikvpb.BatchCommandsResponse_Response {
	reply := &tikvpb.BatchCommandsResponse_Response{}
	switch r := request.Cmd.(type) {
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Prewrite{Prewrite: d.prewrite(r.Prewrite)}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticLock{PessimisticLock: d.lockKeys(r.PessimisticLock)}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		d.unlockKeys(r.PessimisticRollback)
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticRollback{PessimisticRollback: &kvrpcpb.PessimisticRollbackResponse{}}
	case *tikvpb.BatchCommandsRequest_Request_Flush:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Flush{Flush: &kvrpcpb.FlushResponse{Errors: d.flush(r.Flush)}}
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		err := d.finishAll(r.Commit.Keys, r.Commit.StartVersion, r.Commit.CommitVersion)
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_Commit{Commit: &kvrpcpb.CommitResponse{Error: err}}
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		err := d.finishAll(r.BatchRollback.Keys, r.BatchRollback.StartVersion, 0)
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchRollback{BatchRollback: &kvrpcpb.BatchRollbackResponse{Error: err}}
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_TxnHeartBeat{TxnHeartBeat: d.heartbeat(r.TxnHeartBeat)}
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckTxnStatus{CheckTxnStatus: d.checkStatus(r.CheckTxnStatus)}
	case *tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckSecondaryLocks{CheckSecondaryLocks: d.checkSecondaries(r.CheckSecondaryLocks)}
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_ResolveLock{ResolveLock: &kvrpcpb.ResolveLockResponse{Error: d.resolve(r.ResolveLock)}}
	case *tikvpb.BatchCommandsRequest_Request_DeleteRange:
		d.deleteRange(r.DeleteRange)
		reply.Cmd = &tikvpb.BatchCommandsResponse_Response_DeleteRange{DeleteRange: &kvrpcpb.DeleteRangeResponse{}}
	}
	return reply
}

// deleteRange destroys the stored keys of a range. Computed ones stay.
func (d *Decision) deleteRange(r *kvrpcpb.DeleteRangeRequest) {
	for e := range d.Data.Entries(r.StartKey, r.EndKey) {
		if !r.NotifyOnly && d.Span.Contains(d.Workload.Home([]byte(e.Key))) {
			d.Writes = append(d.Writes, mvcc.Write{Key: []byte(e.Key), Bypass: mvcc.Destroyed})
		}
	}
}

func abort(format string, args ...any) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf(format, args...)}
}

func (d *Decision) write(kind workload.StepKind, key []byte, lock mvcc.Lock) {
	d.Writes = append(d.Writes, mvcc.Write{Kind: kind, Key: key, Lock: lock})
}

func (d *Decision) rollBack(key []byte, startTS uint64) {
	d.write(workload.Rollback, key, mvcc.Lock{Version: mvcc.Version{StartTS: startTS}})
}

func (d *Decision) prewrite(r *kvrpcpb.PrewriteRequest) *kvrpcpb.PrewriteResponse {
	reply := &kvrpcpb.PrewriteResponse{}
	lock := mvcc.Lock{Primary: r.PrimaryLock, TTLMillis: r.LockTtl, MinCommitTS: r.MinCommitTs, TxnSize: r.TxnSize, ForUpdateTS: r.ForUpdateTs}
	// Past the client's limit, a fast commit falls back to two phases.
	fastTS := max(d.Now, r.MinCommitTs, r.StartVersion+1)
	if (r.UseAsyncCommit || r.TryOnePc) && (r.MaxCommitTs == 0 || fastTS <= r.MaxCommitTs) {
		lock.Async, lock.MinCommitTS = true, fastTS
	}
	for i, m := range r.Mutations {
		e := d.Data.Get(m.Key)
		own := e.LockOf(r.StartVersion)
		if commitTS, _ := e.Outcome(r.StartVersion); commitTS != 0 || own != nil && !own.Pessimistic() {
			d.Writes = nil
			return repeatedPrewrite(r, &e, commitTS)
		}
		if err := d.checkPrewrite(r, i, &e); err != nil {
			reply.Errors = append(reply.Errors, err)
		} else if m.Op != kvrpcpb.Op_CheckNotExists {
			lock.Version, lock.Secondaries = versionOf(m, r.StartVersion), nil
			lock.Source = r.Context.GetTxnSource()
			if lock.Async && slices.Equal(m.Key, r.PrimaryLock) {
				lock.Secondaries = r.Secondaries
			}
			d.write(workload.Prewrite, m.Key, succeed(own, lock))
		}
	}
	switch {
	case len(reply.Errors) > 0:
		d.Writes = nil
	case lock.Async && r.TryOnePc:
		reply.OnePcCommitTs = fastTS
		for i := range d.Writes {
			d.Writes[i].Kind, d.Writes[i].Lock.CommitTS = workload.OnePhase, fastTS
		}
	case lock.Async:
		reply.MinCommitTs = fastTS
	}
	return reply
}

func versionOf(m *kvrpcpb.Mutation, startTS uint64) mvcc.Version {
	v := mvcc.Version{StartTS: startTS, Op: m.Op, Value: m.Value}
	switch m.Op {
	case kvrpcpb.Op_Insert:
		v.Op = kvrpcpb.Op_Put
	case kvrpcpb.Op_SharedLock:
		v.Op = kvrpcpb.Op_Lock
	default:
	}
	return v
}

// repeatedPrewrite answers a retry as the first attempt was answered. After a
// split a retry covers fewer keys, never others, so one key speaks for all.
func repeatedPrewrite(r *kvrpcpb.PrewriteRequest, e *mvcc.Entry, commitTS uint64) *kvrpcpb.PrewriteResponse {
	switch {
	case commitTS != 0 && r.TryOnePc:
		return &kvrpcpb.PrewriteResponse{OnePcCommitTs: commitTS}
	case commitTS != 0:
		return &kvrpcpb.PrewriteResponse{MinCommitTs: commitTS}
	case e.Lock.Async:
		return &kvrpcpb.PrewriteResponse{MinCommitTs: e.Lock.MinCommitTS}
	}
	return &kvrpcpb.PrewriteResponse{}
}

// conflictSince says why a transaction may not write a key: it is locked, or has been written after since.
func (d *Decision) conflictSince(since, startTS uint64, primary []byte, m *kvrpcpb.Mutation, e *mvcc.Entry) *kvrpcpb.KeyError {
	if _, computed := d.Workload.Find(m.Key); computed {
		return abort("key %q belongs to the lab's computed data; write any other key", m.Key)
	}
	if e.Lock != nil {
		return &kvrpcpb.KeyError{Locked: e.Lock.Info(m.Key)}
	}
	conflict := &kvrpcpb.WriteConflict{StartTs: startTS, Key: m.Key, Primary: primary, Reason: kvrpcpb.WriteConflict_Optimistic}
	if _, rolledBack := e.Outcome(startTS); rolledBack {
		conflict.ConflictTs, conflict.Reason = startTS, kvrpcpb.WriteConflict_SelfRolledBack
		return &kvrpcpb.KeyError{Conflict: conflict}
	}
	for _, list := range [][]mvcc.Version{e.Versions[e.At(startTS):], e.Traces} {
		if i := slices.IndexFunc(list, func(v mvcc.Version) bool { return v.CommitTS > since }); i >= 0 {
			conflict.ConflictTs, conflict.ConflictCommitTs = list[i].StartTS, list[i].CommitTS
			return &kvrpcpb.KeyError{Conflict: conflict}
		}
	}
	exists := len(e.Versions) > 0 && e.Versions[len(e.Versions)-1].Op == kvrpcpb.Op_Put
	if exists && (m.Op == kvrpcpb.Op_Insert || m.Op == kvrpcpb.Op_CheckNotExists) {
		return &kvrpcpb.KeyError{AlreadyExist: &kvrpcpb.AlreadyExist{Key: m.Key}}
	}
	return nil
}

// finishAll commits all the keys or none, or rolls them back if commitTS is 0.
func (d *Decision) finishAll(keys [][]byte, startTS, commitTS uint64) *kvrpcpb.KeyError {
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), slices.Compare), slices.Equal)
	for _, key := range keys {
		if err := d.finish(key, startTS, commitTS); err != nil {
			d.Writes, d.Cleared = nil, nil
			return err
		}
	}
	return nil
}

func (d *Decision) finish(key []byte, startTS, commitTS uint64) *kvrpcpb.KeyError {
	if _, computed := d.Workload.Find(key); computed {
		return d.resolveComputed(key, append(slices.Clip(key), 0), startTS, commitTS)
	}
	e := d.Data.Get(key)
	outcome, ended := e.Outcome(startTS)
	own := e.LockOf(startTS)
	switch {
	case commitTS == 0 && outcome != 0:
		return abort("transaction %d has committed at %d", startTS, outcome)
	case commitTS == 0 && !ended:
		d.rollBack(key, startTS)
	case commitTS == 0 || outcome != 0:
	case own.Pessimistic():
		d.unlock(key, startTS)
	case own == nil:
		return &kvrpcpb.KeyError{Retryable: fmt.Sprintf("TxnLockNotFound: transaction %d, key %q", startTS, key)}
	case commitTS < max(own.MinCommitTS, startTS+1):
		expired := &kvrpcpb.CommitTsExpired{StartTs: startTS, AttemptedCommitTs: commitTS, Key: key, MinCommitTs: own.MinCommitTS}
		return &kvrpcpb.KeyError{CommitTsExpired: expired}
	default:
		version := own.Version
		version.CommitTS = commitTS
		d.write(workload.Commit, key, mvcc.Lock{Version: version})
	}
	return nil
}
