package verify

import (
	"fmt"
	"maps"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

func TestWhatIsListedDiffersAndIsAllUnlessItSaysOtherwise(t *testing.T) {
	for _, test := range []struct {
		rows, every int
		room        uint64
		more        bool
	}{{300_000, 100_000, suspectBytes, false}, {9000, 3, suspectBytes, false}, {9000, 3, 10_000, true}, {2 * maxDifferences, 3, suspectBytes, true}} {
		want := map[string]fairfeedv1.Difference_Kind{}
		read := func(visit func(side, *destination.Entry)) {
			for i := range test.rows {
				e := destination.Entry{Key: fmt.Append(nil, i), Digest: uint64(i)}
				kind := fairfeedv1.Difference_Kind(i%test.every + 1)
				if kind <= fairfeedv1.Difference_CHANGED {
					want[string(e.Key)] = kind
				}
				if kind != fairfeedv1.Difference_EXTRA {
					visit(inStore, &e)
				}
				if kind == fairfeedv1.Difference_CHANGED {
					e.Digest++
				}
				if kind != fairfeedv1.Difference_MISSING {
					visit(inCopy, &e)
				}
			}
		}
		totals := newSums()
		read(totals.add)
		found := totals.suspects(test.room)
		read(found.add)
		listed, more := found.differences()
		unlisted := maps.Clone(want)
		for _, d := range listed {
			if delete(unlisted, string(d.Key)); d.Kind != want[string(d.Key)] {
				t.Fatalf("%+v: it lists %v", test, d)
			}
		}
		if more != test.more || more != (len(unlisted) > 0) || len(listed) == 0 || uint64(len(found.rows))*rowBytes > 2*test.room {
			t.Errorf("%+v: it keeps %d rows, and lists %d of %d, with more = %v", test, len(found.rows), len(listed), len(want), more)
		}
	}
}
