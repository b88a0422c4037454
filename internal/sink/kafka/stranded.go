package kafka

import (
	"bytes"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// strandedBytes bounds one id's list, which must fit in a record of the register.
const strandedBytes = 32 << 10

// stranded is a row whose change of key was skipped. Readers have it under a key that the store has forgotten.
type stranded struct {
	StoreKey []byte `json:"store_key"`
	CommitTS uint64 `json:"commit_ts,string"`
	// RecordKey is that key, and Columns a value in the store's format with just its columns.
	RecordKey []byte `json:"record_key"`
	Columns   []byte `json:"columns"`
}

// precedes is false of the row's earlier changes, which may come again.
func (s stranded) precedes(c *change.Change) bool {
	return bytes.Equal(s.StoreKey, c.Key) && s.CommitTS <= c.CommitTS
}

func (w *tableWriter) entryOf(c *change.Change) (int64, tableEntry) {
	id := addressed.IDOf(c.Key)
	return id, w.register.tables[id]
}

// refuseRow remembers the former key of a row that is skipped. Where it cannot, it deletes that key, or readers would keep it for good.
func (w *tableWriter) refuseRow(t *table, c *change.Change, previous, values []row.Value, reason error) (err error) {
	if err := w.skip(c, reason); err != nil || previous == nil || values == nil || w.eventsOnly {
		return err
	}
	s := stranded{StoreKey: bytes.Clone(c.Key), CommitTS: c.CommitTS, RecordKey: t.encoder.AppendKey(nil, c.Key, previous)}
	id, entry := w.entryOf(c)
	if t.partitioning.namesColumns() && w.rows.moves(t, previous, values) {
		return w.refuseIfLarge(c, w.deleteAndInsert(t, c, previous, nil))
	}
	if bytes.Equal(s.RecordKey, t.encoder.AppendKey(nil, c.Key, values)) || slices.ContainsFunc(entry.Stranded, func(s stranded) bool { return s.precedes(c) }) {
		return nil
	}
	var columns []int64
	for _, place := range t.KeyColumns {
		columns = append(columns, t.Columns[place].Id)
	}
	slices.Sort(columns)
	if s.Columns, err = row.AppendNarrowed(nil, c.PreviousValue, columns); err != nil {
		return err
	}
	entry.Stranded = append(entry.Stranded, s)
	size := 0
	for _, s := range entry.Stranded {
		size += len(s.StoreKey) + len(s.RecordKey) + len(s.Columns)
	}
	if t.Wanders && size <= min(strandedBytes, w.batchBytes/4) { // Such a table has only the leading part.
		w.putTable(id, entry)
		return nil
	}
	return w.refuseIfLarge(c, w.deleteAndInsert(t, c, previous, nil))
}

// asReadersHaveIt returns c's previous row, with the key under which it was stranded if it was.
func (w *tableWriter) asReadersHaveIt(t *table, c *change.Change, previous, values []row.Value) ([]row.Value, error) {
	if !t.Wanders {
		return previous, nil
	}
	_, entry := w.entryOf(c)
	at := slices.IndexFunc(entry.Stranded, func(s stranded) bool { return s.precedes(c) })
	if at < 0 {
		return previous, nil
	}
	ofKey := &fairfeedv1.Table{Database: t.Database, Name: t.Name, Handle: t.Handle}
	for _, place := range t.KeyColumns {
		ofKey.Columns = append(ofKey.Columns, t.Columns[place])
	}
	decoder, err := row.NewDecoder(ofKey)
	if err != nil {
		return nil, err
	}
	key, err := decoder.Decode(new(row.Buffer), c.Key, entry.Stranded[at].Columns)
	if previous == nil {
		previous = slices.Clone(values)
	}
	for i, value := range key {
		previous[t.KeyColumns[i]] = value
	}
	return previous, err
}

// forgetStranded follows a change that was written. That has deleted its row's former key, and may have taken over another row's.
func (w *tableWriter) forgetStranded(t *table, c *change.Change, values []row.Value) {
	id, entry := w.entryOf(c)
	count := len(entry.Stranded)
	var taken []byte
	if count > 0 && values != nil {
		taken = t.encoder.AppendKey(nil, c.Key, values)
	}
	entry.Stranded = slices.DeleteFunc(entry.Stranded, func(s stranded) bool {
		return s.precedes(c) || bytes.Equal(s.RecordKey, taken) && s.CommitTS <= c.CommitTS
	})
	if len(entry.Stranded) < count {
		w.putTable(id, entry)
	}
}
