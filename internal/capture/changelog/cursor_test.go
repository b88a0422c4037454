package changelog

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

func TestACursorGoesBackForAddedKeysAndRepeatsNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		f.SetSlices(quarters)
		r, from, rereads := &reader{Cursor: f.NewCursor()}, make(map[string]uint64), 0
		step := func() bool {
			more, err := f.step(r)
			if err != nil {
				t.Fatal(err)
			}
			return more
		}
		unwanted := func(c change.Change) bool {
			ts, added := from[string(c.Key)]
			return !added || c.CommitTS <= ts
		}
		for round := range 400 {
			f.grow(f.random.IntN(2))
			k := f.random.IntN(6) * 7
			if _, added := from[key(k)]; added {
				r.Remove(oneKey(k))
				delete(from, key(k))
				r.got = slices.DeleteFunc(r.got, unwanted)
			} else if !r.Rereading() {
				from[key(k)] = f.random.Uint64N(uint64(len(f.all) + 1))
				if err := r.Add(oneKey(k), from[key(k)]); err != nil {
					t.Fatal(err)
				}
			}
			if r.Rereading() {
				rereads++
			}
			if step(); round%10 > 0 {
				continue
			}
			for step() {
			}
			got, want := slices.DeleteFunc(slices.Clone(r.got), unwanted), slices.DeleteFunc(slices.Clone(f.all), unwanted)
			if !bytes.Equal(encodeByKey(got), encodeByKey(want)) {
				t.Fatalf("round %d: it has read %d changes, and not the %d above %v", round, len(got), len(want), from)
			}
		}
		if rereads < 20 {
			t.Errorf("it went back only %d times", rereads)
		}
	})
}
