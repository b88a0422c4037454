package schema

import (
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestRowsAreMisplacedOnlyWhereNamesAndIDsDisagree(t *testing.T) {
	table := func(id int64, name, column string, partitions ...int64) *fairfeedv1.Table {
		made := &fairfeedv1.Table{Id: id, Database: "shop", Name: name, Columns: []*fairfeedv1.Column{{Id: 1, Name: column}}}
		for _, id := range partitions {
			made.Partitioning = &fairfeedv1.Partitioning{Partitions: append(made.Partitioning.GetPartitions(), &fairfeedv1.Partitioning_Partition{Id: id})}
		}
		return made
	}
	for name, c := range map[string]struct {
		had     *fairfeedv1.Table
		isLater bool
		want    []int64
	}{
		"the same":              {table(1, "users", "a"), false, nil},
		"a dropped table":       {table(9, "carts", "a"), false, []int64{9}},
		"a later table":         {table(9, "carts", "a"), true, nil},
		"a rename":              {table(1, "staff", "a"), false, []int64{1}},
		"a column's rename":     {table(1, "users", "b"), true, []int64{1}},
		"a skipped truncation":  {table(9, "Users", "a"), false, []int64{1, 9}},
		"a replayed truncation": {table(9, "users", "a"), true, nil},
		"an added partition":    {table(2, "orders", "a", 3), false, nil},
		"a dropped partition":   {table(2, "orders", "a", 3, 4, 9), false, []int64{9}},
		"a truncated partition": {table(2, "orders", "a", 3, 9), false, []int64{4, 9}},
	} {
		names := NewNames([]*fairfeedv1.Table{table(1, "users", "a"), table(2, "orders", "a", 3, 4)})
		if names.Compare(c.had, c.isLater); !slices.Equal(names.Misplaced(), c.want) {
			t.Errorf("%s misplaces %v, want %v", name, names.Misplaced(), c.want)
		}
	}
}
