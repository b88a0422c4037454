package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// People read a table while it is loaded again, so a clear leaves its rows in place, and marks them as stale.
// Writing a row takes its mark away. Those that still have one are swept in the transaction of the next watermark.

// ClearTables, like Define, takes effect before the next row or flush.
func (w *writer) ClearTables(_ keys.Share, ids []int64, _ uint64) error {
	for _, id := range ids {
		w.cleared[id] = true
	}
	for id := range w.sources {
		if !w.cleared[id] {
			return nil
		}
	}
	w.progress.AheadTS, w.mu.leftOut = 0, LeftOut{}
	return nil
}

func (w *writer) markCleared() error {
	w.mu.leftOut.RemoveFunc(func(key []byte) bool {
		id, _, _ := row.SplitKey(key)
		return w.cleared[id] || w.sources[id] == nil
	})
	if len(w.cleared) == 0 {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(w.owned)) {
		t := w.owned[id]
		cleared := slices.DeleteFunc(slices.Clone(t.PhysicalIDs), func(id int64) bool { return !w.cleared[id] })
		if len(cleared) == 0 {
			continue
		}
		query := fmt.Sprintf("SELECT %s, %s FROM %s", w.conn.Text(t.Serial), w.conn.Digest(t), t.SQL(w.conn))
		if len(cleared) < len(t.PhysicalIDs) {
			query += fmt.Sprintf(" WHERE %s IN (%s)", PartitionColumn, Join(cleared, func(id int64) string { return fmt.Sprint(id) }))
		}
		if err := w.lead.begin(); err != nil {
			return err
		}
		marked, err := w.conn.Exec(w.conn.InsertNew("fairfeed.stale_rows", query))
		if err != nil {
			return err
		}
		if marked > 0 {
			w.progress.Stale[t.Serial] = true
		}
	}
	clear(w.cleared)
	return nil
}

// unmark comes after the rows are written, since only the server can say which stored key equals a new one.
func (p *part) unmark(t *Table, keyed string) error {
	digests, err := Query(p.conn, fmt.Sprintf("SELECT %s FROM %s WHERE %s", p.conn.Digest(t), t.SQL(p.conn), keyed))
	if err != nil || len(digests) == 0 {
		return err
	}
	return p.exec(p.unmarkAll(t) + " AND " + p.conn.In("_fairfeed_digest", Join(digests, func(r []string) string { return "(" + p.conn.Text(r[0]) + ")" })))
}

func (w *writer) unmarkAll(t *Table) string {
	return "DELETE FROM fairfeed.stale_rows WHERE _fairfeed_table = " + w.conn.Text(t.Serial)
}

// deleteStale avoids EXISTS, which a planner may turn into a scan of the table for each mark.
func (w *writer) deleteStale(t *Table, condition string) string {
	return fmt.Sprintf("DELETE FROM %s WHERE %s AND 1 = (SELECT 1 FROM fairfeed.stale_rows WHERE _fairfeed_table = %s AND _fairfeed_digest = %s)",
		t.SQL(w.conn), condition, w.conn.Text(t.Serial), w.conn.Digest(t))
}

// sweep deletes the stale rows. The stream must owe none.
func (w *writer) sweep() error {
	if len(w.progress.Stale) == 0 {
		return nil
	}
	rows, err := Query(w.conn, "SELECT DISTINCT _fairfeed_table FROM fairfeed.stale_rows")
	marked := make(map[string]bool)
	for _, r := range rows {
		marked[r[0]] = true
	}
	for _, t := range w.owned {
		if err == nil && marked[t.Serial] {
			w.lead.touched[t.Name], err = true, w.explainWrite(t, w.lead.exec(w.deleteStale(t, "TRUE"), w.unmarkAll(t)))
		}
	}
	clear(w.progress.Stale)
	return err
}
