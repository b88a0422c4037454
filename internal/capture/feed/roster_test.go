package feed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRosterMatchesAMap(t *testing.T) {
	// Few ids empty it often and wrap around its end; many make it grow.
	for _, ids := range []uint64{4, 16, 2000} {
		random := rand.New(rand.NewPCG(1, ids))
		names := make([]uint64, ids)
		for i := range names[1:] {
			names[i] = random.Uint64()
		}
		r, want := newRoster(), make(map[uint64]*shard)
		for step := range 20_000 {
			id := names[random.Uint64N(ids)]
			var s *shard
			if m := r.find(id); m != nil {
				s = m.shard
			}
			switch {
			case s != want[id]:
				t.Fatalf("step %d: id %d has %p, want %p", step, id, s, want[id])
			case s == nil:
				want[id] = &shard{group: id}
				r.add(id, want[id])
			default:
				delete(want, id)
				r.remove(id)
			}
		}
		all := slices.Collect(r.all())
		if len(all) != len(want) || r.count() != len(want) || slices.ContainsFunc(all, func(s *shard) bool { return want[s.group] != s }) {
			t.Fatalf("it yields %d shards and counts %d, which are not the %d added", len(all), r.count(), len(want))
		}
	}
}
