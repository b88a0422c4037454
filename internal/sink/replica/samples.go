package replica

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The sink notices that somebody has emptied a table by looking for rows that it knows to be there. Any row will do until it
// writes to the table. From then on its own inserts could pass for those, so it first picks samples, and accounts for each that it deletes or overwrites.

const (
	// glancedAtOnce is how many idle tables one commit looks into.
	glancedAtOnce = 16
	// storedSampleBytes bounds what each commit writes. The next owner picks new samples for the other tables.
	storedSampleBytes = 8 << 10
)

// sampledEnds are those of the key's order. One is nearly always an old row, and one an idle row.
var sampledEnds = []string{" ASC", " DESC"}

// samples has, by the tables' ids, conditions that each find one row by its key.
type samples map[int64][]string

func (all samples) MarshalJSON() ([]byte, error) {
	stored, room := map[int64][]string{}, storedSampleBytes
	for id, rows := range all {
		if room -= len(strings.Join(rows, "")); room < 0 {
			break
		}
		stored[id] = rows
	}
	return json.Marshal(stored)
}

// forget is for a table none of whose rows is sure to stay.
func (p progress) forget(id int64) {
	delete(p.Filled, id)
	delete(p.Samples, id)
}

// spend takes note of samples that the sink has deleted.
func (p progress) spend(spent map[int64][]string) {
	for id, rows := range spent {
		if p.Samples[id] = without(p.Samples[id], rows); len(p.Samples[id]) == 0 {
			p.forget(id)
		}
	}
	clear(spent)
}

func without(rows, gone []string) []string {
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(gone, row) })
}

// findAll returns a query that has a row if the table has any, and each of the samples.
func findAll(d Dialect, name Name, samples ...string) string {
	query, joint := "SELECT 1 FROM "+name.SQL(d), " WHERE "
	for i, sample := range samples {
		if i > 0 {
			sample = "EXISTS (" + findAll(d, name, sample) + ")"
		}
		query, joint = query+joint+sample, " AND "
	}
	return query + " LIMIT 1"
}

func hasRows(conn Conn, name Name, samples ...string) (bool, error) {
	rows, err := Query(conn, findAll(conn, name, samples...))
	return len(rows) > 0, err
}

// candidates asks for the rows at a table's ends, and gives add a condition for each.
func (p *part) candidates(t *Table, add func(sample string)) (err error) {
	key, ordered := t.KeyColumns(), t.sortedColumns()
	for i, direction := range sampledEnds {
		end := fmt.Sprint(" LIMIT 1 OFFSET ", i)
		if len(ordered) > 0 {
			end = " ORDER BY " + Join(ordered, func(c Column) string { return "t." + p.conn.Quote(c.Name) + direction }) + " LIMIT 1"
		}
		err = cmp.Or(err, p.ask(func(rows [][][]byte) {
			for _, cells := range rows {
				terms := make([]string, len(key))
				for place, c := range key {
					terms[place] = p.conn.Quote(c.Name) + " = " + cmp.Or(string(cells[place]), "NULL")
				}
				add(strings.Join(terms, " AND "))
			}
		}, "SELECT "+Join(key, p.conn.Literal)+" FROM "+t.SQL(p.conn)+" AS t"+end))
	}
	return err
}

// samplesOf returns those that the part should see.
func (p *part) samplesOf(t *Table) []string { return without(p.progress.Samples[t.ID], p.spent[t.ID]) }

