package feed

// What a message touches is rarely in cache. Applied row by row, each miss waits
// for the one before; in a short loop that does nothing else, they overlap.

// shardsPerPass is how many shards stay in the fastest cache between loops.
const shardsPerPass = 128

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
			sum += s.rows.Bytes()
		}
	}
	n.warmth += uint64(sum)
}
