package assembly

import (
	"bytes"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Up to maxReusedLocks finished locks are reused, if they take no more than maxReusedBytes together.
const maxReusedLocks, maxReusedBytes = 512, 2 << 20

// lock is a prewrite that awaits its commit. It is in its node's index and on its shard's list.
type lock struct {
	id             lockID
	previous, next *lock
	sameBucket     *lock
	// seenTS is the store's time when it came. An interactive transaction prewrites long after its start.
	seenTS uint64
	// data is the key, the value and the old value.
	data             []byte
	keyEnd, valueEnd uint32
	delete           bool
	// ambiguous says that the transaction's last write of the key may be another.
	ambiguous bool
}

func (l *lock) key() []byte      { return l.data[:l.keyEnd] }
func (l *lock) value() []byte    { return l.data[l.keyEnd:l.valueEnd] }
func (l *lock) oldValue() []byte { return l.data[l.valueEnd:] }
func (l *lock) bytes() int64     { return rowOverheadBytes + int64(cap(l.data)) }

// complete gives a commit its values, and reports whether they are certain.
// A commit has the true operation, and the true value if that is short.
func (l *lock) complete(commit *tikv.Row) bool {
	commit.OldValue = l.oldValue()
	if commit.Delete || len(commit.Value) > 0 {
		return true
	}
	commit.Value = l.value()
	return !l.delete && !l.ambiguous
}

// Locks holds the prewrites of all of a node's shards in one index, since few shards have any at one moment.
// The zero value is empty.
type Locks struct {
	open     lockIndex
	finished []*lock
	// finishedBytes is the room in their data.
	finishedBytes int
	// Transactions that began at or below shedTS may have locks that were shed and are still open.
	shedTS uint64
}

// Len returns how many locks are open.
func (t *Locks) Len() int { return t.open.count }

// Prewrite records a lock that came when the store's time was now.
//
// A pipelined transaction can lock a key many times, and its last write counts. A prewrite is known to be
// the last so far only once the shard has caught up: until then the scan's older one can follow a live one.
// A put with no value proves nothing even then, since a heartbeat of a long value can look the same.
func (t *Locks) Prewrite(s *Shard, row *tikv.Row, now uint64, caughtUp bool) {
	if s.Shedding() && row.StartTS <= s.rare.shedLockTS {
		s.rare.noteShedLock(row.StartTS)
		return
	}
	id, blank := lockID{row.KeyHash(), row.StartTS}, !row.Delete && len(row.Value) == 0
	l := t.open.find(id)
	if l == nil {
		l = t.link(s, id)
		l.seenTS, l.ambiguous = row.StartTS, blank && row.StartTS <= t.shedTS
		if caughtUp { // a catch-up's lock may be as old as its transaction
			l.seenTS = max(row.StartTS, now)
		}
	} else {
		differs := l.delete != row.Delete || !bytes.Equal(l.value(), row.Value)
		l.ambiguous = (!caughtUp || blank) && (l.ambiguous || differs)
		s.rowBytes -= l.bytes()
	}
	size := row.Size()
	if cap(l.data) < size {
		l.data = make([]byte, 0, size)
	}
	l.data = append(append(append(l.data[:0], row.Key...), row.Value...), row.OldValue...)
	l.keyEnd, l.valueEnd, l.delete = uint32(len(row.Key)), uint32(len(row.Key)+len(row.Value)), row.Delete
	s.rowBytes += l.bytes()
}

// Drop forgets the locks of a shard whose registration has ended.
func (t *Locks) Drop(s *Shard) {
	for s.locks != nil {
		t.remove(s, s.locks)
	}
}

// DropPassed forgets the locks that came before ts, which the shard is resolved past, and reports whether there were any.
// Their rollbacks were silent. If one commits after all, that is a commit with no prewrite.
func (t *Locks) DropPassed(s *Shard, ts uint64) (dropped bool) {
	for l := s.locks; l != nil; {
		next := l.next
		if l.seenTS < ts {
			t.remove(s, l)
			dropped = true
		}
		l = next
	}
	return dropped
}

func (t *Locks) link(s *Shard, id lockID) *lock {
	var l *lock
	if last := len(t.finished) - 1; last >= 0 {
		l, t.finished = t.finished[last], t.finished[:last]
		t.finishedBytes -= cap(l.data)
	} else {
		l = new(lock)
	}
	l.id, l.next = id, s.locks
	if s.locks != nil {
		s.locks.previous = l
	}
	s.locks = l
	t.open.add(l)
	return l
}

// take removes the lock that row commits or rolls back. It returns that, valid until the next prewrite, or nil.
func (t *Locks) take(s *Shard, keyHash uint64, row *tikv.Row) *lock {
	l := t.open.find(lockID{keyHash, row.StartTS})
	if l == nil || !bytes.Equal(l.key(), row.Key) {
		return nil
	}
	t.remove(s, l)
	return l
}

func (t *Locks) remove(s *Shard, l *lock) {
	t.open.remove(l)
	if l.previous != nil {
		l.previous.next = l.next
	} else {
		s.locks = l.next
	}
	if l.next != nil {
		l.next.previous = l.previous
	}
	l.previous, l.next = nil, nil
	if len(t.finished) < maxReusedLocks && t.finishedBytes+cap(l.data) <= maxReusedBytes {
		t.finished, t.finishedBytes = append(t.finished, l), t.finishedBytes+cap(l.data)
	}
	s.rowBytes -= l.bytes()
}

// Warm reads the locks that events are about to meet, in short loops whose cache misses overlap.
// The caller must keep the result, or the reads are optimized away.
func (t *Locks) Warm(events []tikv.Event) (junk uint64) {
	const cacheLineBytes = 64
	var ids [256]lockID
	var locks [len(ids)]*lock
	count := 0
	for i := range events {
		for j := range events[i].Rows {
			if row := &events[i].Rows[j]; row.Kind != tikv.Committed && count < len(ids) && t.open.count > 0 {
				ids[count] = lockID{row.KeyHash(), row.StartTS}
				count++
			}
		}
	}
	for i, id := range ids[:count] {
		locks[i] = *t.open.bucket(id)
	}
	for range 2 { // few chains are longer
		for _, l := range locks[:count] {
			if l != nil {
				junk += l.id.keyHash + uint64(l.valueEnd)
			}
		}
		for i, l := range locks[:count] {
			if l != nil && l.id != ids[i] {
				locks[i] = l.sameBucket
			}
		}
	}
	for _, l := range locks[:count] {
		for at := 0; l != nil && at < min(int(l.valueEnd), 3*cacheLineBytes); at += cacheLineBytes {
			junk += uint64(l.data[at])
		}
	}
	return junk
}
