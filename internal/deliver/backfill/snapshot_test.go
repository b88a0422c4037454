package backfill

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const hugeKey = 20

// hugeRowStore has one row that no page can hold. It calls meanwhile when it is first asked for keys alone.
type hugeRowStore struct {
	*fakeStore
	shrunk    bool
	meanwhile func(*hugeRowStore)
}

func (s *hugeRowStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	if meanwhile := s.meanwhile; r.KeyOnly && meanwhile != nil {
		s.meanwhile = nil
		meanwhile(s)
	}
	page, err := s.fakeStore.ReadPage(ctx, r)
	for row := range change.All(page.Changes) {
		if !r.KeyOnly && string(row.Key) == key(hugeKey) && !s.shrunk {
			return tikv.Page{}, &tikv.PageTooLargeError{Bytes: 2 * MaxRowBytes}
		}
	}
	return page, err
}

func TestOnlyARowThatIsTooLargeAndWantedEndsASnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		ranges    keys.Set
		meanwhile func(*hugeRowStore)
	}{
		"it has shrunk":          {keys.Set{keyRange(0, 40)}, func(s *hugeRowStore) { s.shrunk = true }},
		"it lies between ranges": {keys.Set{{Start: key(0), End: key(hugeKey-1) + "z"}, keyRange(hugeKey+1, 40)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store := &hugeRowStore{fakeStore: newFakeStore(1, 1), meanwhile: c.meanwhile}
			run(t, store.fakeStore, func(f *fixture) {
				f.Store = store
				f.read(snapshot(c.ranges...))
			})
		})
	}
}

func TestTheRowThatIsTooLargeIsNamedThoughItsShardSplits(t *testing.T) {
	for seed := range uint64(8) {
		store := &hugeRowStore{fakeStore: newFakeStore(seed, 1), meanwhile: func(s *hugeRowStore) { s.split(hugeKey + 5) }}
		run(t, store.fakeStore, func(f *fixture) {
			f.Store = store
			job, stop := f.start(snapshot(keyRange(0, 40)))
			defer stop()
			for page := range pagesOf(job) {
				for row := range change.All(page.Changes) {
					if len(row.Value) == 0 {
						t.Errorf("%s came without its value", row.Key)
					}
				}
			}
			if err := job.Err(); !errors.Is(err, ErrRowTooLarge) || !strings.Contains(err.Error(), strconv.Quote(key(hugeKey))) {
				t.Errorf("seed %d: the job ended with %v", seed, err)
			}
		})
	}
}

type pageCounter struct {
	*fakeStore
	pages int
}

func (s *pageCounter) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	s.locked(func() { s.pages++ })
	return s.fakeStore.ReadPage(ctx, r)
}

func TestShardsOfOneSizeTakeAPageEach(t *testing.T) {
	const shards = 200
	store := &pageCounter{fakeStore: newFakeStore(1, shards)}
	store.valueBytes = func(k int) int { return 20_000 + k%7 }
	run(t, store.fakeStore, func(f *fixture) {
		f.Store = store
		f.read(snapshot(keys.Everything))
	})
	if store.pages > shards+2 {
		t.Errorf("%d shards took %d pages", shards, store.pages)
	}
}
