package iceberg

import (
	"errors"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestARouteBringsItsRowsThoughOthersWereSkipped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "")
	w := f.open()
	must(t, w.put(sinktest.Row(1, 1, "", 1)), w.Flush(at(1)))
	w.part.Scope = func() destination.Scope { return destination.Scope{Skipped: true} }
	err := w.Define(sinktest.Listing(sinktest.Table(1, "routed"), f.tables[1], sinktest.Table(3, "unscanned")))
	if !errors.Is(err, destination.ErrChanged) || len(f.rescans) != 1 || !slices.Equal(f.rescans[0], keys.Set{row.Range(1)}) {
		t.Errorf("the list gives %v, and asks for %v", err, f.rescans)
	}
}

func TestOnlyANarrowedTableIsShownWhileItLoads(t *testing.T) {
	t.Parallel()
	f, both := newFixture(t, ""), row.Ranges([]int64{1, 2})
	w := f.open()
	must(t, w.put(sinktest.Row(1, 1, "old", 1), sinktest.Row(2, 1, "old", 1)), w.Flush(at(1)))
	w.part.Scope = func() destination.Scope {
		return destination.Scope{Start: destination.Start{Owed: both, Narrowed: keys.Set{row.Range(1)}}}
	}
	must(t, w.Define(sinktest.Listing(f.tables...)), w.ClearTables(keys.Share{Ranges: both}, nil, 0), w.Flush(at(2, both...)))
	w = f.open()
	must(t, w.put(sinktest.Row(1, 2, "new", 3), sinktest.Row(2, 2, "new", 3)), w.Flush(at(3, both...)))
	if got := f.shown(w, "a") + f.shown(w, "b"); got != "map[2:new]map[1:old]" {
		t.Error("during the reloads readers get", got)
	}
}
