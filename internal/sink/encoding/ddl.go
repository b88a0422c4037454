package encoding

import (
	"fmt"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The kinds of DDL, as canal-json names them.
const (
	Create      = "CREATE"
	Alter       = "ALTER"
	CreateIndex = "CINDEX"
	DropIndex   = "DINDEX"
	Rename      = "RENAME"
	Truncate    = "TRUNCATE"
	Drop        = "ERASE"
)

// DDL is one statement of a schema change.
type DDL struct {
	Kind, SQL string
	// Before is nil for a new table, and After for one that is dropped.
	Before, After *fairfeedv1.Table
	CommitTS      uint64
	// Number counts a commit's statements, and so keeps compaction from taking one for another.
	Number int
	// Round counts the times that readers have been taken back, after which they must run a commit's statements again.
	Round int
}

func (d DDL) table() *fairfeedv1.Table {
	if d.After == nil {
		return d.Before
	}
	return d.After
}

func (d DDL) id() string {
	if d.Round == 0 {
		return fmt.Sprint(d.CommitTS, "/", d.Number)
	}
	return fmt.Sprint(d.CommitTS, "/", d.Number, "/", d.Round)
}

func (c canal) DDL(d DDL, nowMillis int64) (key, value []byte, everywhere bool) {
	value = fmt.Appendf(nil, `{"id":0,"database":%s,"table":%s,"pkNames":null,"isDdl":true,"type":"%s","es":`, quoted(d.table().Database), quoted(d.table().Name), d.Kind)
	value = fmt.Appendf(appendMillis(value, d.CommitTS), `,"ts":%d,"sql":%s,"sqlType":null,"mysqlType":null,"data":null,"old":null`, nowMillis, quoted(d.SQL))
	return fmt.Appendf(nil, `{"ddl":%q}`, d.id()), c.appendEnd(value, d.CommitTS), false
}

var (
	schemaChangeKey = connectSchema{
		Type: "struct", Name: "io.debezium.connector.mysql.SchemaChangeKey", Version: 1, Fields: []connectSchema{required("databaseName", "string"), required("id", "string")},
	}
	schemaChangeValue = connectSchema{Type: "struct", Name: "io.debezium.connector.mysql.SchemaChangeValue", Version: 1, Fields: []connectSchema{
		sourceSchema(), required("ts_ms", "int64"), optional("databaseName", "string"), optional("schemaName", "string"), optional("ddl", "string"),
		arrayOf("tableChanges", record("", "io.debezium.connector.schema.Change", required("type", "string"), required("id", "string"),
			record("table", "io.debezium.connector.schema.Table",
				optional("defaultCharsetName", "string"), arrayOf("primaryKeyColumnNames", required("", "string")), optional("comment", "string"),
				arrayOf("columns", record("", "io.debezium.connector.schema.Column",
					required("name", "string"), required("jdbcType", "int32"), required("typeName", "string"), optional("typeExpression", "string"),
					optional("charsetName", "string"), optional("length", "int32"), optional("scale", "int32"), required("position", "int32"),
					optional("optional", "boolean"), optional("autoIncremented", "boolean"), optional("generated", "boolean"), optional("comment", "string"),
					optional("defaultValueExpression", "string"), arrayOf("enumValues", required("", "string"))))))),
	}}
)

type object = map[string]any

func (d debezium) DDL(ddl DDL, nowMillis int64) (key, value []byte, everywhere bool) {
	table, changes := ddl.table(), []object{}
	if ddl.Kind != Truncate {
		changes = append(changes, tableChange(ddl))
	}
	key = fmt.Appendf(nil, `%s{"databaseName":%s,"id":%q}`, d.opening(schemaChangeKey), quoted(table.Database), ddl.id())
	value = fmt.Appendf(nil, `%s{"source":{%s,"ts_ms":`, d.opening(schemaChangeValue), d.source(table.Database, table.Name))
	value = fmt.Appendf(appendMillis(value, ddl.CommitTS), `,"snapshot":"false","commit_ts":%d},"ts_ms":%d,"databaseName":%s,"schemaName":null,"ddl":%s,"tableChanges":%s}`,
		ddl.CommitTS, nowMillis, quoted(table.Database), quoted(ddl.SQL), marshal(changes))
	return d.appendClosing(key), d.appendClosing(value), true
}

func tableChange(ddl DDL) object {
	id := func(t *fairfeedv1.Table) string { return `"` + t.Database + `"."` + t.Name + `"` }
	change := object{"type": Alter, "id": id(ddl.table()), "table": nil}
	switch ddl.Kind {
	case Drop:
		change["type"] = "DROP"
		return change
	case Create:
		change["type"] = Create
	case Rename:
		change["id"] = id(ddl.After) + "," + id(ddl.Before)
	}
	columns := []object{}
	for i, c := range ddl.After.Columns {
		typeName := strings.ToUpper(mysqlType(c))
		columns = append(columns, object{
			"name": c.Name, "jdbcType": jdbcTypes[c.Type], "typeName": typeName, "typeExpression": typeName, "charsetName": c.Charset,
			"length": c.Length, "scale": c.Scale, "position": i + 1, "optional": c.Nullable, "autoIncremented": c.AutoIncrement,
			"generated": c.AutoIncrement || c.GeneratedExpression != "", "comment": c.Comment, "defaultValueExpression": c.DefaultValue, "enumValues": c.Members,
		})
	}
	change["table"] = object{"defaultCharsetName": ddl.After.Charset, "primaryKeyColumnNames": primaryKey(ddl.After), "columns": columns, "comment": ddl.After.Comment}
	return change
}
