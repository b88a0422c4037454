package feed

// What a message touches is rarely in cache. Applied row by row, each miss waits
// for the one before; in a short loop that does nothing else, they overlap.

// shardsPerPass is how many shards stay in the fastest cache between loops.
const shardsPerPass = 128

// pass is passed by value: during a garbage collection, each pointer that is
// stored through another costs a visit to its target's mark.
type pass [shardsPerPass]*member

// findLocked returns the members of ids, nil where none is registered.
func (n *node) findLocked(ids []uint64) (members pass) {
	var sum uint64
	r := &n.shards
	for _, id := range ids {
		if number := r.places[r.home(id)]; number != 0 {
			sum += r.members[number-1].id
		}
	}
	n.warmth += sum
	for i, id := range ids {
		members[i] = r.find(id)
	}
	return members
}

// warmLocked reads the shards of members that are not nil.
func (n *node) warmLocked(members []*member) {
	var sum uint64
	for _, m := range members {
		if m != nil {
			sum += m.shard.resolved + uint64(m.shard.rows.Bytes())
		}
	}
	n.warmth += sum
}
