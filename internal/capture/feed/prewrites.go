package feed

import (
	"bytes"
	"maps"

	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// Up to maxReusedLocks finished locks, of up to maxReusedLockBytes each, are reused.
	maxReusedLocks     = 512
	maxReusedLockBytes = 4096
)

type lockID struct{ keyHash, startTS uint64 }

// lock is a prewrite that awaits its commit. It is in the table and on its shard's list.
type lock struct {
	id             lockID
	previous, next *lock
	generation     uint64
	// seenTS is the store's time when it came. An interactive transaction prewrites long after its start.
	seenTS uint64
	// data is the key, the value and the old value.
	data             []byte
	keyEnd, valueEnd uint32
	delete           bool
	// disputed says that the key was prewritten twice during a catch-up, when either may arrive first.
	disputed bool
}

func (l *lock) key() []byte      { return l.data[:l.keyEnd] }
func (l *lock) value() []byte    { return l.data[l.keyEnd:l.valueEnd] }
func (l *lock) oldValue() []byte { return l.data[l.valueEnd:] }
func (l *lock) bytes() int64     { return rowOverheadBytes + int64(cap(l.data)) }

// complete gives a commit its values, and reports whether they are certain. A pipelined
// transaction can write a key many times, and only the commit says which write was the last.
func (l *lock) complete(commit *tikv.Row) bool {
	commit.OldValue = l.oldValue()
	if commit.Delete || len(commit.Value) > 0 {
		return true
	}
	commit.Value = l.value()
	return !l.delete && !l.disputed
}

// lockTable is one map for all of a node's shards: few have a lock at any moment.
type lockTable struct {
	open     map[lockID]*lock
	finished []*lock
	// peak is the most that open has held: a map never shrinks.
	peak int
}

// put records a prewrite and returns the memory that it added.
func (t *lockTable) put(s *shard, row *tikv.Row, now uint64) (grown int64) {
	id := lockID{seen.Hash(row.Key), row.StartTS}
	l := t.open[id]
	switch {
	case l == nil:
		l = t.link(s, id)
		l.seenTS, l.disputed = row.StartTS, false
		if s.initialized { // a catch-up's lock may be as old as its transaction
			l.seenTS = max(row.StartTS, now)
		}
	case row.Generation < l.generation, row.Generation == l.generation && row.Delete == l.delete && len(row.Value) == 0:
		return 0 // an older write, or a heartbeat
	default:
		differs := l.delete || len(l.value()) > 0 && !bytes.Equal(l.value(), row.Value)
		unsettled := !s.initialized || l.disputed && len(row.Value) == 0 // a heartbeat does not repeat a long value
		l.disputed = unsettled && row.Generation == l.generation && (l.disputed || differs)
		grown = -l.bytes()
	}
	size := len(row.Key) + len(row.Value) + len(row.OldValue)
	if cap(l.data) < size {
		l.data = make([]byte, 0, size)
	}
	l.data = append(append(append(l.data[:0], row.Key...), row.Value...), row.OldValue...)
	l.keyEnd, l.valueEnd = uint32(len(row.Key)), uint32(len(row.Key)+len(row.Value))
	l.generation, l.delete = row.Generation, row.Delete
	return grown + l.bytes()
}

func (t *lockTable) link(s *shard, id lockID) *lock {
	var l *lock
	if last := len(t.finished) - 1; last >= 0 {
		l, t.finished = t.finished[last], t.finished[:last]
	} else {
		l = new(lock)
	}
	l.id, l.next = id, s.locks
	if s.locks != nil {
		s.locks.previous = l
	}
	s.locks, t.open[id] = l, l
	t.peak = max(t.peak, len(t.open))
	return l
}

// find returns the lock that row commits or rolls back, or nil.
func (t *lockTable) find(keyHash uint64, row *tikv.Row) *lock {
	if l := t.open[lockID{keyHash, row.StartTS}]; l != nil && bytes.Equal(l.key(), row.Key) {
		return l
	}
	return nil
}

// remove returns the memory that l took.
func (t *lockTable) remove(s *shard, l *lock) int64 {
	delete(t.open, l.id)
	if t.peak > 16*max(len(t.open), maxReusedLocks) {
		t.open, t.peak = maps.Collect(maps.All(t.open)), len(t.open)
	}
	if l.previous != nil {
		l.previous.next = l.next
	} else {
		s.locks = l.next
	}
	if l.next != nil {
		l.next.previous = l.previous
	}
	l.previous, l.next = nil, nil
	if len(t.finished) < maxReusedLocks && cap(l.data) <= maxReusedLockBytes {
		t.finished = append(t.finished, l)
	}
	return l.bytes()
}

func (t *lockTable) dropAll(s *shard) {
	for s.locks != nil {
		t.remove(s, s.locks)
	}
}
