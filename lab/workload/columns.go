package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

const charset, collation = "utf8mb4", "utf8mb4_bin"

const pricePrecision, priceScale = 10, 2

// States are the members of the column state.
var States = []string{"new", "paid", "shipped", "returned"}

// AddedName returns the name of the i-th column that a table gains.
func AddedName(i int) string { return fmt.Sprint("points_", i) }

// AddedDefault returns the default of that column. No write gives it this value.
func AddedDefault(i int) int64 { return int64(i) + 7 }

// newTableDefinition returns the columns that every table has, and so many added ones.
func newTableDefinition(added int) *tidbenc.Table {
	t := &tidbenc.Table{Charset: charset, Collate: collation, State: tidbenc.StatePublic, PKIsHandle: true, Version: 5}
	add := func(name string, tp tidbenc.Type, length, scale, flags int) *tidbenc.Column {
		t.MaxColumnID++
		field := tidbenc.FieldType{Tp: tp, Flag: flags, Flen: length, Decimal: scale, Charset: "binary", Collate: "binary"}
		if tp.IsString() || tp == tidbenc.TypeEnum {
			field.Charset, field.Collate = charset, collation
		}
		t.Columns = append(t.Columns, tidbenc.Column{ID: t.MaxColumnID, Name: tidbenc.NewName(name), Offset: len(t.Columns), Type: field, State: tidbenc.StatePublic, Version: 2})
		return &t.Columns[len(t.Columns)-1]
	}
	const required = tidbenc.FlagNotNull | tidbenc.FlagNoDefault
	add("id", tidbenc.TypeBigInt, 20, 0, required|tidbenc.FlagPrimaryKey)
	add("customer", tidbenc.TypeInt, 10, 0, required|tidbenc.FlagUnsigned)
	add("quantity", tidbenc.TypeSmallInt, 6, 0, required)
	add("price", tidbenc.TypeDecimal, pricePrecision, priceScale, required)
	add("state", tidbenc.TypeEnum, 8, 0, required).Type.Elems = States
	add("due", tidbenc.TypeDatetime, 19, 0, required)
	add("weight", tidbenc.TypeDouble, 22, -1, 0)
	add("note", tidbenc.TypeText, 65535, 0, required)
	for i := range added {
		c := add(AddedName(i), tidbenc.TypeInt, 11, 0, tidbenc.FlagNotNull)
		c.Default = fmt.Sprint(AddedDefault(i))
		c.OriginDefault = c.Default
	}
	return t
}

// form says how a value that is TiDB's is written: it is a definition's literal, or else a row.
type form struct {
	literal []byte

	// head is what comes before the values, if the note is empty. It ends with where each of them ends.
	head     []byte
	added    int
	noWeight bool
	// fixedBytes is the size of all but the note. Each other column's values have one size.
	fixedBytes int
}

func newForm(added int, noWeight bool) form {
	weight := tidbenc.Float(0)
	if noWeight {
		weight = tidbenc.Null()
	}
	sample := tidbenc.Row{
		{}, tidbenc.Uint(1 << 16), tidbenc.Int(1), tidbenc.Decimal("0", pricePrecision, priceScale),
		tidbenc.Uint(1), tidbenc.DateTime{Year: 2020}.Value(), weight, tidbenc.String(""),
	}
	sample = append(sample, slices.Repeat(tidbenc.Row{tidbenc.Int(1000)}, added)...)
	row := tidbenc.NewEncoder(newTableDefinition(added), nil).AppendValue(nil, tidbenc.Format2, sample, nil)
	const counts, perColumn = 6, 3
	columns := int(binary.LittleEndian.Uint16(row[2:]))
	return form{head: row[:counts+perColumn*columns], added: added, noWeight: noWeight, fixedBytes: len(row)}
}

// asRow makes v a row of h's table. The note fills it to the size that was drawn, and added columns come on top.
func (h *History) asRow(v *Version) {
	added, shapes, noWeight := 0, h.w.shapes, oneIf(v.seed>>62 == 0)
	if h.altered != nil {
		added = h.w.SchemaAt(h.altered.Table, h.CommitTS(v.N)-schemaDelay).Added
	}
	v.form = &shapes[added].forms[noWeight]
	v.Size = max(v.Size-shapes[0].forms[noWeight].fixedBytes, 0) + v.form.fixedBytes
}

// Columns is a table's row, but for its id, its note and any added columns.
type Columns struct {
	Customer uint64
	Quantity int64
	// Cents is the price, and State an index of States.
	Cents, State int64
	Due          tidbenc.DateTime
	// Weight is NULL if NoWeight is set.
	Weight   float64
	NoWeight bool
}

