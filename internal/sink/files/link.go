package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// A conditional write shows only that a marker's name is free. It is also free if the place has been restored from a backup,
// or if a reader has deleted that marker. This file holds the tests that a marker does continue its chain.

// has reports whether m is stored under its number, and not some other writer's marker.
func (c chain) has(ctx context.Context, m marker) (bool, error) {
	stored, err := c.read(ctx, c.name(m.Sequence))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return stored.Session == m.Session && stored.Time.Equal(m.Time) && (m.Position == nil || bytes.Equal(stored.Position, m.Position)), err
}

func (c chain) hasFilesOf(ctx context.Context, m marker) (bool, error) {
	folders := make(map[string]bool)
	for _, file := range m.allFiles() {
		table, _, _ := strings.Cut(file.Path, c.stem(m.Sequence))
		folders[table] = true
	}
	paths, err := c.paths(ctx, m.Sequence, slices.Collect(maps.Keys(folders)))
	return !slices.ContainsFunc(m.allFiles(), func(file listed) bool {
		_, found := slices.BinarySearch(paths, file.Path)
		return !found
	}), err
}

// checkEnd fails unless the place is as the writer left it. The next attempt then begins from what is there.
func (w *writer) checkEnd() error {
	return together(func() error {
		found, err := w.identify(w.ctx, w.chain.place, false)
		if err == nil && found != w.identity {
			err = fmt.Errorf("the place has become %s", found.Place)
		}
		return err
	}, func() error {
		if w.last.Sequence == 0 {
			return nil
		}
		present, err := w.chain.has(w.ctx, w.last)
		if err == nil && !present {
			err = fmt.Errorf("marker %d is gone, as if the place were restored from a backup", w.last.Sequence)
		}
		return err
	}, func() error {
		present, err := w.chain.hasFilesOf(w.ctx, w.next)
		if err == nil && !present {
			err = fmt.Errorf("the files for marker %d are gone, as if the place were restored from a backup, or another writer had added it", w.next.Sequence)
		}
		return err
	})
}

// findEnd finds the marker to go on from. It removes what dead writers have left at it, or above.
func (w *writer) findEnd() (err error) {
	var notes []string
	if notes, w.chain.restoredBefore, err = w.chain.readNotes(w.ctx); err != nil {
		return err
	}
	var strays []stray
	if w.found, strays, err = w.chain.last(w.ctx, w.part.Source); err == nil && len(strays) > 0 {
		err = w.removeStrays(strays)
	}
	if err == nil && w.chain.ofTables {
		err = w.checkSkips()
	}
	if err == nil {
		err = w.checkNoFillerIsOvertaken()
	}
	if err == nil && w.chain.ofTables {
		err = w.checkTablesFiles()
	}
	if err == nil && w.mayBeBehind() {
		err = w.noteRestore(notes)
	}
	if err != nil || w.found.Sequence == 0 {
		return err
	}
	return w.chain.sweep(w.ctx, w.found.Sequence)
}

// checkSkips also asks part 0, since this part may have had no chain while the place was an archive.
func (w *writer) checkSkips() (err error) {
	var first marker
	if w.part.Number > 0 {
		first, _, err = chain{place: w.chain.place}.last(w.ctx, w.part.Source)
	}
	return cmp.Or(err, w.part.CheckSkips(w.found.Archive), w.part.CheckSkips(first.Archive))
}

// withdrawStray removes the next marker, and fails, if it has landed anywhere but at the end of the chain that it was made for.
func (w *writer) withdrawStray(ctx context.Context) error {
	var follows, intended bool
	if err := together(func() (err error) {
		if w.last.Sequence > 0 {
			follows, err = w.chain.has(ctx, w.last)
		}
		return err
	}, func() (err error) {
		intended, err = exists(ctx, w.chain.place, w.chain.intentName(w.next))
		return err
	}); err != nil || follows && intended {
		return err
	}
	if intended && w.next.isFiller() && w.mayBeBehind() {
		return nil // The restore has replaced its predecessor, and may be about to replace it.
	}
	stray, err := w.isStray(ctx, follows, intended)
	if err != nil || !stray {
		return err
	}
	if err := w.chain.place.Remove(ctx, w.chain.name(w.next.Sequence)); err != nil {
		return err
	}
	w.offered = false
	return fmt.Errorf("marker %d did not continue the chain, and was withdrawn", w.next.Sequence)
}

// isStray judges the next marker, whose predecessor or intent is missing. Readers may have deleted the first, but they delete the oldest first.
func (w *writer) isStray(ctx context.Context, follows, intended bool) (bool, error) {
	c, m := w.chain, w.next
	if landed, err := c.has(ctx, m); !landed || err != nil {
		return false, err
	}
	newest, err := c.lastName(ctx, "")
	switch {
	case err != nil:
		return false, err
	case newest != c.name(m.Sequence):
		return c.isLate(ctx, m, follows)
	case intended:
		return false, nil
	}
	if restored, err := c.followsRestore(ctx, m, ""); restored || err != nil {
		return restored, err
	}
	// The backup may be from before there were intents, or from before the place had its name.
	if found, err := w.identify(ctx, c.place, false); err != nil || found != w.identity {
		return err == nil, err
	}
	older, err := c.lastName(ctx, newest)
	return !follows && older != "", err
}

// isLate judges a marker that is not the newest. A writer that went on from m has kept its files. One that wrote its own marker of that number has swept them.
func (c chain) isLate(ctx context.Context, m marker, follows bool) (bool, error) {
	if follows {
		return false, nil
	}
	if followed, err := exists(ctx, c.place, c.name(m.Sequence+1)); !followed || err != nil {
		return err == nil, err
	}
	whole, err := c.hasFilesOf(ctx, m)
	return !whole, err
}

// together runs requests side by side, and returns the error of the first that has one.
func together(requests ...func() error) error {
	var running sync.WaitGroup
	errs := make([]error, len(requests))
	for i, request := range requests {
		running.Go(func() { errs[i] = contain.Run(request) })
	}
	running.Wait()
	return cmp.Or(errs...)
}
