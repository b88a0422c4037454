package feed

import "github.com/fairfeed/fairfeed/internal/tikv"

// The shards that a message names are rarely in the CPU's cache. If it is applied row by row, each cache miss waits
// for the one before. So these loops first only read that memory, which lets the misses overlap.

// shardsPerPass is how many shards stay in the fastest cache between loops.
const shardsPerPass = 128

// pass is the members that one loop works on. It is passed by value, to stay on the
// stack: during a garbage collection, each pointer stored on the heap costs a write barrier.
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
			sum += m.shard.resolved + m.shard.rows.Warm()
		}
	}
	n.warmth += sum
}

// warmCommits reads what the shards will write for those of their events that end with a commit.
func warmCommits(shards []*shard, events []tikv.Event) (junk uint64) {
	var committing [shardsPerPass]*shard
	count := 0
	for i, s := range shards {
		if rows := events[i].Rows; s != nil && len(rows) > 0 && rows[len(rows)-1].CommitTS != 0 {
			committing[count] = s
			count++
		}
	}
	for _, s := range committing[:count] {
		junk += s.rows.WarmCommit()
	}
	return junk
}

// warm reads all of the roster in order, which is several times quicker than to miss each part of it in a round's order.
func (r *roster) warm() (junk uint64) {
	const placesPerCacheLine = 16
	for i := 0; i < len(r.places); i += placesPerCacheLine {
		junk += uint64(r.places[i])
	}
	for i := range r.members {
		junk += r.members[i].id
	}
	return junk
}
