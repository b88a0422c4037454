package encoding

import (
	"hash/crc32"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Hasher chooses partitions as TiCDC does, so that a reader who moves over finds each row where it was.
// The hash is the XOR of the CRC-32 of the table's names, and of each column's name and value. Any goroutine may use it.
type Hasher struct {
	zone
	table   uint32
	columns []*fairfeedv1.Column
}

// Hasher returns one for all of a table's columns.
func (z zone) Hasher(table *fairfeedv1.Table) *Hasher {
	return &Hasher{z, crc32.ChecksumIEEE([]byte(table.Database + table.Name)), table.Columns}
}

// Sum takes each column's value from its place among values. It writes over scratch.
func (h *Hasher) Sum(scratch []byte, values []row.Value, places []int) uint32 {
	sum := h.table
	for i, c := range h.columns {
		var space row.Value
		scratch = appendPlain(append(scratch[:0], c.Name...), h.local(c, &values[places[i]], &space))
		sum ^= crc32.ChecksumIEEE(scratch)
	}
	return sum
}
