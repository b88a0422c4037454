package puller

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestAnOutlineHasASubscriptionsTablesAndNoOthersThatAreFollowed(t *testing.T) {
	following := func(name string, ids ...int64) *catalog.Subscription {
		return &catalog.Subscription{Name: name, ID: uint64(name[0]), Tables: []string{name}, Ranges: row.Ranges(ids)}
	}
	var o outlines
	expect := func(sub *catalog.Subscription, ranges int, lacks ...int64) {
		t.Helper()
		got := o.of(sub)[0].Ranges
		if len(got) != ranges || !slices.Equal(got.Intersect(sub.Ranges), sub.Ranges) || len(got.Intersect(row.Ranges(lacks))) > 0 {
			t.Errorf("the outline of %v is %v", sub.Ranges, got)
		}
	}
	a := following("a", 1, 2, 3, 5, 6)
	if all := o.update([]*catalog.Subscription{a, following("b", 4)}); !slices.Equal(all, row.Ranges([]int64{1, 2, 3, 4, 5, 6})) {
		t.Errorf("the union is %v", all)
	}
	expect(a, 2, 4)
	expect(following("a", 1, 2, 3, 5, 6, 9), 3, 4)
	for range 2 { // The other's table lingers.
		o.update([]*catalog.Subscription{a})
		expect(a, 2, 4)
		o.age()
	}
	o.update([]*catalog.Subscription{a})
	expect(a, 1)
}
