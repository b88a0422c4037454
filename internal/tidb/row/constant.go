package row

import (
	"bytes"
	"cmp"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// IntValue returns an Int.
func IntValue(n int64) Value { return Value{kind: Int, number: uint64(n)} }

// Equal reports whether two values of one column are the same, whatever its collation.
func (v Value) Equal(other Value) bool {
	return v.kind == other.kind && v.number == other.number && bytes.Equal(v.text, other.text)
}

// Default returns a column's constant default. It reports false if there is none, or its meaning is in doubt.
func Default(definition *fairfeedv1.Column) (Value, bool) {
	c, err := newColumn(0, definition)
	if err != nil || definition.DefaultValue == nil || definition.LocalDefaults {
		return Value{}, false
	}
	v, ok := c.parse(*definition.DefaultValue)
	return v, ok && !garbled(v)
}

// Added returns a column's value in the rows that are older than it.
func Added(definition *fairfeedv1.Column) (Value, error) {
	c, err := newColumn(0, definition)
	if garbled(c.absent) && definition.Length != nil {
		c.absent.text = c.absent.text[:min(len(c.absent.text), int(*definition.Length))]
	}
	return c.absent, cmp.Or(err, c.errAbsent)
}

// garbled reports whether TiDB's JSON has put three bytes in the place of each that is not UTF-8.
func garbled(v Value) bool { return v.kind == Binary && bytes.Contains(v.text, []byte("\uFFFD")) }

// ID returns the _tidb_rowid of a key that a Decoder has accepted, in a table with no clustered key.
func ID(key []byte) int64 { return orderedInt(key[prefixBytes:]) }
