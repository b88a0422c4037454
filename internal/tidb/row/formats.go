package row

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A row of format 2 begins with format2, and then these flags.
const (
	format2                 = 0x80
	largeFlag, checksumFlag = 1, 2
	format2HeaderBytes      = 6
	// secondChecksumFlag is in the byte that precedes the checksum.
	secondChecksumFlag = 8
)

var errTruncated = errors.New("the row is cut short")

// reading is one row in the making. With an error, its methods return the column at fault, if any is.
type reading struct {
	*Decoder
	buffer *Buffer
	handle []byte
	values []Value
}

func (r *reading) absent(c *column) (Value, error) {
	if c.inHandle < 0 || c.errAbsent != nil {
		return c.absent, c.errAbsent
	}
	return c.fromHandle(r.table.Handle, r.handle, r.buffer)
}

// readFormat1 reads pairs of a column's id and its value, in any order.
func (r *reading) readFormat1(row []byte) (_ *column, err error) {
	if len(row) == 0 {
		return nil, errTruncated
	}
	if len(row) == 1 && row[0] == flagNull { // no column is stored
		row = nil
	}
	stored := append(r.buffer.stored[:0], make([]bool, len(r.columns))...)
	r.buffer.stored = stored
	for len(row) > 0 {
		var id, value datum
		if id, row, err = cutDatum(row); err != nil || id.kind != Int {
			return nil, errors.New("the row is in neither of TiDB's formats")
		}
		value, row, err = cutDatum(row)
		i, known := slices.BinarySearchFunc(r.columns, int64(id.number), func(c column, id int64) int { return cmp.Compare(c.id, id) })
		if !known {
			if err != nil {
				return nil, err
			}
			continue
		}
		c := &r.columns[i]
		if err != nil || stored[i] {
			return c, cmp.Or(err, errors.New("the row has it twice"))
		}
		stored[i] = true
		if r.values[c.index], err = c.fromDatum(value, r.buffer); err != nil {
			return c, err
		}
	}
	for i := range r.columns {
		if c := &r.columns[i]; !stored[i] {
			if r.values[c.index], err = r.absent(c); err != nil {
				return c, err
			}
		}
	}
	return nil, nil
}

// readFormat2 walks the row's two lists of ids beside the table's.
func (r *reading) readFormat2(row []byte) (_ *column, err error) {
	var l layout
	if err := l.split(row); err != nil {
		return nil, err
	}
	present, null := 0, 0
	for i := range r.columns {
		c := &r.columns[i]
		var isPresent, isNull bool
		present, isPresent = l.ids.seek(present, c.id)
		null, isNull = l.nullIDs.seek(null, c.id)
		switch {
		case isPresent && isNull:
			err = errors.New("the row has it twice")
		case isPresent:
			err = c.setBytes(&r.values[c.index], l.value(present), r.buffer)
			present++
		case isNull:
			r.values[c.index] = Value{}
		default:
			r.values[c.index], err = r.absent(c)
		}
		if err != nil {
			return c, err
		}
	}
	return nil, nil
}

// layout is the sections of a row of format 2.
type layout struct {
	ids, nullIDs, ends numbers
	data               []byte
}

func (l *layout) split(row []byte) error {
	if len(row) < format2HeaderBytes {
		return errTruncated
	}
	flags, count, nulls := row[1], int(binary.LittleEndian.Uint16(row[2:])), int(binary.LittleEndian.Uint16(row[4:]))
	if flags&^(largeFlag|checksumFlag) != 0 {
		return fmt.Errorf("the row has the unknown flags %#x", flags)
	}
	idBytes, endBytes := 1, 2
	if flags&largeFlag != 0 {
		idBytes, endBytes = 4, 4
	}
	if row = row[format2HeaderBytes:]; len(row) < (count+nulls)*idBytes+count*endBytes {
		return errTruncated
	}
	row = l.ids.cut(row, count, idBytes)
	row = l.nullIDs.cut(row, nulls, idBytes)
	l.data = l.ends.cut(row, count, endBytes)
	if !l.ids.ascendBy(1) || !l.nullIDs.ascendBy(1) || !l.ends.ascendBy(0) {
		return errors.New("the row's columns are out of order")
	}
	end := l.start(count)
	if flags&checksumFlag != 0 {
		if end < len(l.data) && l.data[end]&secondChecksumFlag != 0 {
			end += 4
		}
		end += 1 + 4
	}
	if end != len(l.data) {
		return fmt.Errorf("the row's values take %d bytes, and it has %d", end, len(l.data))
	}
	return nil
}

func (l *layout) start(i int) int {
	if i == 0 {
		return 0
	}
	return int(l.ends.at(i - 1))
}

func (l *layout) value(i int) []byte {
	end := l.ends.at(i)
	return l.data[l.start(i):end:end]
}

// numbers is a list of little-endian integers of 1, 2 or 4 bytes.
type numbers struct {
	data         []byte
	count, width int
}

func (n *numbers) cut(data []byte, count, width int) (rest []byte) {
	n.data, n.count, n.width = data, count, width
	return data[count*width:]
}

func (n *numbers) at(i int) int64 {
	switch n.width {
	case 1:
		return int64(n.data[i])
	case 2:
		return int64(binary.LittleEndian.Uint16(n.data[2*i:]))
	default:
		return int64(binary.LittleEndian.Uint32(n.data[4*i:]))
	}
}

func (n *numbers) ascendBy(least int64) bool {
	last := -least
	for i := range n.count {
		number := n.at(i)
		if number-last < least {
			return false
		}
		last = number
	}
	return true
}

// seek returns the first index from i on whose number is not below wanted.
func (n *numbers) seek(i int, wanted int64) (_ int, found bool) {
	for ; i < n.count; i++ {
		if number := n.at(i); number >= wanted {
			return i, number == wanted
		}
	}
	return i, false
}
