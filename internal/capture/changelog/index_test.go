package changelog

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func liveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // Pools empty in two steps.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestTheIndexOfWhatIsOnDiskStaysWithinTheMemory(t *testing.T) {
	for keyBytes, blocks := range map[int]uint64{8: 40_000, 4 << 10: 2000} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, t.TempDir(), plenty)
			away, _ := f.cursorAt(everything, 0)
			before := liveHeapBytes()
			for ts := range blocks {
				f.Append(change.Append(nil, &change.Change{Key: []byte(strings.Repeat("k", keyBytes)), CommitTS: ts + 1}))
				f.Stamp(keys.Timeline{{Range: keys.Everything, TS: ts}})
				synctest.Wait()
			}
			if grown := liveHeapBytes() - before; grown > 2*memoryBytes+uncountedIndexBytes {
				t.Errorf("with keys of %d bytes, a log of %d bytes takes %d", keyBytes, memoryBytes, grown)
			}
			if _, err := away.Read(); !errors.Is(err, ErrTruncated) || f.Floor() > blocks-100 {
				t.Errorf("the floor is %d, and a cursor before it gets %v", f.Floor(), err)
			}
		})
	}
}
