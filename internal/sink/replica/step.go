package replica

import (
	"encoding/json"
	"fmt"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// fairfeed.owned_tables always says what each table is like at the server, so the DDL that is due can be derived afresh after any crash.
// MySQL commits a DDL by itself. So a step first stores its intent, with the definition that the server then gives for the table.
// If the next owner finds another, the step has happened.

// intent is what a step does to fairfeed.owned_tables.
type intent struct {
	// Witness is a table whose Fingerprint the step changes. A step that has none may be repeated.
	Witness     Name
	Fingerprint string
	Removed     []Name
	Added       []*Table
}

// step runs statements exactly once. Readers see no watermark from before it until the next flush.
func (w *writer) step(it intent, statements ...string) (err error) {
	if it.Witness != (Name{}) && len(statements) > 0 {
		if it.Fingerprint, err = w.conn.Fingerprint(it.Witness); err != nil {
			return err
		}
		w.progress.Intent = &it
	}
	w.progress.AheadTS = max(w.progress.AheadTS, w.schemaTS)
	if err := w.lead.commit(w.progress, 0); err != nil {
		return err
	}
	if err = w.lead.begin(); err == nil {
		err = execAll(w.conn, statements...)
	}
	if faultOf(err) != Passing && execAll(w.conn, "ROLLBACK") == nil {
		// Whoever mends the table by hand changes its fingerprint.
		w.lead.inTransaction = false
		_ = w.record(intent{})
	}
	if err != nil {
		return err
	}
	return w.record(it)
}

// record ends a step. Sessions have autocommit off in MySQL, so this is one transaction there too.
func (w *writer) record(it intent) error {
	var statements []string
	for _, name := range it.Removed {
		statements = append(statements, "DELETE FROM fairfeed.owned_tables WHERE "+name.Condition(w.conn))
	}
	for _, t := range it.Added {
		statements = append(statements, fmt.Sprintf("INSERT INTO fairfeed.owned_tables VALUES (%s, %s, %s, %d, %s)",
			w.conn.Text(t.Database), w.conn.Text(t.Table), w.conn.Text(w.turn.Name), w.turn.ID, asJSON(w.conn, t)))
	}
	if err := w.lead.exec(statements...); err != nil {
		return err
	}
	w.progress.Intent = nil
	return w.lead.commit(w.progress, 0)
}

func (w *writer) resolveIntent() error {
	it := w.progress.Intent
	if it == nil {
		return nil
	}
	switch now, err := w.conn.Fingerprint(it.Witness); {
	case err != nil:
		return err
	case now == it.Fingerprint:
		return w.record(intent{})
	}
	return w.record(*it)
}

func parseTable(definition string) (*Table, error) {
	t := new(Table)
	if err := json.Unmarshal([]byte(definition), t); err != nil {
		return nil, destination.Permanentf("fairfeed.owned_tables cannot be read: %w", err)
	}
	return t, nil
}

func (w *writer) loadTables(present map[Name]bool) error {
	rows, err := Query(w.conn, fmt.Sprintf("SELECT definition FROM fairfeed.owned_tables WHERE subscription_id = %d", w.turn.ID))
	for _, r := range rows {
		t, err := parseTable(r[0])
		if err != nil {
			return err
		}
		if w.owned[t.ID] = t; !present[t.Name] {
			w.missing[t.Serial] = true
		}
	}
	return err
}
