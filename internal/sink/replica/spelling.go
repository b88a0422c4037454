package replica

import (
	"fmt"
	"slices"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// TiDB's latin1 keeps a text as its client spelled it: in UTF-8, or with a byte for each character. A server that reads both
// would make one key of two. So each such column of a key has one of the sink's own beside it, which says how the row is spelled.
// That is NULL for plain ASCII, and in rows from before it was added. A row of another spelling is a rival.

func spellingID(columnID int64) int64 { return partitionColumnID - columnID }

func spellingColumn(of *fairfeedv1.Column) *fairfeedv1.Column {
	return &fairfeedv1.Column{Id: spellingID(of.Id), Name: fmt.Sprint("_fairfeed_utf8_", of.Id), Type: fairfeedv1.Column_TINYINT, Nullable: true}
}

// Spellings returns those columns.
func (t *Table) Spellings() []Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c Column) bool { return !c.isSpelling() })
}

func (c Column) isSpelling() bool { return c.ID < partitionColumnID }

// Spells reports whether a column has one beside it.
func (t *Table) Spells(c Column) bool { return t.has(spellingID(c.ID)) }

func spellingOf(text []byte) row.Value {
	switch {
	case !utf8.Valid(text):
		return row.IntValue(0)
	case utf8.RuneCount(text) < len(text):
		return row.IntValue(1)
	}
	return row.Value{}
}
