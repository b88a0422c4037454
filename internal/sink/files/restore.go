package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A restore brings its files one by one, and nothing says when it is over. So a writer that finds its chain behind leaves
// a note of its session, and catches up on trial: nothing of an earlier session is deleted, since it may be the backup's.
// If the backup goes further, its marker replaces the writer's first. Those that followed are then void, and the next writer begins anew.
// It leaves the void fillers where they are, since a removal might take the backup's marker of that number in their place.

// mostUnacknowledged allows for the markers that a part adds in a hurry when it is behind, and while acknowledgements wait for their turn.
const mostUnacknowledged = 16

var errStillRestoring = errors.New("a restore was still under way, and has replaced markers that the sink had added; it starts again from the backup's")

func (c chain) notePrefix() string { return fmt.Sprintf("_fairfeed-restored-%d-", c.part) }

// readNotes returns the paths of the chain's notes, and the latest session that they name.
func (c chain) readNotes(ctx context.Context) (notes []string, latest uint64, err error) {
	notes, err = c.place.List(ctx, "", c.notePrefix())
	for _, note := range notes {
		if session, err := strconv.ParseUint(strings.TrimPrefix(note, c.notePrefix()), 10, 64); err == nil {
			latest = max(latest, session)
		}
	}
	return notes, latest, err
}

// noteRestore replaces the earlier notes with the writer's own. A successor's stays.
func (w *writer) noteRestore(earlier []string) error {
	if w.part.Session <= w.chain.restoredBefore {
		return nil
	}
	w.chain.restoredBefore = w.part.Session
	if err := createEmpty(w.ctx, w.chain.place, fmt.Sprint(w.chain.notePrefix(), w.part.Session)); err != nil {
		return err
	}
	return w.chain.remove(w.ctx, earlier)
}

func (w *writer) foundBehind() bool { return w.found.Sequence < w.part.AckedSequence }

// mostAcked returns the highest number that may have been acknowledged.
func (w *writer) mostAcked() uint64 {
	if w.part.Forgotten {
		return max(w.part.AckedSequence, w.part.Ceiling)
	}
	return w.part.AckedSequence
}

func (w *writer) mayBeBehind() bool { return w.found.Sequence < w.mostAcked() }

// mayBeIntact reports whether the writer is on trial only because acknowledgements were forgotten.
func (w *writer) mayBeIntact() bool {
	return w.mayBeBehind() && !w.foundBehind() && len(w.fillers) == 0 && w.found.Sequence > 0
}

// isFiller reports whether m tells a reader nothing.
func (m marker) isFiller() bool {
	return m.isEmpty() && m.Watermark == 0
}

// mayEndUnfinishedFill reports whether m's writer may have died while it filled the numbers that a restore had lost.
func (m marker) mayEndUnfinishedFill() bool {
	return m.isFiller() && slices.ContainsFunc(m.Takeovers, func(t takeover) bool { return t.TrialSince != 0 })
}

// trialSince returns the earliest session whose marker, just above the end that was found, is not the backup's. It is 0 unless the writer is on trial.
func (w *writer) trialSince() uint64 {
	switch {
	case len(w.fillers) > 0 && w.fillers[0].Sequence == w.found.Sequence+1:
		return w.fillers[0].Session
	case len(w.fillers) > 0 || w.mayBeBehind():
		return w.part.Session
	}
	return 0
}

// reservation is the numbers that a writer may use, and the highest that it has offered.
type reservation struct {
	through, used uint64
	release       func(ctx context.Context, used uint64)
}

// margin is how many markers may follow an acknowledgement. Those are sent once a second.
func (w *writer) margin() uint64 { return mostUnacknowledged + uint64(time.Second/w.flushInterval) }

// lastLost returns the highest number that a reader may have passed before the writer began.
func (w *writer) lastLost() uint64 {
	if w.foundBehind() || w.found.mayEndUnfinishedFill() {
		return max(w.part.Ceiling, w.part.AckedSequence+w.margin()) // The reservations may have been lost with etcd.
	}
	return w.part.Ceiling
}

// reserveNext lets a successor know of the next number. A fill reserves no more than itself, so that writers who die in it do not prolong it.
func (w *writer) reserveNext() error {
	if w.next.Sequence <= w.numbers.through {
		return nil
	}
	through := w.lastLost()
	if through < w.next.Sequence {
		through = w.next.Sequence + w.margin() - 1
	}
	release, err := w.part.Reserve(w.ctx, through)
	if err == nil {
		w.numbers.through, w.numbers.release = through, release
	}
	return err
}

// releaseNumbers spares the successor a fill of those that nobody has used.
func (w *writer) releaseNumbers(ctx context.Context) {
	if w.numbers.release != nil {
		w.numbers.release(ctx, max(w.numbers.used, w.last.Sequence, w.lastLost()))
	}
}

