package sqlfront

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// types has TiDB's number for each of MySQL's types, and the length that it assumes where MySQL keeps none.
var types = map[string]struct {
	number tidbenc.Type
	length int
}{
	"tinyint": {tidbenc.TypeTinyInt, 4}, "smallint": {tidbenc.TypeSmallInt, 6}, "mediumint": {tidbenc.TypeMediumInt, 9},
	"int": {tidbenc.TypeInt, 11}, "bigint": {tidbenc.TypeBigInt, 20}, "bit": {tidbenc.TypeBit, 1},
	"float": {tidbenc.TypeFloat, 12}, "double": {tidbenc.TypeDouble, 22}, "decimal": {tidbenc.TypeDecimal, 10},
	"date": {tidbenc.TypeDate, 10}, "datetime": {tidbenc.TypeDatetime, 19}, "timestamp": {tidbenc.TypeTimestamp, 19},
	"time": {tidbenc.TypeTime, 10}, "year": {tidbenc.TypeYear, 4},
	"char": {tidbenc.TypeChar, 1}, "binary": {tidbenc.TypeChar, 1}, "varchar": {tidbenc.TypeVarchar, 0}, "varbinary": {tidbenc.TypeVarchar, 0},
	"tinytext": {tidbenc.TypeTinyText, 1<<8 - 1}, "text": {tidbenc.TypeText, 1<<16 - 1},
	"tinyblob": {tidbenc.TypeTinyText, 1<<8 - 1}, "blob": {tidbenc.TypeText, 1<<16 - 1},
	"mediumtext": {tidbenc.TypeMediumText, 1<<24 - 1}, "longtext": {tidbenc.TypeLongText, 1<<32 - 1},
	"mediumblob": {tidbenc.TypeMediumText, 1<<24 - 1}, "longblob": {tidbenc.TypeLongText, 1<<32 - 1},
	"enum": {tidbenc.TypeEnum, -1}, "set": {tidbenc.TypeSet, -1}, "json": {tidbenc.TypeJSON, 1<<32 - 1},
}

// tidbSpelling is that of a character set or a collation.
func tidbSpelling(s string) string { return strings.Replace(cmp.Or(s, "binary"), "utf8mb3", "utf8", 1) }

func number(s string) int {
	n, _ := strconv.Atoi(s) // NULL is 0
	return n
}

func (r *replica) describeDatabase(database string) tidbenc.Database {
	about := r.one("SELECT * FROM information_schema.schemata WHERE schema_name = ?", database)
	return tidbenc.Database{
		Name: tidbenc.NewName(database), State: tidbenc.StatePublic,
		Charset: tidbSpelling(about["DEFAULT_CHARACTER_SET_NAME"]), Collate: tidbSpelling(about["DEFAULT_COLLATION_NAME"]),
	}
}

// describe returns a table as TiDB would create it with no clustered key, but for its id and those of its partitions.
func (r *replica) describe(n name) (tidbenc.Table, error) {
	from := func(view, order string) []result {
		return r.query("SELECT * FROM information_schema."+view+" WHERE table_schema = ? AND table_name = ? ORDER BY "+order, n.database, n.table)
	}
	t := tidbenc.Table{Name: tidbenc.NewName(n.table), State: tidbenc.StatePublic, Version: 5}
	for _, about := range from("tables", "1") {
		t.Collate, t.Comment = tidbSpelling(about["TABLE_COLLATION"]), about["TABLE_COMMENT"]
		t.Charset, _, _ = strings.Cut(t.Collate, "_")
	}
	for _, about := range from("views", "1") {
		t.View = &tidbenc.View{Select: about["VIEW_DEFINITION"]}
	}
	for _, about := range from("columns", "ordinal_position") {
		c, err := describeColumn(about)
		if err != nil {
			return t, fmt.Errorf("column %s: %w", quote(c.Name.O), err)
		}
		addColumn(&t, c)
	}
	if len(t.Columns) == 0 {
		return t, cmp.Or(context.Cause(r.ctx), errors.New("MySQL has no such table"))
	}
	if t.View == nil {
		r.probe(n, t.Columns)
	}
	describeIndexes(&t, from("statistics", "index_name <> 'PRIMARY', index_name, seq_in_index"))
	return t, cmp.Or(describePartitions(&t, from("partitions", "partition_ordinal_position")), context.Cause(r.ctx))
}

