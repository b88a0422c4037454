package condition

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Binder makes tests of conditions. Tables whose columns compare alike share one, since a condition may be long and tables many.
// It and all its tests belong to one goroutine.
type Binder struct {
	// ComparesBytes ignores collations, as a TiDB does whose new_collation_enabled is False.
	ComparesBytes bool

	bound map[binding]test
}

type binding struct {
	condition *Condition
	domains   string
}

// Bind returns a test for rows that have these columns.
func (b *Binder) Bind(c *Condition, columns []*fairfeedv1.Column) (matches func(values []row.Value) bool, err error) {
	key, indexes, tested := binding{condition: c}, make([]int, len(c.columns)), make([]*fairfeedv1.Column, len(c.columns))
	for i, name := range c.columns {
		if indexes[i] = indexOf(columns, name); indexes[i] < 0 {
			return nil, fmt.Errorf("it has no stored column %q", name)
		}
		if tested[i] = columns[indexes[i]]; b.ComparesBytes {
			tested[i] = &fairfeedv1.Column{Name: tested[i].Name, Type: tested[i].Type, Collation: "binary"}
		}
		d, _ := domainOf(tested[i]) // With none, it can still be tested for NULL.
		key.domains += fmt.Sprintf("%p ", d)
	}
	bound := b.bound[key]
	if bound == nil {
		if bound, err = c.bind(tested); err != nil {
			return nil, err
		}
		if b.bound == nil {
			b.bound = make(map[binding]test)
		}
		b.bound[key] = bound
	}
	ordered := make([]row.Value, len(indexes))
	return func(values []row.Value) bool {
		for i, index := range indexes {
			ordered[i] = values[index]
		}
		defer clear(ordered) // A quiet table must not keep its last batch alive.
		return bound(ordered) == yes
	}, nil
}

func indexOf(columns []*fairfeedv1.Column, name string) int {
	return slices.IndexFunc(columns, func(c *fairfeedv1.Column) bool { return strings.EqualFold(c.Name, name) })
}