// look comes before any part writes to some tables, and finds their samples. The lead then has a lock
// on each, so that nobody truncates it until the commit. A row that its key's text does not find, as a float's may not, is no sample.
func (w *writer) look(tables []*encoder) error {
	picked := map[*Table][]string{}
	pick := func(e *encoder) error {
		if picked[e.Table] = slices.Clone(w.progress.Samples[e.ID]); !w.progress.Filled[e.ID] || len(picked[e.Table]) >= len(sampledEnds) {
			return nil
		}
		return w.explainWrite(e.Table, w.lead.candidates(e.Table, func(sample string) {
			if some := picked[e.Table]; len(some) < len(sampledEnds) && !slices.Contains(some, sample) {
				picked[e.Table] = append(some, sample)
			}
		}))
	}
	find := func(e *encoder) error {
		finder := newSampleFinder(w.conn, e, sampleKeys{})
		return w.explainWrite(e.Table, w.lead.ask(func(rows [][][]byte) {
			found := finder.read(picked[e.Table], rows)
			if w.progress.Filled[e.ID] && (len(rows) == 0 || len(without(w.progress.Samples[e.ID], found)) > 0) {
				w.lead.emptied = append(w.lead.emptied, e.Table)
			}
			if w.written[e.Table] = finder.keys; len(found) > 0 {
				w.progress.Samples[e.ID] = found
			}
		}, finder.query(picked[e.Table])))
	}
	if err := together(w.lead, tables, pick, pick); err != nil {
		return err
	}
	return together(w.lead, tables, find, find)
}

// expect takes a table for emptied unless a query has a row.
func (p *part) expect(t *Table, query string) error {
	return p.ask(func(rows [][][]byte) {
		if len(rows) == 0 {
			p.emptied = append(p.emptied, t)
		}
	}, query)
}

// lock waits for anybody who has deleted some samples and has yet to commit.
func (p *part) lock(t *Table, samples []string) error {
	for _, sample := range samples {
		if err := p.expect(t, findAll(p.conn, t.Name, sample)+" FOR UPDATE"); err != nil {
			return err
		}
	}
	return nil
}

// release comes before the part deletes rows that it cannot name.
func (p *part) release(t *Table) error {
	samples := p.samplesOf(t)
	p.spent[t.ID] = append(p.spent[t.ID], samples...)
	return p.lock(t, samples)
}

// makeWay runs a work's deletes. It locks the samples that its puts overwrite, since those would put back one that is gone.
func (p *part) makeWay(w *work) (err error) {
	samples, spends := p.samplesOf(w.Table), false
	for _, sample := range samples {
		if tuple := w.spends[sample]; tuple != nil {
			spends, err = true, p.spend(w.Table, sample, tuple)
		} else if slices.Contains(w.rewritten, sample) {
			err = p.lock(w.Table, []string{sample})
		}
		if err != nil {
			return err
		}
	}
	if len(w.deletes) > 0 && len(samples) == 0 {
		p.spent[w.ID] = append([]string{}, p.spent[w.ID]...)
	}
	if err := p.deleteByKey(w.Table, w.deletes); err != nil || !spends {
		return err
	}
	// After the commit, the ends of the table may be rows that a DELETE which now waits for this part would miss.
	return p.candidates(w.Table, func(heir string) { p.heirs[w.Table] = append(p.heirs[w.Table], heir) })
}

// spend deletes a row that has a sample's key. If that is spelled in another way, the sample stays.
func (p *part) spend(t *Table, sample string, tuple []string) error {
	var deleted bool
	if err := p.ask(func(rows [][][]byte) { deleted = len(rows) > 0 }, p.conn.Counted(p.conn.DeleteByKey(t, [][]string{tuple}))...); err != nil {
		return err
	}
	return p.ask(func(rows [][][]byte) {
		if len(rows) > 0 {
			return
		}
		if p.spent[t.ID] = append(p.spent[t.ID], sample); !deleted {
			p.emptied = append(p.emptied, t)
		}
	}, findAll(p.conn, t.Name, sample))
}

// samplesLeft returns those that no part has deleted. The parts must be idle.
func (w *writer) samplesLeft(t *Table) []string {
	left := w.progress.Samples[t.ID]
	for _, p := range w.parts {
		left = without(left, p.spent[t.ID])
	}
	return left
}

