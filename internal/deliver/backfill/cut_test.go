package backfill

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	rowTime   = 250 * time.Microsecond
	setupTime = 2 * time.Millisecond
)

// sortedStore has rows of a kilobyte under any keys, and takes rowTime over each.
type sortedStore struct {
	*fakeStore
	keys []string
}

func (s sortedStore) ReadPage(_ context.Context, r tikv.PageRequest) (tikv.Page, error) {
	from, _ := slices.BinarySearch(s.keys, r.Span.Start)
	to, _ := slices.BinarySearch(s.keys, r.Span.End)
	page, value := tikv.Page{End: r.Span.End}, make([]byte, 1000)
	if to >= from+r.MaxRows {
		to = from + r.MaxRows
		page.End = keys.Next(s.keys[to-1])
	}
	for _, key := range s.keys[from:to] {
		page.Add([]byte(key), value, r.TS)
	}
	time.Sleep(setupTime + time.Duration(to-from)*rowTime)
	return page, nil
}

// Time is the bubble's, so the test does not depend on the machine.
func TestOneLargeShardIsReadInEverySlot(t *testing.T) {
	const rows, slots = 100_000, 6
	for name, key := range map[string]func(i int) string{
		"a table's row ids": func(i int) string {
			return string(binary.BigEndian.AppendUint64([]byte("t\x80\x2a_r"), 1<<63+uint64(i)))
		},
		"decimal digits": func(i int) string { return fmt.Sprintf("user/%08d", i) },
		"hashes": func(i int) string {
			return fmt.Sprintf("%x", sha256.Sum256([]byte{byte(i), byte(i >> 8), byte(i >> 16)}))
		},
		"a few tenants": func(i int) string { return fmt.Sprintf("%c/orders/%d", 'a'+i%5*5, i) },
	} {
		t.Run(name, func(t *testing.T) {
			store := sortedStore{fakeStore: newFakeStore(1, 1)}
			for i := range rows {
				store.keys = append(store.keys, key(i))
			}
			slices.Sort(store.keys)
			run(t, store.fakeStore, func(f *fixture) {
				f.Store = store
				f.Slots.SetCap(slots)
				began := time.Now()
				job, stop := f.start(snapshot(keys.Everything))
				defer stop()
				var got []string
				for page := range pagesOf(job) {
					for c := range change.All(page.Changes) {
						got = append(got, string(c.Key))
					}
				}
				if slices.Sort(got); !slices.Equal(got, store.keys) {
					t.Fatalf("it read %d rows, which are not the store's %d", len(got), rows)
				}
				overFloor := time.Since(began).Seconds() / (rows * rowTime / slots).Seconds()
				t.Logf("%.2f times the floor", overFloor)
				if overFloor > 1.6 { // one slot would take 6, and the order of simultaneous events moves it between 1.1 and 1.5
					t.Errorf("it took %.2f times what %d slots need", overFloor, slots)
				}
				if done, cost := job.Progress().ShardsDone, f.Costs.ByNode()[1]; done != 1 || cost < (rows*rowTime).Seconds() {
					t.Errorf("it counts %d shards of %.1f s each, want one of at least %v", done, cost, rows*rowTime)
				}
			})
		})
	}
}
