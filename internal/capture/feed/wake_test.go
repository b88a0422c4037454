package feed

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAWatchIsNotWokenForTheSlicesBetweenItsKeys(t *testing.T) {
	f := New(Config{})
	f.SetSlices([]keys.Range{{End: "c"}, {Start: "c", End: "m"}, {Start: "m", End: keys.Infinity}})
	ranges := keys.Set{{Start: "a", End: "b"}, {Start: "x", End: "y"}}
	w := &Watch{span: ranges.Span(), spans: f.spansLocked(ranges)}
	for key, want := range map[string]bool{"a": true, "b": false, "g": false, "n": false, "x": true} {
		if woken := w.concerns(func(r keys.Range) bool { return r.Contains(key) }); woken != want {
			t.Errorf("a change of %q wakes it: %t", key, woken)
		}
	}
}
