package slots

import (
	"maps"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
)

// Some of a node's limits are for all of its clients together, and no grant passes them out: its memory for feeds, and how fast
// its shards should be woken. So each puller tells every other what it takes there, and works out its own share.

// load is what a puller takes of one node.
type load struct {
	feedBytesPerSecond uint64
	waking             bool
}

// othersLoad adds up that of the other pullers.
type othersLoad struct {
	feedBytesPerSecond uint64
	waking             int
}

// others is what the other pullers have last said. A puller that falls silent still counts, since its streams stay open.
type others struct {
	nodes map[uint64]othersLoad
	// count includes the unheard ones, which have said nothing yet or are of an earlier release.
	count, unheard int
}

// evenShare is the part of a limit that pullers divide evenly, so that one with few changes can still be some seconds behind.
const evenShare = 0.2

// slightRate is added to each puller's. One that begins on a hot shard must not give way to others that need next to nothing.
const slightRate = 4 << 20

// SetFeedRates says how many bytes a second each node produces for this puller's feed. The caller must not change
// the map, and must leave the others time to hear of it before the next call.
func (b *Broker) SetFeedRates(rates map[uint64]uint64) {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	known := make(map[uint64]uint64, len(rates))
	for node, rate := range rates {
		known[node] = min(rate, b.borrower.feedRates[node])
	}
	b.knownRates.Store(&known)
	b.borrower.feedRates = rates
}

// FeedShare returns this puller's share of what a node keeps for its feeds. It goes by the rate that the others know already,
// so the shares add up to at most 1 even when all rates jump at once.
func (b *Broker) FeedShare(node uint64) float64 {
	o, bytesPerSecond := b.others.Load(), float64((*b.knownRates.Load())[node])
	total := float64(o.nodes[node].feedBytesPerSecond) + bytesPerSecond*float64(1+o.unheard) + slightRate*float64(1+o.count)
	return evenShare/float64(1+o.count) + (1-evenShare)*(bytesPerSecond+slightRate)/total
}

func (l *lender) others() *others {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := &others{nodes: make(map[uint64]othersLoad)}
	for addr, s := range l.sessions {
		if addr == l.self {
			continue
		}
		if o.count++; s.loads == nil {
			o.unheard++
		}
		for _, load := range s.loads.GetNodes() {
			sum := o.nodes[load.NodeId]
			sum.feedBytesPerSecond += load.FeedBytesPerSecond
			if load.Waking && !s.lapsed {
				sum.waking++
			}
			o.nodes[load.NodeId] = sum
		}
	}
	o.count, o.unheard = o.count+len(l.absent), o.unheard+len(l.absent)
	return o
}

// share is a tick's work on the limits that pullers share.
func (b *borrower) share(o *others) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id, n := range b.nodes {
		if n.wakes.refill(n.readPool.threads, o.nodes[id].waking, len(b.members)); n.wakes.ticks > 0 {
			n.touch()
		}
	}
	b.noteLoadsLocked()
}

// noteLoadsLocked renews what the other pullers are told, if it has changed.
func (b *borrower) noteLoadsLocked() {
	loads := make(map[uint64]load, len(b.feedRates))
	for id, rate := range b.feedRates {
		loads[id] = load{feedBytesPerSecond: rate}
	}
	for id, n := range b.nodes {
		if n.wakes.ticks > 0 {
			loads[id] = load{b.feedRates[id], true}
		}
	}
	if maps.Equal(loads, b.loads) {
		return
	}
	b.loads, b.loadsMessage = loads, &peerv1.NodeLoads{}
	for id, load := range loads {
		b.loadsMessage.Nodes = append(b.loadsMessage.Nodes, &peerv1.NodeLoad{NodeId: id, FeedBytesPerSecond: load.feedBytesPerSecond, Waking: load.waking})
	}
}
