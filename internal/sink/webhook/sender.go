package webhook

import (
	"errors"
	"net/http"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// sender cuts one lane's rows into the batches that the receiver can take.
type sender struct {
	*writer
	encoder *encoding.Encoder
}

// sendAll returns once each of rows has been accepted, or is on record as refused.
func (s *sender) sendAll(rows []byte) error {
	for maxRows, nextRows := s.batchRows, s.batchRows; len(rows) > 0; {
		within := bounds{maxRows: min(maxRows, nextRows), maxBytes: s.part.Pace.Ceiling(), enoughBytes: s.part.Pace.Size()}
		nextRows = s.batchRows
		b, err := newBatch(s.notice, s.encoder, rows, within)
		if err != nil {
			if rows, err = s.refuseFirst(rows, err); err != nil {
				return err
			}
			continue
		}
		err = s.send(b)
		if _, refused := errors.AsType[refusal](err); refused && b.rows == 1 {
			err = s.sendWithoutPrevious(rows, err)
		}
		answer, refused := errors.AsType[refusal](err)
		switch {
		case err == nil:
			rows = rows[b.takenBytes:]
		case errors.Is(err, errCut):
			// The pace has fallen, but a last row may pass that, and the same body must not come under another id.
			nextRows = b.rows - 1
		case !refused:
			return err
		case b.rows == 1:
			if rows, err = s.refuseFirst(rows, err); err != nil {
				return err
			}
			maxRows = s.batchRows
		case answer.code == http.StatusRequestEntityTooLarge:
			s.part.Pace.TooLarge(len(b.body))
		default:
			// The answer does not say which row is at fault, so halving finds it.
			maxRows = b.rows / 2
		}
	}
	return nil
}

// sendWithoutPrevious tries the first of rows again, in case its previous value was at fault. If it has none, refused stands.
func (s *sender) sendWithoutPrevious(rows []byte, refused error) error {
	var c change.Change
	if change.Next(rows, &c); len(c.PreviousValue) == 0 {
		return refused
	}
	b, err := newBatch(s.notice, s.encoder.WithoutPrevious(), rows, bounds{})
	if err != nil {
		return err
	}
	return s.send(b)
}

// refuseFirst gives up on the first of rows, and returns the others.
func (s *sender) refuseFirst(rows []byte, reason error) ([]byte, error) {
	var c change.Change
	size := change.Next(rows, &c)
	if err := s.part.Refuse(&c, reason); err != nil || !s.watermarks {
		return rows[size:], err
	}
	// Later watermarks would otherwise say that the copy has this change.
	return rows[size:], s.send(emptyBatch(s.notice.LeavingOut(&c)))
}
