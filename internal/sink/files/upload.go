package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// cutter cuts rows of one layout into files that the place takes. Several may work for one writer at once.
type cutter struct {
	to *writer
	// into lists the files and the rows that are left out. Its last file is current, unless that is nil.
	into *marker
	// name returns the next file, with no rows yet.
	name func() listed
	rows rowWriter

	current upload
	// currentLimit is the size at which current ends.
	currentLimit int64
}

// writeAll takes rows as change.Append writes them, and keeps none of their bytes.
func (w *cutter) writeAll(rows []byte) error {
	var c change.Change
	for len(rows) > 0 {
		rows = rows[change.Next(rows, &c):]
		if err := w.write(&c); err != nil {
			return err
		}
	}
	return cmp.Or(w.rows.settle(), context.Cause(w.to.ctx))
}

// end rolls the last file, or after a failure abandons it.
func (w *cutter) end(err error) error {
	if err == nil {
		err = w.roll()
	}
	if w.current != nil {
		w.current.Abandon()
	}
	return err
}

func (w *cutter) write(c *change.Change) error {
	// Once the bucket has shown a limit, a row that might take its file far past that goes alone.
	if size, pace := 4*change.Size(c), w.to.part.Pace; int64(size) > w.currentLimit && size > pace.Size() && pace.Ceiling() < w.to.fileBytes {
		return w.writeAlone(c)
	}
	err := w.addRow(c)
	if misfit, refused := errors.AsType[misfitError](err); refused {
		return w.refuse(c, misfit.error)
	}
	if err != nil {
		return err
	}
	return w.rollIfFull()
}

func (w *cutter) rollIfFull() error {
	if w.rows.size() < w.currentLimit && !w.current.Full() {
		return nil
	}
	return w.roll()
}

// addRow begins a file if there is none.
func (w *cutter) addRow(c *change.Change) (err error) {
	if w.current == nil {
		file := w.name()
		if w.current, err = w.to.chain.place.Begin(file.Path); err != nil {
			return err
		}
		w.into.Files = append(w.into.Files, file)
		w.currentLimit = int64(w.to.part.Pace.Size())
		w.rows.begin(w.current)
	}
	if err = w.rows.write(c); err == nil {
		w.into.Files[len(w.into.Files)-1].Rows++
	}
	return err
}

func (w *cutter) refuse(c *change.Change, reason error) error {
	w.into.LeftOut = append(w.into.LeftOut, encoding.LeftOut{Key: append([]byte{}, c.Key...), CommitTS: c.CommitTS})
	return w.to.part.Refuse(new(*c), reason)
}

// writeAlone waits for a file of one row, so that a refusal of its size is that row's.
func (w *cutter) writeAlone(c *change.Change) error {
	if err := w.roll(); err != nil {
		return err
	}
	err := destination.Offer(c, w.storeAlone, func(err error) bool { return errors.Is(err, errTooLarge) })
	if errors.Is(err, errTooLarge) && w.to.ctx.Err() == nil && probe(w.to.ctx, w.to.chain.place) == nil || errors.As(err, new(misfitError)) {
		return w.refuse(c, err)
	}
	return err
}

func (w *cutter) storeAlone(c *change.Change) error {
	at := len(w.into.Files)
	err := w.addRow(c)
	file := w.current
	if file == nil {
		return err
	}
	if w.current, err = nil, cmp.Or(err, w.rows.end()); err != nil {
		file.Abandon()
	} else {
		w.into.Files[at].Bytes = w.rows.size()
		err = Finish(w.to.ctx, w.to.chain.place, w.to.part, file, w.rows.size(), int(w.rows.size()))
	}
	if err != nil {
		w.into.Files = w.into.Files[:at]
	}
	return err
}

// roll ends the current file, if there is one, and finishes it in the background.
func (w *cutter) roll() error {
	file := w.current
	if file == nil {
		return nil
	}
	estimate := int(w.rows.size())
	if err := w.rows.end(); err != nil {
		return err
	}
	size := w.rows.size()
	w.current, w.into.Files[len(w.into.Files)-1].Bytes = nil, size
	large := estimate > min(smallFileBytes, w.to.part.Pace.Size()*concurrentFinishes/concurrentSmallFinishes)
	if large {
		w.to.large <- struct{}{}
	}
	w.to.finishing.Go(func() error {
		if large {
			defer func() { <-w.to.large }()
		}
		err := Finish(w.to.ctx, w.to.chain.place, w.to.part, file, size, estimate)
		if err != nil {
			w.to.fail(err)
		}
		return err
	})
	return context.Cause(w.to.ctx)
}

// Finish outlasts an outage of the bucket. Starting again would lose all of the marker's
// files, and a transaction or a debt may need longer than the bucket stays up.
// Pace is told the file's estimate, since that is what its size is compared with, and compression may make it far smaller.
func Finish(ctx context.Context, p place, part destination.Part, file upload, size int64, estimate int) error {
	began := time.Now()
	err := file.Finish(ctx)
	for failures, whileUp := 1, 0; errors.Is(err, errUnavailable); failures++ {
		if whileUp == mostFailuresWhileUp {
			file.Abandon()
			part.Pace.Failed(estimate)
			return fmt.Errorf("%w: %w", errMayBeTooLarge, err)
		}
		part.Report(err)
		if !destination.Backoff.Sleep(ctx, failures) {
			file.Abandon()
			return context.Cause(ctx)
		}
		if whileUp++; probe(ctx, p) != nil {
			whileUp = 0
		}
		began = time.Now()
		err = file.Finish(ctx)
	}
	switch {
	case err == nil:
		part.Pace.Succeeded(estimate, time.Since(began), timeoutFor(size))
	case ctx.Err() != nil: // The failure is another file's.
	case errors.Is(err, context.DeadlineExceeded):
		part.Pace.TimedOut(estimate)
	case errors.Is(err, errTooLarge):
		part.Pace.TooLarge(estimate)
	case probe(ctx, p) == nil:
		part.Pace.Failed(estimate)
		return fmt.Errorf("%w: %w", errMayBeTooLarge, err)
	}
	return err
}
