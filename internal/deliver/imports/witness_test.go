package imports

import (
	"context"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestATableIsReadOnFromItsWitness(t *testing.T) {
	s := newSite(t)
	s.stop()
	head := row.Range(busy).Start
	var starts []string
	s.config.FirstRow = func(ctx context.Context, span keys.Range, ts uint64, keyOnly bool) (key, value []byte, _ error) {
		if !span.Intersect(row.Range(busy)).Empty() {
			starts = append(starts, span.Start)
		}
		return s.firstRow(ctx, span, ts, keyOnly)
	}
	wantAfter := func(deleted, written, want string, from ...string) {
		t.Helper()
		s.write(head+deleted, "", s.pass(0))
		s.write(head+written, "row", s.pass(0))
		starts = nil
		s.check(s.findWitnesses(t.Context()))
		if got := (*s.witnesses.Load())[busy].key; got != head+want || len(starts) != len(from) || starts[0] != head+from[0] {
			t.Errorf("the witness is %q after reads from %q", got, starts)
		}
	}
	wantAfter("1", "5", "5", "1")
	wantAfter("5", "7", "7", "5")
	s.fill(target, s.pass(0))
	wantAfter("7", "2", "2", "7", "")
	if (*s.witnesses.Load())[target].key != rowOf(target) {
		t.Error("a new table has no witness")
	}
}

func TestWitnessesAreKeptThoughTheirSearchOutlastsTheHistory(t *testing.T) {
	s := newSite(t)
	s.stop()
	s.fill(target, s.pass(0))
	s.config.FirstRow = func(ctx context.Context, span keys.Range, ts uint64, keyOnly bool) (key, value []byte, _ error) {
		s.safepoint.Store(s.pass(0))
		return s.firstRow(ctx, span, ts, keyOnly)
	}
	if err := s.findWitnesses(t.Context()); err != nil || (*s.witnesses.Load())[target].key != rowOf(target) {
		t.Errorf("the witnesses are %v: %v", *s.witnesses.Load(), err)
	}
}
