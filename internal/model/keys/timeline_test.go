package keys

import (
	"slices"
	"testing"
)

func TestCoverJoinsNeighboursAtTheirLowest(t *testing.T) {
	held := Timeline{{Range{"b", "c"}, 5}, {Range{"d", "e"}, 2}, {Range{"f", "g"}, 3}}
	for most, want := range map[int]Timeline{
		1: {{Range{"a", "b"}, 9}, {Range{"b", "g"}, 2}, {Range{"g", "h"}, 9}},
		2: {{Range{"a", "b"}, 9}, {Range{"b", "e"}, 2}, {Range{"e", "f"}, 9}, {Range{"f", "g"}, 3}, {Range{"g", "h"}, 9}},
		3: held.Earliest(Timeline{{Range{"a", "h"}, 9}}),
	} {
		if got := held.Cover(Range{"a", "h"}, 9, most); !slices.Equal(got, want) {
			t.Errorf("in %d steps it is %v, want %v", most, got, want)
		}
	}
}