// replaceSamples comes before any part commits. It takes the heirs that are still there for every part.
func (w *writer) replaceSamples() error {
	heirs, gone := map[*Table][]string{}, map[*Table][]string{}
	for _, p := range w.parts {
		for t, some := range p.heirs {
			heirs[t] = append(heirs[t], without(some, w.progress.Samples[t.ID])...)
		}
	}
	for _, p := range w.parts {
		check := func(t *Table) (err error) {
			for i := 0; i < len(heirs[t]) && p.touched[t] && err == nil; i++ {
				err = p.ask(func(rows [][][]byte) {
					if len(rows) == 0 {
						gone[t] = append(gone[t], heirs[t][i])
					}
				}, findAll(p.conn, t.Name, heirs[t][i]))
			}
			return err
		}
		if err := together(p, slices.Collect(maps.Keys(heirs)), check, check); err != nil {
			return err
		}
	}
	for t := range heirs {
		for _, heir := range without(heirs[t], gone[t]) {
			if samples := w.progress.Samples[t.ID]; len(w.samplesLeft(t)) < len(sampledEnds) && !slices.Contains(samples, heir) {
				w.progress.Samples[t.ID] = append(samples, heir)
			}
		}
	}
	return nil
}

// releaseAll comes before the lead, by itself, deletes rows that it cannot name, or changes a table's key.
func (w *writer) releaseAll(t *Table) (err error) {
	if err = w.lead.begin(); err == nil && w.progress.Filled[t.ID] {
		err = w.lead.expect(t, findAll(w.conn, t.Name))
	}
	if err == nil {
		err = w.lead.release(t)
	}
	w.noteFindings()
	return err
}

// noteFindings moves what the parts have found into the progress. They must be idle.
func (w *writer) noteFindings() {
	for _, p := range w.parts {
		w.progress.spend(p.spent)
		for _, t := range p.emptied {
			w.noteEmptied(t)
		}
		p.emptied = nil
	}
}

func (w *writer) noteEmptied(t *Table) {
	w.progress.forget(t.ID)
	w.progress.noteLack(t.PhysicalIDs)
}

// noteFilled ends a flush's transaction. The other parts must have committed.
func (w *writer) noteFilled() error {
	w.noteFindings()
	defer clear(w.written)
	for _, p := range w.parts {
		clear(p.touched)
		clear(p.heirs)
	}
	look := func(t *Table) error {
		if w.progress.Filled[t.ID] {
			return nil
		}
		return w.lead.ask(func(rows [][][]byte) { w.noteGlance(t, len(rows) > 0) }, findAll(w.conn, t.Name))
	}
	if err := together(w.lead, slices.Collect(maps.Keys(w.written)), look, look); err != nil {
		return err
	}
	if len(w.unglanced) == 0 {
		w.unglanced = slices.Collect(maps.Keys(w.owned))
	}
	var idle []*Table
	for ; len(w.unglanced) > 0 && len(idle) < glancedAtOnce; w.unglanced = w.unglanced[1:] {
		t := w.owned[w.unglanced[0]]
		if _, written := w.written[t]; t != nil && !written && !t.abandoned() && !w.missing[t.Serial] {
			idle = append(idle, t)
		}
	}
	return w.glance(idle...)
}

// glance passes over a table that is locked. Its error only ends the attempt, and the next one finds out if the table is gone.
func (w *writer) glance(tables ...*Table) error {
	if err := w.lead.begin(); err != nil || len(tables) == 0 {
		return err
	}
	asKnown := "SELECT 1 FROM (SELECT 1) AS one WHERE TRUE"
	for _, t := range tables {
		if asKnown += " AND"; !w.progress.Filled[t.ID] {
			asKnown += " NOT"
		}
		asKnown += " EXISTS (" + findAll(w.conn, t.Name, w.progress.Samples[t.ID]...) + ")"
	}
	unchanged, answered, err := w.conn.Glance(asKnown)
	switch {
	case err != nil:
		return fmt.Errorf("one of the replica's tables cannot be read: %w", err)
	case unchanged:
	case len(tables) > 1:
		for i := 0; i < len(tables) && err == nil; i++ {
			err = w.glance(tables[i])
		}
	case answered:
		w.noteGlance(tables[0], !w.progress.Filled[tables[0].ID])
	}
	return err
}

func (w *writer) noteGlance(t *Table, filled bool) {
	if filled {
		w.progress.Filled[t.ID] = true
	} else if w.progress.Filled[t.ID] {
		w.noteEmptied(t)
	}
}
