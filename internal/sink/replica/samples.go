package replica

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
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

// pickSamples adds to those that a table has. It passes over a row that its key's text does not find, as a float's may not.
func pickSamples(conn Conn, t *Table, picked []string) ([]string, error) {
	key, ordered := t.KeyColumns(), t.sortedColumns()
	for i := 0; i < len(sampledEnds) && len(picked) < len(sampledEnds); i++ {
		end := fmt.Sprint(" LIMIT 1 OFFSET ", i)
		if len(ordered) > 0 {
			end = " ORDER BY " + Join(ordered, func(c Column) string { return "t." + conn.Quote(c.Name) + sampledEnds[i] }) + " LIMIT 1"
		}
		rows, err := Query(conn, "SELECT "+Join(key, conn.Literal)+" FROM "+t.SQL(conn)+" AS t"+end)
		if err != nil || len(rows) == 0 {
			return picked, err
		}
		for place, c := range key {
			rows[0][place] = conn.Quote(c.Name) + " = " + cmp.Or(rows[0][place], "NULL")
		}
		if sample := strings.Join(rows[0], " AND "); !slices.Contains(picked, sample) {
			if found, err := hasRows(conn, t.Name, sample); err != nil {
				return nil, err
			} else if found {
				picked = append(picked, sample)
			}
		}
	}
	return picked, nil
}

// samplesOf returns those that the part should see.
func (p *part) samplesOf(t *Table) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return without(p.progress.Samples[t.ID], p.spent[t.ID])
}

// sampleKeys has the key of each sample, as a keyNamer gives it.
type sampleKeys map[string]string

// touch comes before a part writes to a table. The first to do so looks for all, or it might pick a row that another has deleted.
// It needs no encoder after releaseAll.
func (p *part) touch(t *Table, e *encoder) (sampleKeys, error) {
	p.touched[t] = true
	p.mu.Lock()
	if p.mu.looks[t] == nil {
		p.mu.looks[t] = sync.OnceValues(func() (sampleKeys, error) { return p.look(t, e) })
	}
	look := p.mu.looks[t]
	p.mu.Unlock()
	return look()
}

// look takes a lock, so that nobody truncates the table until the commit.
func (p *part) look(t *Table, e *encoder) (sampleKeys, error) {
	if !p.progress.Filled[t.ID] {
		return nil, nil
	}
	picked, err := pickSamples(p.conn, t, p.samplesOf(t))
	if err != nil {
		return nil, err
	}
	if len(picked) == 0 {
		return nil, p.expect(t, findAll(p.conn, t.Name))
	}
	p.mu.Lock()
	p.progress.Samples[t.ID] = picked
	p.mu.Unlock()
	found, err := newKeyNamer(p.conn, e).ofRows(picked)
	if err == nil && len(found) < len(picked) {
		p.emptied = append(p.emptied, t)
	}
	return found, err
}

