package feed

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/seen"
	"github.com/fairfeed/fairfeed/internal/source"
)

// heldOverheadBytes is a source.Row, with the slack of the slice that holds it.
const heldOverheadBytes = 160

func heldBytes(row *source.Row) int64 {
	return heldOverheadBytes + int64(len(row.Key)+len(row.Value)+len(row.OldValue))
}

func (f *Feed) chargeLocked(s *shard, bytes int64) {
	s.bytes += bytes
	f.memoryBytes += bytes
}

// recountLocked follows a wholesale change to what s holds. s must hold no catch-up.
func (f *Feed) recountLocked(s *shard) {
	bytes := int64(s.seen.Len()) * seen.EntryBytes
	for l := s.locks; l != nil; l = l.next {
		bytes += l.bytes()
	}
	f.chargeLocked(s, bytes-s.bytes)
}

// forgetLocked frees everything that s holds.
func (f *Feed) forgetLocked(s *shard) {
	s.seen = seen.Set{}
	f.locks.dropAll(s)
	f.chargeLocked(s, -s.bytes)
}

// shedLocked frees half of the memory, from the shards that hold most. They stay
// registered, and their changes come from the store once the transaction is over.
// Spilling them to disk would only move the limit, and flood the log at commit.
func (f *Feed) shedLocked() {
	var holders []*shard
	for _, c := range f.table.chunks {
		for _, s := range c.shards {
			if s.bytes > 0 {
				holders = append(holders, s)
			}
		}
	}
	slices.SortFunc(holders, func(a, b *shard) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, s := range holders {
		if f.memoryBytes <= f.memoryLimit/2 {
			break
		}
		o := s.odd()
		o.shedding = true
		o.shedCommitTS = max(o.shedCommitTS, s.seen.MaxTS())
		for l := s.locks; l != nil; l = l.next {
			o.shedLockTS = max(o.shedLockTS, l.id.startTS)
		}
		if s.attempt != nil {
			for _, row := range s.attempt.held {
				o.shedCommitTS = max(o.shedCommitTS, row.CommitTS)
				if row.Kind != source.Committed {
					// Its prewrite may be still to come, and nothing would end it.
					o.shedLockTS = max(o.shedLockTS, row.StartTS)
				}
			}
			s.attempt.held = nil
		}
		f.forgetLocked(s)
	}
}
