package files

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// A writer's first number is the only one that a former owner can still write, which succeeds once a reader has deleted
// the marker there. Both may be dead by then, so the markers hand those numbers on to later writers.
const (
	// takeoverAge is well over the 15 minutes after which S3 refuses a request's signature.
	takeoverAge   = time.Hour
	mostTakeovers = 100
)

// takeover names a writer's first marker.
type takeover struct {
	Sequence uint64    `json:"sequence"`
	Session  uint64    `json:"session"`
	Time     time.Time `json:"time"`
	// TrialSince is set if the writer found its chain behind. A marker of an earlier session at Sequence is then the backup's.
	TrialSince uint64 `json:"trial_since,omitempty"`
	// MayBeIntact says that the writer could not tell whether it was behind.
	MayBeIntact bool `json:"may_be_intact,omitempty"`
}

// takeovers returns those that the next marker lists, which end with the writer's own.
func (w *writer) takeovers(now time.Time) []takeover {
	known := slices.Clone(w.last.Takeovers)
	if w.last.Sequence == w.found.Sequence {
		// However old they are, nobody may have looked there yet.
		return append(known[max(0, len(known)+1-mostTakeovers):], takeover{w.next.Sequence, w.part.Session, now, w.trialSince(), w.mayBeIntact()})
	}
	return slices.DeleteFunc(known, func(t takeover) bool {
		return t.Session != w.part.Session && w.last.Time.Sub(t.Time) > takeoverAge
	})
}

// removeLateMarkers removes the former owners' markers that have landed at the numbers of m's takeovers.
func (c chain) removeLateMarkers(ctx context.Context, m marker) error {
	var looking contain.Group
	looking.SetLimit(concurrentReads)
	for _, t := range m.Takeovers {
		looking.Go(func() error {
			if t.Sequence == m.Sequence {
				return c.sweep(ctx, t.Sequence)
			}
			stored, err := c.read(ctx, c.name(t.Sequence))
			if err != nil {
				return ignoreMissing(err)
			}
			switch displaced, err := c.isDisplaced(ctx, t, stored); {
			case displaced:
				return errStillRestoring
			case err != nil || stored.Session >= t.Session || t.TrialSince != 0 && !t.MayBeIntact:
				return err
			}
			return c.place.Remove(ctx, c.name(t.Sequence))
		})
	}
	return looking.Wait()
}
