package keyed

import (
	"bytes"
	"errors"
	"fmt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const (
	// A lane gathers up to laneRows or laneBytes. The pace cuts those into batches, from firstBatchBytes up.
	laneRows, laneBytes = 1000, 512 << 10
	firstBatchBytes     = 16 << 10
	// mostLeftOut is how many refused changes an id's entry lists.
	mostLeftOut = 10_000
)

func maxRows(*change.Change) int { return laneRows }

// worker turns a lane's changes into batches of net ops: the one of the highest version for each key.
type worker struct {
	*Writer
	sends  sending
	buffer row.Buffer
	// gathered has changes for send, as change.Append writes them.
	gathered []byte

	// The batch at hand. Its keys and rows lie in encoded. causes has the change of each op, and latest each key's index.
	changes []change.Change
	ops     []Op
	causes  []int
	latest  map[string]int
	encoded []byte
}

// sending says which ops a worker sends. A Forgetful store's deletes go apart from its rows.
type sending int

const (
	allOps sending = iota
	onlyRows
	onlyDeletes
)

func newWorker(w *Writer, sends sending) *worker {
	return &worker{Writer: w, sends: sends, latest: map[string]int{}}
}

// gather is for a worker that has no lane.
func (w *worker) gather(c *change.Change) error {
	if w.gathered = change.Append(w.gathered, c); len(w.gathered) < laneBytes {
		return nil
	}
	return w.sendGathered()
}

func (w *worker) sendGathered() error {
	rows := w.gathered
	w.gathered = rows[:0]
	return w.send(rows)
}

func (w *worker) send(rows []byte) error {
	for len(rows) > 0 {
		for enough := w.part.Pace.Size(); len(rows) > 0 && len(w.encoded) < enough; {
			w.changes = append(w.changes, change.Change{})
			rows = rows[change.Next(rows, &w.changes[len(w.changes)-1]):]
			if err := w.add(&w.changes[len(w.changes)-1]); err != nil {
				return err
			}
		}
		if err := w.apply(); err != nil {
			return err
		}
		clear(w.latest)
		clear(w.ops)
		if w.changes, w.ops, w.causes, w.encoded = w.changes[:0], w.ops[:0], w.causes[:0], w.encoded[:0]; cap(w.encoded) > 4*laneBytes {
			w.encoded = nil // A huge row has stretched it.
		}
	}
	return nil
}

// add gives a change an op for the key that its row has, and one for the key that it had, if that is another.
func (w *worker) add(c *change.Change) error {
	if w.IsCache() && c.Op == fairfeedv1.Change_SNAPSHOT {
		return nil
	}
	t, err := w.tables.Of(c.Key)
	if err != nil && w.sends == onlyDeletes { // It came ahead of a DDL, whose sweep takes the table's rows.
		return nil
	} else if err != nil {
		return err
	}
	values, previous, err := t.Decode(&w.buffer, c)
	if err != nil {
		return err
	}
	for seen := t.reached.Load(); seen < c.CommitTS && !t.reached.CompareAndSwap(seen, c.CommitTS); {
		seen = t.reached.Load()
	}
	op := Op{Place: t.place, Layout: t.Layout, StoreKey: c.Key, Version: w.version(c.CommitTS)}
	former := w.keyOf(t, c, previous)
	if op.Key = w.keyOf(t, c, values); op.Key != nil && w.sends != onlyDeletes {
		put := op
		if start := len(w.encoded); !w.IsCache() {
			w.encoded = t.AppendRow(w.encoded, values)
			put.Row = w.encoded[start:]
		}
		w.merge(put)
	}
	switch {
	case former == nil || bytes.Equal(former, op.Key):
	case w.sends == onlyRows:
		return w.held.addDelete(c)
	default:
		op.Key = former
		w.merge(op)
	}
	return nil
}

