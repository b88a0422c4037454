package row

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// KindOfType returns Null for a type that is not known, and Int for any integer.
func KindOfType(t fairfeedv1.Column_Type) Kind { return kinds[t] }

// ParseConstant converts text to a value of a column, if it has one meaning in every SQL mode.
func ParseConstant(definition *fairfeedv1.Column, text string) (_ Value, ok bool) {
	c, err := newColumn(0, definition)
	v, ok := c.parse(text)
	return v, ok && err == nil
}

// NoColumns is the shortest stored row.
var NoColumns = []byte{flagNull}

// KeyHoldsPrimary reports whether a row's key gives back all of its primary key. It has only a
// prefix of some columns, and of text only what its collation compares.
func KeyHoldsPrimary(table *fairfeedv1.Table) bool {
	if table.Handle == fairfeedv1.Table_ROW_ID || len(table.Indexes) == 0 {
		return false
	}
	return !slices.ContainsFunc(table.Indexes[0].Parts, func(part *fairfeedv1.Index_Part) bool {
		i := slices.IndexFunc(table.Columns, func(c *fairfeedv1.Column) bool { return c.Name == part.Column })
		return i < 0 || part.PrefixLength != 0 || cmp.Or(table.Columns[i].Collation, "binary") != "binary"
	})
}

var errMalformed = errors.New("the row is in neither of TiDB's formats")

// AppendNarrowed appends a stored row with only the columns of ids, which ascend. It copies
// no other byte, so nothing is left of a column that is being added or converted, nor of a checksum.
func AppendNarrowed(dst, row []byte, ids []int64) ([]byte, error) {
	if len(row) == 0 || row[0] != format2 {
		return appendNarrowedPairs(dst, row, ids)
	}
	var l layout
	if l.split(row) != nil {
		return dst, errMalformed
	}
	var presentSpace, nullSpace [32]int
	present, null := l.ids.appendIndexes(presentSpace[:0], ids), l.nullIDs.appendIndexes(nullSpace[:0], ids)
	dst = binary.LittleEndian.AppendUint16(append(dst, format2, row[1]&largeFlag), uint16(len(present)))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(null)))
	for _, i := range present {
		dst = l.ids.append(dst, l.ids.at(i))
	}
	for _, i := range null {
		dst = l.ids.append(dst, l.nullIDs.at(i))
	}
	end := 0
	for _, i := range present {
		end += len(l.value(i))
		dst = l.ends.append(dst, int64(end))
	}
	for _, i := range present {
		dst = append(dst, l.value(i)...)
	}
	return dst, nil
}

func appendNarrowedPairs(dst, row []byte, ids []int64) ([]byte, error) {
	if len(row) == 1 && row[0] == flagNull {
		return append(dst, row...), nil
	}
	start := len(dst)
	for first := true; first || len(row) > 0; first = false {
		id, rest, err := cutDatum(row)
		if err == nil {
			_, rest, err = cutDatum(rest)
		}
		if err != nil || id.kind != Int {
			return dst, errMalformed
		}
		if _, kept := slices.BinarySearch(ids, int64(id.number)); kept {
			dst = append(dst, row[:len(row)-len(rest)]...)
		}
		row = rest
	}
	if len(dst) == start {
		dst = append(dst, flagNull)
	}
	return dst, nil
}

// appendIndexes appends the index of each of wanted that n has.
func (n *numbers) appendIndexes(indexes []int, wanted []int64) []int {
	i := 0
	for _, number := range wanted {
		var found bool
		if i, found = n.seek(i, number); found {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// append writes a number in n's width.
func (n *numbers) append(dst []byte, number int64) []byte {
	return binary.LittleEndian.AppendUint32(dst, uint32(number))[:len(dst)+n.width]
}
