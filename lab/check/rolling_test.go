package check

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/client"
)

func (w *world) openRolling() *session {
	s := w.open()
	s.config.Rolling = true
	return s
}

// rowsAt returns a page of every key, as of a step.
func (w *world) rowsAt(at uint64) (rows []client.Change) {
	latest := map[string]client.Change{}
	for _, c := range slices.Concat(w.snapshot, w.between(0, at)) {
		latest[string(c.Key)] = c
	}
	for _, c := range latest {
		if c.Op != client.Delete {
			rows = append(rows, client.Change{Key: c.Key, Value: c.Value, CommitTS: start + at*step, Op: client.Snapshot})
		}
	}
	slices.SortFunc(rows, func(a, b client.Change) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}

// without returns the rows whose keys none of the others have.
func without(rows []client.Change, others ...client.Change) []client.Change {
	return slices.DeleteFunc(slices.Clone(rows), func(row client.Change) bool {
		return slices.ContainsFunc(others, func(c client.Change) bool { return bytes.Equal(c.Key, row.Key) })
	})
}

// roll sends the changes between two steps, and a position with no watermark.
func (s *session) roll(from, to uint64) {
	s.send(s.between(from, to))
	s.Checkpoint(start+to*step, 0)
}

// firstChangedIn returns the first change of a key that had a row at the start, if that is in (from, to].
func (w *world) firstChangedIn(from, to uint64) client.Change {
	candidates := without(w.between(from, to), w.between(0, from)...)
	return without(candidates, without(candidates, w.snapshot...)...)[0]
}

func TestARollingSnapshotPassesThroughCrashesAndRewinds(t *testing.T) {
	s := newWorld(t).openRolling()
	s.roll(0, 1)
	s.send(s.between(1, 2))
	s.send(s.rowsAt(2)[:20])
	s.Checkpoint(start+step, 0)
	s.send(s.rowsAt(2)[20:30])
	s.Open() // the changes that come again are older than rows that were saved
	s.roll(1, 3)
	s.send(s.between(3, 4))
	s.send(s.rowsAt(4)[10:40])
	s.Rewind(s.ranges, start+3*step)
	s.send(s.between(3, 6))
	s.send(without(s.rowsAt(5), s.between(5, 6)...))
	s.FinishSnapshot()
	s.mark(5)
	s.Open()
	s.advance(5, steps)
	if got := s.verdict(); got != "" || s.SnapshotRepeats == 0 || len(s.PageTimestamps) != 3 {
		t.Fatalf("%s\n%+v", got, s.Tally)
	}
}

func TestBrokenRollingSnapshotsAreCaught(t *testing.T) {
	w := newWorld(t)
	deleted := without(w.rowsAt(1), w.rowsAt(2)...)[0]
	for name, c := range map[string]struct {
		want string
		play func(s *session)
	}{
		"a row is deleted while its range is read again, and the delete never comes": {string(deleted.Key), func(s *session) {
			s.roll(0, 1)
			s.send(s.rowsAt(1))
			s.Open()
			s.send(without(s.between(1, 2), deleted))
			s.send(s.rowsAt(2))
			s.mark(2)
		}},
		"a stale row follows a newer change": {"after a newer change", func(s *session) {
			s.send(s.between(0, 2))
			s.send(s.rowsAt(1))
		}},
		"a stale row follows a change that an earlier stream saved": {"after a newer change", func(s *session) {
			s.roll(0, 2)
			s.Open()
			s.send(s.rowsAt(1))
		}},
		"a change follows a newer row": {"after the key's snapshot row", func(s *session) {
			s.send(s.rowsAt(2))
			s.send(s.between(0, 2))
		}},
		"a row follows a newer row of the same value": {"after the key's snapshot row", func(s *session) {
			s.roll(0, 2)
			s.send(s.rowsAt(2))
			s.send(without(s.rowsAt(1), s.between(1, 2)...))
		}},
		"a row has an old value": {wrongValue, func(s *session) {
			row := without(s.rowsAt(1), without(s.rowsAt(1), s.between(1, 2)...)...)[0]
			row.CommitTS += step
			s.send([]client.Change{row})
		}},
		"a row is from before the start": {"not from between", func(s *session) {
			s.send([]client.Change{{Key: deleted.Key, CommitTS: start - 1, Op: client.Snapshot}})
		}},
		"a row is from the future": {"not from between", func(s *session) {
			s.send([]client.Change{{Key: deleted.Key, CommitTS: 2 * start, Op: client.Snapshot}})
		}},
		"a row is missing until its key changes": {"missing from the snapshot", func(s *session) {
			s.send(without(s.rowsAt(0), s.firstChangedIn(1, steps)))
			s.advance(0, 1)
			s.advance(1, steps)
		}},
		"the change that stood in for a row is forgotten in a crash": {"missing from the snapshot", func(s *session) {
			s.send(without(s.rowsAt(0), s.firstChangedIn(2, 4)))
			s.send(s.between(0, 4))
			s.mark(1)
			s.Open()
			s.advance(1, 2)
			s.advance(2, steps)
		}},
	} {
		s := w.openRolling()
		c.play(s)
		if got := s.verdict(); !strings.Contains(got, c.want) {
			t.Errorf("%s: want %q, got %q", name, c.want, got)
		}
	}
}

func TestAnyOneRowMissingFromARollingSnapshotIsCaught(t *testing.T) {
	w := newWorld(t)
	for _, row := range without(w.rowsAt(1), w.between(0, 1)...) {
		s := w.openRolling()
		s.roll(0, 1)
		s.send(without(s.rowsAt(1), row))
		s.mark(1)
		s.advance(1, steps)
		if got := s.verdict(); !strings.Contains(got, string(row.Key)) {
			t.Fatalf("%q was dropped, and the checker said %q", row.Key, got)
		}
	}
}
