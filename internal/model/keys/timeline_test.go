package keys

import "testing"

func TestStepsAboveCountsThoseInEachRange(t *testing.T) {
	timeline := Timeline{{Range{"a", "c"}, 5}, {Range{"c", "d"}, 2}, {Range{"d", "h"}, 3}, {Range{"h", "k"}, 9}, {Range{"m", "n"}, 9}}
	for want, set := range []Set{{{"c", "d"}, {"k", "m"}}, {{"b", "d"}}, {{"d", "e"}, {"f", "h"}}, {{"", "m"}}} {
		if got := timeline.StepsAbove(set, 2); got != want {
			t.Errorf("%v has %d, want %d", set, got, want)
		}
	}
}
