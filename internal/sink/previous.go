package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	// Changes wait for their reads in groups of about this size.
	groupBytes  = 64 << 10
	readTimeout = 10 * time.Second
)

// emptyValues tells a previous value of no bytes from a missing row, which the store's feed reports alike. That takes a read from the store.
// It is spared while the sink has seen every row's value, and none was empty, so that few sinks pay for it.
type emptyValues struct {
	// never is the operator's word that there are none.
	never bool
	// noneSoFar and note ask and tell etcd whether the subscription has had one.
	noneSoFar func() (bool, error)
	note      func() error
	read      func([]*change.Change) error

	// asked says that noneSoFar was, since the last scan. none is its answer.
	asked, none, noted bool
}

func (d *delivery) newEmptyValues(ctx context.Context, target Target) *emptyValues {
	if !d.PreviousValues || !target.Traits().PreviousValues || d.Tables { // No table's row is empty.
		return nil
	}
	return &emptyValues{
		never:     target.noEmptyValues,
		noneSoFar: func() (bool, error) { return d.host.Catalog.HasNoEmptyValues(ctx, d.Sink) },
		note:      func() error { return d.host.Catalog.NoteEmptyValue(ctx, d.Sink) },
		read:      func(changes []*change.Change) error { return d.readPrevious(ctx, changes) },
	}
}

// readPrevious outlasts a split or a change of leader.
func (d *delivery) readPrevious(ctx context.Context, changes []*change.Change) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for failures := 1; ; failures++ {
		err := d.host.ReadPrevious(ctx, changes)
		if err == nil {
			return nil
		}
		if !destination.Backoff.Sleep(ctx, failures) {
			return fmt.Errorf("reading previous values from the store: %s", describe(err)) // Its code would be taken for the stream's.
		}
	}
}

// scanMayBegin comes before rows that a change may stand in for, so that their values are never seen.
func (e *emptyValues) scanMayBegin() {
	if e != nil {
		e.asked, e.none = false, false
	}
}

// reach is told of each checkpoint. A watermark shows that no scan is under way.
func (e *emptyValues) reach(watermark uint64) (err error) {
	if e != nil && !e.asked && watermark != 0 {
		e.asked = true
		e.none, err = e.noneSoFar()
	}
	return err
}

// complete gives write the changes, in order and with their previous values.
func (e *emptyValues) complete(changes iter.Seq[change.Change], write func(iter.Seq[change.Change]) error) error {
	if e == nil {
		return write(changes)
	}
	var failure error
	err := write(func(yield func(change.Change) bool) { failure = e.pass(changes, yield) })
	if errors.Is(failure, errWriterStopped) {
		return err
	}
	return cmp.Or(failure, err)
}

var errWriterStopped = errors.New("the writer takes no more")

// pass holds changes back from the first that needs a read, until they are enough to read together.
func (e *emptyValues) pass(changes iter.Seq[change.Change], yield func(change.Change) bool) error {
	var held []byte
	for c := range changes {
		if c.Op != fairfeedv1.Change_DELETE && len(c.Value) == 0 {
			if err := e.found(); err != nil {
				return err
			}
		}
		if held == nil && !e.needsRead(&c) {
			if !yield(c) {
				return errWriterStopped
			}
		} else if held = change.Append(held, &c); len(held) >= groupBytes {
			if err := e.release(held, yield); err != nil {
				return err
			}
			held = nil // The writer may keep pointing into it.
		}
	}
	return e.release(held, yield)
}

func (e *emptyValues) needsRead(c *change.Change) bool {
	return !e.none && !e.never && c.Op != fairfeedv1.Change_SNAPSHOT && len(c.PreviousValue) == 0
}

func (e *emptyValues) release(held []byte, yield func(change.Change) bool) error {
	if held == nil {
		return nil
	}
	all := slices.Collect(change.All(held))
	var unsure []*change.Change
	for i := range all {
		if e.needsRead(&all[i]) {
			unsure = append(unsure, &all[i])
		}
	}
	err := e.read(unsure)
	// The change may come again when no scan is under way.
	if err == nil && slices.ContainsFunc(unsure, func(c *change.Change) bool { return c.PreviousEmpty }) {
		err = e.found()
	}
	for i := 0; err == nil && i < len(all); i++ {
		if !yield(all[i]) {
			return errWriterStopped
		}
	}
	return err
}

func (e *emptyValues) found() error {
	if e.noted {
		return nil
	}
	e.noted, e.none = true, false
	return e.note()
}
