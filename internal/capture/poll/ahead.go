package poll

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Locks counts a shard's locks by their transactions' start timestamps.
type Locks map[uint64]int

func countLocks(ctx context.Context, store Store, route tikv.Route, ts uint64, heard func()) (Locks, error) {
	counts := make(Locks)
	for !route.Range.Empty() {
		some, rest, err := store.ScanLocks(ctx, route, ts)
		if err != nil {
			return nil, err
		}
		heard()
		for _, l := range some {
			counts[l.LockVersion]++
		}
		route.Range = rest
	}
	return counts, nil
}

// Ahead is how far polls have read beyond the locks that hold a shard back. Without it each would read everything
// since the oldest began. The zero value says nothing.
type Ahead struct {
	// Polls have brought every change of span at or below To, but for the commits of locks.
	To    uint64
	span  keys.Range
	locks Locks
}

// owed is the changes that no poll has brought. All are above from, and those at or below readTo are of the ending transactions.
type owed struct {
	from, readTo uint64
	ending       map[uint64]bool
}

// owed returns what is left to read above from. A transaction that has as many locks as before has
// committed none at or below To: if it has taken others in their place, it will commit later than that.
func (a Ahead) owed(from uint64, open Locks) owed {
	o := owed{from: a.To, readTo: a.To, ending: make(map[uint64]bool)}
	for startTS, count := range a.locks {
		if open[startTS] < count {
			o.from, o.ending[startTS] = min(o.from, startTS), true
		}
	}
	o.from = max(o.from, from)
	return o
}

func (o owed) includes(row *tikv.Row) bool { return row.CommitTS > o.readTo || o.ending[row.StartTS] }
