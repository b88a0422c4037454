package poll

import (
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Ahead is how far polls have read beyond the locks that hold a shard back. Without it each would read everything
// since the oldest began. The zero value says nothing.
type Ahead struct {
	// Polls have brought every change of span at or below To, but for the commits of locks.
	To    uint64
	span  keys.Range
	locks map[lock]bool
}

type lock struct{ keyHash, startTS uint64 }

func lockOf(l *tikv.Lock) lock { return lock{seen.Hash(l.Key), l.LockVersion} }

func aheadOf(span keys.Range, to uint64, open []*tikv.Lock) Ahead {
	locks := make(map[lock]bool, len(open))
	for _, l := range open {
		locks[lockOf(l)] = true
	}
	return Ahead{to, span, locks}
}

// owed is the changes that no poll has brought. All are above from, and those at or below readTo are of the unlocked keys.
type owed struct {
	from, readTo uint64
	unlocked     map[uint64]bool
}

// owed returns what is left to read above from. A lock that is not among those still open may have committed.
func (a Ahead) owed(from uint64, open []*tikv.Lock) owed {
	stillOpen := aheadOf(a.span, a.To, open).locks
	o := owed{from: a.To, readTo: a.To, unlocked: make(map[uint64]bool)}
	for l := range a.locks {
		if !stillOpen[l] {
			o.from, o.unlocked[l.keyHash] = min(o.from, l.startTS), true
		}
	}
	o.from = max(o.from, from)
	return o
}

func (o owed) includes(row *tikv.Row) bool {
	return row.CommitTS > o.readTo || o.unlocked[seen.Hash(row.Key)]
}
