package workload

import (
	"bytes"
	"testing"
)

func TestPackedStepsAreThoseThatNextGives(t *testing.T) {
	w, kinds := newShop(t), map[StepKind]int{}
	for h := range w.Histories(nil, nil) {
		var packed []PackedStep
		// The cuts fall at steps, just before them, and anywhere.
		for from, turn := w.Origin(), uint64(0); from < w.Zero()+9*Second; turn++ {
			until := min(h.Next(from).At, from+Second) + []uint64{0, Hash(turn, 0) % (200 * Millisecond), 0, 0}[turn%4]
			if turn%4 == 2 {
				until = max(until-1, from)
			}
			packed, from = h.AppendSteps(packed, from, until), until
		}
		for step := h.Next(w.Origin()); step.At != Never; step, packed = h.Next(step.At), packed[1:] {
			var v, old Version
			p, want := packed[0], step.Version
			w.Unpack(&p, &v, &old)
			if kinds[p.Kind]++; p.At != step.At || p.Kind != step.Kind || p.Row != h.Row || p.StartTS != want.StartTS || p.CommitTS != want.CommitTS ||
				v.Delete != want.Delete || !want.HasValue(v.AppendValue(nil)) || !bytes.Equal(old.AppendValue(nil), h.Value(want.N-1).AppendValue(nil)) {
				t.Fatalf("row %d has %+v for %+v", h.Row, p, step)
			}
		}
		if len(packed) > 0 {
			t.Fatalf("row %d also has %+v", h.Row, packed)
		}
	}
	if len(kinds) != 4 {
		t.Errorf("the kinds of step were %v", kinds)
	}
}

func TestRowsExaminedTogetherHaveTheirOwnHistories(t *testing.T) {
	w := newShop(t)
	for from := w.Zero(); from < w.Zero()+Second; from += 7 * Millisecond {
		active := map[Row]bool{}
		for h := range w.ActiveRows(Span{1, w.Rows()}, from, from+Millisecond) {
			active[h.Row] = true
		}
		for h := range w.Histories(w.Key(1), nil) {
			if alone := w.History(h.Row); alone.share != h.share || alone.Quiet(from, from+Millisecond) == active[h.Row] {
				t.Fatalf("row %d has the share %v alone and %v among others, and active is %t", h.Row, alone.share, h.share, active[h.Row])
			}
		}
	}
}
