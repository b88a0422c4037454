package feed

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// rowOverheadBytes is a lock and its map entry, or a tikv.Row with the slack of the slice that holds it.
const rowOverheadBytes = 160

func heldBytes(row *tikv.Row) int64 {
	return rowOverheadBytes + int64(len(row.Key)+len(row.Value)+len(row.OldValue))
}

func (n *node) chargeLocked(s *shard, bytes int64) {
	s.bytes += bytes
	n.effects.memoryBytes += bytes
}

// recountLocked follows a wholesale change to s, which holds no locks and no catch-up.
func (f *Feed) recountLocked(s *shard) {
	bytes := int64(s.seen.Len()) * seen.EntryBytes
	f.memoryBytes += bytes - s.bytes
	s.bytes = bytes
}

// forgetLocked frees what s remembers of the log.
func (f *Feed) forgetLocked(s *shard) {
	s.seen = seen.Set{}
	f.recountLocked(s)
}

// shed frees half of the memory, from the shards that hold most. They stay
// registered, and their changes come from the store once the transaction is over.
// Spilling them to disk would only move the limit, and flood the log at commit.
func (f *Feed) shed() {
	defer f.lockEverything()()
	if f.memoryBytes <= f.memoryLimit {
		return
	}
	var holders []*shard
	for _, c := range f.table.leaves {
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
		o := s.makeIrregular()
		o.shedding = true
		o.shedCommitTS = max(o.shedCommitTS, s.seen.MaxTS())
		for l := s.locks; l != nil; l = l.next {
			o.shedLockTS = max(o.shedLockTS, l.id.startTS)
		}
		if s.attempt != nil {
			for _, row := range s.attempt.held {
				o.shedCommitTS = max(o.shedCommitTS, row.CommitTS)
				if row.Kind != tikv.Committed {
					// Its prewrite may be still to come, and nothing would end it.
					o.shedLockTS = max(o.shedLockTS, row.StartTS)
				}
			}
			s.attempt.held = nil
		}
		if s.registered() {
			f.nodes[s.route.Node].locks.dropAll(s)
		}
		f.forgetLocked(s)
	}
}
