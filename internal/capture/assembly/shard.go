// Package assembly turns the rows of a shard's change feed into committed changes, each once and in
// its key's order. It joins prewrites to commits, holds a catch-up until it is whole, and strips
// what an earlier registration has brought already. Where it cannot, it says so, and the caller declares a gap.
//
// It has no goroutine, clock or mutex. The caller guards a node's Locks and its Shards together.
package assembly

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// rowOverheadBytes is a lock and its place in the index, or a tikv.Row with the slack of the slice that holds it.
const rowOverheadBytes = 160

// Most catch-ups bring no more than usualHeldRows, and a start has millions.
const usualHeldRows = 32

var spareRows = sync.Pool{New: func() any { return new([usualHeldRows]tikv.Row) }}

// RowBytes returns the memory that a copy of row takes.
func RowBytes(row *tikv.Row) int64 {
	return rowOverheadBytes + int64(row.Size())
}

// InCommitOrder yields rows as they are to be given to Finish. Those of one timestamp keep their order.
func InCommitOrder(rows []tikv.Row) iter.Seq[*tikv.Row] {
	type place struct{ commitTS, index uint64 } // a row is too large to move about
	order := make([]place, len(rows))
	for i := range rows {
		order[i] = place{rows[i].CommitTS, uint64(i)}
	}
	slices.SortFunc(order, func(a, b place) int {
		return cmp.Or(cmp.Compare(a.commitTS, b.commitTS), cmp.Compare(a.index, b.index))
	})
	return func(yield func(*tikv.Row) bool) {
		for i := 0; i < len(order) && yield(&rows[order[i].index]); i++ {
		}
	}
}

// Shard is one shard's rows in flight. The zero value is empty.
type Shard struct {
	rare *rarities
	// seen is the changes that were passed on, above the caller's checkpoint.
	seen  seen.Set
	locks *lock
	// rowBytes is the memory of its locks and held rows. counted is all of its memory at the last Recount.
	rowBytes, counted int64
	recency           recency
}

// rarities is what only a few shards carry, for a short time.
type rarities struct {
	// held is the commits and rollbacks that arrived during the catch-up.
	held []tikv.Row
	// heldData is the buffers, from bufpool, that those point into.
	heldData [][]byte
	// floors says where changes above the checkpoint are to be dropped all the same.
	floors keys.Timeline
	// A shard that is shedding drops every change until shedLockTS, the latest transaction
	// whose prewrites it dropped, is resolved. shedCommitTS is the latest commit that it dropped since the last Resolve.
	shedding                 bool
	shedLockTS, shedCommitTS uint64
	// No shed lock that holds the shard began before firstShedTS, which is 0 if there are none.
	firstShedTS uint64
}

func (s *Shard) needRare() *rarities {
	if s.rare == nil {
		s.rare = new(rarities)
	}
	return s.rare
}

// Bytes returns its memory as of the last Recount.
func (s *Shard) Bytes() int64 { return s.counted }

// Empty reports whether a resolved timestamp would have nothing to free or end in the shard, as of the last Recount.
func (s *Shard) Empty() bool { return s.counted == 0 && s.rare == nil }

// Warm reads each of its cache lines. The caller must keep the result.
func (s *Shard) Warm() (junk uint64) {
	return uint64(s.seen.Len()) + uint64(s.counted) + s.recency.priorTS
}

// WarmCommit is Warm for the other memory that its next commit will write.
func (s *Shard) WarmCommit() (junk uint64) { return s.seen.Warm() }

// Recount returns by how much its memory has grown since the last call.
func (s *Shard) Recount() (grown int64) {
	grown = s.rowBytes + int64(s.seen.Len())*seen.EntryBytes - s.counted
	s.counted += grown
	return grown
}

