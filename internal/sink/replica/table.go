package replica

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// The sink adds two columns where a table's own cannot tell which row a change is about, or which partition a row is in.
const (
	rowIDColumn     = "_fairfeed_rowid"
	partitionColumn = "_fairfeed_partition"

	rowIDColumnID     = -1
	partitionColumnID = -2
)

// Name is a table's at the server. In PostgreSQL, Database is a schema.
type Name struct{ Database, Table string }

func (n Name) String() string { return n.Database + "." + n.Table }

// SQL returns it quoted.
func (n Name) SQL(d Dialect) string { return d.Quote(n.Database) + "." + d.Quote(n.Table) }

// Condition picks it in fairfeed.owned_tables or information_schema.
func (n Name) Condition(d Dialect) string {
	return "table_schema = " + d.Text(n.Database) + " AND table_name = " + d.Text(n.Table)
}

// Table is one as the sink has made it at the server. Its JSON is a stored format.
type Table struct {
	Name
	// ID is the source's, and PhysicalIDs are those under which its rows lie there.
	ID          int64
	PhysicalIDs []int64
	// Serial stays the same through renames and truncations.
	Serial  string
	Columns []Column
	Indexes []Index
	// Key names the index by which the sink finds a row.
	Key     string
	Options string `json:",omitempty"`
	// Partitioned says that an adopted table still has partitions at the server.
	Partitioned bool      `json:",omitempty"`
	Widened     Widenings `json:",omitempty"`
	Home        *home     `json:",omitempty"`

	// Only an archive's tables have the rest. DefinedTS is the latest place in the stream at which the table was made or altered.
	DefinedTS uint64 `json:",omitempty"`
	// FormerName is the name that the source's table had before its last rename.
	FormerName Name `json:",omitzero"`
	// Departed says that it was abandoned after DDLs which nobody has seen.
	Departed bool `json:",omitempty"`
	// Inherited says that its columns and rows have the ids of another table than ID, which another subscription has followed.
	Inherited bool `json:",omitempty"`
}

// Column has its parts in the server's SQL. Those of the sink's own have a negative ID.
type Column struct {
	ID                        int64
	Name, Type                string
	NotNull                   bool   `json:",omitempty"`
	Default, Generated, Extra string `json:",omitempty"`
	// Differs says that an adopted column has yet to be given this collation, length or expression.
	Differs bool `json:",omitempty"`
}

// Virtual reports whether the server computes it at each read.
func (c Column) Virtual() bool { return strings.HasSuffix(c.Generated, " VIRTUAL") }

// Index has the source's name.
type Index struct {
	Name            string
	Primary, Unique bool `json:",omitempty"`
	Parts           []IndexPart
	// Method is empty for a B-tree.
	Method string `json:",omitempty"`
}

// isOwn reports whether it is the sink's index of the rows' ids.
func (index Index) isOwn() bool {
	return slices.Contains(index.Parts, IndexPart{Column: rowIDColumnID})
}

// IndexPart has a column's ID, or else an expression.
type IndexPart struct {
	Column     int64  `json:",omitempty"`
	Prefix     uint32 `json:",omitempty"`
	Expression string `json:",omitempty"`
}

// Column returns the zero value if the table has none with that id.
func (t *Table) Column(id int64) Column {
	if i := slices.IndexFunc(t.Columns, func(c Column) bool { return c.ID == id }); i >= 0 {
		return t.Columns[i]
	}
	return Column{}
}

func (t *Table) has(columnID int64) bool { return t.Column(columnID).ID != 0 }

// abandoned reports whether the table stands for none of the source's rows. It may be a husk, one that an archive keeps,
// or one that was left out and that the server would not drop.
func (t *Table) abandoned() bool { return len(t.PhysicalIDs) == 0 }

// isHusk reports whether the table is abandoned because its rows are in another. Any that it still has are copies.
func (t *Table) isHusk() bool { return t.ID < 0 }

// KeyIndex returns the index that Key names.
func (t *Table) KeyIndex() Index {
	return t.Indexes[slices.IndexFunc(t.Indexes, func(index Index) bool { return index.Name == t.Key })]
}

// KeyColumns returns the columns that tell its rows apart.
func (t *Table) KeyColumns() []Column { return t.columnsOf(t.KeyIndex()) }

func (t *Table) columnsOf(index Index) (columns []Column) {
	for _, part := range index.Parts {
		columns = append(columns, t.Column(part.Column))
	}
	return columns
}

// Written returns the columns that a row has values for.
func (t *Table) Written() []Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c Column) bool { return c.Generated != "" })
}

// Join puts commas between what each item makes.
func Join[T any](items []T, write func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = write(item)
	}
	return strings.Join(texts, ", ")
}

// Tuples lists tuples of literals, each in parentheses.
func Tuples(tuples [][]string) string {
	return Join(tuples, func(tuple []string) string { return "(" + strings.Join(tuple, ",") + ")" })
}

func listIDs(ids []int64) string {
	return "(" + Join(ids, func(id int64) string { return strconv.FormatInt(id, 10) }) + ")"
}

// Names lists columns, quoted.
func Names(d Dialect, columns []Column) string {
	return Join(columns, func(c Column) string { return d.Quote(c.Name) })
}

