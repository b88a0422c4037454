package layout

import (
	"errors"
	"math"
	"sort"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A seventh of this store's rows are in one shard in 1,700, all of them neighbours.
func TestAFirstCutSharesOutAFewLargeShards(t *testing.T) {
	const shards, firstLarge, large = 1_000_000, 400_000, 600
	before := func(bound string) uint64 {
		n := sort.Search(shards, func(i int) bool { return key(i) >= bound })
		return uint64(75*n + 20_000*min(max(n-firstLarge, 0), large))
	}
	rows := func(span keys.Range) uint64 { return before(span.End) - before(span.Start) }
	asked, counted := 0, census(shards)
	weights, err := counted.ByRows(func(spans []keys.Range) (counts []uint64, _ error) {
		for _, span := range spans {
			counts, asked = append(counts, rows(span)), asked+1
		}
		return counts, nil
	})
	if err != nil || asked > 2*sizedParts || math.Abs(weights.Total()-counted.Total()) > 1 {
		t.Fatalf("%d questions turned a weight of %v into %v, error %v", asked, counted.Total(), weights.Total(), err)
	}
	pullers, owned := names(24), map[string]uint64{}
	plan := Cut(weights, pullers)
	for i, slice := range plan {
		owned[slice.Pullers[0]] += rows(plan.Range(i))
	}
	for puller, own := range owned {
		if share := float64(own) * 24 / float64(rows(keys.Everything)); share > overloadShare {
			t.Errorf("%s has %.2f times its due of the rows", puller, share)
		}
	}
}

func TestACensusStandsWithoutRows(t *testing.T) {
	counted := census(1000)
	for _, failure := range []error{nil, errors.New("placement is away")} {
		weights, err := counted.ByRows(func(spans []keys.Range) ([]uint64, error) { return make([]uint64, len(spans)), failure })
		if weights != counted || !errors.Is(err, failure) {
			t.Errorf("after error %v the census was changed, with error %v", failure, err)
		}
	}
}
