package workload

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

const charset, collation = "utf8mb4", "utf8mb4_bin"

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
	add("price", tidbenc.TypeDecimal, 10, 2, required)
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

	encoder  *tidbenc.Encoder
	added    int
	noWeight bool
	// fixedBytes is the size of all but the note. Each other column's values have one size.
	fixedBytes int
}

func newForms(mostAdded int) [][2]form {
	forms := make([][2]form, mostAdded+1)
	for added := range forms {
		for i := range forms[added] {
			f := &forms[added][i]
			*f = form{encoder: tidbenc.NewEncoder(newTableDefinition(added), nil), added: added, noWeight: i == 1}
			f.fixedBytes = len(Version{form: f}.AppendValue(nil))
		}
	}
	return forms
}

// asRow makes v a row of h's table. The note fills it to the size that was drawn, and added columns come on top.
func (h *History) asRow(v *Version) {
	added, forms, noWeight := 0, h.w.forms, 0
	if t := h.Physical.Table; t.Schemas[len(t.Schemas)-1].Added > 0 {
		added = h.w.SchemaAt(t, h.CommitTS(v.N)-schemaDelay).Added
	}
	if v.seed>>62 == 0 {
		noWeight = 1
	}
	v.form = &forms[added][noWeight]
	v.Size = max(v.Size-forms[0][noWeight].fixedBytes, 0) + v.form.fixedBytes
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
	return appendDigits(append(strconv.AppendInt(dst, c.Cents/100, 10), '.'), c.Cents%100, 2)
}

// AppendDue appends it as SQL prints it.
func (c *Columns) AppendDue(dst []byte) []byte {
	dst = appendDigits(dst, int64(c.Due.Year), 4)
	for i, n := range [...]int{c.Due.Month, c.Due.Day, c.Due.Hour, c.Due.Minute, c.Due.Second} {
		dst = append(dst, "-- ::"[i], byte('0'+n/10), byte('0'+n%10))
	}
	return dst
}

// Written returns how many of the added columns the row was written with.
func (v Version) Written() int { return v.form.added }

// Added returns what SQL shows in the i-th added column.
func (v Version) Added(i int) int64 {
	if i >= v.form.added {
		return AddedDefault(i)
	}
	return 1000 + int64(Hash(v.seed, uint64(i)+2)&0x3fff)
}

// AppendNote appends the note, which is ASCII with six random bits in each character.
func (v Version) AppendNote(dst []byte) []byte {
	const eachByte = 0x0101010101010101
	end := len(dst) + v.Size - v.form.fixedBytes
	for x := v.seed; len(dst) < end; x += golden {
		dst = binary.LittleEndian.AppendUint64(dst, noise(x)&(63*eachByte)+'0'*eachByte)
	}
	return dst[:end]
}

func (v Version) appendTiDBValue(dst []byte) []byte {
	if v.form.literal != nil {
		return append(dst, v.form.literal...)
	}
	var text [640]byte
	c := v.Columns()
	weight := tidbenc.Float(c.Weight)
	if c.NoWeight {
		weight = tidbenc.Null()
	}
	price := tidbenc.Decimal(string(c.AppendPrice(text[:0])), 10, 2)
	row := append(make(tidbenc.Row, 0, 10), tidbenc.Value{}, tidbenc.Uint(c.Customer), tidbenc.Int(c.Quantity), price,
		tidbenc.Uint(uint64(c.State)+1), c.Due.Value(), weight, tidbenc.String(string(v.AppendNote(text[:0]))))
	for i := range v.form.added {
		row = append(row, tidbenc.Int(v.Added(i)))
	}
	return v.form.encoder.AppendValue(dst, tidbenc.Format2, row, nil)
}
