package refill

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A gathering lasts gatherPerShard for each shard of its first order, which is a fraction of what their read takes, up to maxGathering.
// All readers of a shard meet its gap within minGathering.
const gatherPerShard, minGathering, maxGathering = 100 * time.Microsecond, 60 * time.Millisecond, 2 * time.Second

// Gathering joins the orders of consumers that return together. Each would otherwise cost a read of every shard that they share.
type Gathering struct {
	// Ranges and From cover all of the orders. They may be read once Done is closed.
	Ranges keys.Set
	From   uint64
	Done   chan struct{}

	first Order
}

// takes reports whether order shares keys with g, and is about as large and as old as its first.
func (g *Gathering) takes(order Order) bool {
	own, other := order.To-order.From, g.first.To-g.first.From
	return order.Lane == g.first.Lane && order.Previous == g.first.Previous && max(own, other) <= 2*min(own, other) &&
		slices.ContainsFunc(order.Ranges, g.Ranges.Overlaps)
}

// Gather adds an order of so many shards to a gathering. It returns nil for a peek, or if a refill already serves the order.
func (s *Shelf) Gather(reader Reader, order Order, shards uint64) *Gathering {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !reader.Consumer || s.servingLocked(order) != nil {
		return nil
	}
	for _, g := range s.gatherings {
		if g.takes(order) {
			g.Ranges, g.From = g.Ranges.Union(order.Ranges), min(g.From, order.From)
			return g
		}
	}
	g := &Gathering{Ranges: order.Ranges, From: order.From, Done: make(chan struct{}), first: order}
	s.gatherings = append(s.gatherings, g)
	time.AfterFunc(min(max(time.Duration(shards)*gatherPerShard, minGathering), maxGathering), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.gatherings = slices.DeleteFunc(s.gatherings, func(other *Gathering) bool { return other == g })
		close(g.Done)
	})
	return g
}
