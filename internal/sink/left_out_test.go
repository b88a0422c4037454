package sink

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// The writer refuses changes some time after it was given them, and owners come and go.
func TestTheCatalogListsExactlyTheKeysWhoseLastChangeWasRefused(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stored keys.Set
		note := func(add, remove keys.Set) (keys.Set, error) {
			stored = stored.Subtract(remove).Union(add)
			return stored, nil
		}
		l, lacked := newLeftOut(stored, note), map[keys.Range]bool{}
		var doomed []change.Change
		refuseSome := func(count int) {
			for _, c := range doomed[:count] {
				sinktest.Must(t, l.refuse(&c))
			}
			doomed = doomed[count:]
		}
		for ts := uint64(1); ts < 100; ts++ {
			c := change.Change{Key: fmt.Append(nil, "k", random.IntN(5)), CommitTS: ts}
			l.write(&c)
			if delete(lacked, only(string(c.Key))); random.IntN(2) == 0 {
				doomed, lacked[only(string(c.Key))] = append(doomed, c), true
			}
			if refuseSome(random.IntN(len(doomed)+1) / 2); random.IntN(6) > 0 {
				continue
			}
			refuseSome(len(doomed))
			sinktest.Must(t, l.flushed())
			switch random.IntN(4) {
			case 0:
				l = newLeftOut(stored, note)
			case 1:
				sinktest.Must(t, l.clear(keys.Share{Ranges: keys.Set{only(string(c.Key))}}))
				delete(lacked, only(string(c.Key)))
			}
			if want := keys.NewSet(slices.Collect(maps.Keys(lacked))...); !slices.Equal(stored, want) {
				t.Fatalf("seed %d: at %d the catalog has %q, want %q", seed, ts, stored, want)
			}
		}
	}
}
