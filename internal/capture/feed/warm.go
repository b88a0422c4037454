package feed

import (
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// What a message touches is rarely in cache. Applied row by row, each miss waits
// for the one before; in a short loop that does nothing else, they overlap.

const (
	cacheLineBytes = 64
	// shardsPerPass is how many shards stay in the fastest cache between loops.
	shardsPerPass = 128
)

// pass is passed by value: during a garbage collection, each pointer that is
// stored through another costs a visit to its shard's mark.
type pass [shardsPerPass]*shard

// warmLocked returns the shards of ids, nil where none is registered, and reads what a resolved round uses.
func (n *node) warmLocked(ids []uint64) (shards pass) {
	var sum uint64
	for _, id := range ids {
		sum += n.shards.places[n.shards.home(id)].id
	}
	for i, id := range ids {
		shards[i] = n.shards.get(id)
	}
	for _, s := range shards[:len(ids)] {
		if s != nil {
			sum += s.resolved
		}
	}
	n.warmth += sum
	return shards
}

// warmRowsLocked reads what else rows use.
func (n *node) warmRowsLocked(shards []*shard) {
	var sum int64
	for _, s := range shards {
		if s != nil {
			sum += s.bytes
		}
	}
	n.warmth += uint64(sum)
}

// warmCommitsLocked reads the prewrites that events are about to commit.
func (n *node) warmCommitsLocked(events []tikv.Event) {
	var ids [64]lockID
	var locks [len(ids)]*lock
	count := 0
	for i := range events {
		for j := range events[i].Rows {
			if row := &events[i].Rows[j]; row.Kind == tikv.Commit && count < len(ids) {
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
