package replicas

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// table is one of the source's. Its methods return copies.
type table struct{ *fairfeedv1.Table }

func number(name string) *fairfeedv1.Column {
	return &fairfeedv1.Column{Name: name, Type: fairfeedv1.Column_BIGINT, Nullable: true}
}

func text(name, collation string) *fairfeedv1.Column {
	charset, _, _ := strings.Cut(collation, "_")
	return &fairfeedv1.Column{Name: name, Type: fairfeedv1.Column_VARCHAR, Length: new(uint32(20)), Charset: charset, Collation: collation, Nullable: true}
}

// table returns one whose clustered key is its first so many columns.
func (r *replica) table(id int64, name string, keyed int, columns ...*fairfeedv1.Column) table {
	t := table{&fairfeedv1.Table{Id: id, Database: r.database, Name: name, Handle: fairfeedv1.Table_COMMON}}.with(columns...)
	key := &fairfeedv1.Index{Name: "PRIMARY", Primary: true}
	for _, c := range t.Columns[:keyed] {
		c.Nullable, key.Parts = false, append(key.Parts, &fairfeedv1.Index_Part{Column: c.Name})
	}
	if t.Indexes = append(t.Indexes, key); keyed == 1 && columns[0].Type == fairfeedv1.Column_BIGINT {
		t.Handle = fairfeedv1.Table_INTEGER
	}
	return t
}

// plain returns a table of two numbers.
func (r *replica) plain(id int64, name string) table {
	return r.table(id, name, 1, number("id"), number("n"))
}

func (t table) edit(change func(*fairfeedv1.Table)) table {
	next := proto.CloneOf(t.Table)
	change(next)
	return table{next}
}

func (t table) with(columns ...*fairfeedv1.Column) table {
	return t.edit(func(t *fairfeedv1.Table) {
		for _, c := range columns {
			c.Id, c.Position = int64(len(t.Columns)+1), uint32(len(t.Columns))
			t.Columns = append(t.Columns, c)
		}
	})
}

// unique adds the index u. A prefix of 0 is none.
func (t table) unique(prefix uint32, columns ...string) table {
	index := &fairfeedv1.Index{Name: "u", Unique: true}
	for _, name := range columns {
		index.Parts = append(index.Parts, &fairfeedv1.Index_Part{Column: name, PrefixLength: prefix})
	}
	return t.edit(func(t *fairfeedv1.Table) { t.Indexes = append(t.Indexes, index) })
}

func (t table) renamed(name string) table {
	return t.edit(func(t *fairfeedv1.Table) { t.Name = name })
}

func (t table) truncated() table { return t.edit(func(t *fairfeedv1.Table) { t.Id += 100 }) }

// converted makes a text of its second column.
func (t table) converted() table {
	return t.edit(func(t *fairfeedv1.Table) {
		t.Columns[1] = text(t.Columns[1].Name, "utf8mb4_bin")
		t.Columns[1].Id, t.Columns[1].Position = 9, 1
	})
}

// hashed gives it two partitions, for the even ids and the odd.
func (t table) hashed() table {
	return t.edit(func(t *fairfeedv1.Table) {
		t.Partitioning = &fairfeedv1.Partitioning{
			Method: fairfeedv1.Partitioning_HASH, Expression: "`id`",
			Partitions: []*fairfeedv1.Partitioning_Partition{{Id: t.Id + 10, Name: "p0"}, {Id: t.Id + 11, Name: "p1"}},
		}
	})
}

// datum is a value as TiDB stores it.
type datum []byte

func unsigned(n uint64) datum { return binary.BigEndian.AppendUint64(datum{4}, n) }

// put takes an int, a float64, a string, a datum or nil for each column, and writes them in TiDB's first row format.
func (t table) put(values ...any) change.Change {
	const null, orderedText, plainText, orderedInteger, float, integer = 0, 1, 2, 3, 5, 8
	var handle, value []byte
	for i, v := range values {
		value = binary.AppendVarint(append(value, integer), t.Columns[i].Id)
		var ordered []byte
		switch v := v.(type) {
		case int:
			value, ordered = binary.AppendVarint(append(value, integer), int64(v)), codec.EncodeInt([]byte{orderedInteger}, int64(v))
		case float64:
			ordered = binary.BigEndian.AppendUint64([]byte{float}, math.Float64bits(v)^(uint64(int64(math.Float64bits(v))>>63)|1<<63))
			value = append(value, ordered...)
		case datum:
			value, ordered = append(value, v...), v
		case string:
			value, ordered = append(binary.AppendVarint(append(value, plainText), int64(len(v))), v...), codec.EncodeBytes([]byte{orderedText}, []byte(v))
		default:
			value = append(value, null)
		}
		if i < len(t.Indexes[0].Parts) {
			handle = append(handle, ordered...)
		}
	}
	if t.Handle == fairfeedv1.Table_INTEGER {
		if handle = handle[1:]; t.Columns[0].Unsigned { // The store takes it for a signed number.
			handle[0] ^= 0x80
		}
	}
	ids := schema.PhysicalIDs(t.Table)
	id, _ := values[0].(int)
	return change.Change{Op: fairfeedv1.Change_PUT, Key: slices.Concat([]byte(row.Range(ids[id%len(ids)]).Start), handle), Value: value}
}

func update(from, to change.Change) change.Change {
	to.PreviousValue = from.Value
	return to
}

func remove(c change.Change) change.Change {
	return change.Change{Op: fairfeedv1.Change_DELETE, Key: c.Key, PreviousValue: c.Value}
}

// batch is what a stream brings with one checkpoint.
type batch struct {
	ts      uint64
	changes []*fairfeedv1.TableChange
	cleared []int64
	rows    []change.Change
	// partial says that it has no watermark.
	partial bool
	// steps has parts of it that end no window.
	steps []batch
}

func at(ts uint64, rows ...change.Change) batch {
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i].CommitTS = ts
	}
	return batch{ts: ts, rows: rows}
}

// scan is a snapshot that begins with a clear of some tables.
func scan(ts uint64, tables []table, rows ...change.Change) batch {
	b := at(ts, rows...)
	for i := range b.rows {
		b.rows[i].Op = fairfeedv1.Change_SNAPSHOT
	}
	for _, t := range tables {
		b.cleared = append(b.cleared, schema.PhysicalIDs(t.Table)...)
	}
	return b
}

// ddl takes each table before and after, either of which may be the zero value.
func ddl(ts uint64, pairs ...table) batch {
	b := batch{ts: ts}
	for pair := range slices.Chunk(pairs, 2) {
		b.changes = append(b.changes, &fairfeedv1.TableChange{Before: pair[0].Table, After: pair[1].Table})
	}
	return b
}

// rewrite is a DDL after which the table's rows come again.
func rewrite(ts uint64, before, after table, rows ...change.Change) batch {
	b := scan(ts, nil, rows...)
	b.changes = []*fairfeedv1.TableChange{{Before: before.Table, After: after.Table, Emptied: true, Snapshot: true}}
	return b
}

func (b batch) unfinished() batch {
	b.partial = true
	return b
}
