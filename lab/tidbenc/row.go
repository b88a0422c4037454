package tidbenc

import "hash/crc32"

// Row holds each column's value at its id minus 1. Unlike offsets, ids outlast DDL.
type Row []Value

// Get returns a column's value, which is the zero Value if the row lacks it.
func (r Row) Get(column int64) Value {
	if column > int64(len(r)) {
		return Value{}
	}
	return r[column-1]
}

// Format is a way to write a row's value.
type Format int

// A table can hold rows of every format.
const (
	// Format1 is that of clusters created before TiDB 4.0.
	Format1 Format = iota + 1
	Format2
	// Format2Checksum adds the checksum of TiDB 8.4 and later.
	Format2Checksum
)

type cell struct {
	id int64
	Value
}

func appendFormat1(b []byte, cells []cell) []byte {
	if len(cells) == 0 {
		return append(b, flagNull)
	}
	for _, c := range cells {
		b = c.appendDatum(Int(c.id).appendDatum(b))
	}
	return b
}

// The flags of a row in format 2.
const (
	rowLarge       = 1
	rowHasChecksum = 2
)

// appendFormat2 takes cells by ascending id.
func appendFormat2(b []byte, cells []cell) []byte {
	nulls, size := 0, 0
	for _, c := range cells {
		if size += c.bareSize(); c.kind == null {
			nulls++
		}
	}
	flags, idBytes, offsetBytes := byte(0), 1, 2
	if size > 0xffff || len(cells) > 0 && cells[len(cells)-1].id > 0xff {
		flags, idBytes, offsetBytes = rowLarge, 4, 4
	}
	b = le.AppendUint16(le.AppendUint16(append(b, 0x80, flags), uint16(len(cells)-nulls)), uint16(nulls))
	for _, ofNulls := range [2]bool{false, true} {
		for _, c := range cells {
			if (c.kind == null) == ofNulls {
				b = le.AppendUint32(b, uint32(c.id))[:len(b)+idBytes]
			}
		}
	}
	end := 0
	for _, c := range cells {
		if c.kind != null {
			end += c.bareSize()
			b = le.AppendUint32(b, uint32(end))[:len(b)+offsetBytes]
		}
	}
	for _, c := range cells {
		b = c.appendBare(b)
	}
	return b
}

// appendChecksum ends the row of format 2 that begins at start.
func appendChecksum(b []byte, start int, handle []byte) []byte {
	const version = 2
	b[start+1] |= rowHasChecksum
	b = append(b, version)
	return le.AppendUint32(b, crc32.Update(crc32.ChecksumIEEE(b[start:]), crc32.IEEETable, handle))
}
