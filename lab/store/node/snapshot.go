package node

import (
	"iter"
	"slices"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// snapshot is a shard's data at one frontier. It needs no lock.
type snapshot struct {
	workload  *workload.Workload
	data      *mvcc.Store
	frontier  uint64
	safePoint uint64
	lostAt    uint64
}

func (n *node) snapshotLocked(s *shard) snapshot {
	if n.frozen == nil {
		n.frozen = n.data.Snapshot()
	}
	return snapshot{n.workload, n.frozen, n.frontier, n.tick.SafePoint, s.LostAt}
}

// history is a computed or a stored key. Versions count from 0, the state before any write.
type history interface {
	// key is valid until the next history is yielded.
	key() []byte
	// at returns the last version committed at or before ts.
	at(ts uint64) int64
	version(n int64) change
	// value is version without the timestamps.
	value(n int64) change
	// state returns the key's lock if any, what that would write, and the last version applied.
	state() (lock *mvcc.Lock, locked change, latest int64)
}

// oldest returns the first version that garbage collection has left: the last
// at or below the safepoint, unless that is a delete or was lost.
func (s *snapshot) oldest(h history) int64 {
	n := h.at(max(s.safePoint, s.lostAt))
	if h.value(n).deletes || s.lost(h, n) {
		return n + 1
	}
	return n
}

func (s *snapshot) lost(h history, n int64) bool { return s.lostAt != 0 && n <= h.at(s.lostAt) }

// histories yields the keys of a range in order. The values that it yields are reused.
func (s *snapshot) histories(keys keyRange) iter.Seq[history] {
	return s.withStored(keys, s.workload.Histories(keys.start, keys.end))
}

// historiesSince leaves out most of the keys that have no lock and no version above ts.
func (s *snapshot) historiesSince(keys keyRange, ts uint64) iter.Seq[history] {
	if ts < s.workload.BaseTS() {
		return s.histories(keys)
	}
	return s.withStored(keys, s.workload.ActiveHistories(keys.start, keys.end, min(ts, s.frontier), s.frontier))
}

// withStored adds a range's stored keys to some of its computed ones.
func (s *snapshot) withStored(keys keyRange, some iter.Seq[*workload.History]) iter.Seq[history] {
	return func(yield func(history) bool) {
		computed := &computedKey{snapshot: s}
		next := s.firstStored(keys)
		yieldStored := func() bool {
			stored := storedKey{next}
			next = s.firstStored(keyRange{append([]byte(next.Key), 0), keys.end})
			return yield(stored)
		}
		for h := range some {
			computed.History = h
			for next != nil && next.Key < string(computed.key()) {
				if !yieldStored() {
					return
				}
			}
			if !yield(computed) {
				return
			}
		}
		for next != nil && yieldStored() {
		}
	}
}

func (s *snapshot) firstStored(keys keyRange) *mvcc.Entry {
	if s.data.Len() == 0 {
		return nil
	}
	for e := range s.data.Entries(keys.start, keys.end) {
		return &e
	}
	return nil
}

// only returns the range that holds just key.
func only(key []byte) keyRange { return keyRange{key, append(slices.Clip(key), 0)} }

type computedKey struct {
	*workload.History
	snapshot *snapshot
	buffer   []byte
}

func (k *computedKey) key() []byte {
	k.buffer = k.AppendKey(k.buffer[:0])
	return k.buffer
}

func (k *computedKey) at(ts uint64) int64     { return k.At(ts) }
func (k *computedKey) version(n int64) change { return computedChange(k.Version(n)) }
func (k *computedKey) value(n int64) change   { return computedChange(k.Value(n)) }

func (k *computedKey) state() (*mvcc.Lock, change, int64) {
	if lock, v := k.snapshot.data.ComputedLock(k.History, k.snapshot.frontier); lock != nil {
		return lock, computedChange(v), v.N - 1
	}
	return nil, change{}, k.At(k.snapshot.frontier)
}

type storedKey struct{ *mvcc.Entry }

func (k storedKey) key() []byte          { return []byte(k.Key) }
func (k storedKey) at(ts uint64) int64   { return int64(k.At(ts)) }
func (k storedKey) value(n int64) change { return k.version(n) }

func (k storedKey) version(n int64) change {
	if n == 0 {
		return change{deletes: true}
	}
	return storedChange(k.Versions[n-1])
}

func (k storedKey) state() (lock *mvcc.Lock, locked change, latest int64) {
	if k.Lock != nil {
		locked = storedChange(k.Lock.Version)
	}
	return k.Lock, locked, int64(len(k.Versions))
}
