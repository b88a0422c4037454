package files

import (
	"cmp"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// firstOwnField is the field id of the first of ownColumns. A table's own have TiDB's ids, which count from 1.
const firstOwnField = 2_000_000_001

// ownColumns follow a table's. Their names, order and ids are a stored format.
var ownColumns = []struct {
	name string
	node parquet.Node
}{
	{"_fairfeed_op", parquet.Encoded(parquet.String(), &parquet.RLEDictionary)},
	{"_fairfeed_commit_ts", parquet.Int(64)},
	{"_fairfeed_start_ts", parquet.Int(64)},
	{"_fairfeed_key", parquet.Leaf(parquet.ByteArrayType)},
	{"_fairfeed_exact", parquet.Optional(parquet.String())},
	{"_fairfeed_previous_row", parquet.Optional(parquet.String())},
}

// tableLayout is that of one version of a table.
type tableLayout struct {
	table   *fairfeedv1.Table
	types   []columnType
	decoder *row.Tables
	ops     [len(encoding.RowOps)]parquet.Value

	row    row.Row
	buffer row.Buffer
	// space has the bytes of converted values. exact is a JSON object of a row's that lost something, with no end yet.
	space, exact []byte
}

func newTableLayout(table *fairfeedv1.Table, decoder *row.Tables) *tableLayout {
	l := &tableLayout{table: table, decoder: decoder}
	for _, c := range table.Columns {
		kind, _ := row.Describe(c)
		l.types = append(l.types, typeOf(c, kind))
	}
	for op, name := range encoding.RowOps {
		l.ops[op] = parquet.ValueOf(name)
	}
	return l
}

// orderedGroup keeps its fields in the order that they were added, where a parquet.Group sorts them by name.
type orderedGroup struct {
	parquet.Group
	places map[string]int
}

func (g orderedGroup) add(name string, id int, node parquet.Node) {
	g.places[name] = len(g.Group)
	g.Group[name] = parquet.FieldID(node, id)
}

func (g orderedGroup) Fields() []parquet.Field {
	return slices.SortedFunc(slices.Values(g.Group.Fields()), func(a, b parquet.Field) int { return cmp.Compare(g.places[a.Name()], g.places[b.Name()]) })
}

func (l *tableLayout) columns() parquet.Node {
	group := orderedGroup{parquet.Group{}, map[string]int{}}
	for i, c := range l.table.Columns {
		group.add(storedName(c.Name), int(c.Id), parquet.Optional(l.types[i].node))
	}
	for i, c := range ownColumns {
		group.add(c.name, firstOwnField+i, c.node)
	}
	return group
}

func (l *tableLayout) isLong(column int) bool {
	if own := column - len(l.types); own >= 0 {
		return ownColumns[own].node.Optional() // Those have the JSON of any values.
	}
	return IsLong(l.table.Columns[column])
}

// storedName keeps a table's columns apart from ownColumns, and from each other.
func storedName(name string) string {
	if strings.HasPrefix(strings.ToLower(name), "_fairfeed_") {
		return name + "_"
	}
	return name
}

func (l *tableLayout) add(run [][]parquet.Value, c *change.Change) (rowBytes int, _ error) {
	r := &l.row
	if err := l.decoder.Decode(r, &l.buffer, c); err != nil {
		return 0, err
	}
	l.exact = l.exact[:0]
	for i := range r.Values {
		value, v := next(&run[i]), &r.Values[i]
		if v.IsNull() {
			continue
		}
		exact := l.types[i].convert(value, v, &l.space)
		if !exact {
			l.exact = v.AppendJSON(append(jsontext.AppendString(append(l.exact, ','), []byte(l.table.Columns[i].Name)), ':'))
		}
		if rowBytes += len(v.Bytes()); exact || !value.IsNull() {
			value.SetDefinitionLevel(1)
		}
	}
	var exact, previous []byte
	if len(l.exact) > 0 {
		exact = keep(&l.space, append(append(append(l.space, '{'), l.exact[1:]...), '}'))
	}
	if r.PreviousValues != nil && !c.OmitPrevious {
		previous = keep(&l.space, row.AppendObject(l.space, l.table, r.PreviousValues))
	}
	own := run[len(r.Values):]
	*next(&own[0]) = l.ops[r.Op]
	*next(&own[1]) = parquet.Int64Value(int64(r.CommitTS))
	*next(&own[2]) = parquet.Int64Value(int64(r.StartTS))
	*next(&own[3]) = parquet.ByteArrayValue(r.Key)
	setOptional(next(&own[4]), exact)
	setOptional(next(&own[5]), previous)
	return rowBytes + len(r.Key) + len(previous) + 8*len(run), nil
}

func (l *tableLayout) release() {
	l.buffer.Reset()
	l.space = l.space[:0]
}
