package catalog

import (
	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type shapes []*shape

// heldBytes is what a shape takes in every puller, in the catalog and in the feed. journal/bugs/ranges-pass-smaller-pullers-limit.md has the measurements.
func (s *shape) heldBytes() int64 { return 200*int64(len(s.ranges)) + 3*int64(s.keyBytes)/2 }

// loadingBytes is what it takes beside that, while it is loaded and its keys are first followed.
func (s *shape) loadingBytes() int64 { return 400*int64(len(s.ranges)) + 7*int64(s.keyBytes)/2 }

// PeakBytes returns about how much of a process's heap the subscriptions take while it loads them.
func (c *Catalog) PeakBytes() int64 {
	var held, loading int64
	for _, sub := range c.All() {
		held, loading = held+sub.shape.heldBytes(), max(loading, sub.shape.loadingBytes())
	}
	return held + loading
}

// checkWeight refuses shapes for which some puller has no room. Every puller loads them, whichever takes the request.
// A shape that replaces a larger one is let in, since that is how room is made.
func (c *Catalog) checkWeight(added, removed shapes) error {
	if c.smallest == nil {
		return nil
	}
	var growth, loading int64
	for _, s := range added {
		growth, loading = growth+s.heldBytes(), max(loading, s.loadingBytes())
	}
	for _, s := range removed {
		growth -= s.heldBytes()
	}
	c.mu.RLock()
	need := c.heldBytes + growth + loading
	c.mu.RUnlock()
	if puller, room := c.smallest(); growth > 0 && need > room {
		return status.Errorf(codes.ResourceExhausted, "the subscriptions would need about %s in every puller, and the --memory-limit of %s leaves them %s; raise it, or use fewer ranges",
			humanize.IBytes(uint64(need)), puller, humanize.IBytes(uint64(room)))
	}
	return nil
}
