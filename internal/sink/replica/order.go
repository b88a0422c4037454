package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/tikv/client-go/v2/util/codec"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// The audit cuts a large table at some of the server's rows. Each cut is a condition at the server and a key in the
// store, so the slices cover every row of both, whatever their orders. If each slice is equal, so is the table.
// Where the orders differ, a row may fall into different slices, and pass for a missing one and an extra one.

// cut is a place in a table's order. The zero value stands for either end. Its JSON is part of the progress.
type cut struct {
	// Literals has the values of the key's first columns, in the server's SQL.
	Literals []string `json:",omitempty"`
	// Handle is what follows the table's prefix in the store.
	Handle []byte `json:",omitempty"`
}

func (c cut) isEnd() bool { return c.Literals == nil }

// order is the first columns of a table's key, as far as the server and the store should sort by them alike.
type order struct {
	columns []Column
	sources []*fairfeedv1.Column
	// integer says that the handle is one integer, and has no type's flag before it.
	integer bool
	// certain says that the two orders are the same.
	certain bool
}

// sortedColumns returns those by which the key's index has its rows in order. An index over a prefix gives none.
func (t *Table) sortedColumns() []Column {
	key := t.KeyColumns()
	if i := slices.IndexFunc(t.KeyIndex().Parts, func(part IndexPart) bool { return part.Prefix != 0 }); i >= 0 {
		return key[:i]
	}
	return key
}

// sharedOrder has no columns if the table cannot be cut. source may be nil.
func sharedOrder(t *Table, source *fairfeedv1.Table) order {
	switch {
	case source == nil:
		return order{}
	case t.KeyIndex().isOwn():
		return order{t.KeyColumns()[:1], []*fairfeedv1.Column{ownColumn(source, rowIDColumnID, 0)}, true, true}
	case source.Handle == fairfeedv1.Table_ROW_ID: // It was adopted, and nothing says where the store has its rows.
		return order{}
	}
	o := order{integer: source.Handle == fairfeedv1.Table_INTEGER, certain: true}
	for _, c := range t.sortedColumns() {
		from := storedColumn(source, c.ID)
		if from == nil {
			break
		}
		kind, _ := row.Describe(from)
		certain := (kind == row.Int || kind == row.Uint) && from.Type != fairfeedv1.Column_YEAR
		likely := kind == row.Binary || kind == row.Date || kind == row.DateTime ||
			kind == row.Text && (strings.HasSuffix(from.Collation, "_bin") || ignoresCase(from))
		if !certain && !likely {
			break
		}
		o.columns, o.sources, o.certain = append(o.columns, c), append(o.sources, from), o.certain && certain
	}
	return o
}

func ignoresCase(c *fairfeedv1.Column) bool { return strings.HasSuffix(c.Collation, "_general_ci") }

// String changes with whatever a cut depends on.
func (o order) String() string {
	return Join(o.columns, func(c Column) string { return fmt.Sprint(c.ID, " ", c.Type) })
}

// handle returns what the store's keys begin with for some values of the columns, as Select gives them.
func (o order) handle(values []string) (handle []byte) {
	const bytesFlag, intFlag, uintFlag = 1, 3, 4
	for i, text := range values {
		signed, _ := strconv.ParseInt(text, 10, 64)
		unsigned, _ := strconv.ParseUint(text, 10, 64)
		switch kind, _ := row.Describe(o.sources[i]); {
		case o.integer && kind == row.Uint:
			handle = codec.EncodeInt(handle, int64(unsigned))
		case o.integer:
			handle = codec.EncodeInt(handle, signed)
		case kind == row.Int:
			handle = codec.EncodeInt(append(handle, intFlag), signed)
		case kind == row.Uint:
			handle = codec.EncodeUint(append(handle, uintFlag), unsigned)
		case kind == row.Date || kind == row.DateTime:
			handle = codec.EncodeUint(append(handle, uintFlag), packTime(text))
		case kind == row.Text && ignoresCase(o.sources[i]):
			handle = codec.EncodeBytes(append(handle, bytesFlag), caselessWeights(text))
		default:
			handle = codec.EncodeBytes(append(handle, bytesFlag), []byte(text))
		}
	}
	return handle
}

// packTime returns 0 for a date that no calendar has.
func packTime(text string) uint64 {
	if len(text) == len(time.DateOnly) {
		text += " 00:00:00"
	}
	t, err := time.Parse(time.DateTime, text)
	if err != nil {
		return 0
	}
	day := (t.Year()*13+int(t.Month()))<<5 | t.Day()
	return uint64(day<<17|t.Hour()<<12|t.Minute()<<6|t.Second())<<24 | uint64(t.Nanosecond()/1000)
}

// caselessWeights are those of a general_ci collation, but for accented letters.
func caselessWeights(text string) (weights []byte) {
	for _, r := range strings.TrimRight(text, " ") {
		weights = binary.BigEndian.AppendUint16(weights, uint16(unicode.ToUpper(r)))
	}
	return weights
}

// keysBetween returns the store's keys from one cut to the next, in each of a table's partitions.
func (o order) keysBetween(t *Table, from, to cut) keys.Set {
	var ranges []keys.Range
	for _, id := range t.PhysicalIDs {
		all := row.Range(id)
		between := all
		// The store takes an unsigned handle for a signed one, so its order begins in the middle and wraps around.
		wraps := o.integer && o.sources[0].Unsigned
		if wraps {
			zero := all.Start + string(codec.EncodeInt(nil, 0))
			between = keys.Range{Start: zero, End: zero}
		}
		if !from.isEnd() {
			between.Start = all.Start + string(from.Handle)
		}
		if !to.isEnd() {
			between.End = all.Start + string(to.Handle)
		}
		switch {
		case between.Start < between.End:
			ranges = append(ranges, between)
		case wraps:
			ranges = append(ranges, keys.Range{Start: between.Start, End: all.End}, keys.Range{Start: all.Start, End: between.End})
		}
	}
	return keys.NewSet(ranges...)
}
