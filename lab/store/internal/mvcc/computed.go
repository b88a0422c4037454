package mvcc

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// TTLs of computed locks: client-go's for a small transaction and for a large one.
const (
	backgroundTTLMillis = 3_000
	eventTTLMillis      = 20_000
)

// ComputedLock returns the lock on a computed key at a time, unless a reader
// has cleared it. The value that it holds is in the Version returned.
func (s *Store) ComputedLock(h *workload.History, at uint64) (*Lock, workload.Version) {
	held, ok := h.Lock(at)
	if !ok || held.Run != nil && s.Cleared.Covers(Stretch{held.Run.Number, held.Index, held.Index + 1}) {
		return nil, workload.Version{}
	}
	lock := &Lock{Version: Version{StartTS: held.Version.StartTS}, MinCommitTS: held.Version.StartTS + 1}
	if held.Version.Delete {
		lock.Op = kvrpcpb.Op_Del
	}
	// A live transaction's heartbeats keep its TTL ahead of its age.
	age := (at - lock.StartTS) / workload.Millisecond
	if held.Run == nil {
		lock.Primary, lock.TxnSize, lock.TTLMillis = h.AppendKey(nil), 1, age+backgroundTTLMillis
		return lock, held.Version
	}
	primary := held.Run.Primary.History(0)
	lock.Primary, lock.TxnSize, lock.TTLMillis = primary.AppendKey(nil), uint64(held.Run.Keys), age+eventTTLMillis
	if held.Run.Abandoned() {
		lock.TTLMillis = held.Run.EndTS/workload.Millisecond - lock.StartTS/workload.Millisecond
		lock.TTLMillis = max(lock.TTLMillis, 1)
	}
	return lock, held.Version
}
