package replica

import (
	"cmp"
	"context"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A window takes a table from one of the source's states to a later one. It first deletes each row that goes or gives
// up a unique value, and then writes each row's last version. What the deletes leave is in the later state too, so
// nothing collides. Any part may write any key, but the rows that free or take a table's unique values go to one part,
// in order, since they would wait for each other's locks.

// A unit is one request, and is smaller if the parts share the window, so that they end together.
const unitBytes, sharedUnitBytes = 1 << 20, 256 << 10

// sending says how a window is written.
type sending struct {
	// replays says that the server may have later rows than these, and waited that these can wait no longer.
	replays, waited bool
	shares          bool
	// divisible says that a shorter window could avoid a refusal.
	divisible bool
}

// unit is the work of one request, for some tables.
type unit struct {
	// part is nil if any may take it.
	part  *part
	works []*work
	// data has the rows' changes and texts.
	data  []byte
	bytes int
}

// sender cuts a window into units.
type sender struct {
	*writer
	sending
	most int
	// anyPart and own are being filled. own has one for each part.
	anyPart *unit
	own     []*unit

	before, after decoded
}

func (w *writer) newSender(v *window, how sending) *sender {
	s := &sender{writer: w, sending: how, most: unitBytes, anyPart: &unit{}}
	for _, p := range w.parts {
		s.own = append(s.own, &unit{part: p})
	}
	if s.shares {
		s.most = min(v.bytes/(2*len(w.parts)), sharedUnitBytes)
	} else {
		s.own, s.anyPart = s.own[:1], s.own[0]
	}
	return s
}

// send returns once the parts have written the window.
func (w *writer) send(v *window, how sending) error {
	var encoders []*encoder
	for _, id := range v.piles.IDs() {
		e, err := w.encoderOf(id)
		if err != nil {
			return err
		}
		encoders = append(encoders, e)
	}
	related, parents, err := w.parentsFirst(encoders)
	if err != nil {
		return err
	}
	how.shares, how.divisible = how.shares && len(related) == 0, v.cuts > 0 && !v.scanned && !how.waited
	s := w.newSender(v, how)
	if err = w.look(encoders); err == nil {
		err = s.sendRelated(v, related, parents)
	}
	for i := 0; i < len(encoders) && err == nil; i++ {
		if !slices.Contains(related, encoders[i]) {
			pile := v.piles.Take(encoders[i].ID)
			deletes, puts := s.planTable(encoders[i], pile, s.own[i%len(s.own)], v.changed[pile.ID])
			if err = deletes(); err == nil {
				err = puts()
			}
			pile.Release()
		}
	}
	for _, u := range append(s.own, s.anyPart) {
		if err == nil {
			err = s.dispatch(u)
		}
	}
	if err != nil {
		w.fail(err)
	}
	w.unfinished.Wait()
	return context.Cause(w.ctx)
}

// planTable returns the steps that send a table's deletes and its other rows. They give own the rows that must stay together,
// which only the deletes find out. So those may come second only if the parts do not share the window.
func (s *sender) planTable(e *encoder, pile *sorter.Pile, own *unit, changed bool) (deletes, puts func() error) {
	anyPart, finder := s.anyPart, newSampleFinder(s.conn, e, s.written[e.Table])
	switch {
	case s.progress.Stale[e.Serial]: // The marks are in the lead's transaction.
		own, anyPart = s.own[0], s.own[0]
	case e.constrained && (s.replays || s.skipped || s.turn.Skips.Any()): // Any row may have a rival.
		anyPart = own
	}
	if !changed { // A snapshot's rows come in long runs, and replace none of their own.
		return func() error { return nil }, func() error {
			return pile.Each(func(c *change.Change, _ int) error { return s.sendRow(e, c, finder, anyPart, false) })
		}
	}
	var moves []bool
	changes, repeated := pile.ByKey(s.turn.Disk), false
	deletes = func() (err error) {
		moves, err = s.sendDeletes(e, changes, finder, own, anyPart)
		return err
	}
	if e.constrained && s.turn.Skips.Any() {
		return deletes, func() error { return s.sendInOrder(e, changes, finder, own) }
	}
	return deletes, func() error {
		return changes.Read(func(c *change.Change, last bool) error {
			if repeated = repeated || !last; !last {
				return nil
			}
			u, overwrites := anyPart, repeated || c.HasPrevious()
			if len(moves) > 0 {
				if moves[0] {
					u = own
				}
				moves = moves[1:]
			}
			if repeated = false; c.Op == fairfeedv1.Change_DELETE {
				return nil
			}
			return s.sendRow(e, c, finder, u, overwrites)
		})
	}
}

// sendInOrder is for an archive, where rows of several keys in the store may have one at the server. The latest stays.
func (s *sender) sendInOrder(e *encoder, changes *sorter.ByKey, finder *sampleFinder, own *unit) error {
	rows := sorter.NewSpool(overlapBytes, s.turn.Disk)
	defer rows.Drop()
	err := changes.Read(func(c *change.Change, last bool) error {
		if !last || c.Op == fairfeedv1.Change_DELETE {
			return nil
		}
		return rows.Add(c)
	})
	if err != nil {
		return err
	}
	return rows.Drain(func(c *change.Change) error { return s.sendRow(e, c, finder, own, true) })
}

func (s *sender) sendRow(e *encoder, c *change.Change, finder *sampleFinder, u *unit, overwrites bool) error {
	if err := e.decode(&s.after, c.Key, c.Value); err != nil {
		return destination.Permanentf("%w", err)
	}
	w := s.workIn(u, e)
	w.overwrites, w.rewritten = w.overwrites || overwrites, append(w.rewritten, finder.find(c.Key, &s.after)...)
	u.put(w, c, &s.after)
	return s.dispatchIfFull(u)
}

// sendDeletes returns whether each key frees or takes a unique value. It goes through all of a key's changes,
// since a server that is ahead of the stream may have any of its versions.
func (s *sender) sendDeletes(e *encoder, changes *sorter.ByKey, finder *sampleFinder, own, anyPart *unit) (moves []bool, err error) {
	first := true
	err = changes.Read(func(c *change.Change, last bool) error {
		if first {
			moves = append(moves, e.constrained && !c.HasPrevious())
		}
		wasFirst, moved, gone := first, &moves[len(moves)-1], c.Op == fairfeedv1.Change_DELETE
		mayFree := gone && last || len(e.contested) > 0 && (gone || len(c.PreviousValue) > 0)
		if first = last; !mayFree {
			return nil
		}
		frees, err := s.frees(e, c)
		unclear := err == nil && e.checkKey(&s.before) != nil
		if err != nil || !frees && !unclear {
			return err
		}
		u := anyPart
		if *moved = *moved || e.constrained || !gone || !last; *moved {
			u = own
		}
		w := s.workIn(u, e)
		switch {
		case !unclear:
			u.bytes += w.delete(c.Key, &s.before, finder)
		case wasFirst && len(c.PreviousValue) > 0:
			w.unclear = append(w.unclear, unclearRow{string(c.Key), e.appendTuple(nil, &s.before, e.key)})
		}
		if gone && last {
			u.put(w, c, nil)
		}
		return s.dispatchIfFull(u)
	})
	return moves, err
}

// frees decodes a change's former row, and reports whether that must be deleted.
func (s *sender) frees(e *encoder, c *change.Change) (bool, error) {
	gone, err := c.Op == fairfeedv1.Change_DELETE, e.decode(&s.before, c.Key, c.PreviousValue)
	if !gone {
		err = cmp.Or(err, e.decode(&s.after, c.Key, c.Value))
	}
	if err != nil {
		return false, destination.Permanentf("%w", err)
	}
	return gone || slices.ContainsFunc(e.contested, func(i int) bool { return !s.before.values[i].Equal(s.after.values[i]) }), nil
}

func (s *sender) workIn(u *unit, e *encoder) *work {
	if len(u.works) == 0 || u.works[len(u.works)-1].encoder != e {
		u.works = append(u.works, &work{encoder: e, sending: s.sending})
	}
	return u.works[len(u.works)-1]
}

// put copies a key's last change. d is nil for a delete.
func (u *unit) put(w *work, c *change.Change, d *decoded) {
	const blockBytes = 64 << 10
	if size := 3 * change.Size(c); cap(u.data)-len(u.data) < size {
		u.data = make([]byte, 0, max(size, blockBytes))
	}
	var next put
	start := len(u.data)
	u.data = change.Append(u.data, c)
	if change.Next(u.data[start:], &next.Change); d != nil {
		longer, misfit := w.appendRow(u.data, d)
		if next.misfit = misfit; misfit == nil {
			next.text, u.data = longer[len(u.data):], longer
		}
	}
	// A long former row costs memory, though it is not sent.
	w.puts, u.bytes = append(w.puts, next), u.bytes+max(len(next.text), change.Size(c)/2)
}

func (s *sender) dispatchIfFull(u *unit) error {
	if u.bytes < s.most {
		return nil
	}
	return s.dispatch(u)
}

func (s *sender) dispatch(u *unit) error {
	if works := u.works; len(works) > 0 {
		s.start(u.part, func(p *part) error { return p.apply(works) })
	}
	u.works, u.bytes = nil, 0
	return context.Cause(s.ctx)
}
