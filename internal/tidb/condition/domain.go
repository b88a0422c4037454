package condition

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// domain is values that can be compared with each other. It gives them keys, whose bytes compare alike.
type domain struct {
	takes     string
	appendKey func([]byte, row.Value) []byte
	constant  func(token) (key []byte, ok bool)
	// weigh is set for strings. It keeps their padding.
	weigh func(key, text []byte) []byte
}

var numberPattern = regexp.MustCompile(`^` + numberSyntax + `$`)

func (t token) isNumber() bool {
	return t.kind != name && t.kind != hexadecimal && numberPattern.MatchString(t.value)
}

func (t token) isApproximate() bool { return t.isNumber() && strings.ContainsAny(t.value, "eE") }

var exact = &domain{
	takes: "a number",
	appendKey: func(key []byte, v row.Value) []byte {
		var digits [80]byte
		return appendDecimalKey(key, v.AppendSQL(digits[:0]))
	},
	constant: func(t token) ([]byte, bool) { return appendDecimalKey(nil, []byte(t.value)), t.isNumber() },
}

// years leaves out the constants of two digits, to which SQL adds a century.
var years = &domain{
	takes:     "a year of four digits",
	appendKey: exact.appendKey,
	constant: func(t token) ([]byte, bool) {
		key, ok := exact.constant(t)
		year, err := strconv.Atoi(t.value)
		return key, ok && err == nil && (year >= 1000 || year == 0 && t.kind == number)
	},
}

var approximate = &domain{
	takes: "a number",
	appendKey: func(key []byte, v row.Value) []byte {
		f := v.Float64()
		if v.Kind() == row.Float {
			f = float64(float32(f))
		} else if v.Kind() != row.Double {
			f, _ = strconv.ParseFloat(v.String(), 64)
		}
		return appendFloatKey(key, f)
	},
	constant: func(t token) ([]byte, bool) {
		f, err := strconv.ParseFloat(t.value, 64)
		return appendFloatKey(nil, f), err == nil && t.isNumber()
	},
}

var (
	dates     = temporal(fairfeedv1.Column_DATETIME, "a date such as '2024-12-31' or '2024-12-31 23:59:59'")
	durations = temporal(fairfeedv1.Column_TIME, "a time such as '23:59:59'")
)

// temporal relies on a packed date being below 2^63.
func temporal(of fairfeedv1.Column_Type, takes string) *domain {
	appendKey := func(key []byte, v row.Value) []byte { return binary.BigEndian.AppendUint64(key, v.Uint64()^1<<63) }
	return &domain{takes: takes, appendKey: appendKey, constant: func(t token) ([]byte, bool) {
		v, ok := row.ParseConstant(&fairfeedv1.Column{Type: of, Scale: new(uint32(6))}, t.value)
		return appendKey(nil, v), ok && t.kind == text
	}}
}

func domainOf(column *fairfeedv1.Column) (*domain, error) {
	if column.Type == fairfeedv1.Column_YEAR {
		return years, nil
	}
	switch row.KindOfType(column.Type) {
	case row.Int, row.Bit, row.Decimal:
		return exact, nil
	case row.Float, row.Double:
		return approximate, nil
	case row.Date, row.DateTime:
		return dates, nil
	case row.Time:
		return durations, nil
	case row.Binary:
		return unpadded, nil
	case row.Text, row.Enum, row.Set:
		if d := collations[column.Collation]; d != nil {
			return d, nil
		}
		return nil, fmt.Errorf("its column %q has the collation %q, in which fairfeed cannot compare; only IS NULL is exact there", column.Name, column.Collation)
	}
	return nil, fmt.Errorf("its column %q is of type %s, and can only be tested for NULL", column.Name, column.Type)
}

// commonDomain compares numbers as doubles if any of them is one, as SQL does.
func commonDomain(columns []*fairfeedv1.Column, tokens []token) (common *domain, _ error) {
	for _, column := range columns {
		switch d, err := domainOf(column); {
		case err != nil:
			return nil, err
		case common == nil, common == exact && d == approximate:
			common = d
		case d != common && (common != approximate || d != exact):
			return nil, fmt.Errorf("its columns %q and %q differ in type or collation", columns[0].Name, column.Name)
		}
	}
	if common == exact && slices.ContainsFunc(tokens, token.isApproximate) {
		return approximate, nil
	}
	return common, nil
}

// appendDecimalKey writes the number of digits before the point, all the digits, and an end. A negative number has them inverted.
func appendDecimalKey(key, number []byte) []byte {
	whole, fraction, _ := bytes.Cut(bytes.TrimLeft(number, "+-0"), []byte("."))
	fraction = bytes.TrimRight(fraction, "0")
	start := len(key)
	key = append(append(append(append(key, 0x80|byte(len(whole))), whole...), fraction...), 0)
	if len(whole)+len(fraction) > 0 && number[0] == '-' {
		for i := start; i < len(key); i++ {
			key[i] = ^key[i]
		}
	}
	return key
}

func appendFloatKey(key []byte, f float64) []byte {
	bits := math.Float64bits(f) | 1<<63
	if f < 0 {
		bits = ^bits
	}
	return binary.BigEndian.AppendUint64(key, bits)
}