// Hold keeps a commit or rollback until the catch-up is whole: before
// that it may precede its prewrite, and a new version an older one.
func (s *Shard) Hold(row *tikv.Row) {
	r := s.needRare()
	if r.shedding {
		r.shedCommitTS = max(r.shedCommitTS, row.CommitTS)
		if row.Kind == tikv.Committed || row.StartTS <= r.shedLockTS {
			return
		}
	}
	if r.held == nil {
		r.held = spareRows.Get().(*[usualHeldRows]tikv.Row)[:0]
	}
	last := len(r.heldData) - 1
	if last < 0 || len(r.heldData[last])+row.Size() > cap(r.heldData[last]) {
		// Each is a quarter of what is held, so little of the last goes uncounted.
		r.heldData, last = append(r.heldData, bufpool.Get(max(row.Size(), int(s.rowBytes/4)))), last+1
	}
	clone, longer := row.CloneInto(r.heldData[last])
	r.held, r.heldData[last] = append(r.held, clone), longer
	s.rowBytes += RowBytes(row)
}

// HoldsInsert reports whether a change from the catch-up's scan has no previous value.
func (s *Shard) HoldsInsert() bool {
	return s.rare != nil && slices.ContainsFunc(s.rare.held, func(row tikv.Row) bool { return row.Kind == tikv.Committed && len(row.OldValue) == 0 })
}

// TakeHeld holds its rows no longer. They are in no order, and valid only during use, which may be nil.
func (s *Shard) TakeHeld(use func([]tikv.Row)) {
	if s.rare == nil {
		return
	}
	held, buffers := s.rare.held, s.rare.heldData
	s.rare.held, s.rare.heldData = nil, nil
	for i := range held {
		s.rowBytes -= RowBytes(&held[i])
	}
	if use != nil {
		use(held)
	}
	for _, buffer := range buffers {
		bufpool.Put(buffer)
	}
	if cap(held) == usualHeldRows {
		clear(held)
		spareRows.Put((*[usualHeldRows]tikv.Row)(held[:usualHeldRows]))
	}
}

// Skip drops the changes of r at or below ts from now on: they are in a gap, or in the further half of a merge.
func (s *Shard) Skip(r keys.Range, ts uint64) { s.needRare().floors.Raise(r, ts) }

// Miss says that Finish may never be given some changes at or below ts.
func (s *Shard) Miss(ts uint64) { s.recency.missedTS = max(s.recency.missedTS, ts) }

// Inherit takes over, for the keys of span, what from knows of the changes that were passed on.
func (s *Shard) Inherit(from *Shard, span keys.Range) {
	s.seen.AddAll(&from.seen)
	s.recency.inherit(from.recency)
	if from.rare == nil {
		return
	}
	r := s.needRare()
	for _, floor := range from.rare.floors.Clip(span) {
		r.floors.Raise(floor.Range, floor.TS)
	}
	r.shedding = r.shedding || from.rare.shedding
	r.shedCommitTS = max(r.shedCommitTS, from.rare.shedCommitTS)
	if from.rare.shedLockTS != 0 {
		r.noteShedLock(from.rare.firstShedTS)
		r.noteShedLock(from.rare.shedLockTS)
	}
}

// Forget frees what was needed only to judge changes at or below ts, and reports whether a Recount is due.
// The shard must have caught up.
func (s *Shard) Forget(ts uint64) bool {
	if s.rare != nil {
		s.rare.floors.Forget(ts)
		if len(s.rare.floors) == 0 && !s.rare.shedding {
			s.rare = nil
		}
	}
	if s.seen.Len() == 0 {
		return false
	}
	s.seen.Forget(ts)
	return true
}

// HighTS returns the highest commit timestamp that was passed on.
func (s *Shard) HighTS() uint64 { return s.seen.MaxTS() }

// OpenLocks yields each lock's start timestamp, and the store's time when it came. The locks that were shed are yielded as the first that may be open.
func (s *Shard) OpenLocks() iter.Seq2[uint64, uint64] {
	return func(yield func(startTS, seenTS uint64) bool) {
		if s.Shedding() && s.rare.shedLockTS != 0 && !yield(s.rare.firstShedTS, s.rare.firstShedTS) {
			return
		}
		for l := s.locks; l != nil && yield(l.id.startTS, l.seenTS); {
			l = l.next
		}
	}
}

// OldestLock returns the start timestamp of the oldest open transaction, or math.MaxUint64.
func (s *Shard) OldestLock() uint64 {
	oldest := uint64(math.MaxUint64)
	for startTS := range s.OpenLocks() {
		oldest = min(oldest, startTS)
	}
	return oldest
}
