package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// The audit goes through the tables in passes, and compares a slice at a time with the store. Its goroutine only reads.
// The writer takes each outcome between two flushes, and stores it in the progress, where the next owner finds it.

const (
	// A slice has more rows each time, until it has about sliceBytes. A server's refusal makes it smaller.
	firstSliceRows, minSliceRows, maxSliceRows = 5000, 16, 50_000
	sliceBytes                                 = 16 << 20
	// leastRowBytes is what a row counts for in the pace, however short it is.
	leastRowBytes = 200
	// After so many failures in a row, a pass goes on without a table, and proves nothing.
	maxTableFailures = 8
)

var auditBackoff = wait.Backoff{First: 250 * time.Millisecond, Max: 15 * time.Second}

// auditPace comes from the URI.
type auditPace struct {
	on             bool
	bytesPerSecond int
	// interval is the least time between the starts of two passes.
	interval time.Duration
}

// rest returns how long the next slice must wait.
func (p auditPace) rest(a audit) time.Duration {
	if a.Again {
		return 0
	}
	rest := time.Until(a.RestFrom.Add(time.Duration(float64(a.RestBytes) / float64(p.bytesPerSecond) * float64(time.Second))))
	if a.LastID == 0 {
		return max(rest, time.Until(a.Began.Add(p.interval)))
	}
	return rest
}

// auditDesk is where the writer and the audit's goroutine meet.
type auditDesk struct {
	// reports has at most one, since the goroutine awaits each answer.
	reports chan report

	mu sync.Mutex
	// stored is the audit as of the last flush, and flushes counts those. ready says that a slice may begin.
	stored  audit
	flushes uint64
	ready   bool
	sources map[int64]*fairfeedv1.Table
	// trouble is why the last slice failed, if it did.
	trouble error
}

// report is the outcome of a slice.
type report struct {
	*slice
	destination.Comparison
	// flushes is the desk's count from before the slice's snapshot.
	flushes uint64
	// passed, unless nil, is a table that could not be read. There is then no slice.
	passed *unreadable
	// inconclusive says that the first piece's differences may lie in its order. unconfirmed says that some are new.
	inconclusive, unconfirmed bool
	// answer gets the keys to send again, once the outcome is stored.
	answer chan keys.Set
}

// auditor belongs to the audit's goroutine.
type auditor struct {
	*writer
	compare destination.CompareSlice
	rows    int
	// suspects has the tables that have differed in the last slice.
	suspects map[int64]destination.Differences
	// failing is the id of the last table that could not be read, so many times.
	failing       int64
	tableFailures int
}

// Audit implements destination.Audited.
func (w *writer) Audit(ctx context.Context, compare destination.CompareSlice) {
	a := &auditor{writer: w, compare: compare, rows: firstSliceRows}
	for failures := 0; w.pace.on && auditBackoff.Sleep(ctx, max(failures, 1)); {
		w.desk.mu.Lock()
		at, ready := w.desk.stored, w.desk.ready
		w.desk.mu.Unlock()
		if !ready || w.pace.rest(at) > 0 {
			continue
		}
		err := a.auditSlice(ctx, at)
		if failures++; err == nil {
			failures = 0
		}
		w.desk.mu.Lock()
		w.desk.trouble = err
		w.desk.mu.Unlock()
	}
}

func (a *auditor) auditSlice(ctx context.Context, at audit) error {
	r := report{answer: make(chan keys.Set, 1)}
	if at.Again && at.SliceRows > 0 {
		a.rows = min(a.rows, at.SliceRows)
	}
	var err error
	r.Comparison, err = a.compare(ctx, func(ctx context.Context) (destination.Slice, error) {
		a.desk.mu.Lock()
		r.flushes = a.desk.flushes
		a.desk.mu.Unlock()
		conn, err := a.server.Connect(ctx, a.env, "fairfeed audit "+newSerial(), func(error) {})
		if err == nil {
			r.slice, err = freezeSlice(ctx, conn, a.turn.ID, at, a.rows, a.desk.sourceOf)
		}
		return r.slice, err
	})
	if err == nil {
		a.judge(&r)
	} else if r.passed = a.noteFailure(err); r.passed == nil {
		return err
	}
	a.desk.reports <- r
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case mend := <-r.answer:
		if len(mend) == 0 {
			return err
		}
		if err := a.turn.Rescan(ctx, mend); err != nil {
			return fmt.Errorf("the rows that differ cannot be sent again: %w", err)
		}
		return nil
	}
}

// judge believes a difference once two snapshots have shown it. Somebody's DDL at the server may pass through one.
func (a *auditor) judge(r *report) {
	for id := range r.Tables {
		_, suspected := a.suspects[id]
		r.unconfirmed = r.unconfirmed || !suspected
	}
	if a.suspects, a.tableFailures = r.Tables, 0; len(r.pieces) > 0 {
		p := r.pieces[0]
		d, isCut := r.Tables[p.ID], !p.from.isEnd() || !p.to.isEnd()
		r.inconclusive = isCut && !p.order.certain && (d.Missing+d.Extra > 0 || d.More)
	}
	fitting := float64(sliceBytes) * float64(r.RowsRead+1) / float64(r.BytesRead+1)
	a.rows = max(min(2*a.rows, int(fitting), maxSliceRows), minSliceRows)
}

// noteFailure returns a table that the pass must go on without, or nil.
func (a *auditor) noteFailure(err error) *unreadable {
	failure, inTable := errors.AsType[unreadable](err)
	if !inTable {
		return nil
	}
	if a.failing != failure.table.ID {
		a.failing, a.tableFailures = failure.table.ID, 0
	}
	if a.rows, a.tableFailures = max(a.rows/4, minSliceRows), a.tableFailures+1; a.tableFailures < maxTableFailures {
		return nil
	}
	return &failure
}

func (d *auditDesk) sourceOf(id int64) *fairfeedv1.Table {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.sources[id]
}
