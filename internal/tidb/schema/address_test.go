package schema

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAPartialIndexIsNotUniqueAndNoKey(t *testing.T) {
	for member, unique := range map[string]bool{
		`"condition_expr_string":""`: true, `"condition_expr_string":"a = 1"`: false, `"partial_condition_expr_string":"a = 1"`: false,
	} {
		table, err := ParseTable(fmt.Appendf(nil, `{"id":5,"name":{"O":"t"},"state":5,"cols":[{"id":1,"name":{"O":"a"},"state":5,"type":{"Tp":3,"Flag":1}}],
			"index_info":[{"id":1,"idx_name":{"O":"i"},"state":5,"idx_cols":[{"offset":0}],"is_unique":true,%s}]}`, member))
		if err != nil || table.Indexes[0].Unique != unique || (KeyColumns(table) != nil) != unique {
			t.Errorf("with %s, got %v: %v", member, table, err)
		}
	}
}

func TestRowsComeAgainWheneverTheyWouldBeWrittenOtherwise(t *testing.T) {
	type column = fairfeedv1.Column
	sized := func(kind fairfeedv1.Column_Type, size uint32) *column {
		return &column{Type: kind, Length: &size, Scale: &size}
	}
	enum := func(members ...string) *column { return &column{Type: fairfeedv1.Column_ENUM, Members: members} }
	tableWith := func(c *column, key string) *fairfeedv1.Table {
		c.Id, c.Name = 2, "v"+c.Name
		return &fairfeedv1.Table{
			Id: 5, Columns: []*column{{Id: 1, Name: "id"}, c}, Indexes: []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: key}}}},
		}
	}
	for name, c := range map[string]struct {
		before, after        *column
		key                  string
		otherRows            bool
		emptied, overwritten bool
	}{
		"a longer text":   {sized(fairfeedv1.Column_VARCHAR, 5), sized(fairfeedv1.Column_TEXT, 9), "id", false, false, false},
		"a wider integer": {sized(fairfeedv1.Column_INT, 11), sized(fairfeedv1.Column_BIGINT, 20), "id", false, false, false},
		"a last member":   {enum("a"), enum("a", "b"), "id", false, false, false},
		"a first member":  {enum("a"), enum("b", "a"), "id", false, true, true},
		"a finer time":    {sized(fairfeedv1.Column_DATETIME, 0), sized(fairfeedv1.Column_DATETIME, 6), "id", false, true, true},
		"more bits":       {sized(fairfeedv1.Column_BIT, 1), sized(fairfeedv1.Column_BIT, 8), "id", false, true, true},
		"a padded key":    {sized(fairfeedv1.Column_BINARY, 4), sized(fairfeedv1.Column_BINARY, 8), "v", false, true, false},
		"a rename":        {&column{}, &column{Name: "2"}, "id", false, true, true},
		"with an import":  {&column{}, &column{Name: "2"}, "id", true, true, false},
		"with no key":     {&column{}, &column{Name: "2"}, "", false, true, false},
	} {
		effect := &fairfeedv1.TableChange{Before: tableWith(c.before, c.key), After: tableWith(c.after, c.key), Emptied: c.otherRows, Snapshot: c.otherRows}
		if SpellOut(effect); effect.Emptied != c.emptied || effect.Snapshot != c.emptied || effect.Overwritten != c.overwritten {
			t.Errorf("%s: got %v", name, effect)
		}
	}
}
