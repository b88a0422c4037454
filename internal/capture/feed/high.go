package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A node sends a stream's rows in order, so a burst in one shard delays all the others. The shards of high subscriptions
// therefore have a stream of their own to each node. The feed treats that stream as one more node, with highStream added to the id.
const highStream = 1 << 63

// placement says which keys belong on the high streams. The feed's mutex guards it.
type placement struct {
	high keys.Set
	// The shards of unchecked and of barred may be on the wrong stream. Those of barred could not be registered again at once.
	unchecked, barred keys.Set
}

// SetHigh gives the keys of the high subscriptions. Shards that are on the wrong stream then change over, a few leaves at each tick.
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
	var barred []keys.Range
	for _, s := range found {
		switch {
		case s.State() != queued && !s.registered() || s.high == p.high.Overlaps(s.Span()):
		case !f.mayRegisterAgain(s):
			barred = append(barred, s.Span())
		default:
			f.nodes[s.stream()].dequeueLocked(s)
			if s.attempt.hinted = true; s.liveAt != 0 {
				s.attempt.cause = "its priority has changed"
			}
			f.backOffLocked(s, time.Now())
		}
	}
	p.unchecked, p.barred = p.unchecked.After(next), p.barred.Union(keys.NewSet(barred...))
}
