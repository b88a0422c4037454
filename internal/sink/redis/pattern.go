package redis

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// ownPrefix begins the sink's own keys.
const ownPrefix = "fairfeed:"

var (
	placeholder = regexp.MustCompile(`\{[^{}]+\}`)
	// escaper keeps two rows that are to be kept from getting one key. A cache's keys must be as its program makes them.
	escaper = strings.NewReplacer("%", "%25", ":", "%3A")
)

// pattern makes keys from {schema}, {table}, {key} and columns' names in braces.
type pattern struct {
	text    string
	isCache bool
}

func parsePattern(text string, isCache bool) (pattern, error) {
	if strings.ContainsAny(placeholder.ReplaceAllString(text, ""), "{}") {
		return pattern{}, errors.New("braces in its pattern must surround a name, as in {table}:{id}")
	}
	// Each placeholder becomes a letter: n for a name, and v for a value.
	outline := regexp.MustCompile(`\{[^{}]+\}|[^{}:]+`).ReplaceAllStringFunc(text, func(piece string) string {
		switch {
		case piece == "{schema}" || piece == "{table}":
			return "n"
		case piece[0] == '{':
			return "v"
		}
		return "-"
	})
	switch {
	case !strings.Contains(outline, "v"):
		return pattern{}, errors.New("its pattern needs {key} or a column, as in {table}:{id}")
	case outline[0] == 'v':
		return pattern{}, errors.New("its pattern must begin with some text or {table}, so that the sink can tell its keys from others")
	case !isCache && (strings.Count(text, "{key}") > 1 || regexp.MustCompile(`v-?[nv]|n-?v`).MatchString(outline)):
		return pattern{}, errors.New("its pattern could give two rows one key; put a colon between each column and the next name in braces")
	}
	return pattern{text, isCache}, nil
}

func (p pattern) IsCache() bool { return p.isCache }

// storeKeyColumn stands for the row's key in the store, where a table has no key of its own.
const storeKeyColumn = -1

// layout is a pattern for one table. A key has texts[0], the value of columns[0], texts[1], and so on.
type layout struct {
	table   *addressed.Table
	texts   []string
	columns []int
	escapes bool
}

func (p pattern) Layout(t *addressed.Table) (keyed.Layout, error) {
	texts := placeholder.Split(p.text, -1)
	l := &layout{table: t, texts: texts[:1:1], escapes: !p.isCache}
	for i, name := range placeholder.FindAllString(p.text, -1) {
		if err := l.add(strings.Trim(name, "{}")); err != nil {
			return nil, err
		}
		l.texts[len(l.columns)] += texts[i+1]
	}
	wanted := slices.Sorted(slices.Values(l.keyColumns()))
	switch {
	case strings.HasPrefix(l.texts[0], ownPrefix) || strings.HasPrefix(ownPrefix, l.texts[0]):
		return nil, fmt.Errorf("its keys could begin with %q, which is kept for the sink's own; begin the pattern with other text", ownPrefix)
	case !p.isCache && !slices.Equal(slices.Compact(slices.Sorted(slices.Values(l.columns))), wanted):
		return nil, errors.New("the pattern must have the columns of the table's primary key and no others; write {key} for those")
	}
	return l, nil
}

func (l *layout) keyColumns() []int {
	if l.table.KeyColumns == nil {
		return []int{storeKeyColumn}
	}
	return l.table.KeyColumns
}

func (l *layout) add(name string) error {
	column := slices.IndexFunc(l.table.Columns, func(c *fairfeedv1.Column) bool { return strings.EqualFold(c.Name, name) })
	switch last := &l.texts[len(l.columns)]; {
	case name == "schema":
		*last += l.escape(l.table.Database)
	case name == "table":
		*last += l.escape(l.table.Name)
	case name == "key":
		for _, column := range l.keyColumns() {
			l.columns, l.texts = append(l.columns, column), append(l.texts, ":")
		}
		l.texts[len(l.columns)] = ""
	case column < 0:
		return fmt.Errorf("the pattern has {%s}, and the sink gets no such column of it; write {key} for any table's primary key, or remove that table", name)
	default:
		l.columns, l.texts = append(l.columns, column), append(l.texts, "")
	}
	return nil
}

func (l *layout) escape(text string) string {
	if l.escapes {
		return escaper.Replace(text)
	}
	return text
}

// Place is a regular expression for a cache, whose keys a sweep must find among all the server's.
func (l *layout) Place() string {
	if l.escapes {
		return strings.Join(l.texts, "*")
	}
	place := regexp.QuoteMeta(l.texts[0])
	for i, column := range l.columns {
		value := `.*`
		if column != storeKeyColumn && isInteger(l.table.Columns[column].Type) {
			value = `-?\d+`
		}
		place += value + regexp.QuoteMeta(l.texts[i+1])
	}
	return place
}

func isInteger(t fairfeedv1.Column_Type) bool {
	return slices.Contains([]fairfeedv1.Column_Type{
		fairfeedv1.Column_TINYINT, fairfeedv1.Column_SMALLINT, fairfeedv1.Column_MEDIUMINT, fairfeedv1.Column_INT, fairfeedv1.Column_BIGINT,
	}, t)
}

func (l *layout) AppendKey(dst, storeKey []byte, values []row.Value) (_ []byte, ok bool) {
	dst = append(dst, l.texts[0]...)
	for i, column := range l.columns {
		switch start := len(dst); {
		case column == storeKeyColumn:
			dst = hex.AppendEncode(dst, storeKey)
		case values[column].IsNull():
			return dst, false
		default:
			if dst = values[column].AppendSQL(dst); l.escapes && slices.ContainsFunc(dst[start:], func(b byte) bool { return b == ':' || b == '%' }) {
				dst = append(dst[:start], escaper.Replace(string(dst[start:]))...)
			}
		}
		dst = append(dst, l.texts[i+1]...)
	}
	return dst, true
}

func (l *layout) AppendRow(dst []byte, values []row.Value) []byte {
	return row.AppendObject(dst, l.table.Table, values)
}
