package tikv

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
)

func TestVersionsThatAreReadInParallelEachComeOnce(t *testing.T) {
	const keyCount, versions = 12_000, 3 // so pages end within keys
	fake := new(fakeStore)
	for key := range keyCount {
		for version := range versions {
			fake.keep("write", fmt.Sprintf("r%05d", key), uint64(100+version), fmt.Sprint("P\x01v\x01", version))
		}
	}
	store := connect(t, fake)
	request := someHistory
	request.Parallel = new(Parallel)
	for poll, slotsAreFree := range []bool{true, true, false} {
		var asked, held atomic.Int64
		request.Parallel.Acquire = func(ctx context.Context) (func(), error) {
			if asked.Add(1); !slotsAreFree {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			held.Add(1)
			return func() { held.Add(-1) }, nil
		}
		// A catch-up brought one change before a write ended it.
		seen := map[string]bool{"r00000@102": true}
		read := &historyRead{HistoryRequest: request, visited: 1, lastKey: []byte("r00000"), lastTS: 102, visit: func(row *Row) bool {
			change := fmt.Sprintf("%s@%d", row.Key, row.CommitTS)
			if seen[change] || string(row.OldValue) != fmt.Sprint(row.CommitTS-101) {
				t.Errorf("poll %d: %s came twice, or after the wrong value, %q", poll, change, row.OldValue)
			}
			seen[change] = true
			return !t.Failed()
		}}
		err := store.readVersionsInParallel(t.Context(), read, "r00000")
		if err != nil || len(seen) != keyCount*(versions-1) || held.Load() != 0 || (asked.Load() > 0) != (poll > 0) {
			t.Fatalf("poll %d: %d changes, with %d slots asked for and %d kept, and error %v", poll, len(seen), asked.Load(), held.Load(), err)
		}
	}
}
