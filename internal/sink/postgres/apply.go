package postgres

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

func isDelete(c *change.Change) bool { return c.Op == fairfeedv1.Change_DELETE }

// apply writes changes, which are each to a different key. A snapshot's rows among them are sorted by key.
func (w *writer) apply(changes []*change.Change) error {
	w.loading = w.loading || slices.ContainsFunc(changes, func(c *change.Change) bool { return c.Op == fairfeedv1.Change_SNAPSHOT })
	w.gaps.overwrite(changes)
	if err := w.unmark(changes); err != nil {
		return err
	}
	if refused, err := w.try(changes, w.table.load); refused == nil {
		return err
	}
	return w.applyByHalves(changes)
}

// applyByHalves writes a snapshot's rows as it does puts, which succeeds even where load missed a key that is present.
func (w *writer) applyByHalves(changes []*change.Change) error {
	return replica.WriteByHalves(changes, func(piece []*change.Change) error {
		refused, err := w.try(piece, w.table.upsert)
		if refused != nil {
			return refused
		}
		return err
	}, w.evict, w.refuse)
}

// refuse deals with a change that has failed alone.
func (w *writer) refuse(c *change.Change, refused *replica.Refusal) error {
	if held, err := w.hold(c, refused); held || err != nil {
		return err
	}
	return w.leaveOut(c)
}

// leaveOut blames a change only if the server takes statements with no row, and yet refuses it again.
func (w *writer) leaveOut(c *change.Change) error {
	if err := w.table.rehearse(w.ctx, w.conn); err != nil {
		return err
	}
	refused, err := w.try([]*change.Change{c}, w.table.upsert)
	switch {
	case refused == nil:
		return err
	case isDelete(c):
		return w.refuseDelete(c, refused)
	}
	if err := w.part.Refuse(c, refused); err != nil {
		return err
	}
	w.gaps.leaveOut(append([]byte{}, c.Key...))
	// The table must show no value that the store has replaced.
	return w.applyByHalves([]*change.Change{{Key: c.Key, CommitTS: c.CommitTS, Op: fairfeedv1.Change_DELETE}})
}

// refuseDelete stops the sink even if it may leave rows out, since the table would keep a row that the store lacks.
// The one delete that is not needed is that of a key which the column cannot hold.
func (w *writer) refuseDelete(c *change.Change, refused error) error {
	misfit, err := w.attempt(func() error { return w.table.castKeys(w.ctx, w.conn, []*change.Change{c}) })
	if misfit != nil || err != nil {
		return err
	}
	return destination.Permanentf("the row of %s cannot be deleted: %w; remove the trigger or constraint that keeps it, and run `fairfeed subscription resume %s`",
		destination.NameRow(c), refused, w.part.Name)
}

func (w *writer) try(changes []*change.Change, forSnapshot statement) (*replica.Refusal, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	return w.attempt(func() error {
		if err := w.table.write(w.ctx, w.conn, changes, forSnapshot); err != nil || !w.shape.Intercepted {
			return err
		}
		return w.table.expectStored(w.ctx, w.conn, changes)
	})
}

// attempt runs work. If the server refuses a row, attempt undoes it all, and the transaction can go on.
func (s *session) attempt(work func() error) (refused *replica.Refusal, _ error) {
	if err := s.conn.send(s.ctx, "SAVEPOINT attempt"); err != nil {
		return nil, err
	}
	switch err := work(); {
	case faultOf(err) != replica.Passing:
		refused = &replica.Refusal{Err: withholdValues(err), Fault: faultOf(err)}
		if err := s.conn.send(s.ctx, "ROLLBACK TO attempt"); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, err
	}
	s.conn.later("RELEASE attempt")
	return refused, nil
}