func addColumn(t *tidbenc.Table, c tidbenc.Column) {
	t.MaxColumnID++
	c.ID, c.Offset, c.State, c.Version = t.MaxColumnID, len(t.Columns), tidbenc.StatePublic, 2
	t.Columns = append(t.Columns, c)
}

func describeColumn(about result) (c tidbenc.Column, err error) {
	extra := about["EXTRA"]
	c.Name, c.Comment = tidbenc.NewName(about["COLUMN_NAME"]), about["COLUMN_COMMENT"]
	c.Generated, c.GeneratedStored = unescape(about["GENERATION_EXPRESSION"]), strings.Contains(extra, "STORED")
	c.Type, err = describeType(about)
	text, hasDefault := about["COLUMN_DEFAULT"]
	if hasDefault {
		c.Default = text
	}
	if strings.Contains(extra, "DEFAULT_GENERATED") {
		c.Default, c.DefaultIsExpr = unescape(text), true
		if strings.HasPrefix(text, currentTimestamp) {
			c.Default, c.DefaultIsExpr = currentTimestamp, false
		}
	}
	required, counted := about["IS_NULLABLE"] == "NO", strings.Contains(extra, "auto_increment")
	for flag, set := range map[int]bool{
		tidbenc.FlagNotNull:       required,
		tidbenc.FlagAutoIncrement: counted,
		tidbenc.FlagNoDefault:     required && !hasDefault && !counted,
		tidbenc.FlagOnUpdateNow:   strings.Contains(extra, "on update"),
	} {
		if set {
			c.Type.Flag |= flag
		}
	}
	return c, err
}

const currentTimestamp = "CURRENT_TIMESTAMP"

