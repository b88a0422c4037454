package mysql

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// A stored generated column holds what the writer's session computed, in its time zone and with TiDB's functions.
// Another server may lack those, or come to another value. So the replica computes only what is the same everywhere.

var (
	quotedName   = regexp.MustCompile("`(?:``|[^`])+`")
	exactNumbers = []fairfeedv1.Column_Type{
		fairfeedv1.Column_TINYINT, fairfeedv1.Column_SMALLINT, fairfeedv1.Column_MEDIUMINT, fairfeedv1.Column_INT, fairfeedv1.Column_BIGINT, fairfeedv1.Column_DECIMAL,
	}
)

// isExactArithmetic reports whether an expression only adds, subtracts and multiplies stored integers and decimals.
func (d dialect) isExactArithmetic(source *fairfeedv1.Table, expression string) bool {
	rest := quotedName.ReplaceAllStringFunc(expression, func(name string) string {
		if slices.ContainsFunc(source.Columns, func(c *fairfeedv1.Column) bool {
			return strings.EqualFold(d.Quote(c.Name), name) && slices.Contains(exactNumbers, c.Type)
		}) {
			return ""
		}
		return name
	})
	return strings.Trim(rest, "0123456789.+-*() ") == ""
}

// cutOrClipped matches the errors that a lenient SQL mode turns into warnings.
var cutOrClipped = regexp.MustCompile(`^` + fullMessage + `Error (1264|1265|1292|1366|1406|1411|1441|3751|3752) `)

// failsInExpression reports whether a row is refused only for a value that the server computes from it.
// The source has the row, so a lenient mode wrote it there.
func failsInExpression(t *replica.Table, err error) bool {
	said, _ := errors.AsType[destination.Quoting](err)
	if !cutOrClipped.MatchString(said.Full) {
		return false
	}
	computes := len(t.Written()) < len(t.Columns) || slices.ContainsFunc(t.Indexes, func(index replica.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part replica.IndexPart) bool { return part.Expression != "" })
	})
	return computes && !slices.ContainsFunc(t.Written(), func(c replica.Column) bool {
		return strings.Contains(said.Full, "'"+c.Name+"' at row") || strings.Contains(said.Full, "`"+c.Name+"` at row")
	})
}

var nameOrString = regexp.MustCompile(`(?s)(` + quotedName.String() + `)|(?:_utf8(?:mb[34])?)?('(?:[^'\\]|\\.)*')`)

// expression names no character set to MariaDB, which garbles such a string unless it is plain ASCII.
func (d dialect) expression(text string) string {
	if d.mariaDB {
		text = nameOrString.ReplaceAllString(text, "$1$2")
	}
	return "(" + text + ")"
}
