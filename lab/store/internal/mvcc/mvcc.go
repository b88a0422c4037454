// Package mvcc holds what clients have done to the store: the keys they wrote,
// and the locks of abandoned transaction events that they cleared. Placement
// has all of it and decides every write; a node has a copy for its own shards.
package mvcc

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tidwall/btree"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// Version is a transaction's write to a key. Op is Put or Del, or a kind of lock that changes nothing.
type Version struct {
	StartTS, CommitTS uint64
	Op                kvrpcpb.Op
	Value             []byte
	// Source is the transaction's txn_source.
	Source uint64
}

// Unfed reports whether TiKV keeps v from every feed, as it does a column's rewrite. The low eight bits are TiCDC's own.
func (v *Version) Unfed() bool { return v.Source>>8 != 0 }

// Lock is a prewritten Version, or a pessimistic transaction's claim to a key.
type Lock struct {
	Version
	Primary     []byte
	TTLMillis   uint64
	MinCommitTS uint64
	TxnSize     uint64
	Async       bool
	Secondaries [][]byte
	// Generation counts a pipelined transaction's flushes. The feed never carries it.
	Generation uint64
	// ForUpdateTS is when a pessimistic transaction last locked something, or 0.
	ForUpdateTS uint64
	// A Shared lock is one of the Holders of its key's Lock, which has only those and its Op.
	Shared  bool
	Holders []Lock
}

// Writes reports whether l, which may be nil, is for a put or a delete. Readers and feeds heed no other.
func (l *Lock) Writes() bool { return l != nil && (l.Op == kvrpcpb.Op_Put || l.Op == kvrpcpb.Op_Del) }

// Pessimistic reports whether l, which may be nil, is yet to be prewritten.
func (l *Lock) Pessimistic() bool { return l != nil && l.Op == kvrpcpb.Op_PessimisticLock }

// OldValueTS returns the time as of which TiKV's feed reads the value that l replaces. There may have been commits since.
func (l *Lock) OldValueTS() uint64 { return max(l.StartTS, l.ForUpdateTS) }

// Among returns a shared lock with at most limit of the holders that keep, or nil if that leaves none.
func (l *Lock) Among(keep func(*Lock) bool, limit int) *Lock {
	holders := slices.DeleteFunc(slices.Clone(l.Holders), func(h Lock) bool { return !keep(&h) })
	if len(holders) == 0 {
		return nil
	}
	return &Lock{Version: l.Version, Holders: holders[:min(len(holders), limit)]}
}

// Info returns the lock in TiKV's protocol.
func (l *Lock) Info(key []byte) *kvrpcpb.LockInfo {
	info := &kvrpcpb.LockInfo{
		Key: slices.Clone(key), PrimaryLock: l.Primary, LockVersion: l.StartTS, LockTtl: l.TTLMillis, LockType: l.Op,
		MinCommitTs: l.MinCommitTS, TxnSize: l.TxnSize, UseAsyncCommit: l.Async, Secondaries: l.Secondaries, LockForUpdateTs: l.ForUpdateTS,
	}
	for i := range l.Holders {
		info.SharedLockInfos = append(info.SharedLockInfos, l.Holders[i].Info(key))
	}
	return info
}

// Entry is all that is known of a key. What it points to never changes.
type Entry struct {
	Key  string
	Lock *Lock
	// Versions holds the puts and deletes, by ascending CommitTS.
	Versions []Version
	// Traces holds the transactions that ended without a change: lock-only
	// commits, and rollbacks, whose CommitTS is 0.
	Traces []Version
}

// At returns how many versions had committed by ts.
func (e *Entry) At(ts uint64) int {
	return sort.Search(len(e.Versions), func(i int) bool { return e.Versions[i].CommitTS > ts })
}

// Outcome returns the commit timestamp of a transaction that has ended on this key, or 0 for a rollback.
func (e *Entry) Outcome(startTS uint64) (commitTS uint64, ended bool) {
	for _, list := range [][]Version{e.Versions[e.At(startTS):], e.Traces} {
		if i := slices.IndexFunc(list, func(v Version) bool { return v.StartTS == startTS }); i >= 0 {
			return list[i].CommitTS, true
		}
	}
	return 0, false
}

// LockedBy reports whether a transaction holds the key's lock.
func (e *Entry) LockedBy(startTS uint64) bool { return e.LockOf(startTS) != nil }

