package sqlfront

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// table is a definition, and a copy of the rows that the store has under it.
// The copy gives what the log does not: a row's hidden id, and the rows that DDL is to rewrite.
type table struct {
	tidbenc.Table
	database *tidbenc.Database
	// storedAt and encoder are those of the definition that was last committed.
	storedAt tidbenc.DiffTable
	encoder  *tidbenc.Encoder

	// logged is the columns of the log's rows, and rows is keyed by those that are stored.
	logged    []tidbenc.Column
	rows      *bag
	lastRowID int64
}

// record is a row, and the end of its key.
type record struct {
	binlog.Image
	handle []byte
}

func (t *table) name() name { return name{t.database.Name.O, t.Name.O} }

func partitionsOf(t *tidbenc.Table) []tidbenc.Partition {
	if t.Partition == nil {
		return nil
	}
	return t.Partition.Definitions
}

// physicalID returns the id under which the rows of a partition lie.
func (t *table) physicalID(partition int) int64 {
	if t.Partition == nil {
		return t.ID
	}
	return t.Partition.Definitions[partition].ID
}

func visible(columns []tidbenc.Column) []tidbenc.Column {
	return slices.DeleteFunc(slices.Clone(columns), func(c tidbenc.Column) bool { return c.Hidden || c.State != tidbenc.StatePublic })
}

// refill replaces the copy after the definition has changed.
func (t *table) refill(records []record) {
	t.logged = visible(t.Columns)
	t.rows = newBag(t.logged, true)
	for _, r := range records {
		t.rows.add(r)
	}
}

// bag finds records by the values of some columns. Several may be alike.
type bag struct {
	columns     []int64
	byPartition bool
	seed        maphash.Seed
	records     map[uint64][]record
}

// newBag leaves out virtual columns, whose old values the log does not always have.
func newBag(columns []tidbenc.Column, byPartition bool) *bag {
	b := &bag{byPartition: byPartition, seed: maphash.MakeSeed(), records: map[uint64][]record{}}
	for _, c := range columns {
		if !c.Virtual() {
			b.columns = append(b.columns, c.ID)
		}
	}
	return b
}

func (b *bag) hash(image binlog.Image) uint64 {
	var h maphash.Hash
	h.SetSeed(b.seed)
	if b.byPartition {
		maphash.WriteComparable(&h, image.Partition)
	}
	for _, id := range b.columns {
		maphash.WriteComparable(&h, image.Row.Get(id))
	}
	return h.Sum64()
}

func (b *bag) add(r record) {
	h := b.hash(r.Image)
	b.records[h] = append(b.records[h], r)
}

// take removes a record that is like image.
func (b *bag) take(image binlog.Image) (record, bool) {
	h := b.hash(image)
	for i, r := range slices.Backward(b.records[h]) {
		if !slices.ContainsFunc(b.columns, func(id int64) bool { return r.Row.Get(id) != image.Row.Get(id) }) {
			if b.records[h] = slices.Delete(b.records[h], i, i+1); len(b.records[h]) == 0 {
				delete(b.records, h)
			}
			return r, true
		}
	}
	return record{}, false
}

// all returns the records in the order of their keys.
func (b *bag) all() (records []record) {
	for _, alike := range b.records {
		records = append(records, alike...)
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Or(a.Partition-b.Partition, bytes.Compare(a.handle, b.handle)) })
	return records
}

// change adds to w what replaces a record, which has been taken from the copy, with a row. Either may be empty.
func (t *table) change(w writes, old record, image binlog.Image, format tidbenc.Format) {
	var r record
	var entries []tidbenc.IndexEntry
	if image.Row != nil {
		r = record{image, old.handle}
		if isClustered(&t.Table) {
			r.handle = t.encoder.AppendHandle(nil, r.Row, 0)
		} else if old.Row == nil || old.Partition != r.Partition {
			r.handle = t.newRowID(w)
		}
		entries = t.encoder.IndexEntries(t.physicalID(r.Partition), r.Row, r.handle)
	}
	if old.Row != nil {
		w[recordKey(t.physicalID(old.Partition), old)] = nil
		for i, e := range t.encoder.IndexEntries(t.physicalID(old.Partition), old.Row, old.handle) {
			if entries != nil && bytes.Equal(e.Key, entries[i].Key) && bytes.Equal(e.Value, entries[i].Value) {
				entries[i].Value = nil
			} else {
				w[string(e.Key)] = nil
			}
		}
	}
	if r.Row != nil {
		w[recordKey(t.physicalID(r.Partition), r)] = t.encoder.AppendValue(nil, format, r.Row, r.handle)
		w.putEntries(entries)
		t.rows.add(r)
	}
}

// newRowID reserves ids in batches, as TiDB does, so that a key beside the table's definition changes now and then.
func (t *table) newRowID(w writes) []byte {
	const batch = 30000
	if t.lastRowID%batch == 0 {
		w[string(tidbenc.RowIDKey(t.database.ID, t.ID))] = strconv.AppendInt(nil, t.lastRowID+batch, 10)
	}
	t.lastRowID++
	return tidbenc.AppendIntHandle(nil, t.lastRowID)
}

func recordKey(id int64, r record) string {
	return string(append(tidbenc.AppendRecordPrefix(nil, id), r.handle...))
}

func (w writes) putEntries(entries []tidbenc.IndexEntry) {
	for _, e := range entries {
		if e.Value != nil {
			w[string(e.Key)] = e.Value
		}
	}
}
