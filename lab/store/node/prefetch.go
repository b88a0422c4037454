package node

import "github.com/fairfeed/fairfeed/lab/workload"

// Most shards are cold whenever they are visited. So some are read at a time, in loops whose cache misses overlap.
const prefetched = 64

//go:noinline
func prefetchSteps(steps []*workload.PackedStep) (junk uint64) {
	for _, step := range steps {
		junk += step.At
	}
	return junk
}

//go:noinline
func prefetchRegistrations(shards []*shard) (junk uint64) { //nolint:unparam // the result keeps the reads
	for _, s := range shards {
		junk += uint64(len(s.registrations)) + s.ID
	}
	for _, s := range shards {
		for _, reg := range s.registrations {
			junk += reg.request + uint64(reg.phase)
		}
	}
	return junk
}

// eachShard yields the shards in key order, with their registrations prefetched.
func (n *node) eachShard(yield func(*shard) bool) {
	shards, wanted := make([]*shard, 0, prefetched), true
	flush := func() bool {
		prefetchRegistrations(shards)
		for _, s := range shards {
			wanted = wanted && yield(s)
		}
		shards = shards[:0]
		return wanted
	}
	n.shards.Scan(func(_ workload.Row, s *shard) bool {
		shards = append(shards, s)
		return len(shards) < prefetched || flush()
	})
	flush()
}
