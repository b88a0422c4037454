package opensearch

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// The server's limits.
const maxNameBytes, maxIDBytes = 255, 512

var validIndex = regexp.MustCompile(`^[\pL\pN][\pL\pN$._+-]*$`)

func (s *server) index(database, table string) (string, error) {
	name := strings.ToLower(strings.NewReplacer("{schema}", database, "{database}", database, "{table}", table).Replace(s.pattern))
	if !validIndex.MatchString(name) || len(name) > maxNameBytes || name == stateIndex {
		return "", fmt.Errorf("%.300q cannot name an index: that has letters and digits, after the first also any of $._+-, and is not %s; "+
			"change the URI's pattern, which may have {schema} and {table}, or rename the table with --route", name, stateIndex)
	}
	return name, nil
}

// layout is a keyed.Layout. A key is the index, a slash, and the document's id.
type layout struct {
	*addressed.Table
	index string
	// document is the table with its fields' names.
	document *fairfeedv1.Table
}

// reservedName matches the sink's own fields and the server's. A column of such a name gets a further _ at its end.
var reservedName = regexp.MustCompile(`(?s)^(_fairfeed_.*|_(id|index|type|source|routing|version|seq_no|primary_term|field_names|ignored|nested_path|doc_count|data_stream_timestamp|size|feature)_*)$`)

func (s *server) Layout(t *addressed.Table) (keyed.Layout, error) {
	index, err := s.index(t.Database, t.Name)
	document := proto.CloneOf(t.Table)
	for _, c := range document.Columns {
		c.Name = reservedName.ReplaceAllString(c.Name, "${0}_")
	}
	return &layout{t, index, document}, err
}

func (l *layout) Place() string { return l.index }

// leadsThroughColumn reports whether a name with dots is a path through another column, which cannot be an object too.
func (l *layout) leadsThroughColumn(name string) bool {
	return strings.Contains(name, ".") && slices.ContainsFunc(l.document.Columns, func(c *fairfeedv1.Column) bool { return strings.HasPrefix(name, c.Name+".") })
}

func (l *layout) AppendKey(dst, storeKey []byte, values []row.Value) ([]byte, bool) {
	dst = append(append(dst, l.index...), '/')
	start := len(dst)
	if l.KeyColumns == nil {
		return hex.AppendEncode(dst, storeKey), true
	}
	var scratch [64]byte
	for i, column := range l.KeyColumns {
		if i > 0 {
			dst = append(dst, ':')
		}
		dst = appendEscaped(dst, values[column].AppendSQL(scratch[:0]))
	}
	if id := dst[start:]; len(id) == 0 || len(id) > maxIDBytes {
		digest := sha256.Sum256(id)
		dst = hex.AppendEncode(append(dst[:start], "%%"...), digest[:])
	}
	return dst, true
}

// appendEscaped keeps two rows from getting one id, and leaves nothing that JSON would have to escape.
func appendEscaped(dst, text []byte) []byte {
	isValid := utf8.Valid(text)
	for _, b := range text {
		if b < ' ' || b == '%' || b == ':' || b == '"' || b == '\\' || b >= utf8.RuneSelf && !isValid {
			dst = fmt.Appendf(dst, "%%%02X", b)
		} else {
			dst = append(dst, b)
		}
	}
	return dst
}

func (l *layout) AppendRow(dst []byte, values []row.Value) []byte {
	return row.AppendObject(dst, l.document, values)
}

// mappingOf spares the server its guess from a column's first value, which takes a DOUBLE of 1 for an integer, and some text for a date.
func mappingOf(c *fairfeedv1.Column) object {
	switch kind, _ := row.Describe(c); kind {
	case row.Int, row.Uint, row.Bit:
		if c.Type == fairfeedv1.Column_BIT || c.Type == fairfeedv1.Column_BIGINT && c.Unsigned {
			return object{"type": "unsigned_long"}
		}
		return object{"type": "long"}
	case row.Float, row.Double, row.Decimal:
		return object{"type": "double"}
	case row.Date, row.DateTime: // One such as 0000-00-00 stays in the document, and is not indexed.
		return object{"type": "date", "ignore_malformed": true, "format": "strict_date_optional_time||uuuu-MM-dd HH:mm:ss[.SSSSSS][.SSSSS][.SSSS][.SSS][.SS][.S]"}
	case row.Enum, row.Set, row.Time:
		return object{"type": "keyword"}
	case row.Binary:
		return object{"type": "binary"}
	}
	return object{"type": "text", "fields": object{"keyword": object{"type": "keyword", "ignore_above": 256}}}
}
