package sink

import (
	"iter"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestTheStoreIsReadOnlyWhereAnEmptyValueMayHaveBeen(t *testing.T) {
	none, read := true, ""
	e := &emptyValues{
		noneSoFar: func() (bool, error) { return none, nil },
		note:      func() error { none = false; return nil },
		read: func(changes []*change.Change) error {
			for _, c := range changes {
				read, c.PreviousEmpty = read+string(c.Key), string(c.Key) == "e"
			}
			return nil
		},
	}
	expect := func(wantRead string, texts ...string) {
		t.Helper()
		read = ""
		sinktest.Must(t, e.complete(sinktest.Changes(texts...), func(changes iter.Seq[change.Change]) error {
			if got := slices.Collect(changes); !slices.EqualFunc(got, texts, func(c change.Change, text string) bool {
				return c.Key[0] == text[0] && c.PreviousEmpty == (text[0] == 'e')
			}) {
				t.Errorf("%q came as %v", texts, got)
			}
			return nil
		}), e.reach(1))
		if read != wantRead {
			t.Errorf("of %q, %q were read, want %q", texts, read, wantRead)
		}
	}
	expect("ab", "a=1", "b")
	expect("", "a=1", "b")
	expect("bc", "a=1", "b=", "c=1")
	expect("a", "a=1")

	none, e.noted = true, false
	e.scanMayBegin()
	expect("ae", "a=1", "e=1")
	expect("e", "e=1")
}
