package row

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const maxBinaryLength = 255

var (
	numberPattern   = regexp.MustCompile(`^[-+]?(\d{1,400}\.?\d{0,400}|\.\d{1,400})([eE][-+]?\d{1,3})?$`)
	datePattern     = regexp.MustCompile(`^(\d{4})-(\d\d?)-(\d\d?)(?: (\d\d?):(\d\d?):(\d\d?)(?:\.(\d{1,6}))?)?$`)
	durationPattern = regexp.MustCompile(`^-?(\d{1,3}):([0-5]\d):([0-5]\d)(?:\.(\d{1,6}))?$`)
)

// zeros has the kinds whose zero is not the empty string.
var zeros = map[Kind]string{
	Int: "0000", Uint: "0", Bit: "0", Float: "0", Double: "0", Decimal: "0",
	Date: "0000-00-00", DateTime: "0000-00-00", Time: "00:00:00", JSON: "null", Vector: "[]",
}

// SetAddedValues gives each column that a change adds its value in the rows that stay. It fails with an *Error.
func SetAddedValues(change *fairfeedv1.TableChange) error {
	if change.Before == nil || change.Emptied {
		return nil
	}
	had := make(map[int64]bool)
	for _, definition := range change.Before.Columns {
		had[definition.Id] = true
	}
	for i, definition := range change.After.GetColumns() {
		if had[definition.Id] {
			continue
		}
		c, err := newColumn(i, definition)
		if err = cmp.Or(err, c.errAbsent); err != nil {
			return &Error{Database: change.After.Database, Table: change.After.Name, Column: definition.Name, Err: err}
		}
		definition.AddedValue = c.absent.Proto()
	}
	return nil
}

// SetOriginalValues gives each column that has an original default its value in the rows from before it was added.
func SetOriginalValues(table *fairfeedv1.Table) {
	for _, definition := range table.Columns {
		if definition.OriginalDefault != nil {
			_, absent := Describe(definition)
			definition.AddedValue = absent.Proto()
		}
	}
}

// Describe returns the kind of a column's values, and the one that it has in rows from before it was added.
// What it cannot tell is Null, and is an error when such a row is decoded.
func Describe(definition *fairfeedv1.Column) (_ Kind, absent Value) {
	c, _ := newColumn(0, definition)
	if c.errAbsent != nil {
		return c.kind, Value{}
	}
	return c.kind, c.absent
}

// originalDefault returns the column's value in rows that were written before it was added.
func (c *column) originalDefault() (Value, error) {
	text := c.definition.GetOriginalDefault()
	switch {
	case c.definition.OriginalDefault != nil:
	case c.definition.Nullable:
		return Value{}, nil
	case c.kind == Enum:
		return c.fromInteger(1, nil)
	default:
		text = zeros[c.kind]
	}
	v, ok := c.parse(text)
	switch {
	case !ok:
		return v, fmt.Errorf("the row is older than the column, whose default %.80q is no %s", text, c.definition.Type)
	case c.definition.LocalDefaults && v.number != 0:
		return v, errors.New("the row is older than the column, whose default is in an unknown time zone")
	}
	return v, nil
}

// parse converts a constant as TiDB does. It accepts only the forms that have one meaning in every SQL mode.
func (c *column) parse(text string) (Value, bool) {
	switch c.kind {
	case Text, Binary:
		if c.definition.Type == fairfeedv1.Column_CHAR {
			text = strings.TrimRight(text, " ")
		} else if length := int(c.definition.GetLength()); c.definition.Type == fairfeedv1.Column_BINARY && len(text) < length {
			text += string(make([]byte, min(length-len(text), maxBinaryLength)))
		}
		return Value{kind: c.kind, text: []byte(text)}, true
	case JSON:
		return Value{kind: JSON, text: []byte(text)}, json.Valid([]byte(text))
	case Vector:
		return Value{kind: Vector, text: []byte(text)}, strings.HasPrefix(text, "[") && json.Unmarshal([]byte(text), new([]float32)) == nil
	case Decimal:
		text, ok := round(text, c.definition.GetScale())
		return Value{kind: Decimal, text: []byte(text)}, ok
	case Float, Double:
		return c.parseFloat(text)
	}
	n, ok := c.parseInteger(text)
	v, err := c.fromInteger(n, new(Buffer))
	return v, ok && err == nil
}

