package webhook

import (
	"errors"
	"net/http"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// sender cuts one lane's rows into the batches that the receiver can take.
type sender struct {
	*writer
	keys   *encoding.Encoder
	tables encoding.RowEncoder
	// These are for transactions: the number of the last batch, and memory for rows.
	sequence int
	gathered []byte
}

func (s *sender) encoder() encoding.JSONEncoder {
	if s.part.Tables {
		s.tables.Tables = s.decoder
		return &s.tables
	}
	return s.keys
}

// sendAll returns once each of rows has been accepted, or is on record as refused.
func (s *sender) sendAll(rows []byte) error {
	_, err := s.sendAllBut(rows, 0, 0)
	return err
}

// sendAllBut returns the last keptBytes of rows unsent, and up to slackBytes before them.
func (s *sender) sendAllBut(rows []byte, keptBytes, slackBytes int) (rest []byte, _ error) {
	var sifter destination.Sifter
	for nextRows := s.batchRows; len(rows) > keptBytes+slackBytes; {
		within := bounds{maxRows: sifter.Limit(nextRows), maxBytes: s.part.Pace.Ceiling(), enoughBytes: s.part.Pace.Size()}
		if nextRows = s.batchRows; s.transactions {
			within.transactions, within.keptBytes, within.maxBytes = true, keptBytes, within.maxBytes-orderBytes
		}
		b, err := newBatch(s.notice, s.encoder(), rows, within)
		if err != nil {
			if rows, err = s.refuseFirst(rows, err); err != nil {
				return nil, err
			}
			continue
		}
		err = s.offer(b, rows)
		answer, refused := errors.AsType[refusal](err)
		switch {
		case err == nil:
			sifter.Taken(b.rows)
			rows = rows[b.takenBytes:]
		case errors.Is(err, errCut):
			// The pace has fallen, but a last row may pass that, and the same body must not come under another id.
			nextRows = b.rows - 1
		case !refused:
			return nil, err
		case b.rows > 1 && answer.code == http.StatusRequestEntityTooLarge:
			s.part.Pace.TooLarge(len(b.body))
		case sifter.Refused(b.rows):
			if rows, err = s.refuseFirst(rows, err); err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

// offer sends a batch of the first of rows.
func (s *sender) offer(b *batch, rows []byte) error {
	var first change.Change
	change.Next(rows, &first)
	return destination.Offer(&first, func(c *change.Change) (err error) {
		if c.OmitPrevious {
			if b, err = newBatch(s.notice, s.encoder(), rows, bounds{transactions: s.transactions, omitPrevious: true}); err != nil {
				return err
			}
		}
		return s.sendNumbered(b)
	}, func(err error) bool { return b.rows == 1 && errors.As(err, new(refusal)) })
}

// refuseFirst gives up on the first of rows, and returns the others.
func (s *sender) refuseFirst(rows []byte, reason error) ([]byte, error) {
	var c change.Change
	size := change.Next(rows, &c)
	if err := s.part.Refuse(&c, reason); err != nil || !s.watermarks && !s.transactions {
		return rows[size:], err
	}
	// Later watermarks would otherwise say that the copy has this change, and its transaction might never end.
	b := emptyBatch(s.notice.LeavingOut(&c))
	b.more = continues(&c, rows[size:])
	return rows[size:], s.sendNumbered(b)
}
