package writer

import (
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// Told is what the store told its clients. An unanswered commit is in neither list.
type Told struct {
	Committed []check.Write
	// Failed holds the start timestamps of transactions that must have left no trace.
	Failed []uint64
}

// Reconcile returns every write that the store recorded or a client was told
// of, and an error if the two contradict each other.
func (t Told) Reconcile(recorded []control.Commit) (writes []check.Write, err error) {
	type version struct {
		key string
		ts  uint64
	}
	promised := make(map[version]check.Write, len(t.Committed))
	for _, w := range t.Committed {
		promised[version{w.Key, w.CommitTS}] = w
	}
	failed := slices.Sorted(slices.Values(t.Failed))
	writes = slices.Clone(t.Committed)
	for _, commit := range recorded {
		w := check.NewWrite(commit.Key, commit.Value, commit.Delete, commit.CommitTS)
		_, refused := slices.BinarySearch(failed, commit.StartTS)
		if told, ok := promised[version{w.Key, w.CommitTS}]; refused || ok && told != w {
			err = fmt.Errorf("the store's commit of %q at %d is not what its client was told", w.Key, w.CommitTS)
		} else if !ok {
			writes = append(writes, w)
		}
	}
	return writes, err
}
