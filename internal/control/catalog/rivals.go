package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A sink may be left running while another cluster delivers to its copy too, under a later epoch. If both
// mended that, they would outbid one another for ever. So it is mended once the other has stopped.

const (
	askOfRivalsEvery = 10 * time.Second
	// A cluster that holds history for a sink writes its testimony more often than this.
	rivalSilence = 2 * gchold.RenewInterval
)

// rival is how far another catalog's testimony had come, and since when.
type rival struct {
	revision int64
	since    uint64
}

func (s *Subscription) runsSink() bool {
	return s.head.Spec.Sink != "" && s.Failure == "" && s.servedSince() != 0
}

func (u *upkeep) mendAfterRivals(ctx context.Context, now uint64) error {
	witness, isWitness := u.store.(Witness)
	if !isWitness || tso.Sub(now, u.askedOfRivals) < askOfRivalsEvery {
		return nil
	}
	u.askedOfRivals = now
	sinks := slices.DeleteFunc(u.snapshot(), func(e entry) bool { return !e.sub.runsSink() })
	if len(sinks) == 0 {
		return nil
	}
	notes, err := u.readNotes(ctx, witness)
	if err != nil {
		return err
	}
	for _, seen := range notes {
		if id, revision := seen.Meta.GetCatalogId(), max(seen.HeadRevision, seen.HoldRevision); u.rivals[id].revision != revision {
			u.rivals[id] = rival{revision, now}
		}
	}
	ended := u.servedIn(notes, false)
	for _, seen := range notes {
		id := seen.Served.GetCatalogId()
		if other, known := u.rivals[id]; id != u.meta.CatalogId && (!known || tso.Sub(now, other.since) < rivalSilence) {
			for _, running := range seen.Served.GetRunning() {
				delete(ended, running)
			}
		}
	}
	return u.mendAll(ctx, u.overtaken(ended, sinks...))
}
