package sink

import (
	"iter"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// stamper puts a receipt on each position that a committer stores.
type stamper struct {
	destination.Committer
	// retreat, unless nil, durably acknowledges a position. It is set while the committer is behind its due.
	retreat func(token []byte) error
	// stamped is the position that was last flushed, as it is to be acknowledged.
	stamped []byte

	receipt position.Receipt
	// changed and rebased say what the next checkpoint brings.
	changed, rebased bool
}

func newStamper(committer destination.Committer) *stamper {
	receipt, stamped := position.ReceiptOf(committer.Last().Position)
	return &stamper{Committer: committer, receipt: receipt, rebased: !stamped}
}

func (s *stamper) Write(changes iter.Seq[change.Change]) error {
	return s.Committer.Write(func(yield func(change.Change) bool) {
		for c := range changes {
			s.changed, s.rebased = true, s.rebased || c.Op == fairfeedv1.Change_SNAPSHOT
			if !yield(c) {
				return
			}
		}
	})
}

func (s *stamper) Clear(cleared keys.Share, beforeTS uint64) error {
	s.rebased = true
	return s.Committer.Clear(cleared, beforeTS)
}

// altered notes a schema change, or a clear of tables.
func (s *stamper) altered(cleared bool) { s.changed, s.rebased = true, s.rebased || cleared }

func (s *stamper) Flush(checkpoint destination.Checkpoint) error {
	if checkpoint.Position == nil {
		return s.Committer.Flush(checkpoint)
	}
	if err := s.retreatToStored(checkpoint.Position); err != nil {
		return err
	}
	reader, at, err := position.Decode(checkpoint.Position)
	if err != nil {
		return err
	}
	switch base := s.receipt.Base; {
	case s.rebased || reader.Epoch > base.Epoch:
		base = position.Base{Epoch: max(reader.Epoch, base.Epoch), Session: max(reader.Session, base.Session), Serial: base.Serial + 1}
		s.receipt = position.Receipt{Base: base, TS: at.TS}
	case s.changed:
		s.receipt.TS = at.TS
	}
	if checkpoint.Position, err = position.Stamp(checkpoint.Position, s.receipt); err != nil {
		return err
	}
	s.changed, s.rebased = false, false
	if err := s.Committer.Flush(checkpoint); err != nil {
		return err
	}
	s.stamped, err = s.stampForAck(checkpoint.Position)
	return err
}

func (s *stamper) stampForAck(token []byte) ([]byte, error) {
	receipt := s.receipt
	if chain, numbered := s.Committer.(destination.Chain); numbered {
		receipt.Sequence = chain.Sequence()
	}
	return position.Stamp(token, receipt)
}

// retreatToStored takes the acknowledgement back to where a restored committer is, before that stores anything.
// Its next receipt may have a later base, which would pass for all that was due if a seek came before its acknowledgement.
func (s *stamper) retreatToStored(streams []byte) error {
	if s.retreat == nil {
		return nil
	}
	reader, _, err := position.Decode(streams)
	if err != nil {
		return err
	}
	former, stored, err := position.Decode(s.Last().Position)
	if err != nil {
		return err
	}
	reader.Edition = former.Edition
	token, err := position.Encode(reader, stored)
	if err == nil {
		token, err = s.stampForAck(token)
	}
	if err == nil {
		err = s.retreat(token)
	}
	s.retreat = nil
	return err
}
