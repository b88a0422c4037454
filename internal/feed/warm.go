package feed

import (
	"github.com/fairfeed/fairfeed/internal/seen"
	"github.com/fairfeed/fairfeed/internal/source"
)

// What a message touches is rarely in cache. Applied row by row, each miss waits
// for the one before; in a short loop that does nothing else, they overlap.

const cacheLineBytes = 64

// warmLocked reads shards that are about to be used.
func (n *node) warmLocked(shards []*shard) {
	for _, s := range shards {
		if s != nil {
			n.warmth += s.resolved + uint64(s.bytes)
		}
	}
}

// warmCommitsLocked reads the prewrites that events are about to commit.
func (n *node) warmCommitsLocked(events []source.Event) {
	var ids [64]lockID
	var locks [len(ids)]*lock
	count := 0
	for i := range events {
		for j := range events[i].Rows {
			if row := &events[i].Rows[j]; row.Kind == source.Commit && count < len(ids) {
				ids[count] = lockID{seen.Hash(row.Key), row.StartTS}
				count++
			}
		}
	}
	for i, id := range ids[:count] {
		locks[i] = n.locks.open[id]
	}
	var sum uint64
	for _, l := range locks[:count] {
		if l != nil {
			sum += uint64(len(l.data))
		}
	}
	for _, l := range locks[:count] {
		for at := 0; l != nil && at < min(int(l.valueEnd), 3*cacheLineBytes); at += cacheLineBytes {
			sum += uint64(l.data[at])
		}
	}
	n.warmth += sum
}
