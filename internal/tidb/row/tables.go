package row

import (
	"fmt"
	"sync"

	"github.com/tidwall/btree"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Row is a change of one of a table's rows. The API's Row describes its fields.
type Row struct {
	Table                  *fairfeedv1.Table
	PartitionID            int64
	Key                    []byte
	Op                     fairfeedv1.Row_Op
	StartTS, CommitTS      uint64
	Values, PreviousValues []Value
}

// lazyDecoder is made at its first use, since most tables of a large subscription are quiet.
type lazyDecoder struct {
	table *fairfeedv1.Table
	get   func() (*Decoder, error)
}

// foundDecoder is the decoder that one Tables has for a physical id.
type foundDecoder struct {
	tables  *Tables
	id      int64
	decoder *Decoder
	err     error
}

// Tables decodes the changes at one point of a stream. It never changes.
type Tables struct {
	// decoders is by physical id.
	decoders       *btree.Map[int64, lazyDecoder]
	previousValues bool
}

// Table returns the one that has a physical id, or nil.
func (t *Tables) Table(id int64) *fairfeedv1.Table {
	decoder, _ := t.decoders.Get(id)
	return decoder.table
}

// Decode fills in r, whose values point into c's bytes and b.
func (t *Tables) Decode(r *Row, b *Buffer, c *change.Change) error {
	id, _, _ := SplitKey(c.Key)
	if b.last.tables != t || b.last.id != id {
		decoder, known := t.decoders.Get(id)
		if !known {
			return fmt.Errorf("key hex:%.128x is in none of the stream's tables", c.Key)
		}
		b.last = foundDecoder{tables: t, id: id}
		b.last.decoder, b.last.err = decoder.get()
	}
	d, err := b.last.decoder, b.last.err
	if err != nil {
		return err
	}
	*r = Row{}
	r.Table, r.Key, r.StartTS, r.CommitTS = d.table, c.Key, c.StartTS, c.CommitTS
	if d.table.Partitioning != nil {
		r.PartitionID = id
	}
	value := c.Value
	switch {
	case c.Op == fairfeedv1.Change_SNAPSHOT:
		r.Op = fairfeedv1.Row_SNAPSHOT
	case c.Op == fairfeedv1.Change_DELETE:
		r.Op, value = fairfeedv1.Row_DELETE, c.PreviousValue
	case !c.HasPrevious():
		r.Op = fairfeedv1.Row_INSERT
	default:
		if r.Op = fairfeedv1.Row_UPDATE; t.previousValues {
			r.PreviousValues, err = d.Decode(b, c.Key, c.PreviousValue)
		}
	}
	if err == nil {
		r.Values, err = d.Decode(b, c.Key, value)
	}
	if err == nil && c.OmitPrevious && r.Op == fairfeedv1.Row_DELETE {
		r.Values = OnlyKey(d.table, r.Values)
	}
	return err
}

// OnlyKey returns values with NULL outside the table's key, for the delete of a row that its destination cannot take.
func OnlyKey(table *fairfeedv1.Table, values []Value) []Value {
	bare := make([]Value, len(values))
	for _, i := range schema.KeyColumns(table) {
		bare[i] = values[i]
	}
	return bare
}

// Tracker keeps up with a stream's tables. The zero value knows none.
type Tracker struct {
	decoders       btree.Map[int64, lazyDecoder]
	previousValues bool
	// current is nil after a change.
	current *Tables
}

// See takes every event of the stream that has no changes.
func (t *Tracker) See(event *fairfeedv1.SubscribeResponse) {
	if opened := event.GetOpened(); opened != nil {
		*t = Tracker{previousValues: opened.PreviousValues}
	}
	for _, table := range event.GetTables().GetTables() {
		t.add(table)
	}
	t.Change(event.GetSchemaChange().GetTables())
}

// List begins afresh with all of a stream's tables.
func (t *Tracker) List(tables []*fairfeedv1.Table, previousValues bool) {
	*t = Tracker{previousValues: previousValues}
	for _, table := range tables {
		t.add(table)
	}
}

// Change takes a schema change.
func (t *Tracker) Change(changes []*fairfeedv1.TableChange) {
	for _, change := range changes {
		// An id may have gone to a table that is listed earlier.
		for _, id := range schema.PhysicalIDs(change.Before) {
			if decoder, _ := t.decoders.Get(id); decoder.table.GetId() == change.Before.Id {
				t.decoders.Delete(id)
			}
		}
		t.add(change.After)
	}
}

func (t *Tracker) add(table *fairfeedv1.Table) {
	decoder := lazyDecoder{table, sync.OnceValues(func() (*Decoder, error) { return NewDecoder(table) })}
	for _, id := range schema.PhysicalIDs(table) {
		t.decoders.Set(id, decoder)
	}
	t.current = nil
}

// Current returns the tables as of the last event.
func (t *Tracker) Current() *Tables {
	if t.current == nil {
		t.current = &Tables{t.decoders.Copy(), t.previousValues}
	}
	return t.current
}