// Columns is for a version of a table's row that is no delete, as are Added, Written and AppendNote.
func (v Version) Columns() Columns {
	a, b := Hash(v.seed, 0), Hash(v.seed, 1)
	part := func(shift, below uint32) int { return int(uint32(b>>shift&0x3ff) % below) }
	return Columns{
		Customer: 1<<16 + a&0xfffff, Quantity: 1 + int64(a>>20&15), Cents: int64(a >> 24 & 0xffff), State: int64(a >> 40 & 3),
		Due:    tidbenc.DateTime{Year: 2020 + part(0, 10), Month: 1 + part(10, 12), Day: 1 + part(20, 28), Hour: part(30, 24), Minute: part(40, 60), Second: part(50, 60)},
		Weight: float64(a>>52) / 100, NoWeight: v.form.noWeight,
	}
}

// AppendPrice appends it as SQL prints it.
func (c *Columns) AppendPrice(dst []byte) []byte {
	whole := uint32(c.Cents) / 100
	text := twoDigits(whole/100)>>8 | twoDigits(whole%100)<<8 | '.'<<24 | twoDigits(uint32(c.Cents)%100)<<32
	zeros := oneIf(whole < 100) + oneIf(whole < 10)
	return binary.LittleEndian.AppendUint64(dst, text>>(8*zeros))[:len(dst)+len("000.00")-int(zeros)]
}

// AppendDue appends it as SQL prints it.
func (c *Columns) AppendDue(dst []byte) []byte {
	d, le := &c.Due, binary.LittleEndian
	dst = le.AppendUint64(dst, twoDigits(uint32(d.Year)/100)|twoDigits(uint32(d.Year)%100)<<16|'-'<<32|twoDigits(uint32(d.Month))<<40|'-'<<56)
	dst = le.AppendUint64(dst, twoDigits(uint32(d.Day))|' '<<16|twoDigits(uint32(d.Hour))<<24|':'<<40|twoDigits(uint32(d.Minute))<<48)
	return le.AppendUint16(append(dst, ':'), uint16(twoDigits(uint32(d.Second))))
}

// twoDigits returns the text of a number below 100, with its first byte lowest.
func twoDigits(n uint32) uint64 { return uint64('0' + n/10 | ('0'+n%10)<<8) }

// Written returns how many of the added columns the row was written with.
func (v Version) Written() int { return v.form.added }

// Added returns what SQL shows in the i-th added column.
func (v Version) Added(i int) int64 {
	if i >= v.form.added {
		return AddedDefault(i)
	}
	return 1000 + int64(Hash(v.seed, uint64(i)+2)&0x3fff)
}

// AppendNote appends the note, which is ASCII: words, or else six random bits in each character.
func (v Version) AppendNote(dst []byte) []byte {
	if v.prose {
		return appendProse(dst, v.seed, v.Size-v.form.fixedBytes)
	}
	const eachByte = 0x0101010101010101
	end := len(dst) + v.Size - v.form.fixedBytes
	for x := v.seed; len(dst) < end; x += golden {
		dst = binary.LittleEndian.AppendUint64(dst, noise(x)&(63*eachByte)+'0'*eachByte)
	}
	return dst[:end]
}

// appendTiDBValue writes a row in format 2 directly, which is several times faster than tidbenc's Encoder.
func (v Version) appendTiDBValue(dst []byte) []byte {
	f, le, be := v.form, binary.LittleEndian, binary.BigEndian
	if f.literal != nil {
		return append(dst, f.literal...)
	}
	dst = append(dst, f.head...)
	for i := range 1 + f.added { // the note moves its own end, and those after it
		end := dst[len(dst)-2*(i+1):]
		le.PutUint16(end, le.Uint16(end)+uint16(v.Size-f.fixedBytes))
	}
	c := v.Columns()
	dst = append(le.AppendUint32(dst, uint32(c.Customer)), byte(c.Quantity), pricePrecision, priceScale)
	// The top bit of a decimal or a double says that it is not negative.
	dst = append(be.AppendUint32(dst, 1<<31|uint32(c.Cents/100)), byte(c.Cents%100), byte(c.State+1))
	if dst = le.AppendUint64(dst, c.Due.Packed()); !c.NoWeight {
		dst = be.AppendUint64(dst, 1<<63|math.Float64bits(c.Weight))
	}
	dst = v.AppendNote(dst)
	for i := range f.added {
		dst = le.AppendUint16(dst, uint16(v.Added(i)))
	}
	return dst
}
