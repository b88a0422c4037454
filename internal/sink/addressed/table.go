// Package addressed decides what a stream of tables requires of a copy whose readers know no ids, and find a row by its
// table's name and its key's values: its schema.Address. Such a copy can only be given rows, and have rows taken away.
//
// A sink keeps an Entry for each physical id of which its destination may have rows. It stores the entry before the first of
// those rows, and removes it after the last has gone. Tables compares the entries with each list and each schema change.
package addressed

import (
	"errors"
	"sync/atomic"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Name is a table's. Its JSON is stored.
type Name struct {
	Database string `json:"database"`
	Table    string `json:"table"`
}

// Table is one version of a table. It is safe for concurrent use.
type Table struct {
	*fairfeedv1.Table
	Address string
	// KeyColumns is schema.KeyColumns.
	KeyColumns []int
	// Wanders says that its key's values can move from one of the store's keys to another.
	Wanders bool

	// decoder is set at the first row, since most tables of a large subscription are quiet.
	decoder atomic.Pointer[row.Decoder]
}

// Describe does no more than every table needs.
func Describe(definition *fairfeedv1.Table) *Table {
	key := schema.KeyColumns(definition)
	return &Table{
		Table: definition, Address: schema.Address(definition), KeyColumns: key,
		Wanders: definition.Handle == fairfeedv1.Table_ROW_ID && key != nil,
	}
}

func (t *Table) described() *Table { return t }

// FullName includes its database.
func (t *Table) FullName() Name { return Name{t.Database, t.Name} }

// Decode returns the rows after and before c, or nil for one that c lacks. They last until buffer is used again.
func (t *Table) Decode(buffer *row.Buffer, c *change.Change) (values, previous []row.Value, err error) {
	if c.PreviousEmpty { // No row is empty.
		return nil, nil, errors.New("a puller has left out the row that an update replaced")
	}
	decoder := t.decoder.Load()
	if decoder == nil {
		decoder, err = row.NewDecoder(t.Table)
		t.decoder.Store(decoder)
	}
	if buffer.Reset(); err == nil && c.Op != fairfeedv1.Change_DELETE {
		values, err = decoder.Decode(buffer, c.Key, c.Value)
	}
	if err == nil && (c.Op == fairfeedv1.Change_DELETE || len(c.PreviousValue) > 0) {
		previous, err = decoder.Decode(buffer, c.Key, c.PreviousValue)
	}
	if err != nil {
		err = destination.Permanentf("%w", err)
	}
	return values, previous, err
}

// IDOf returns the physical id in a key of the store.
func IDOf(key []byte) int64 {
	id, _, _ := row.SplitKey(key)
	return id
}
