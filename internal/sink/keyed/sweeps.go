package keyed

import (
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A sweep spares every later version, so it is right at any time. It is stored before the stream goes on, and holds the
// watermark back until it is made. It runs beside the rows, so a long one keeps no other table's changes waiting.

// sweepPatience is how long a flush waits for sweeps, so that short ones do not cost a watermark.
const sweepPatience = 100 * time.Millisecond

// sweep is a Sweep as it is stored.
type sweep struct {
	Ranges []*fairfeedv1.KeyRange `json:"ranges"`
	Epoch  uint64                 `json:"epoch,string"`
	TS     uint64                 `json:"before_ts,string"`
	// Late says that it waits until no rows are owed to the table that has its place, nor to the one that has the name Awaits.
	Late   bool           `json:"late,omitempty"`
	Awaits addressed.Name `json:"awaits,omitzero"`
}

func (s *sweep) keys() keys.Set { return keys.SetFromProto(s.Ranges) }

func (s *sweep) below() destination.Version {
	return destination.Version{Epoch: s.Epoch, CommitTS: s.TS}
}

func (s *sweep) isOfAll() bool { return slices.Equal(s.keys(), everything) }

func (s *sweep) covers(other *sweep) bool {
	return !s.below().Below(other.below()) && (other.Late || !s.Late) && len(other.keys().Subtract(s.keys())) == 0
}

// sweeping is one call of Store.Sweep. err is set before done is closed.
type sweeping struct {
	byPlace map[string][]*sweep
	done    chan struct{}
	err     error
}

// addSweep keeps the list short, although a stream repeats its clears whenever it begins.
func (w *Writer) addSweep(place string, set keys.Set, added *sweep) {
	added.Ranges, added.Epoch, added.Late = set.Proto(), w.epoch, added.Late && !w.IsCache()
	// A cache has no versions, so a sweep that is under way may already have passed what this one is for.
	if w.IsCache() || !slices.ContainsFunc(w.sweeps[place], func(s *sweep) bool { return s.covers(added) }) {
		w.sweeps[place], w.unsavedPlaces[place] = append(slices.DeleteFunc(w.sweeps[place], added.covers), added), true
	}
}

// raiseSweeps comes with a list. The last epoch may have written rows beyond a sweep, under a schema change that this one does not repeat.
func (w *Writer) raiseSweeps() {
	for place, list := range w.sweeps {
		for _, s := range slices.Clone(list) {
			if s.Epoch < w.epoch && !w.places[place].meets(s.keys()) {
				w.addSweep(place, s.keys(), &sweep{Late: s.Late, Awaits: s.Awaits})
			}
		}
	}
}

// hastenSweeps lets no old row of a narrowed table wait for a reload, under whichever id or key it was written.
func (w *Writer) hastenSweeps(narrowed keys.Set) {
	for place, list := range w.sweeps {
		for _, s := range list {
			if s.Late && (w.places[place].meets(narrowed) || w.names[s.Awaits].meets(narrowed) || !s.isOfAll() && slices.ContainsFunc(s.keys(), narrowed.Overlaps)) {
				s.Late, w.unsavedPlaces[place] = false, true
			}
		}
	}
}

// startSweeps begins those that are due, unless some are under way.
func (w *Writer) startSweeps(isDue func(s *sweep, place string) bool) {
	if w.sweeping != nil {
		return
	}
	next := &sweeping{byPlace: map[string][]*sweep{}, done: make(chan struct{})}
	var due []Sweep
	for place, list := range w.sweeps {
		for _, s := range list {
			if isDue(s, place) {
				next.byPlace[place], due = append(next.byPlace[place], s), append(due, Sweep{place, s.keys(), s.below()})
			}
		}
	}
	if len(due) == 0 {
		return
	}
	w.sweeping = next
	go func() {
		defer close(next.done)
		next.err = contain.Run(func() error { return w.store.Sweep(w.ctx, due) })
	}()
}

// sweep is part of a flush. It starts the sweeps that are due, and forgets those that are made.
func (w *Writer) sweep(checkpoint destination.Checkpoint, caughtUp bool) error {
	if len(w.sweeps) == 0 {
		return nil
	}
	owed, patience := checkpoint.Owed(), time.After(sweepPatience)
	for {
		w.startSweeps(func(s *sweep, place string) bool {
			return !s.Late || caughtUp && !w.places[place].meets(owed) && !w.names[s.Awaits].meets(owed)
		})
		current := w.sweeping
		if current == nil {
			return nil
		}
		select {
		case <-patience:
			return nil
		case <-current.done:
		}
		if err := w.endSweeping(); err != nil {
			return err
		}
	}
}

// finishSweeps makes all that some places have, however long that takes.
func (w *Writer) finishSweeps(places ...string) error {
	for slices.ContainsFunc(places, func(place string) bool { return len(w.sweeps[place]) > 0 }) {
		w.startSweeps(func(_ *sweep, place string) bool { return slices.Contains(places, place) })
		if err := w.endSweeping(); err != nil {
			return err
		}
	}
	return nil
}

// endSweeping waits for the sweeps that are under way, and forgets them.
func (w *Writer) endSweeping() error {
	current := w.sweeping
	<-current.done
	if w.sweeping = nil; current.err != nil {
		return current.err
	}
	for place, made := range current.byPlace {
		w.unsavedPlaces[place] = true
		if w.sweeps[place] = slices.DeleteFunc(w.sweeps[place], func(s *sweep) bool { return slices.Contains(made, s) }); len(w.sweeps[place]) == 0 {
			delete(w.sweeps, place)
		}
	}
	return nil
}
