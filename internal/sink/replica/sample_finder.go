package replica

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// sampleKeys has a table's samples, by a text for their keys that is the same for a change and for a row at the server.
type sampleKeys map[string][]string

// sampleFinder tells which changes are to samples. It belongs to one goroutine.
type sampleFinder struct {
	keys     sampleKeys
	digester *digester
	// places has those of the key's columns that are the source's.
	places []int
}

func newSampleFinder(conn Conn, e *encoder, keys sampleKeys) *sampleFinder {
	f, source := &sampleFinder{keys: keys}, new(fairfeedv1.Table)
	for _, place := range e.key {
		if c := e.columns[place]; c.Id >= 0 {
			f.places, source.Columns = append(f.places, place), append(source.Columns, c)
		}
	}
	f.digester = newDigester(conn, source, e.Table)
	return f
}

// find returns the samples that have a row's key.
func (f *sampleFinder) find(key []byte, d *decoded) []string {
	if len(f.keys) == 0 {
		return nil
	}
	d.picked = d.picked[:0]
	for _, place := range f.places {
		d.picked = append(d.picked, d.values[place])
	}
	return f.keys[string(f.digester.ofValues(key, d.picked).Row)]
}

// query has a row unless the table is empty. That has the key of each sample, or NULLs for one that is gone.
func (f *sampleFinder) query(samples []string) string {
	d, query := f.digester, "SELECT 1"
	for _, sample := range samples {
		query += ", " + Join(d.columns, func(c *fairfeedv1.Column) string {
			return "(SELECT " + d.selected(c) + " FROM " + d.table.SQL(d.conn) + " WHERE " + sample + " LIMIT 1)"
		})
	}
	return query + " FROM (" + findAll(d.conn, d.table.Name) + ") AS filled"
}

// read takes the answer to query, and returns the samples that are there.
func (f *sampleFinder) read(samples []string, rows [][][]byte) (found []string) {
	for i := 0; i < len(samples) && len(rows) > 0; i++ {
		if cells := rows[0][1+i*len(f.digester.columns):]; cells[0] != nil {
			key := string(f.digester.ofCells(cells).Row)
			f.keys[key], found = append(f.keys[key], samples[i]), append(found, samples[i])
		}
	}
	return found
}
