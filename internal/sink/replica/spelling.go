package replica

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// TiDB's latin1 keeps a text as its client spelled it: in UTF-8, or with a byte for each character. A server that reads both
// would make one key of two. So each such column of a key has one of the sink's own beside it, which says how the row is spelled.
// That is NULL for plain ASCII, and in rows from before it was added. A row of another spelling is a rival.

func spellingID(columnID int64) int64 { return partitionColumnID - columnID }

func spellingColumn(source *fairfeedv1.Table, of *fairfeedv1.Column) *fairfeedv1.Column {
	return &fairfeedv1.Column{Id: spellingID(of.Id), Name: ownName(source, fmt.Sprint("_fairfeed_utf8_", of.Id)), Type: fairfeedv1.Column_TINYINT, Nullable: true}
}

// addSpellings also gives one to each column whose bytes a virtual one reads.
func (t *Table) addSpellings(d Dialect, source *fairfeedv1.Table) {
	read := make(map[int64]bool)
	for i, c := range t.Columns {
		t.Columns[i].Generated = d.Respell(source, c.Generated, func(of *fairfeedv1.Column) string {
			read[of.Id] = true
			return spellingColumn(source, of).Name
		})
	}
	for _, c := range source.Columns {
		if read[c.Id] || d.ReadsBareBytes(c) && slices.Contains(t.KeyColumns(), t.Column(c.Id)) {
			t.addColumn(d, source, spellingColumn(source, c), false)
		}
	}
}

// doubtUnspelled comes before a virtual column first goes by spellings. Rows that need one and have none must come again.
func (w *writer) doubtUnspelled(old, next *Table, source *fairfeedv1.Table) error {
	for _, c := range source.Columns {
		spelling := w.conn.Quote(spellingColumn(source, c).Name)
		reads := func(c Column) bool { return strings.Contains(c.Generated, spelling) }
		if !old.has(c.Id) || slices.ContainsFunc(old.Columns, reads) || !slices.ContainsFunc(next.Columns, reads) {
			continue
		}
		unspelled := fmt.Sprintf("char_length(%[1]s) < octet_length(CONVERT(%[1]s USING utf8mb4))", w.conn.Quote(old.Column(c.Id).Name))
		if old.has(spellingID(c.Id)) {
			unspelled += " AND " + spelling + " IS NULL"
		}
		if err := w.doubtIf(unspelled, old, source); err != nil {
			return err
		}
	}
	return nil
}

// Spellings returns those of the key's columns.
func (t *Table) Spellings() (spellings []Column) {
	for _, c := range t.KeyColumns() {
		if c.ID > 0 && t.Spells(c) {
			spellings = append(spellings, t.Column(spellingID(c.ID)))
		}
	}
	return spellings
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
