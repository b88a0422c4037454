package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
)

// A conditional write shows only that a marker's name is free. It is also free if the place has been restored from a backup,
// or if a reader has deleted that marker. This file holds the tests that a marker does continue its chain.

// has reports whether m is stored under its number, and not some other writer's marker.
func (c chain) has(ctx context.Context, m marker) (bool, error) {
	stored, err := c.read(ctx, c.name(m.Sequence))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return stored.Session == m.Session && stored.Time.Equal(m.Time) && bytes.Equal(stored.Position, m.Position), err
}

func (c chain) hasFilesOf(ctx context.Context, m marker) (bool, error) {
	if len(m.Files) == 0 {
		return true, nil
	}
	paths, err := c.paths(ctx, m.Sequence)
	return !slices.ContainsFunc(m.Files, func(file listed) bool {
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

// withdrawStray removes the next marker, and fails, if it has landed anywhere but at the end of the chain that it was made for.
func (w *writer) withdrawStray(ctx context.Context) error {
	if w.last.Sequence > 0 {
		if follows, err := w.chain.has(ctx, w.last); follows || err != nil {
			return err
		}
	}
	stray, err := w.chain.isStray(ctx, w.next)
	if err != nil || !stray {
		return err
	}
	if err := w.chain.place.Remove(ctx, w.chain.name(w.next.Sequence)); err != nil {
		return err
	}
	w.offered = false
	return fmt.Errorf("marker %d did not continue the chain, and was withdrawn", w.next.Sequence)
}

// isStray judges a marker whose predecessor is missing. Readers may have deleted that, but they delete the oldest first.
func (c chain) isStray(ctx context.Context, m marker) (bool, error) {
	if landed, err := c.has(ctx, m); !landed || err != nil {
		return false, err
	}
	newest, err := c.lastName(ctx, "")
	if err != nil {
		return false, err
	}
	if newest == c.name(m.Sequence) {
		older, err := c.lastName(ctx, newest)
		return older != "", err
	}
	// A writer that went on from m has kept its files. One that wrote its own marker of that number has swept them.
	_, err = c.place.Read(ctx, c.name(m.Sequence+1))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist), ignoreMissing(err)
	}
	whole, err := c.hasFilesOf(ctx, m)
	return !whole, err
}

// sweepFirstLink removes what a former owner has left for the writer's first marker, which is the only one that it could still add.
func (w *writer) sweepFirstLink() error {
	first := w.found.Sequence + 1
	if w.next.Sequence == first {
		return w.chain.sweep(w.ctx, first)
	}
	stored, err := w.chain.read(w.ctx, w.chain.name(first))
	if err != nil || stored.Session >= w.part.Session {
		return ignoreMissing(err)
	}
	return w.chain.place.Remove(w.ctx, w.chain.name(first))
}

// together runs requests side by side, and returns the error of the first that has one.
func together(requests ...func() error) error {
	var running sync.WaitGroup
	errs := make([]error, len(requests))
	for i, request := range requests {
		running.Go(func() { errs[i] = request() })
	}
	running.Wait()
	return cmp.Or(errs...)
}
