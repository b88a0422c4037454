package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Cells is a typed row as a consumer saw it. It stands in for a change's value, so that every
// interface reaches the checker in one form and a whole row is compared at once.
// Each cell is a tag, eight bytes, and for text as many more as those say.
type Cells []byte

const (
	cellBytes = 9
	// headCells is how many come before the columns.
	headCells = 4
)

// NewCells has room for most rows.
func NewCells() Cells { return make(Cells, 0, 768) }

// Begin starts a row in c's space.
func (c Cells) Begin(columns int, op fairfeedv1.Row_Op, tableID, partitionID int64) Cells {
	return c[:0].Int(int64(columns)).Int(int64(op)).Int(tableID).Int(partitionID)
}

// add is one append, which the compiler makes two stores.
func (c Cells) add(tag byte, n uint64) Cells {
	return append(c, tag, byte(n), byte(n>>8), byte(n>>16), byte(n>>24), byte(n>>32), byte(n>>40), byte(n>>48), byte(n>>56))
}

// Null appends a NULL.
func (c Cells) Null() Cells { return c.add('n', 0) }

// Int appends a signed integer.
func (c Cells) Int(n int64) Cells { return c.add('i', uint64(n)) }

// Uint appends an unsigned integer.
func (c Cells) Uint(n uint64) Cells { return c.add('u', n) }

// Double appends a DOUBLE.
func (c Cells) Double(f float64) Cells { return c.add('d', math.Float64bits(f)) }

// Text appends a value that the API gives as text.
func (c Cells) Text(text []byte) Cells { return append(c.add('t', uint64(len(text))), text...) }

// BeginText appends a text whose bytes the caller then appends.
func (c Cells) BeginText() Cells { return c.add('t', 0) }

// EndText completes the text that was begun when c had that length.
func (c Cells) EndText(began int) Cells {
	binary.LittleEndian.PutUint64(c[began+1:], uint64(len(c)-began-cellBytes))
	return c
}

// Other appends a value of a type that the lab's tables do not have.
func (c Cells) Other() Cells { return c.add('?', 0) }

func (c Cells) number() uint64 { return binary.LittleEndian.Uint64(c[1:]) }

// cut describes the first cell, and returns the others.
func (c Cells) cut() (string, Cells) {
	if len(c) == 0 {
		return "nothing", nil
	}
	switch n, rest := c.number(), c[cellBytes:]; c[0] {
	case 'n':
		return "NULL", rest
	case 'i':
		return fmt.Sprint(int64(n)), rest
	case 'u':
		return fmt.Sprint("unsigned ", n), rest
	case 'd':
		return fmt.Sprint("the double ", math.Float64frombits(n)), rest
	case 't':
		return fmt.Sprintf("%q", rest[:n]), rest[n:]
	default:
		return "of another type", rest
	}
}

// rowOf returns what a version's row says was done, and the version whose values it has.
func rowOf(h *workload.History, v workload.Version, snapshot bool) (fairfeedv1.Row_Op, workload.Version) {
	switch {
	case snapshot:
		return fairfeedv1.Row_SNAPSHOT, v
	case v.Delete:
		return fairfeedv1.Row_DELETE, h.Value(v.N - 1)
	case h.Deleted(v.N - 1):
		return fairfeedv1.Row_INSERT, v
	}
	return fairfeedv1.Row_UPDATE, v
}

// truth returns, in c's space, a row as a schema with so many added columns shows it.
func (c Cells) truth(p *workload.Physical, handle int64, op fairfeedv1.Row_Op, v workload.Version, added int) Cells {
	var partitionID int64
	if p.Table.Partitioned {
		partitionID = p.ID
	}
	columns := v.Columns()
	c = c.Begin(len(firstColumns)+added, op, p.TableID, partitionID).Int(handle).Uint(columns.Customer).Int(columns.Quantity)
	c = Cells(columns.AppendPrice(c.BeginText())).EndText(len(c))
	c = append(c.add('t', uint64(len(workload.States[columns.State]))), workload.States[columns.State]...)
	if c = Cells(columns.AppendDue(c.BeginText())).EndText(len(c)); columns.NoWeight {
		c = c.Null()
	} else {
		c = c.Double(columns.Weight)
	}
	c = Cells(v.AppendNote(c.BeginText())).EndText(len(c))
	for i := range added {
		c = c.Int(v.Added(i))
	}
	return c
}

// verifyCells compares a typed row with the truth. Whether it had the right columns for its place is left to Receive.
func (c *Checker) verifyCells(b *Batch, got Cells, h *workload.History, version workload.Version, snapshot bool) (fault string) {
	if len(got) < headCells*cellBytes || got[0] != 'i' {
		return "a raw change, in a subscription to tables"
	}
	op, version := rowOf(h, version, snapshot)
	schemas := b.physical.Table.Schemas
	last := schemas[len(schemas)-1]
	added := min(max(int(got.number())-len(firstColumns), version.Written()), last.Added)
	if seen := (shape{b.physical, added}); last.Before != nil && (len(b.shapes) == 0 || b.shapes[len(b.shapes)-1] != seen) {
		b.shapes = append(b.shapes, seen)
	}
	b.countBytes(snapshot, version.Size-len(got)) // as the store has it
	if b.truth = b.truth.truth(b.physical, c.config.Workload.Handle(h.Row), op, version, added); bytes.Equal(got, b.truth) {
		return ""
	}
	names := []string{"the number of columns", "the operation", "the table's id", "the partition's id"}
	for _, column := range definitionOf(last).Columns {
		names = append(names, "the column "+column.Name)
	}
	want := b.truth
	for _, name := range names {
		var is, should string
		is, got = got.cut()
		if should, want = want.cut(); is != should {
			return fmt.Sprintf("in %s, %s is %.80s, not %.80s", b.physical.Table, name, is, should)
		}
	}
	return wrongValue
}
