package catalog

import (
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// shape is what the revisions of one acceptance share. It may be large.
type shape struct {
	ranges   keys.Set
	division admission.Division
	editions editions
	census   admission.Census

	// These follow from ranges and division. The parts have no sessions.
	parts    []Part
	keyBytes int
}

func newShape(ranges keys.Set, division admission.Division, census admission.Census) *shape {
	s := &shape{ranges: ranges, division: division, census: census, keyBytes: keyBytes(ranges)}
	hashed := division.Hashed()
	for i, spans := range division {
		part := Part{Ranges: ranges, Territory: keys.Share{Ranges: spans, HashedRanges: hashed, Part: uint32(i), Parts: uint32(len(division))}}
		// Parts that have keys in every range share them in memory.
		if bounds := part.Territory.Bounds(); !slices.Equal(bounds, keys.Set{keys.Everything}) {
			part.Ranges = ranges.Intersect(bounds)
		}
		if len(part.Ranges) == 0 {
			// A part with no keys still needs watermarks, so it follows one key, and keeps nothing.
			part.Ranges = keys.Set{{Start: ranges[0].Start, End: keys.Next(ranges[0].Start)}}
			part.Keep = part.Territory.Contains
		} else if len(hashed) > 0 {
			part.Keep = part.Territory.Contains
		}
		s.parts = append(s.parts, part)
	}
	return s
}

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

// checkRoom refuses shapes for which the catalog or some puller has no room. Every puller loads them, whichever takes the request.
// A shape that replaces a larger one is let in, since that is how room is made. Concurrent creates may overshoot slightly.
func (c *Catalog) checkRoom(added, removed shapes) error {
	var growth, loading int64
	keyBytes := 0
	for _, s := range added {
		growth, loading, keyBytes = growth+s.heldBytes(), max(loading, s.loadingBytes()), keyBytes+s.keyBytes
	}
	for _, s := range removed {
		growth, keyBytes = growth-s.heldBytes(), keyBytes-s.keyBytes
	}
	c.mu.RLock()
	count, keyBytes, need := len(c.entries)+len(added)-len(removed), c.keyBytes+keyBytes, c.heldBytes+growth+loading
	c.mu.RUnlock()
	switch {
	case count > MaxSubscriptions:
		return overLimit("subscriptions", count, MaxSubscriptions)
	case keyBytes > MaxCatalogBytes:
		return overLimit("bytes of range keys in all subscriptions", keyBytes, MaxCatalogBytes)
	case c.config.Smallest == nil:
		return nil
	}
	if puller, room := c.config.Smallest(); growth > 0 && need > room {
		return exhausted("the subscriptions would need about %s in every puller, and the --memory-limit of %s leaves them %s; raise it, or use fewer ranges",
			humanize.IBytes(uint64(need)), puller, humanize.IBytes(uint64(room)))
	}
	return nil
}
