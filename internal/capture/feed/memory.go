package feed

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/capture/assembly"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (n *node) recountLocked(s *shard) { n.effects.memoryBytes += s.rows.Recount() }
func (f *Feed) recountLocked(s *shard) { f.memoryBytes += s.rows.Recount() }

// forgetLocked frees the rows of a shard that is leaving the table. It must not be registered.
func (f *Feed) forgetLocked(s *shard) {
	f.memoryBytes -= s.rows.Bytes()
	s.rows = assembly.Shard{}
}

// shed frees half of the memory, from the shards that hold most. They stay
// registered, and their changes come from the store once the transaction is over.
// Spilling them to disk would only move the limit, and flood the log at commit.
func (f *Feed) shed() {
	defer f.lockEverything()()
	if f.memoryBytes <= f.memoryLimit {
		return
	}
	holders := slices.DeleteFunc(f.table.Find(keys.Set{keys.Everything}, nil), func(s *shard) bool { return s.rows.Bytes() == 0 })
	slices.SortFunc(holders, func(a, b *shard) int { return cmp.Compare(b.rows.Bytes(), a.rows.Bytes()) })
	for _, s := range holders {
		if f.memoryBytes <= f.memoryLimit/2 {
			break
		}
		var locks *assembly.Locks
		if s.registered() {
			locks = &f.nodes[s.stream()].locks
		}
		s.rows.Shed(locks)
		f.recountLocked(s)
	}
}
