package webhook

import (
	"errors"
	"fmt"
	"iter"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// With transactions=true there are no lanes. Each Write has whole transactions, which are sent in order before it returns.

// continues reports whether the first of rows belongs to c's transaction.
func continues(c *change.Change, rows []byte) bool {
	var next change.Change
	return len(rows) > 0 && change.Next(rows, &next) > 0 && next.Op != fairfeedv1.Change_SNAPSHOT && next.CommitTS == c.CommitTS && next.StartTS == c.StartTS
}

// sendInOrder holds a few batches' worth of rows, however large their transaction is.
func (s *sender) sendInOrder(changes iter.Seq[change.Change]) error {
	rows := s.gathered[:0]
	for c := range changes {
		before := len(rows)
		if rows = change.Append(rows, &c); before < 2*s.batchBytes {
			continue
		}
		// The newest row only shows whether the transaction before it has ended.
		rest, err := s.sendAllBut(rows, len(rows)-before, s.batchBytes)
		if err != nil {
			return err
		}
		rows = append(rows[:0], rest...)
	}
	if s.gathered = rows; cap(rows) > 4*s.batchBytes { // A huge row has stretched it.
		s.gathered = nil
	}
	return s.sendAll(rows)
}

// sendNumbered adds the fields by which a receiver puts transactions together, and tells a late request from the next.
// Rows that it may have taken must not come under another number, so only a new session can cut them differently.
func (s *sender) sendNumbered(b *batch) error {
	if !s.transactions {
		return s.send(b)
	}
	s.sequence++
	b.body = fmt.Appendf(b.body[:len(b.body)-1], `,"sequence":%d,"more":%t}`, s.sequence, b.more)
	err := s.send(b)
	if b.doubt != nil && (errors.Is(err, errCut) || errors.As(err, new(refusal))) {
		return fmt.Errorf("%w; the receiver may have taken that request, so its transactions come again in a new session", b.doubt)
	}
	return err
}
