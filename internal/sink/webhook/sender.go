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
	// caution counts the batches that have yet to stay within the pace's size, out of lastCaution.
	caution, lastCaution int
}

// A row too many costs a whole timeout, so it is tried ever more seldom.
const firstCaution, mostCaution = 4, 64

// nextBounds lets a batch's last row pass the pace's size. That may grow by less than a row, and would then never grow again.
func (s *sender) nextBounds(maxRows int) bounds {
	limit := min(s.part.Pace.Ceiling(), s.limit.size())
	size := min(s.part.Pace.Size(), limit)
	if s.caution > 0 {
		return bounds{maxRows: maxRows, maxBytes: size, enoughBytes: size}
	}
	return bounds{maxRows: maxRows, maxBytes: limit, enoughBytes: size}
}

// sendAll returns once each of rows has been accepted, or is on record as refused.
func (s *sender) sendAll(rows []byte) error {
	for maxRows, nextRows := s.batchRows, s.batchRows; len(rows) > 0; {
		within := s.nextBounds(min(maxRows, nextRows))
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
			rows, s.caution = rows[b.takenBytes:], max(s.caution-1, 0)
		case errors.Is(err, errTimeout):
			// The pace has fallen, but a last row may pass that, and the same body must not come under another id.
			nextRows = b.rows - 1
			if len(b.body) > within.enoughBytes {
				s.lastCaution = min(max(2*s.lastCaution, firstCaution), mostCaution)
				s.caution = s.lastCaution
			}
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