// LockOf returns a transaction's lock on the key, or nil.
func (e *Entry) LockOf(startTS uint64) *Lock {
	if e.Lock == nil || e.Lock.StartTS == startTS {
		return e.Lock
	}
	if i := slices.IndexFunc(e.Lock.Holders, func(l Lock) bool { return l.StartTS == startTS }); i >= 0 {
		return &e.Lock.Holders[i]
	}
	return nil
}

// ValueAt returns the key's value as of ts.
func (e *Entry) ValueAt(ts uint64) (value []byte, exists bool) {
	n := e.At(ts)
	if n == 0 {
		return nil, false
	}
	return e.Versions[n-1].Value, e.Versions[n-1].Op == kvrpcpb.Op_Put
}

// Write is one step of a client's transaction. A Prewrite uses all of Lock; the others use its Version.
type Write struct {
	Kind   workload.StepKind
	Key    []byte
	Lock   Lock
	Bypass Bypass
}

// Bypass is a way of changing data that the live feed does not carry, or 0.
type Bypass uint8

const (
	// Ingested is a version that came in a file.
	Ingested Bypass = iota + 1
	// Destroyed is a range delete, which leaves nothing of the key: no version, lock or tombstone.
	Destroyed
	// Unlocked is the release of a pessimistic lock, which leaves no trace.
	Unlocked
)

// Store is not safe for concurrent use, but its Snapshot is independent.
type Store struct {
	entries btree.Map[string, Entry]
	locked  btree.Map[string, *Lock]
	// Cleared is replaced, never changed.
	Cleared Cleared
}

// Snapshot returns the store as it is now, in constant time.
func (s *Store) Snapshot() *Store {
	return &Store{entries: *s.entries.Copy(), locked: *s.locked.Copy(), Cleared: s.Cleared}
}

// Len returns the number of keys.
func (s *Store) Len() int { return s.entries.Len() }

// Get returns a key's entry, which is empty if it was never written.
func (s *Store) Get(key []byte) Entry {
	e, _ := s.entries.Get(string(key))
	return e
}

// Entries yields in order the entries in [start, end). An empty end is unbounded.
func (s *Store) Entries(start, end []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		s.entries.Ascend(string(start), func(key string, e Entry) bool { return (len(end) == 0 || key < string(end)) && yield(e) })
	}
}

// Locks yields in order the locks in [start, end).
func (s *Store) Locks(start, end []byte) iter.Seq2[[]byte, *Lock] {
	return func(yield func([]byte, *Lock) bool) {
		s.locked.Ascend(string(start), func(key string, l *Lock) bool {
			return (len(end) == 0 || key < string(end)) && yield([]byte(key), l)
		})
	}
}

// Put replaces a key's entry.
func (s *Store) Put(e Entry) {
	s.entries.Set(e.Key, e)
	if e.Lock != nil {
		s.locked.Set(e.Key, e.Lock)
	} else {
		s.locked.Delete(e.Key)
	}
}

// Forget removes the entries in [start, end).
func (s *Store) Forget(start, end []byte) {
	for _, e := range slices.Collect(s.Entries(start, end)) {
		s.entries.Delete(e.Key)
		s.locked.Delete(e.Key)
	}
}

// Apply makes a write that placement has decided on.
func (s *Store) Apply(w Write) {
	e := s.Get(w.Key)
	e.Key = string(w.Key)
	if e.LockedBy(w.Lock.StartTS) {
		e.Lock = e.Lock.Among(func(l *Lock) bool { return l.StartTS != w.Lock.StartTS }, len(e.Lock.Holders))
	}
	switch {
	case w.Bypass == Unlocked:
	case w.Bypass == Destroyed:
		// The empty entry tells a leader that missed this that it is out of date.
		e = Entry{Key: e.Key}
	case w.Kind == workload.Prewrite && w.Lock.Shared:
		others := cmp.Or(e.Lock, new(Lock)).Holders
		e.Lock = &Lock{Version: Version{Op: kvrpcpb.Op_SharedLock}, Holders: append(slices.Clip(others), w.Lock)}
	case w.Kind == workload.Prewrite:
		e.Lock = &w.Lock
	case w.Changes():
		e.Versions = append(e.Versions, w.Lock.Version)
	default:
		e.Traces = append(e.Traces, w.Lock.Version)
	}
	s.Put(e)
}

// Changes reports whether w commits a put or a delete.
func (w *Write) Changes() bool {
	return (w.Kind == workload.Commit || w.Kind == workload.OnePhase) && w.Lock.Writes()
}
