package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// auditTable checks that the entries tile the key space, and returns them.
func auditTable(t *testing.T, table *table) []*shard {
	t.Helper()
	var all []*shard
	end := ""
	for _, c := range table.leaves {
		start := end
		for slot, s := range c.shards {
			if s.span().Start != end || s.span().Empty() || s.leaf != c || int(s.slot) != slot || s.state == replaced {
				t.Fatalf("entry %v in slot %d does not follow %q", s.span(), slot, end)
			}
			all, end = append(all, s), s.span().End
		}
		if c.span != (keys.Range{Start: start, End: end}) || len(c.shards) > maxLeafShards {
			t.Fatalf("leaf %v holds %d entries from %q to %q", c.span, len(c.shards), start, end)
		}
	}
	if end != keys.Infinity {
		t.Fatalf("the table ends at %q", end)
	}
	return all
}

func TestTableAgreesWithAList(t *testing.T) {
	const keyCount, steps = 3000, 4000
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		key := func(n int) string { return fmt.Sprintf("%04d", n) }
		table := newTable()
		list := auditTable(t, &table)
		mostChunks := 0
		// A watch keeps its minimum's plan from one shape of the table to the next.
		watched, kept := keys.Set{span("0100", "0105"), span("0110", "1500"), span("2000", "2900")}, new(minimum)
		for step := range steps {
			at := key(random.IntN(keyCount))
			i := slices.IndexFunc(list, func(s *shard) bool { return s.span().Contains(at) })
			s := table.at(at)
			switch {
			case s != list[i]:
				t.Fatalf("seed %d: key %s is in %v, not %v", seed, at, list[i].span(), s.span())
			case step%10 == 0:
				joined := 1
				if step%1500 == 0 {
					joined = 2 * maxLeafShards
				}
				last := min(i+joined, len(list)-1)
				table.join(s, list[last].span().End)
				list = slices.Delete(list, i+1, last+1)
			case s.span().Start < at:
				list = slices.Insert(list, i+1, table.split(s, at))
			}
			s.setSince(random.Uint64N(1e6))
			s.setResolved(random.Uint64N(1e6))
			s.setState(state(random.IntN(int(replaced))))
			mostChunks = max(mostChunks, len(table.leaves))

			var ranges []keys.Range
			for range 1 + random.IntN(5) {
				from := random.IntN(keyCount)
				ranges = append(ranges, span(key(from), key(from+1+random.IntN(1<<random.IntN(12)))))
			}
			if step%4 == 0 {
				compareQueries(t, &table, list, keys.NewSet(ranges...))
			}
			if got, want := kept.compute(&table, watched), table.lowestResolved(watched); got != want {
				t.Fatalf("seed %d, step %d: the kept minimum is %d, want %d", seed, step, got, want)
			}
		}
		if !slices.Equal(auditTable(t, &table), list) || mostChunks < 4 {
			t.Fatalf("seed %d: the table differs from the list, or had only %d leaves", seed, mostChunks)
		}
	}
}

func compareQueries(t *testing.T, table *table, list []*shard, set keys.Set) {
	t.Helper()
	var found []*shard
	var total summary
	lowest := uint64(never)
	for _, s := range list {
		if set.Overlaps(s.span()) {
			found, lowest = append(found, s), min(lowest, s.resolved)
			total.addShard(s)
		}
	}
	if got := table.find(set, nil); !slices.Equal(got, found) {
		t.Fatalf("found %d entries in %v, want %d", len(got), set, len(found))
	}
	if got := table.lowestResolved(set); got != lowest {
		t.Fatalf("the minimum of %v is %d, want %d", set, got, lowest)
	}
	if got := (summary{table.highestSince(set), table.countStates(set)}); got != total {
		t.Fatalf("the summary of %v is %v, want %v", set, got, total)
	}
}
