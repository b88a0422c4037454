package mysql

import (
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/mysql/expression"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// A stored generated column holds what the writer's session computed, in its time zone and with TiDB's functions.
// Another server may lack those, or come to another value. So the replica computes only what is the same everywhere.

var exactNumbers = []fairfeedv1.Column_Type{
	fairfeedv1.Column_TINYINT, fairfeedv1.Column_SMALLINT, fairfeedv1.Column_MEDIUMINT, fairfeedv1.Column_INT, fairfeedv1.Column_BIGINT, fairfeedv1.Column_DECIMAL,
}

// The servers cut a product of more digits or decimals in different ways.
const maxDigits, maxDecimals = 65, 30

// isExactArithmetic reports whether a column is a number that only adds, subtracts and multiplies stored integers and decimals.
// What a difference of unsigned numbers is depends on the SQL mode.
func (d dialect) isExactArithmetic(source *fairfeedv1.Table, generated *fairfeedv1.Column) bool {
	var digits, decimals uint32
	var unsigned bool
	rest := expression.Name.ReplaceAllStringFunc(generated.GeneratedExpression, func(name string) string {
		for _, c := range source.Columns {
			if strings.EqualFold(d.Quote(c.Name), name) && slices.Contains(exactNumbers, c.Type) {
				if unsigned = unsigned || c.Unsigned; c.Type == fairfeedv1.Column_DECIMAL {
					digits, decimals = digits+c.GetLength(), decimals+c.GetScale()
				}
				return ""
			}
		}
		return name
	})
	varies := unsigned && strings.Contains(rest, "-") || (digits > maxDigits || decimals > maxDecimals) && strings.Contains(rest, "*")
	return !varies && slices.Contains(exactNumbers, generated.Type) && strings.Trim(rest, "0123456789.+-*() ") == ""
}

var usesZone = regexp.MustCompile(`(?i)\b(from_unixtime|unix_timestamp)\s*\(`)

// dependsOnSession reports whether an expression's value may differ between the sink's session and a reader's, by their time zones.
// For MariaDB it also counts what the SQL mode decides, since that server refuses to index it.
func (d dialect) dependsOnSession(t *replica.Table, computed string) bool {
	seen := make(map[int64]bool)
	for queue := []string{computed}; len(queue) > 0; queue = queue[1:] {
		text, operators := strings.ToLower(queue[0]), expression.NameOrString.ReplaceAllString(queue[0], "")
		if usesZone.MatchString(operators) {
			return true
		}
		for _, c := range t.Columns {
			if text == "" || !strings.Contains(text, strings.ToLower(d.Quote(c.Name))) {
				continue
			}
			byMode := strings.HasPrefix(c.Type, "char") || strings.Contains(c.Type, " unsigned") && strings.Contains(operators, "-")
			if strings.HasPrefix(c.Type, "timestamp") || d.mariaDB && byMode {
				return true
			}
			if c.Virtual() && !seen[c.ID] {
				seen[c.ID], queue = true, append(queue, c.Generated)
			}
		}
	}
	return false
}

func (dialect) HasVirtualColumns() bool { return true }

func (d dialect) expression(text string) string {
	if d.mariaDB {
		text = expression.WithoutCharsets(text)
	}
	return "(" + text + ")"
}

func (d dialect) Respell(source *fairfeedv1.Table, generated string, spelling func(*fairfeedv1.Column) string) string {
	return expression.WithSourceBytes(source, generated, func(c *fairfeedv1.Column) string { return d.Quote(spelling(c)) + " = 0" })
}