// translate returns the server's form of a table, without the sink's own columns. It has no Key if it needs those.
func translate(d Dialect, source *fairfeedv1.Table, serial string) *Table {
	t := &Table{Name: nameOf(d, source), ID: source.Id, PhysicalIDs: schema.PhysicalIDs(source), Serial: serial, Options: d.Options(source)}
	columns := slices.Concat(source.Columns, source.VirtualColumns)
	slices.SortStableFunc(columns, func(a, b *fairfeedv1.Column) int { return cmp.Compare(a.Position, b.Position) })
	ids, required := make(map[string]int64), make(map[string]bool)
	for _, c := range columns {
		if virtual := slices.Contains(source.VirtualColumns, c); t.addColumn(d, source, c, virtual) {
			ids[c.Name], required[c.Name] = c.Id, !virtual && !c.Nullable
		}
	}
	for _, from := range source.Indexes {
		index, complete, identifies := Index{Name: from.Name, Primary: from.Primary, Unique: from.Unique || from.Primary}, true, true
		for _, part := range from.Parts {
			index.Parts = append(index.Parts, IndexPart{ids[part.Column], part.PrefixLength, part.Expression})
			complete, identifies = complete && (part.Expression != "" || ids[part.Column] != 0), identifies && required[part.Column]
		}
		if index, ok := d.Index(t, index); ok && complete {
			if t.Indexes = append(t.Indexes, index); index.Primary || index.Unique && identifies {
				t.Key = cmp.Or(t.Key, index.Name)
			}
		}
	}
	return t
}

func nameOf(d Dialect, source *fairfeedv1.Table) Name {
	return Name{d.Fit(source.Database), d.Fit(source.Name)}
}

func (t *Table) addColumn(d Dialect, source *fairfeedv1.Table, from *fairfeedv1.Column, virtual bool) bool {
	c, ok := d.Column(source, from, virtual)
	if !ok {
		return false
	}
	// Every row comes with all its values, so a default that the server cannot hold is not missed.
	if v, ok := row.Default(from); ok {
		if literal, err := d.AppendValue(nil, from, v); err == nil {
			c.Default = string(literal)
		}
	}
	c.ID = from.Id
	t.Columns = append(t.Columns, c)
	return true
}

// ownName keeps the name of the sink's own column or index apart from the source's.
func ownName(source *fairfeedv1.Table, name string) string {
	takes := func(c *fairfeedv1.Column) bool { return strings.EqualFold(c.Name, name) }
	indexTakes := func(index *fairfeedv1.Index) bool { return strings.EqualFold(index.Name, name) }
	for slices.ContainsFunc(source.Columns, takes) || slices.ContainsFunc(source.VirtualColumns, takes) || slices.ContainsFunc(source.Indexes, indexTakes) {
		name += "_"
	}
	return name
}

// PartitionColumn returns the name of the sink's own column for that, which needs no quotes.
func (t *Table) PartitionColumn() string { return t.Column(partitionColumnID).Name }

func ownColumn(source *fairfeedv1.Table, id, added int64) *fairfeedv1.Column {
	name := rowIDColumn
	if id == partitionColumnID {
		name = partitionColumn
	}
	return &fairfeedv1.Column{Id: id, Name: ownName(source, name), Type: fairfeedv1.Column_BIGINT, DefaultValue: new("0"), OriginalDefault: new(strconv.FormatInt(added, 10))}
}

// withOwnColumns returns the columns that a row has values for, then the sink's own two, and then the table's Spellings.
func (t *Table) withOwnColumns(source *fairfeedv1.Table) []*fairfeedv1.Column {
	all := append(slices.Clip(source.Columns), ownColumn(source, rowIDColumnID, 0), ownColumn(source, partitionColumnID, 0))
	for _, c := range source.Columns {
		if t.has(spellingID(c.Id)) {
			all = append(all, spellingColumn(source, c))
		}
	}
	return all
}

// design returns the table that the server should have. With no clustered key, it finds rows by their ids in the store,
// so that its keys may come and go. If ownKey is set it uses a key of its own if it can, as an adopted table must.
func design(d Dialect, narrow *fairfeedv1.Table, widened Widenings, serial string, ownKey bool) *Table {
	source := d.Widen(narrow, widened)
	t := translate(d, source, serial)
	t.Widened = widened
	key := Index{Name: ownName(source, rowIDColumn), Unique: true, Parts: []IndexPart{{Column: rowIDColumnID}}}
	if source.Partitioning != nil {
		t.addColumn(d, source, ownColumn(source, partitionColumnID, 0), false)
		key.Parts = append(key.Parts, IndexPart{Column: partitionColumnID})
	}
	if source.Handle == fairfeedv1.Table_ROW_ID && (!ownKey || t.Key == "") {
		t.addColumn(d, source, ownColumn(source, rowIDColumnID, 0), false)
		key.Primary = len(t.Indexes) == 0 || !t.Indexes[0].Primary
		t.Indexes, t.Key = append(t.Indexes, key), key.Name
	}
	t.recollate(d, narrow)
	t.addSpellings(d, narrow)
	d.Narrow(t, slices.DeleteFunc(slices.Concat(t.withOwnColumns(source), source.VirtualColumns), func(c *fairfeedv1.Column) bool { return !t.has(c.Id) }))
	return t
}
