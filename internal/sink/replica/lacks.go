package replica

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// A table lacks rows if the stream will not bring some that the source has. Readers then get no watermark, until the table
// is loaded again or goes. The sink also looks out for a table that somebody has emptied, by remembering which ones had rows.

// glancedAtOnce is how many idle tables one commit looks into.
const glancedAtOnce = 16

// idSet is stored as the gaps between its members, since each commit may write thousands.
type idSet map[int64]bool

func (s idSet) MarshalJSON() ([]byte, error) {
	gaps := slices.Sorted(maps.Keys(s))
	for i := len(gaps) - 1; i > 0; i-- {
		gaps[i] -= gaps[i-1]
	}
	return json.Marshal(gaps)
}

func (s idSet) UnmarshalJSON(text []byte) error {
	var gaps []int64
	var id int64
	err := json.Unmarshal(text, &gaps)
	for _, gap := range gaps {
		id += gap
		s[id] = true
	}
	return err
}

func (w *writer) noteLack(physicalIDs []int64) {
	for _, id := range physicalIDs {
		w.progress.Lacking[id] = true
	}
}

func (p progress) lacks(t *Table) bool {
	return slices.ContainsFunc(t.PhysicalIDs, func(id int64) bool { return p.Lacking[id] })
}

// Flaw implements destination.Watchful. It names each table in turn, once nothing else keeps the watermark away.
func (w *writer) Flaw() error {
	p := &w.progress
	if len(p.Lacking) == 0 || w.skipped || p.Watermark == 0 || p.Watermark < p.AheadTS {
		return nil
	}
	source := w.sources[slices.Min(slices.Collect(maps.Keys(p.Lacking)))]
	if source == nil {
		return nil
	}
	name := Name{source.Database, source.Name}
	return fmt.Errorf("the replica has no watermark, because %s was emptied there, never got all its rows, or has rounded some; run `fairfeed subscription change %s --rescan-table %s`",
		name, w.turn.Name, asRule(name))
}

func anyRow(d Dialect, name Name) string { return "SELECT 1 FROM " + name.SQL(d) + " LIMIT 1" }

func hasRows(conn Conn, name Name) (bool, error) {
	rows, err := Query(conn, anyRow(conn, name))
	return len(rows) > 0, err
}

// touch comes before a part writes to a table. The look takes a lock, so that nobody truncates the table until the commit.
func (p *part) touch(t *Table) error {
	if _, touched := p.touched[t]; touched {
		return nil
	}
	if p.touched[t] = false; !p.progress.Filled[t.ID] {
		return nil
	}
	filled, err := hasRows(p.conn, t.Name)
	if !filled {
		p.emptied = append(p.emptied, t)
	}
	return err
}

// noteFilled ends a flush's transaction. The other parts must have committed.
func (w *writer) noteFilled() error {
	touched := make(map[*Table]bool)
	for _, p := range w.parts {
		for _, t := range p.emptied {
			w.noteLack(t.PhysicalIDs)
		}
		for t, shrunk := range p.touched {
			if touched[t] = true; shrunk {
				delete(w.progress.Filled, t.ID)
			}
		}
		p.emptied = nil
		clear(p.touched)
	}
	for t := range touched {
		if !w.progress.Filled[t.ID] {
			if err := w.glance(t); err != nil {
				return err
			}
		}
	}
	if len(w.unglanced) == 0 {
		w.unglanced = slices.Collect(maps.Keys(w.owned))
	}
	some := w.unglanced[:min(len(w.unglanced), glancedAtOnce)]
	w.unglanced = w.unglanced[len(some):]
	for _, id := range some {
		if t := w.owned[id]; t != nil && !t.abandoned() && !touched[t] && !w.missing[t.Serial] {
			if err := w.glance(t); err != nil {
				return err
			}
		}
	}
	return nil
}

// glance passes over a table that is locked. Its error only ends the attempt, and the next one finds out if the table is gone.
func (w *writer) glance(t *Table) error {
	filled, answered, err := w.conn.Glance(anyRow(w.conn, t.Name))
	switch {
	case err != nil:
		return fmt.Errorf("%s cannot be read: %w", t.Name, err)
	case filled:
		w.progress.Filled[t.ID] = true
	case answered && w.progress.Filled[t.ID]:
		delete(w.progress.Filled, t.ID)
		w.noteLack(t.PhysicalIDs)
	}
	return nil
}
