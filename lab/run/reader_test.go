package run

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestASnapshotIsOwedPagesOfTheTablesAtItsStart(t *testing.T) {
	term := func(row workload.Row, from, until float64) judge.Term {
		return judge.Term{Span: workload.Span{Lo: row, Hi: row + 1}, From: from, Until: until}
	}
	trace := &judge.Trace{Terms: []judge.Term{term(0, 0, 5), term(1, 5, 99), term(2, 0, 20), term(3, 20, 99)}}
	for rolling, truncatedUntil := range map[bool]float64{false: 60, true: 20} {
		trace.Rolling = rolling
		if got, want := snapshotTerms(trace, 10, 60), []judge.Term{term(1, 5, 60), term(2, 0, truncatedUntil)}; !slices.Equal(got, want) {
			t.Errorf("rolling %t: got %v, want %v", rolling, got, want)
		}
	}
}