// keyOf returns nil if there is no such row, or no key for it.
func (w *worker) keyOf(t *table, c *change.Change, values []row.Value) []byte {
	if values == nil {
		return nil
	}
	start := len(w.encoded)
	longer, ok := t.AppendKey(w.encoded, c.Key, values)
	if !ok {
		return nil
	}
	w.encoded = longer
	return longer[start:]
}

func (w *worker) merge(op Op) {
	switch i, found := w.latest[string(op.Key)]; {
	case !found:
		w.latest[string(op.Key)] = len(w.ops)
		w.ops, w.causes = append(w.ops, op), append(w.causes, len(w.changes)-1)
	case op.Supersedes(w.ops[i].Version, w.ops[i].Row != nil):
		w.ops[i], w.causes[i] = op, len(w.changes)-1
	}
}

func (w *Writer) pacer() Pacer { return Pacer{w.part.Pace, w.timeout} }

func (w *worker) apply() error {
	if len(w.ops) == 0 {
		return nil
	}
	var refusals []Refusal
	if err := w.pacer().Timed(len(w.encoded), func() (err error) {
		refusals, err = w.applyInPieces(0, len(w.ops))
		return err
	}); err != nil {
		return err
	}
	if w.anyLeftOut.Load() {
		for i := range w.changes {
			if isDelete := w.changes[i].Op == fairfeedv1.Change_DELETE; w.sends == allOps || isDelete == (w.sends == onlyDeletes) {
				w.editLeftOut(&w.changes[i], (*addressed.LeftOut).Forget)
			}
		}
	}
	for _, refusal := range refusals {
		c := &w.changes[w.causes[refusal.Op]]
		if err := w.part.Refuse(c, refusal.Reason); err != nil {
			return err
		}
		w.editLeftOut(c, func(l *addressed.LeftOut, c *change.Change) bool { return l.Add(c, mostLeftOut) })
	}
	return nil
}

// applyInPieces halves the ops between two indexes until the server takes them, or one row is left.
func (w *worker) applyInPieces(from, to int) ([]Refusal, error) {
	refusals, err := w.store.Apply(w.ctx, w.ops[from:to])
	switch {
	case !errors.Is(err, ErrTooLarge) || to-from == 1 && w.ops[from].Row == nil:
		for i := range refusals {
			refusals[i].Op += from
		}
		return refusals, err
	case to-from == 1:
		return []Refusal{{from, fmt.Errorf("it takes %d bytes, and %w", len(w.ops[from].Row), err)}}, nil
	case to-from == len(w.ops):
		w.part.Pace.TooLarge(len(w.encoded))
	}
	if refusals, err = w.applyInPieces(from, (from+to)/2); err != nil {
		return nil, err
	}
	more, err := w.applyInPieces((from+to)/2, to)
	return append(refusals, more...), err
}

func (w *Writer) editLeftOut(c *change.Change, edit func(*addressed.LeftOut, *change.Change) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	id := addressed.IDOf(c.Key)
	if entry := w.entries[id]; edit(&entry.LeftOut, c) {
		w.updateLeftOut(id, entry)
	}
}

func (w *Writer) updateLeftOut(id int64, entry tableEntry) {
	w.entries[id], w.unsavedIDs[id] = entry, true
	w.noteLeftOut(id, entry)
}

func (w *Writer) noteLeftOut(id int64, entry tableEntry) {
	if delete(w.leftOut, id); entry.LeftOut.Any() {
		w.leftOut[id] = true
	}
	w.anyLeftOut.Store(len(w.leftOut) > 0)
}

// Proof implements destination.Proving.
func (w *Writer) Proof() destination.Proof {
	w.mu.Lock()
	defer w.mu.Unlock()
	var lacked []keys.Range
	for id := range w.leftOut {
		lacked = append(lacked, w.entries[id].LeftOut.Keys(id)...)
	}
	return destination.Proof{Lacks: sinkkind.DescribeLeftOut(w.part.Name, keys.NewSet(lacked...))}
}
