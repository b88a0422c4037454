package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A restore brings its files one by one, and nothing says when it is over. So a writer that finds its chain behind leaves
// a note of its session, and catches up on trial: nothing of an earlier session is deleted, since it may be the backup's.
// If the backup goes further, its marker replaces the writer's first. Those that followed are then void, and the next writer begins anew.

var errStillRestoring = errors.New("a restore was still under way, and has replaced markers that the sink had added; it starts again from the backup's")

// restoreNote is an empty file, whose name has its fields. It is zero if the chain has never been found behind.
type restoreNote struct {
	// session is the last to have found it so. No marker above ackedTS had been acknowledged by then.
	session, ackedTS uint64
}

func (c chain) notePrefix() string { return fmt.Sprintf("_fairfeed-restored-%d-", c.part) }

// readNotes returns the paths of the chain's notes, and one that stands for them all.
func (c chain) readNotes(ctx context.Context) (paths []string, all restoreNote, err error) {
	paths, err = c.place.List(ctx, "", c.notePrefix())
	for _, path := range paths {
		var note restoreNote
		if _, err := fmt.Sscanf(strings.TrimPrefix(path, c.notePrefix()), "%d-%d", &note.session, &note.ackedTS); err == nil {
			all = restoreNote{max(all.session, note.session), max(all.ackedTS, note.ackedTS)}
		}
	}
	return paths, all, err
}

// noteRestore replaces the earlier notes with the writer's own. A successor's stays.
func (w *writer) noteRestore(earlier []string) error {
	note := &w.chain.restored
	if w.part.Session <= note.session {
		return nil
	}
	*note = restoreNote{w.part.Session, max(w.part.AckedTS, note.ackedTS)}
	if err := createEmpty(w.ctx, w.chain.place, fmt.Sprintf("%s%d-%d", w.chain.notePrefix(), note.session, note.ackedTS)); err != nil {
		return err
	}
	return w.chain.remove(w.ctx, earlier)
}

// mayBeRestored reports whether a file that was written for a marker is of a session from before the last restore.
func (c chain) mayBeRestored(name string, sequence uint64) bool {
	var session uint64
	_, err := fmt.Sscanf(strings.TrimPrefix(name, c.stem(sequence)), "-%d-", &session)
	return err == nil && session < c.restored.session
}

// isDisplaced reports whether the marker that is stored at a takeover's number is the backup's, and has replaced the writer's.
func (c chain) isDisplaced(t takeover, stored marker) bool {
	return stored.Session < c.restored.session && c.restored.session <= t.Session
}

// isVoid reports whether m follows a marker that a restore has displaced.
func (c chain) isVoid(ctx context.Context, m marker) (bool, error) {
	for _, t := range m.Takeovers {
		if c.restored.session == 0 || t.Session < c.restored.session {
			continue
		}
		stored, err := c.read(ctx, c.name(t.Sequence))
		if ignoreMissing(err) != nil || err == nil && c.isDisplaced(t, stored) {
			return err == nil, err
		}
	}
	return false, nil
}

// wasPassed reports whether the part had gone beyond m before the restore. It had not if m was still on its way then.
func (w *writer) wasPassed(m marker) bool {
	if note := w.chain.restored; m.Session < note.session {
		return m.ResumeTS <= note.ackedTS // The acknowledgement has since followed the restored chain.
	}
	return w.part.IsBehind(m.Position, w.idleInterval)
}

// removeStrays removes the markers above the chain's end, unless one may be the backup's, with its other files still to come.
func (w *writer) removeStrays(strays []stray) error {
	if at := slices.IndexFunc(strays, func(s stray) bool { return !s.void && w.wasPassed(s.marker) }); at >= 0 {
		return fmt.Errorf("%s lacks its files or its predecessor, as while a backup is being restored; if the restore is over, delete that marker", w.chain.name(strays[at].Sequence))
	}
	// A successor may have added a marker of its own under such a name.
	if err := w.part.Confirm(w.ctx); err != nil {
		return err
	}
	for _, s := range strays {
		// So may the restore.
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
