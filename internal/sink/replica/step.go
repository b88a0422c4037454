package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// fairfeed.owned_tables always says what each table is like at the server, so the DDL that is due can be derived afresh after any crash.
// MySQL commits a DDL by itself. So a step first stores its intent, and the next owner looks whether the table is as that would have left it.

// intent is what a step does to fairfeed.owned_tables.
type intent struct {
	// Witness is a table that the step creates, alters or takes away, with its Fingerprint before. A step that has none may be repeated.
	Witness     Name
	Fingerprint string
	Removed     []Name
	Added       []*Table

	// misleads says that an earlier snapshot would see the step, since names and files are under none.
	misleads bool
	// redefines says that it only alters one table, which may take long.
	redefines bool
	// shrinks, unless nil, is a table from which it deletes rows.
	shrinks *Table
}

// step runs statements exactly once. Readers see no watermark from before it until the next flush.
func (w *writer) step(it intent, statements ...string) error {
	if err := w.beginStep(it, statements...); err != nil {
		return err
	}
	return w.record(it)
}

// beginStep is a step without its record, and so leaves its transaction open.
func (w *writer) beginStep(it intent, statements ...string) (err error) {
	if it.Witness != (Name{}) && len(statements) > 0 {
		if it.Fingerprint, err = w.conn.Fingerprint(it.Witness); err != nil {
			return err
		}
		w.progress.Intent = &it
		w.countStep()
	}
	if len(statements) > 0 { // They may take away what the changes of a head start have written.
		w.progress.HeadStart.RowsTS = 0
	}
	w.progress.AheadTS, w.progress.RewoundTS = max(w.progress.AheadTS, w.schemaTS), w.rewoundTS
	if err = w.commitStep(); err == nil && len(it.Removed) > 0 && len(statements) > 0 {
		err = w.awaitComparisons()
	}
	if err == nil && it.misleads {
		err = w.guardSnapshots()
	}
	if err == nil && it.shrinks != nil {
		err = w.releaseAll(it.shrinks)
	}
	if err != nil {
		return err
	}
	if err = w.runInTries(it, statements); err == nil && it.shrinks != nil {
		err = w.conn.CheckCascades([]Name{it.shrinks.Name})
	}
	if faultOf(err) != Passing && execAll(w.conn, "ROLLBACK") == nil {
		w.lead.inTransaction = false
		if failure := w.record(intent{}); errors.Is(failure, errDisplaced) { // After any other, the next owner does it.
			return failure
		}
	}
	if err != nil || it.shrinks == nil {
		return err
	}
	return w.glance(it.shrinks)
}

// longestLockWait is for readers whose transactions overlap. New readers queue behind each wait, so most are short.
const longestLockWait = 32 * time.Second

var errReadersStay = errors.New("a schema change waits for the transactions that have read fairfeed.replicas")

// runInTries waits for a table's lock for 1, 2, 1, 4, 1, 2, 1, 8 seconds and so on, and lets its readers in for longer after each try.
func (w *writer) runInTries(it intent, statements []string) (err error) {
	if it.Witness == (Name{}) && !it.misleads && (it.shrinks == nil || len(it.Removed) == 0) { // It has no DDL.
		return w.lead.exec(statements...)
	}
	var record []string
	if it.redefines { // The last statement fails if another subscription has adopted a table meanwhile.
		mine := fmt.Sprintf("subscription_id = %d AND part = 0 AND session <> 0", w.turn.ID)
		record = append(w.recording(it), "SELECT 1 / count(*) FROM (SELECT 1 FROM fairfeed.parts WHERE "+mine+" FOR UPDATE) AS mine")
	}
	err = w.lead.begin()
	for try := 1; err == nil && len(statements) > 0; try++ {
		patience := min(time.Duration(try&-try)*time.Second, longestLockWait)
		if statements, err = w.conn.Redefine(statements, record, patience); err == nil && len(statements) > 0 {
			err = w.rest(2*patience, fmt.Errorf("a schema change waits for the transactions that have used %s", cmp.Or(append(it.Removed, it.Witness)...)))
		}
	}
	return err
}

func (w *writer) rest(pause time.Duration, why error) error {
	w.turn.Report(why)
	wait.Sleep(w.ctx, pause)
	return context.Cause(w.ctx)
}

