package control_test

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestEachRowHasItsEarliestPageOrNone(t *testing.T) {
	page := func(lo, hi workload.Row, at uint64) control.Page {
		return control.Page{Span: workload.Span{Lo: lo, Hi: hi}, At: at}
	}
	// Three shards are merged and read again; the third had been starved. Rows 30 to 40 are never read.
	got := control.Earliest([]control.Page{page(0, 30, 700), page(10, 20, 6), page(40, 50, 9), page(0, 10, 5), page(40, 50, 9), page(45, 50, 800)})
	want := []control.Page{page(0, 10, 5), page(10, 20, 6), page(20, 30, 700), page(40, 45, 9), page(45, 50, 9)}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
