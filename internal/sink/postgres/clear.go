package postgres

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// People read a table while it is loaded again, so a clear leaves the rows of followed keys in place, and marks them as stale.
// Any write of a key takes its mark away. The rows that still have one are swept in the transaction of the next watermark.
// journal/overwrite-and-sweep.md compares the ways to mark them.

// maxSearches bounds the statements with which a clear looks for its rows, however many ranges it has.
const maxSearches = 16

func (w *writer) clear(cleared keys.Share) error {
	scope := w.part.Scope()
	w.gaps.clear(cleared, scope)
	bounds, mayRepeat := cleared.Bounds(), w.gaps.unswept
	for some := range slices.Chunk(bounds, len(bounds)/maxSearches+1) {
		// SQL has no CRC-32 by which to tell a part's keys from the others', so they are tested here.
		searched := cleared.Intersect(some)
		err := w.table.eachKey(w.ctx, w.conn, some.Span(), func(found [][]byte) error {
			var stale, unwanted [][]byte
			for _, key := range within(searched, found) {
				if scope.Followed.Contains(string(key)) {
					stale = append(stale, key)
				} else {
					unwanted = append(unwanted, key)
				}
			}
			if err := w.mark(stale, mayRepeat); err != nil {
				return err
			}
			return w.apply(deletesOf(unwanted))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) mark(stale [][]byte, mayRepeat bool) error {
	if len(stale) == 0 {
		return nil
	}
	added, err := w.table.addMarks(w.ctx, w.conn, stale, mayRepeat)
	w.gaps.marks, w.gaps.unswept = w.gaps.marks+added, true
	return err
}

func (w *writer) unmark(changes []*change.Change) error {
	if !w.gaps.unswept || len(changes) == 0 {
		return nil
	}
	removed, err := w.table.removeMarks(w.ctx, w.conn, keysOf(changes))
	w.gaps.marks -= removed
	return err
}

// sweep deletes the part's stale rows, once a watermark says that its stream owes none.
func (w *writer) sweep(watermark uint64) error {
	if !w.gaps.unswept || watermark == 0 {
		return nil
	}
	territory := w.part.Scope().Territory
	err := w.table.eachMark(w.ctx, w.conn, func(marked [][]byte) error { return w.apply(deletesOf(within(territory, marked))) })
	w.gaps.unswept = false
	return err
}

// evict deletes the part's stale rows that have a unique value which one of changes needs.
func (w *writer) evict(changes []*change.Change) (evicted bool, _ error) {
	if !w.gaps.unswept {
		return false, nil
	}
	var rivals [][]byte
	if refused, err := w.attempt(func() (err error) {
		rivals, err = w.table.staleRivals(w.ctx, w.conn, changes)
		return err
	}); refused != nil || err != nil {
		return false, err
	}
	doomed := deletesOf(within(w.part.Scope().Territory, rivals))
	if refused, err := w.try(doomed, nil); refused != nil || err != nil { // A row that cannot go may yet be overwritten.
		return false, err
	}
	return len(doomed) > 0, w.unmark(doomed)
}

func within(share keys.Share, all [][]byte) [][]byte {
	return slices.DeleteFunc(all, func(key []byte) bool { return !share.Contains(key) })
}

func deletesOf(doomed [][]byte) (deletes []*change.Change) {
	for _, key := range doomed {
		deletes = append(deletes, &change.Change{Key: key, Op: fairfeedv1.Change_DELETE})
	}
	return deletes
}