// expect takes a table for emptied unless a query has a row.
func (p *part) expect(t *Table, query string) error {
	rows, err := Query(p.conn, query)
	if err == nil && len(rows) == 0 {
		p.emptied = append(p.emptied, t)
	}
	return err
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

// release comes before the part deletes some samples.
func (p *part) release(t *Table, samples []string) error {
	p.spent[t.ID] = append(p.spent[t.ID], samples...)
	return p.lock(t, samples)
}

// overwrite comes before the part writes rows, which would put back a sample that is gone. The other samples may be other parts' to lock.
func (p *part) overwrite(w *work, puts []put, keys sampleKeys) error {
	samples := p.samplesOf(w.Table)
	if len(samples) == 0 {
		return nil
	}
	var written []string
	namer := newKeyNamer(p.conn, w.encoder)
	for _, next := range puts {
		key, err := namer.ofPut(next)
		if err != nil {
			return err
		}
		for _, sample := range samples {
			if keys[sample] == string(key) {
				written = append(written, sample)
			}
		}
	}
	return p.lock(w.Table, written)
}

// shrink runs deletes. If a sample is gone after them, undoing them for a moment tells whose doing that was.
func (p *part) shrink(t *Table, deletes func() error) error {
	var gone []string
	if samples := p.samplesOf(t); len(samples) > 0 {
		if err := p.exec("SAVEPOINT shrink"); err != nil {
			return err
		}
		if err := deletes(); err != nil {
			return err
		}
		rows, err := Query(p.conn, "SELECT "+Join(samples, func(sample string) string { return "(" + findAll(p.conn, t.Name, sample) + ")" }))
		if err != nil {
			return err
		}
		for i, found := range rows[0] {
			if found == "" {
				gone = append(gone, samples[i])
			}
		}
		if len(gone) == 0 {
			return p.exec("RELEASE SAVEPOINT shrink")
		}
		if err := p.exec("ROLLBACK TO SAVEPOINT shrink", "RELEASE SAVEPOINT shrink"); err != nil {
			return err
		}
	}
	err := p.release(t, gone)
	if err == nil {
		err = deletes()
	}
	if err != nil || len(gone) == 0 {
		return err
	}
	// After the commit, the ends of the table may be rows that a DELETE which now waits for this part would miss.
	p.heirs[t], err = pickSamples(p.conn, t, p.samplesOf(t))
	return err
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
	for _, p := range w.parts {
		for t, heirs := range p.heirs {
			for _, heir := range without(heirs, w.progress.Samples[t.ID]) {
				stays := len(w.samplesLeft(t)) < len(sampledEnds)
				for _, other := range w.parts {
					if stays && other.touched[t] {
						var err error
						if stays, err = hasRows(other.conn, t.Name, heir); err != nil {
							return err
						}
					}
				}
				if stays {
					w.progress.Samples[t.ID] = append(w.progress.Samples[t.ID], heir)
				}
			}
		}
	}
	return nil
}

// releaseAll comes before the lead, by itself, deletes too many rows to do so twice, or changes a table's key.
func (w *writer) releaseAll(t *Table) (err error) {
	if err = w.lead.begin(); err == nil && w.progress.Filled[t.ID] {
		err = w.lead.expect(t, findAll(w.conn, t.Name))
	}
	if err == nil {
		err = w.lead.release(t, w.lead.samplesOf(t))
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

// holdUnsampled comes before the other parts commit. The lead locks each table that may then be empty, until it has looked.
func (w *writer) holdUnsampled() error {
	for t := range w.mu.looks {
		shrunk := slices.ContainsFunc(w.parts, func(p *part) bool {
			_, deleted := p.spent[t.ID]
			return deleted
		})
		if w.lead.touched[t] || len(w.samplesLeft(t)) > 0 || w.progress.Filled[t.ID] && !shrunk {
			continue
		}
		if _, answered, err := w.lead.glanceAt("SELECT 1 FROM " + t.SQL(w.conn) + " LIMIT 0"); !answered {
			return cmp.Or(err, fmt.Errorf("the sink gives way to another session, which waits to lock %s", t.Name))
		}
		if _, err := hasRows(w.conn, t.Name); err != nil {
			return err
		}
	}
	return nil
}

// noteFilled ends a flush's transaction. The other parts must have committed.
func (w *writer) noteFilled() error {
	w.noteFindings()
	defer clear(w.mu.looks)
	for _, p := range w.parts {
		clear(p.touched)
		clear(p.heirs)
	}
	for t := range w.mu.looks {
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
		if t := w.owned[id]; t != nil && !t.abandoned() && w.mu.looks[t] == nil && !w.missing[t.Serial] {
			if err := w.glance(t); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *part) glanceAt(query string) (found, answered bool, _ error) {
	if err := p.begin(); err != nil {
		return false, false, err
	}
	return p.conn.Glance(query)
}

// glance passes over a table that is locked. Its error only ends the attempt, and the next one finds out if the table is gone.
func (w *writer) glance(t *Table) error {
	filled, answered, err := w.lead.glanceAt(findAll(w.conn, t.Name, w.progress.Samples[t.ID]...))
	switch {
	case err != nil:
		return fmt.Errorf("%s cannot be read: %w", t.Name, err)
	case filled:
		w.progress.Filled[t.ID] = true
	case answered && w.progress.Filled[t.ID]:
		w.noteEmptied(t)
	}
	return nil
}
