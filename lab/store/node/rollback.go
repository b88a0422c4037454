package node

import (
	"bytes"
	"slices"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// rolledBackInSilenceLocked reports whether w is a rollback that the feed does not see, and keeps the shard's pinned locks.
//
// A rollback's record would go at the transaction's start. If the key has a commit at that very timestamp, TiKV only
// deletes the lock, unless that is a primary or a pipelined one. The feed ignores deletes, and so keeps the lock until
// the key is locked again.
func (n *node) rolledBackInSilenceLocked(s *shard, w *mvcc.Write, before *mvcc.Entry) bool {
	if w.Kind == workload.Prewrite && w.Lock.Writes() && len(n.pinned[s]) > 0 {
		n.pinned[s] = slices.DeleteFunc(n.pinned[s], func(l storedLock) bool { return bytes.Equal(l.key, w.Key) })
	}
	startTS := w.Lock.StartTS
	lock := before.LockOf(startTS)
	if w.Kind != workload.Rollback || !lock.Writes() || lock.Generation > 0 || bytes.Equal(lock.Primary, w.Key) {
		return false
	}
	overlaps := func(v mvcc.Version) bool { return v.CommitTS == startTS }
	if !slices.ContainsFunc(before.Versions, overlaps) && !slices.ContainsFunc(before.Traces, overlaps) {
		return false
	}
	if s.observed() {
		n.pinned[s] = append(n.pinned[s], storedLock{slices.Clone(w.Key), startTS})
	}
	return true
}