// guardSnapshots returns once no snapshot that has a watermark can be used any more.
func (w *writer) guardSnapshots() (err error) {
	for patience := time.Second; err == nil && !w.guarded && w.progress.Position != nil; patience = min(2*patience, longestLockWait) {
		if w.guarded, err = w.conn.RenewGuard(patience); err == nil && !w.guarded {
			err = w.rest(patience, errReadersStay)
		}
	}
	return err
}

// recording returns the statements that bring fairfeed.owned_tables up to date.
func (w *writer) recording(it intent) (statements []string) {
	for _, name := range it.Removed {
		statements = append(statements, "DELETE FROM fairfeed.owned_tables WHERE "+name.Condition(w.conn))
	}
	for _, t := range it.Added {
		statements = append(statements, fmt.Sprintf("INSERT INTO fairfeed.owned_tables VALUES (%s, %s, %s, %d, %s)",
			w.conn.Text(t.Database), w.conn.Text(t.Table), w.conn.Text(w.turn.Name), w.turn.ID, asJSON(w.conn, t)))
	}
	return statements
}

// record ends a step. Sessions have autocommit off in MySQL, so this is one transaction there too.
func (w *writer) record(it intent) error {
	for _, name := range it.Removed {
		delete(w.unmarked, name)
	}
	for _, t := range it.Added {
		w.noteUnmarked(t.Name)
		delete(w.leftovers, t.Name)
	}
	if err := w.lead.exec(w.recording(it)...); err != nil {
		return err
	}
	if w.progress.Intent != nil && it.Witness != (Name{}) {
		w.countStep()
	}
	w.progress.Intent = nil
	return w.commitStep()
}

func (w *writer) resolveIntent() error {
	it := w.progress.Intent
	if it == nil {
		return nil
	}
	switch done, err := w.happened(it); {
	case err != nil && faultOf(err) == Passing:
		return err
	case !done:
		return w.record(intent{})
	}
	return w.record(*it)
}

// happened goes only by what the step itself would have changed, since others may add columns and indexes at any time.
func (w *writer) happened(it *intent) (bool, error) {
	now, err := w.conn.Fingerprint(it.Witness)
	if err != nil || now == it.Fingerprint {
		return false, err
	}
	next := first(it.Added, func(t *Table) bool { return t.Name == it.Witness })
	if next == nil || now == "" {
		return next == nil && now == "", nil
	}
	var before, after, found description
	var othersRows bool
	o, err := w.occupantOf(it.Witness)
	if err == nil && it.Fingerprint == "" {
		othersRows, err = hasRows(w.conn, it.Witness)
	} else if err == nil && o.ownerID == w.turn.ID {
		before, err = w.describeAsCreated(*o.table)
	}
	if err != nil || othersRows || o.table != nil && o.ownerID != w.turn.ID {
		return false, err
	}
	if after, err = w.describeAsCreated(*next); err == nil {
		found, err = w.describe(it.Witness)
	}
	merged := o.table != nil && o.table.Partitioned && !next.Partitioned && len(found.partitions) == 0
	return err == nil && (merged || found.shows(before, after)), err
}

// shows reports whether a table has been through the one statement that leads from before to after. If those look alike, that may be repeated.
func (d description) shows(before, after description) (shown bool) {
	for _, c := range slices.Concat(before.columns, after.columns) {
		if want := after.column(c.name); want != before.column(c.name) {
			if shown = d.column(c.name) == want; !shown {
				return false
			}
		}
	}
	if shown { // A renamed column changes its indexes too, and others may have dropped one.
		return true
	}
	for _, index := range slices.Concat(before.indexes, after.indexes) {
		if want := after.index(index.name); want != before.index(index.name) {
			if shown = d.index(index.name) == want; !shown {
				return false
			}
		}
	}
	return shown
}

func parseTable(definition string) (*Table, error) {
	t := new(Table)
	if err := json.Unmarshal([]byte(definition), t); err != nil {
		return nil, destination.Permanentf("fairfeed.owned_tables cannot be read: %w", err)
	}
	return t, nil
}

func (w *writer) loadTables(present map[Name]bool) error {
	rows, err := readDefinitions(w.conn, w.turn.ID)
	for _, r := range rows {
		t, err := parseTable(r[0])
		if err != nil {
			return err
		}
		if w.owned[t.ID] = t; present[t.Name] {
			continue
		}
		// The list also lacks a table that the user may not see, for which the sink must wait.
		if _, err = hasRows(w.conn, t.Name); err != nil && faultOf(err) == Passing {
			return err
		}
		w.missing[t.Serial] = err != nil
	}
	return err
}
