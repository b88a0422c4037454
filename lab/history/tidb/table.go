package tidb

import (
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// handle is what follows the id in a row's key.
type handle int

const (
	hiddenRowID handle = iota
	integerKey
	// commonKey is over the first two columns.
	commonKey
)

// row is by column id.
type row map[int64]cell

// partition takes the rows whose numbers are below its bound, and not below that of the one before it.
type partition struct {
	id, bound int64
	name      string
}

// table is a definition and its rows. Each row has a number, which is its first column.
type table struct {
	id           int64
	database     *tidbenc.Database
	name         string
	state        tidbenc.State
	handle       handle
	columns      []*column
	lastColumnID int64
	// Its rows' numbers are from low up to high, or to the last partition's bound.
	low, high int64
	rows      map[int64]row

	partitions, adding, dropping []partition
	partitionState               tidbenc.State
	// mirrors get each write too, during a reorganization.
	mirrors []partition

	// mode is in the definition. importing may instead be told by a job's row.
	mode      int
	importing bool
	// reserved keeps writers off it, for an import that no definition need tell of.
	reserved bool
	// storedAt has the ids in the key of its definition, if the store has one.
	storedAt tidbenc.DiffTable
}

func (t *table) ids() []int64 { return t.shown().IDs() }

func (t *table) bound() int64 {
	if len(t.partitions) == 0 {
		return t.high
	}
	return t.partitions[len(t.partitions)-1].bound
}

// lowerBound returns that of the partition at an index.
func (t *table) lowerBound(i int) int64 {
	if i == 0 {
		return t.low
	}
	return t.partitions[i-1].bound
}

// home returns the id under which a row lies, by one list of partitions.
func (t *table) home(partitions []partition, number int64) int64 {
	for _, p := range partitions {
		if number < p.bound {
			return p.id
		}
	}
	return t.id
}

func (t *table) addColumn(c column) *column {
	t.lastColumnID++
	if c.id = t.lastColumnID; c.name == "" {
		c.name = fmt.Sprint("c", c.id)
	}
	t.columns = append(t.columns, &c)
	return &c
}

// shown returns what SQL shows of it.
func (t *table) shown() *record.Definition {
	d := &record.Definition{ID: t.id, Database: t.database.Name.O, Name: t.name}
	for _, c := range t.columns {
		if c.state == tidbenc.StatePublic {
			d.Columns = append(d.Columns, record.Column{ID: c.id, Name: c.name, Type: c.kind.name, Added: record.ValueOf([]byte(c.added.text))})
		}
	}
	for _, p := range t.partitions {
		d.Partitions = append(d.Partitions, p.id)
	}
	return d
}

// stored returns its definition as TiDB writes it.
func (t *table) stored() *tidbenc.Table {
	d := &tidbenc.Table{
		ID: t.id, Name: tidbenc.NewName(t.name), Charset: "utf8mb4", Collate: "utf8mb4_bin", State: t.state,
		PKIsHandle: t.handle == integerKey, MaxColumnID: t.lastColumnID, Version: 5, Mode: t.mode,
	}
	primary := tidbenc.Index{ID: 1, Name: tidbenc.NewName("PRIMARY"), State: tidbenc.StatePublic, Unique: true, Primary: true}
	for offset, c := range t.columns {
		stored := tidbenc.Column{ID: c.id, Name: tidbenc.NewName(c.name), Offset: offset, Type: c.kind.field, State: c.state, Version: 2}
		if c.added != null {
			stored.Default, stored.OriginDefault = c.added.text, c.added.text
		}
		if c.isKey && t.handle != hiddenRowID {
			stored.Type.Flag |= tidbenc.FlagNotNull | tidbenc.FlagPrimaryKey
			primary.Columns = append(primary.Columns, tidbenc.IndexColumn{Name: stored.Name, Offset: offset, Length: -1})
		}
		if c.source != 0 {
			stored.Changing = &tidbenc.ChangeState{SourceOffset: slices.IndexFunc(t.columns, func(other *column) bool { return other.id == c.source })}
		}
		d.Columns = append(d.Columns, stored)
	}
	if t.handle == commonKey {
		d.IsCommonHandle, d.CommonHandleVersion, d.Indexes, d.MaxIndexID = true, 1, []tidbenc.Index{primary}, 1
	}
	if len(t.partitions) > 0 {
		d.Partition = &tidbenc.Partitioning{
			Type: tidbenc.PartitionByRange, Expr: "`id`", Enable: true, DDLState: t.partitionState,
			Definitions: storedPartitions(t.partitions), Adding: storedPartitions(t.adding), Dropping: storedPartitions(t.dropping),
		}
	}
	return d
}

func storedPartitions(partitions []partition) (stored []tidbenc.Partition) {
	for _, p := range partitions {
		stored = append(stored, tidbenc.Partition{ID: p.id, Name: tidbenc.NewName(p.name), LessThan: []string{fmt.Sprint(p.bound)}})
	}
	return stored
}

// batch is the rows of a transaction or an ingest.
type batch struct {
	// values has nil for a delete.
	values map[string][]byte
	writes []record.RowWrite
}

// add writes a row of t under an id, or deletes it if r is nil.
func (b *batch) add(t *table, id, number int64, r row, format tidbenc.Format) {
	stored, write := make(tidbenc.Row, t.lastColumnID), record.RowWrite{ID: id, Cells: map[int64]record.Value{}}
	for _, cells := range []row{t.key(number), r} {
		for column, c := range cells {
			stored[column-1], write.Cells[column] = c.stored, record.ValueOf([]byte(c.text))
		}
	}
	encoder := tidbenc.NewEncoder(t.stored(), nil)
	handle := encoder.AppendHandle(nil, stored, number+1)
	write.Key = append(tidbenc.AppendRecordPrefix(nil, id), handle...)
	value := encoder.AppendValue(nil, format, stored, handle)
	if r == nil {
		value, write.Cells = nil, nil
	}
	if b.values == nil {
		b.values = map[string][]byte{}
	}
	b.values[string(write.Key)], b.writes = value, append(b.writes, write)
}

// key returns the columns that follow from a row's number.
func (t *table) key(number int64) row {
	if t.handle == commonKey {
		return row{1: integer(number), 2: text(fmt.Sprint("code ", number))}
	}
	return row{1: integer(number)}
}