var unescapeQuotes = strings.NewReplacer(`\'`, `'`, `\\`, `\`).Replace

// unescape undoes what information_schema does to an expression. It also shows each byte as a character of Latin-1.
func unescape(expression string) string {
	if bytes, err := charmap.ISO8859_1.NewEncoder().String(expression); err == nil && utf8.ValidString(bytes) {
		expression = bytes
	}
	return unescapeQuotes(expression)
}

func describeType(about result) (tidbenc.FieldType, error) {
	known, ok := types[about["DATA_TYPE"]]
	t := tidbenc.FieldType{Tp: known.number, Flen: known.length, Charset: tidbSpelling(about["CHARACTER_SET_NAME"]), Collate: tidbSpelling(about["COLLATION_NAME"])}
	if !ok || binlog.Charsets[t.Charset] == nil {
		return t, fmt.Errorf("TiDB has no %s in the character set %s", about["DATA_TYPE"], t.Charset)
	}
	spelling := tokenize(about["COLUMN_TYPE"], true)[1:]
	var arguments []tokens
	if spelling.startsWith("(") {
		arguments = spelling.group().split()
	}
	// TiDB marks YEAR unsigned, though it stores it signed.
	if spelling.has("unsigned") || t.Tp == tidbenc.TypeBit || t.Tp == tidbenc.TypeYear {
		t.Flag |= tidbenc.FlagUnsigned
	}
	if spelling.has("zerofill") || t.Tp == tidbenc.TypeYear {
		t.Flag |= tidbenc.FlagZerofill
	}
	switch t.Tp {
	case tidbenc.TypeEnum, tidbenc.TypeSet:
		t.Elems = make([]string, len(arguments))
		return t, nil
	case tidbenc.TypeDate, tidbenc.TypeDatetime, tidbenc.TypeTimestamp, tidbenc.TypeTime:
		t.Decimal = number(about["DATETIME_PRECISION"])
		t.Flag, t.Flen = t.Flag|tidbenc.FlagBinary, t.Flen+t.Decimal+min(t.Decimal, 1)
		return t, nil
	case tidbenc.TypeFloat, tidbenc.TypeDouble:
		t.Decimal = -1
	}
	if t.Tp.IsString() && t.Charset == "binary" || t.Tp == tidbenc.TypeJSON {
		t.Flag |= tidbenc.FlagBinary
	}
	if t.Tp.IsInteger() && t.Tp != tidbenc.TypeBigInt && t.Flag&tidbenc.FlagUnsigned != 0 {
		t.Flen--
	}
	for i, argument := range arguments {
		*[]*int{&t.Flen, &t.Decimal}[i] = number(argument.next())
	}
	return t, nil
}

// probe fills in members and constant defaults by inserting them into a copy of the columns.
// information_schema cuts them at a zero byte, and has "?" for a character of four bytes.
func (r *replica) probe(n name, columns []tidbenc.Column) {
	var probed []*tidbenc.Column
	var list, texts []string
	for i := range columns {
		if c := &columns[i]; c.Type.Elems != nil || hasConstantDefault(c) {
			probed, list, texts = append(probed, c), append(list, quote(c.Name.O)), append(texts, textOf(c))
		}
	}
	if len(probed) == 0 {
		return
	}
	r.query(fmt.Sprintf("CREATE TEMPORARY TABLE sys.probe SELECT %s FROM %s LIMIT 0", strings.Join(list, ", "), n))
	defer r.query("DROP TEMPORARY TABLE sys.probe")
	r.query("INSERT INTO sys.probe VALUES ()")
	defaults := r.one("SELECT " + strings.Join(texts, ", ") + " FROM sys.probe")
	for _, c := range probed {
		if hasConstantDefault(c) {
			c.Default, c.DefaultBit = spellDefault(c, defaults)
		}
		if c.Type.Elems == nil {
			continue
		}
		numbers := make([]string, len(c.Type.Elems))
		for i := range numbers {
			if numbers[i] = fmt.Sprint(i + 1); c.Type.Tp == tidbenc.TypeSet {
				numbers[i] = fmt.Sprint(uint64(1) << i)
			}
		}
		r.query("DELETE FROM sys.probe")
		r.query(fmt.Sprintf("INSERT INTO sys.probe (%s) VALUES (%s)", quote(c.Name.O), strings.Join(numbers, "), (")))
		for i, row := range r.query(fmt.Sprintf("SELECT %s FROM sys.probe ORDER BY probe.%s | 0", textOf(c), quote(c.Name.O))) {
			c.Type.Elems[i] = row[c.Name.O]
		}
	}
}

func hasConstantDefault(c *tidbenc.Column) bool {
	isTime := c.Type.Tp == tidbenc.TypeDatetime || c.Type.Tp == tidbenc.TypeTimestamp
	return c.Default != nil && !c.DefaultIsExpr && (!isTime || c.Default != currentTimestamp)
}

// textOf is the item of a SELECT that shows a column in full.
func textOf(c *tidbenc.Column) string {
	if c.Type.Tp == tidbenc.TypeFloat || c.Type.Tp == tidbenc.TypeDouble {
		return fmt.Sprintf("CAST(%[1]s AS DOUBLE) AS %[1]s", quote(c.Name.O))
	}
	return quote(c.Name.O)
}

// spellDefault returns a column's value in a row as TiDB's definitions have it.
func spellDefault(c *tidbenc.Column, row result) (spelled any, bits []byte) {
	text, isSet := row[c.Name.O]
	switch tp := c.Type.Tp; {
	case !isSet:
		return nil, nil
	case tp == tidbenc.TypeBit:
		text = cmp.Or(strings.TrimLeft(text, "\x00"), "\x00")
		return text, []byte(text)
	case tp == tidbenc.TypeYear: // "0" would mean 2000
		return fmt.Sprintf("%04d", number(text)), nil
	case tp == tidbenc.TypeFloat:
		f, _ := strconv.ParseFloat(text, 64)
		return strconv.FormatFloat(f, 'f', -1, 32), nil
	case tp == tidbenc.TypeDecimal && c.Type.Decimal > 0: // as a user would type it
		return strings.TrimSuffix(strings.TrimRight(text, "0"), "."), nil
	case tp == tidbenc.TypeChar && c.Type.Charset == "binary":
		return strings.TrimRight(text, "\x00"), nil
	}
	return text, nil
}

func describeIndexes(t *tidbenc.Table, parts []result) {
	for _, about := range parts {
		if about["INDEX_TYPE"] == "FULLTEXT" { // TiDB accepts and ignores these
			continue
		}
		if about["SEQ_IN_INDEX"] == "1" {
			t.MaxIndexID++
			t.Indexes = append(t.Indexes, tidbenc.Index{
				ID: t.MaxIndexID, Name: tidbenc.NewName(about["INDEX_NAME"]), State: tidbenc.StatePublic,
				Unique: about["NON_UNIQUE"] == "0", Primary: about["INDEX_NAME"] == "PRIMARY", Invisible: about["IS_VISIBLE"] == "NO",
			})
		}
		index := &t.Indexes[len(t.Indexes)-1]
		column, isPlain := about["COLUMN_NAME"]
		if !isPlain {
			column = fmt.Sprintf("_V$_%s_%d", index.Name.O, len(index.Columns))
			addColumn(t, tidbenc.Column{
				Name: tidbenc.NewName(column), Generated: unescape(about["EXPRESSION"]), Hidden: true,
				Type: tidbenc.FieldType{Tp: tidbenc.TypeBigInt, Flen: 20, Charset: "binary", Collate: "binary"},
			})
		}
		c := &t.Columns[slices.IndexFunc(t.Columns, func(c tidbenc.Column) bool { return c.Name.O == column })]
		if index.Primary {
			c.Type.Flag |= tidbenc.FlagPrimaryKey
		}
		index.Columns = append(index.Columns, tidbenc.IndexColumn{Name: c.Name, Offset: c.Offset, Length: cmp.Or(number(about["SUB_PART"]), -1)})
	}
}

var partitionTypes = map[string]int{"RANGE": tidbenc.PartitionByRange, "HASH": tidbenc.PartitionByHash, "LIST": tidbenc.PartitionByList, "KEY": tidbenc.PartitionByKey}

func describePartitions(t *tidbenc.Table, partitions []result) error {
	if len(partitions) == 0 || partitions[0]["PARTITION_NAME"] == "" {
		return nil
	}
	if partitions[0]["SUBPARTITION_NAME"] != "" {
		return errors.New("TiDB has no subpartitions")
	}
	method, byColumns := strings.CutSuffix(strings.TrimPrefix(partitions[0]["PARTITION_METHOD"], "LINEAR "), " COLUMNS")
	p := &tidbenc.Partitioning{Type: partitionTypes[method], Expr: partitions[0]["PARTITION_EXPRESSION"], Enable: true}
	if byColumns || p.Type == tidbenc.PartitionByKey {
		for _, column := range tokenize(p.Expr, true).split() {
			p.Columns = append(p.Columns, tidbenc.NewName(column.next()))
		}
		p.Expr = ""
	}
	for _, about := range partitions {
		part, bounds := tidbenc.Partition{Name: tidbenc.NewName(about["PARTITION_NAME"])}, tokenize(about["PARTITION_DESCRIPTION"], true)
		switch p.Type {
		case tidbenc.PartitionByRange:
			part.LessThan = bounds.spellEach()
		case tidbenc.PartitionByList:
			for _, value := range bounds.split() {
				if value.startsWith("(") {
					value = value.group()
				}
				part.InValues = append(part.InValues, value.spellEach())
			}
		default:
			p.Num++
		}
		p.Definitions = append(p.Definitions, part)
	}
	t.Partition = p
	return nil
}

// cluster makes a table's primary key, if it has one, the key of its rows.
func cluster(t *tidbenc.Table) {
	if len(t.Indexes) == 0 || !t.Indexes[0].Primary {
		return
	}
	if key := t.Indexes[0].Columns; len(key) == 1 && t.Columns[key[0].Offset].Type.Tp.IsInteger() {
		t.PKIsHandle, t.Indexes = true, t.Indexes[1:]
	} else {
		t.IsCommonHandle, t.CommonHandleVersion = true, 1
	}
}

func isClustered(t *tidbenc.Table) bool { return t.PKIsHandle || t.IsCommonHandle }
