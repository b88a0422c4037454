package feed

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A node sends a stream's rows in order, so a burst in one shard delays all the others. The shards of high subscriptions
// therefore have a stream of their own to each node. The feed treats that stream as one more node, with highStream added to the id.
const highStream = 1 << 63

// A shard holds its readers' watermarks while it changes streams. So only movesPerNode go each way at a time, and none waits long for a slot.
const movesPerNode = 16

// placement says which keys belong on the high streams. The feed's mutex guards it.
type placement struct {
	high keys.Set
	// The shards of unchecked and of barred may be on the wrong stream. Those of barred could not be registered again at once, or would go to a jammed stream.
	unchecked, barred keys.Set
	// moving has the shards that have left a stream, and may not be live on the other yet.
	moving []*shard
}

// SetHigh gives the keys of the high subscriptions. Shards that are on the wrong stream then change over, a few at a time.
func (f *Feed) SetHigh(set keys.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := &f.placement
	p.high, p.unchecked = set, p.unchecked.Union(inOnlyOne(p.high, set))
}

// stream is the key in Feed.nodes of the stream that s is on, or was last put in line for.
func (s *shard) stream() uint64 {
	if s.high {
		return s.route.Node | highStream
	}
	return s.route.Node
}

// placeLocked chooses the stream of a shard that has a route, and puts the shard in line there.
func (f *Feed) placeLocked(s *shard) {
	if s.State() != polled { // which its node's mutex still guards
		s.high = f.placement.high.Overlaps(s.Span())
	}
	f.enqueueLocked(s)
}

// changeStreams moves some of the shards that are on the wrong stream.
func (f *Feed) changeStreams() {
	p := &f.placement
	f.mu.Lock()
	if len(p.unchecked) == 0 {
		p.unchecked, p.barred = p.barred, nil
	}
	idle := len(p.unchecked) == 0
	f.mu.Unlock()
	if idle {
		return
	}
	defer f.lockEverything()()
	leaves, next := 0, keys.Infinity
	found := f.table.Find(p.unchecked, func(*keyspace.Summary) bool { leaves++; return leaves <= sampledLeaves })
	if leaves > sampledLeaves && len(found) > 0 {
		next = found[len(found)-1].Span().End
	}
	p.moving = slices.DeleteFunc(p.moving, func(s *shard) bool {
		return s.State() != queued && s.State() != catchingUp && (s.State() != backingOff || !s.attempt.hinted)
	})
	type target struct {
		node uint64
		high bool
	}
	moves, targetOf := map[target]int{}, func(s *shard) target { return target{s.route.Node, p.high.Overlaps(s.Span())} }
	for _, s := range p.moving {
		moves[targetOf(s)]++
	}
	var barred []keys.Range
	for _, s := range found {
		if s.high == p.high.Overlaps(s.Span()) {
			continue
		}
		if s.State() != queued && !s.registered() { // It chooses its stream when it is next put in line.
			if s.State() == backingOff && s.attempt.withheld {
				f.placeLocked(s)
			}
			continue
		}
		ordinary := f.nodes[s.route.Node] // A lowered shard would stand still behind a jam, and does no harm where it is while that stream has no queue.
		if !f.mayRegisterAgain(s) || s.high && ordinary != nil && ordinary.jammedLocked() && ordinary.queued[1].Load() <= longCatchUpBytes {
			barred = append(barred, s.Span())
			continue
		}
		if s.registered() {
			if moves[targetOf(s)]++; moves[targetOf(s)] > movesPerNode {
				next = s.Span().Start
				break
			}
			p.moving = append(p.moving, s)
		}
		f.nodes[s.stream()].dequeueLocked(s)
		if s.attempt.hinted = true; s.liveAt != 0 {
			s.attempt.cause = "its priority has changed"
		}
		f.backOffLocked(s, time.Now())
	}
	p.unchecked, p.barred = p.unchecked.After(next), p.barred.Union(keys.NewSet(barred...))
}
