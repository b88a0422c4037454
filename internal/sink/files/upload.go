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

// This file cuts the rows of a marker into files that the place takes.

func (w *writer) write(c *change.Change) error {
	// Once the bucket has shown a limit, a row that might take its file far past that goes alone.
	if size, pace := 4*change.Size(c), w.part.Pace; int64(size) > w.currentLimit && size > pace.Size() && pace.Ceiling() < w.fileBytes {
		return w.writeAlone(c)
	}
	err := w.addRow(w.rows, c)
	if misfit, refused := errors.AsType[misfitError](err); refused {
		return w.refuse(c, misfit.error)
	}
	if err != nil || w.rows.size() < w.currentLimit && !w.current.Full() {
		return err
	}
	return w.roll()
}

// addRow begins a file if there is none.
func (w *writer) addRow(rows rowWriter, c *change.Change) (err error) {
	if w.current == nil {
		name := fmt.Sprintf("%s-%d-%05d.%s", w.chain.stem(w.next.Sequence), w.part.Session, len(w.next.Files), w.format)
		if w.current, err = w.chain.place.Begin(name); err != nil {
			return err
		}
		w.next.Files = append(w.next.Files, listed{Path: name})
		w.currentLimit = int64(w.part.Pace.Size())
		rows.begin(w.current)
	}
	if err = rows.write(c); err == nil {
		w.next.Files[len(w.next.Files)-1].Rows++
	}
	return err
}

func (w *writer) refuse(c *change.Change, reason error) error {
	w.next.LeftOut = append(w.next.LeftOut, encoding.LeftOut{Key: append([]byte{}, c.Key...), CommitTS: c.CommitTS})
	return w.part.Refuse(new(*c), reason)
}

// writeAlone waits for a file of one row, so that a refusal of its size is that row's.
func (w *writer) writeAlone(c *change.Change) error {
	if err := w.roll(); err != nil {
		return err
	}
	err := w.storeAlone(w.rows, c)
	if errors.Is(err, errTooLarge) && len(c.PreviousValue) > 0 {
		err = w.storeAlone(newRowWriter(w.format, encoding.New(w.encoding, w.part.Source).WithoutPrevious()), c)
	}
	if errors.Is(err, errTooLarge) && w.ctx.Err() == nil && probe(w.ctx, w.chain.place) == nil || errors.As(err, new(misfitError)) {
		return w.refuse(c, err)
	}
	return err
}

func (w *writer) storeAlone(rows rowWriter, c *change.Change) error {
	at := len(w.next.Files)
	err := w.addRow(rows, c)
	file := w.current
	if file == nil {
		return err
	}
	if w.current, err = nil, cmp.Or(err, rows.end()); err != nil {
		file.Abandon()
	} else {
		w.next.Files[at].Bytes = rows.size()
		err = w.finish(file, rows.size(), int(rows.size()))
	}
	if err != nil {
		w.next.Files = w.next.Files[:at]
	}
	return err
}

// roll ends the current file, if there is one, and finishes it in the background.
func (w *writer) roll() error {
	file := w.current
	if file == nil {
		return nil
	}
	estimate := int(w.rows.size())
	if err := w.rows.end(); err != nil {
		return err
	}
	size := w.rows.size()
	w.current, w.next.Files[len(w.next.Files)-1].Bytes = nil, size
	w.finishing.Go(func() error {
		err := w.finish(file, size, estimate)
		if err != nil {
			w.fail(err)
		}
		return err
	})
	return context.Cause(w.ctx)
}

// finish outlasts an outage of the bucket. Starting again would lose all of the marker's
// files, and a transaction or a debt may need longer than the bucket stays up.
// Pace is told the file's estimate, since that is what its size is compared with, and compression may make it far smaller.
func (w *writer) finish(file upload, size int64, estimate int) error {
	began := time.Now()
	err := file.Finish(w.ctx)
	for failures, whileUp := 1, 0; errors.Is(err, errUnavailable); failures++ {
		if whileUp == mostFailuresWhileUp {
			file.Abandon()
			w.part.Pace.Failed(estimate)
			return fmt.Errorf("%w: %w", errMayBeTooLarge, err)
		}
		w.part.Report(err)
		if !destination.Backoff.Sleep(w.ctx, failures) {
			file.Abandon()
			return context.Cause(w.ctx)
		}
		if whileUp++; probe(w.ctx, w.chain.place) != nil {
			whileUp = 0
		}
		began = time.Now()
		err = file.Finish(w.ctx)
	}
	switch {
	case err == nil:
		w.part.Pace.Succeeded(estimate, time.Since(began), timeoutFor(size))
	case w.ctx.Err() != nil: // The failure is another file's.
	case errors.Is(err, context.DeadlineExceeded):
		w.part.Pace.TimedOut(estimate)
	case errors.Is(err, errTooLarge):
		w.part.Pace.TooLarge(estimate)
	case probe(w.ctx, w.chain.place) == nil:
		w.part.Pace.Failed(estimate)
		return fmt.Errorf("%w: %w", errMayBeTooLarge, err)
	}
	return err
}