func (c *column) parseFloat(text string) (Value, bool) {
	ok := numberPattern.MatchString(text)
	if scale := c.definition.Scale; scale != nil {
		text, ok = round(text, *scale)
	}
	f, _ := strconv.ParseFloat(text, 64) // One that is out of range is infinite.
	v, err := c.fromFloat(f)
	return v, ok && err == nil
}

// parseInteger returns the integer that a row would store for text.
func (c *column) parseInteger(text string) (uint64, bool) {
	switch c.kind {
	case Date, DateTime:
		f, ok := c.timeFields(datePattern, text)
		t := civilTime{f[0], f[1], f[2], f[3], f[4], f[5], f[6]}
		return t.pack(), ok && t.valid()
	case Time:
		f, ok := c.timeFields(durationPattern, text)
		nanoseconds := uint64(f[0]*3600+f[1]*60+f[2])*1e9 + uint64(f[3])*1000
		if strings.HasPrefix(text, "-") {
			nanoseconds = -nanoseconds
		}
		return nanoseconds, ok
	case Enum:
		position := c.member(text) + 1
		if n, err := strconv.ParseUint(text, 10, 16); position == 0 && err == nil {
			return n, n > 0
		}
		return uint64(position), position > 0 || text == ""
	case Set:
		return c.parseSet(text)
	}
	whole, _ := round(text, 0)
	if !c.signed() {
		n, err := strconv.ParseUint(whole, 10, 64)
		return n, err == nil
	}
	n, err := strconv.ParseInt(whole, 10, 64)
	if c.definition.Type == fairfeedv1.Column_YEAR && len(text) <= 2 && n >= 0 {
		n = 1970 + (n+30)%100
	}
	return uint64(n), err == nil
}

// member returns the place of the one that a default names, or -1. The name may differ in padding, or in case if the collation allows.
func (c *column) member(name string) int {
	if i := slices.Index(c.definition.Members, name); i >= 0 {
		return i
	}
	name = strings.TrimRight(name, " ")
	return slices.IndexFunc(c.definition.Members, func(member string) bool {
		return member == name || strings.HasSuffix(c.definition.Collation, "_ci") && strings.EqualFold(member, name)
	})
}

func (c *column) parseSet(text string) (mask uint64, ok bool) {
	if text == "" {
		return 0, true
	}
	for member := range strings.SplitSeq(text, ",") {
		bit := c.member(member)
		if bit < 0 || bit >= 64 {
			return 0, false
		}
		mask |= 1 << bit
	}
	return mask, true
}

// timeFields returns a pattern's numbers, of which the last is microseconds. Those must need no rounding.
func (c *column) timeFields(pattern *regexp.Regexp, text string) (fields [7]uint32, ok bool) {
	match := pattern.FindStringSubmatch(text)
	if match == nil {
		return fields, false
	}
	last := len(match) - 1
	match[last] = (match[last] + "000000")[:maxTimeScale]
	for i, digits := range match[1:] {
		n, _ := strconv.Atoi(digits) // A field that is left out is 0.
		fields[i] = uint32(n)
	}
	return fields, fields[last-1]%powersOfTen[maxTimeScale-c.scale] == 0
}

// round rounds halves away from zero, as SQL does.
func round(text string, scale uint32) (string, bool) {
	if !numberPattern.MatchString(text) || scale > maxPrecision {
		return "", false
	}
	exact, _ := new(big.Rat).SetString(text)
	rounded := exact.FloatString(int(scale))
	if strings.Trim(rounded, "-0.") == "" {
		rounded = strings.TrimPrefix(rounded, "-")
	}
	return rounded, true
}
