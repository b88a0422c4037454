package mysql

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/mysql/expression"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// dialect is a replica.Dialect.
type dialect struct {
	mariaDB bool
	// lowerCase says that the server keeps the names of databases and tables so.
	lowerCase bool
}

// vectorType stands in for one that MySQL 8.4 lacks.
const vectorType = "longtext CHARACTER SET ascii"

// mariaDBCollations has the nearest to those of MySQL 8.
var mariaDBCollations = map[string]string{"utf8mb4_0900_ai_ci": "utf8mb4_uca1400_nopad_ai_ci", "utf8mb4_0900_bin": "utf8mb4_nopad_bin"}

func (d dialect) Fit(name string) string {
	if d.lowerCase {
		return strings.ToLower(name)
	}
	return name
}

func (dialect) Quote(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func (dialect) Text(text string) string { return string(appendQuoted(nil, []byte(text))) }

// SetupTurn lets a frozen sink hold up the others for only 5 s.
func (dialect) SetupTurn() (begin, end []string) {
	return []string{"DO GET_LOCK('fairfeed.setup', 5)"}, []string{"DO RELEASE_LOCK('fairfeed.setup')"}
}

func (dialect) Setup() []string {
	return replica.OwnTables(replica.OwnTypes{
		Name: "varchar(128)", Text: "longtext", Options: "ENGINE=InnoDB CHARSET=utf8mb4 COLLATE=utf8mb4_bin", Time: "from_unixtime((watermark >> 18) / 1000)",
		Guarded: guarded,
	})
}

func (d dialect) Options(source *fairfeedv1.Table) string {
	collation := d.collation(source.Charset, source.Collation)
	for _, c := range slices.Concat(source.Columns, source.VirtualColumns) {
		// MariaDB reads the strings of an expression, or of a TEXT's default, in the table's character set.
		if lacks := lacks[source.Charset]; d.mariaDB && lacks != nil && strings.ContainsFunc(c.GetDefaultValue()+c.GetOriginalDefault()+c.GeneratedExpression, lacks) {
			collation = d.collation("utf8mb4", widerCollation(source.Collation))
		}
	}
	return "COMMENT " + d.Text(source.Comment) + collation
}

func (d dialect) collation(charset, collation string) (clause string) {
	if nearest := mariaDBCollations[collation]; d.mariaDB && nearest != "" {
		collation = nearest
	}
	if charset != "" {
		clause = " CHARACTER SET " + d.Text(charset)
	}
	if collation != "" {
		clause += " COLLATE " + d.Text(collation)
	}
	return clause
}

func inPrimary(source *fairfeedv1.Table, c *fairfeedv1.Column) bool {
	return slices.ContainsFunc(source.Indexes, func(index *fairfeedv1.Index) bool {
		return index.Primary && slices.ContainsFunc(index.Parts, func(part *fairfeedv1.Index_Part) bool { return part.Column == c.Name })
	})
}

func (d dialect) Column(source *fairfeedv1.Table, from *fairfeedv1.Column, virtual bool) (replica.Column, bool) {
	c := replica.Column{Name: from.Name, Type: d.typeOf(from), NotNull: !from.Nullable}
	leads := func(index *fairfeedv1.Index) bool { return index.Parts[0].Column == from.Name }
	switch {
	case virtual && d.mariaDB:
		text, ok := expression.ForMariaDB(source, from)
		if !ok {
			return c, false
		}
		c.Generated = d.expression(text) + " VIRTUAL"
	case virtual:
		c.Generated = d.expression(from.GeneratedExpression) + " VIRTUAL"
	case from.GeneratedExpression != "" && d.isExactArithmetic(source, from) && (!d.mariaDB || !inPrimary(source, from)):
		c.Generated = d.expression(from.GeneratedExpression) + " STORED"
	}
	if d.mariaDB && c.Generated != "" {
		c.NotNull = false
	}
	now := fmt.Sprintf("CURRENT_TIMESTAMP(%d)", from.GetScale())
	if strings.HasPrefix(from.DefaultExpression, "CURRENT_TIMESTAMP") && (from.Type == fairfeedv1.Column_DATETIME || from.Type == fairfeedv1.Column_TIMESTAMP) {
		c.Default = now
	}
	if from.OnUpdateCurrentTimestamp {
		c.Extra += " ON UPDATE " + now
	}
	// The server would put a number in the place of a NULL. TiDB needs no index for it, and takes it on a float too.
	if from.AutoIncrement && !from.Nullable && slices.Contains(exactNumbers, from.Type) && slices.ContainsFunc(source.Indexes, leads) {
		c.Extra += " AUTO_INCREMENT"
	}
	if from.Id < 0 {
		c.Extra += " INVISIBLE"
	}
	if from.Comment != "" {
		c.Extra += " COMMENT " + d.Text(from.Comment)
	}
	return c, true
}

func (d dialect) typeOf(c *fairfeedv1.Column) string {
	name := strings.ToLower(c.Type.String())
	var length, sign string
	if c.Length != nil {
		length = fmt.Sprintf("(%d)", *c.Length)
	}
	if c.Unsigned {
		sign = " unsigned"
	}
	if c.Zerofill {
		sign += " zerofill"
	}
	collation := d.collation(c.Charset, c.Collation)
	switch c.Type {
	case fairfeedv1.Column_TINYINT, fairfeedv1.Column_SMALLINT, fairfeedv1.Column_MEDIUMINT, fairfeedv1.Column_INT, fairfeedv1.Column_BIGINT:
		return name + length + sign
	case fairfeedv1.Column_FLOAT, fairfeedv1.Column_DOUBLE, fairfeedv1.Column_DECIMAL:
		if c.Length == nil || !keepsScale(c) && c.Type != fairfeedv1.Column_DECIMAL {
			return name + sign
		}
		return fmt.Sprintf("%s(%d,%d)%s", name, *c.Length, c.GetScale(), sign)
	case fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_TIME:
		return fmt.Sprintf("%s(%d)", name, c.GetScale())
	case fairfeedv1.Column_BIT, fairfeedv1.Column_BINARY, fairfeedv1.Column_VARBINARY:
		return name + length
	case fairfeedv1.Column_CHAR, fairfeedv1.Column_VARCHAR:
		return name + length + collation
	case fairfeedv1.Column_TINYTEXT, fairfeedv1.Column_TEXT, fairfeedv1.Column_MEDIUMTEXT, fairfeedv1.Column_LONGTEXT:
		return name + collation
	case fairfeedv1.Column_ENUM, fairfeedv1.Column_SET:
		return name + "(" + replica.Join(c.Members, d.Text) + ")" + collation
	case fairfeedv1.Column_JSON:
		if d.mariaDB { // Its JSON is this with a check, which refuses deeply nested documents.
			return "longtext" + d.collation("utf8mb4", "utf8mb4_bin")
		}
		return name
	case fairfeedv1.Column_VECTOR:
		return vectorType
	default:
		return name
	}
}

// Index leaves out a part whose entries, which the sink's session computes, would mislead a reader's.
func (d dialect) Index(t *replica.Table, index replica.Index) (replica.Index, bool) {
	all := len(index.Parts)
	index.Parts = slices.DeleteFunc(index.Parts, func(part replica.IndexPart) bool {
		c := t.Column(part.Column)
		return d.dependsOnSession(t, part.Expression) || c.Virtual() && d.dependsOnSession(t, c.Generated)
	})
	index.Unique = index.Unique && len(index.Parts) == all
	return index, len(index.Parts) > 0 && !slices.ContainsFunc(index.Parts, func(part replica.IndexPart) bool {
		return d.mariaDB && part.Expression != "" || t.Column(part.Column).Type == vectorType
	})
}