// fillLostNumbers adds a marker that says nothing new for each that the place may have lost. A reader may have passed those numbers,
// and would never see rows under them. It must come before anything is put in the next marker.
func (w *writer) fillLostNumbers() error {
	lost := w.lastLost()
	for w.next.Sequence <= lost || len(w.fillers) > 0 {
		if len(w.fillers) > 0 && w.fillers[0].Sequence == w.next.Sequence {
			w.fillers[0].Takeovers = w.takeovers(time.Now().UTC())
			w.last, w.fillers = w.fillers[0], w.fillers[1:]
			w.beginMarker(w.last.Sequence + 1)
			continue
		}
		if w.next.Sequence%markersPerFolder == 0 {
			w.part.Report(fmt.Errorf("adding empty markers up to number %d for those that the place has lost, and now at %d; `update` the sink to an empty place to do without", lost, w.next.Sequence))
		}
		if w.next.Epoch = w.epoch; w.found.Sequence > 0 {
			w.next.SubscriptionID, w.next.Generation, w.next.Parts, w.next.Epoch = w.found.SubscriptionID, w.found.Generation, w.found.Parts, w.found.Epoch
		}
		if err := w.addNext(destination.Checkpoint{Position: w.found.Position, ResumeTS: w.found.ResumeTS}); err != nil {
			return err
		}
	}
	return w.voidPredecessors()
}

// mayBeRestored reports whether a file that was written for a marker is of a session from before the last restore.
func (c chain) mayBeRestored(name string, sequence uint64) bool {
	var session uint64
	_, rest, _ := strings.Cut(name, c.stem(sequence)) // A table's folder may come before that.
	_, err := fmt.Sscanf(rest, "-%d-", &session)
	return err == nil && session < c.restoredBefore
}

// isDisplaced reports whether the marker that is stored at t's number is the backup's, and has replaced the writer's.
// In an intact place it is a former owner's, which can land only once readers have deleted the writer's, and so its predecessor.
func (c chain) isDisplaced(ctx context.Context, t takeover, stored marker) (bool, error) {
	if earlier := stored.Session < t.TrialSince; !earlier || !t.MayBeIntact {
		return earlier, nil
	}
	return exists(ctx, c.place, c.name(t.Sequence-1))
}

// isVoid reports whether m follows a marker that a restore has displaced.
func (c chain) isVoid(ctx context.Context, m marker) (bool, error) {
	for _, t := range m.Takeovers {
		if t.TrialSince == 0 {
			continue
		}
		var displaced bool
		stored, err := c.read(ctx, c.name(t.Sequence))
		if err == nil {
			displaced, err = c.isDisplaced(ctx, t, stored)
		}
		if displaced || ignoreMissing(err) != nil {
			return displaced, err
		}
	}
	return false, nil
}

// checkNoFillerIsOvertaken fails while a later session's marker lies below the end that was found. The restore has then yet to
// replace it, or has skipped it, and the chain lacks the backup's rows of that number. A writer's last marker is at or just below its last intent.
func (w *writer) checkNoFillerIsOvertaken() error {
	c := w.chain
	if w.found.Session >= c.restoredBefore {
		return nil
	}
	intents, err := c.place.List(w.ctx, "", c.intentPrefix())
	for _, intent := range intents {
		intended, session, _ := c.readIntent(intent)
		for sequence := intended - 1; session > w.found.Session && sequence <= min(intended, w.found.Sequence); sequence++ {
			stored, err := c.read(w.ctx, c.name(sequence))
			if ignoreMissing(err) != nil {
				return err
			}
			if stored.Session > w.found.Session {
				return fmt.Errorf("%s was added while a backup was being restored, and stands in the place of the backup's; "+
					"if the restore is over, run it again so that it overwrites existing files", c.name(sequence))
			}
		}
	}
	return err
}

// removeStrays removes the markers above the chain's end, unless one may have been acknowledged, and so may be the backup's, with its other files still to come.
func (w *writer) removeStrays(strays []stray) error {
	for last := len(strays) - 1; last >= 0 && strays[last].void && strays[last].isFiller(); last-- {
		w.fillers, strays = append(w.fillers, strays[last].marker), strays[:last]
	}
	if at := slices.IndexFunc(strays, func(s stray) bool { return !s.void && s.Sequence <= w.mostAcked() }); at >= 0 {
		return fmt.Errorf("%s lacks its files or its predecessor, as while a backup is being restored; if the restore is over, delete that marker", w.chain.name(strays[at].Sequence))
	}
	// A successor may have added a marker of its own under such a name.
	if err := w.part.Confirm(w.ctx); err != nil {
		return err
	}
	for _, s := range strays {
		present, err := w.chain.has(w.ctx, s.marker)
		if present && err == nil {
			err = w.chain.place.Remove(w.ctx, w.chain.name(s.Sequence))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
