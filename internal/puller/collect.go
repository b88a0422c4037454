package puller

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	collectPoll = 100 * time.Millisecond
	// A collection is begun when one part in collectEarly of the heap's room is left.
	collectEarly = 8
	// minGarbageBytes may be allocated between collections, however much is live. It fits between the heap's share and the whole limit.
	minGarbageBytes = 16 << 20
)

// collectGarbage sets how far the heap may grow, and begins each collection a little sooner than the
// runtime would. The runtime aims to finish with no room left, and makes whoever allocates meanwhile
// help to mark. Here that is the publisher, so every live row would wait.
func (p *Puller) collectGarbage(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	var lastLive uint64
	for wait.Sleep(ctx, collectPoll) {
		debug.SetMemoryLimit(max(p.HeapBytes(), leastMemoryLimit()))
		metrics.Read(heap)
		if live := heap[0].Value.Uint64(); live != lastLive { // A collection has ended.
			lastLive = live
			log := p.log.Stats()
			debug.SetGCPercent(growthPercent(int64(live), log.MemoryBytes+log.SpareBytes))
			metrics.Read(heap)
		}
		live, used, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		p.hugePages.follow(goal)
		if goal > live && used > goal-(goal-live)/collectEarly {
			runtime.GC()
		}
	}
}

// growthPercent returns by how much a heap with that many live bytes may grow before it is collected again.
//
// Room to grow makes collections rare, in proportion to the work that each takes. The log's blocks
// hold no pointers and take none, so they earn no room. If they did, the heap would grow by several
// times a backlog that happened to be there during a collection, long after the backlog had gone.
func growthPercent(liveBytes, logBytes int64) int {
	room := max((liveBytes-logBytes)*gcPercent/100, minGarbageBytes)
	return int(min(max(100*room/liveBytes, 1), gcPercent))
}

// leastMemoryLimit is the lowest at which the runtime leaves the puller time to work. Held to less, it would
// collect without pause and free nothing, so that the backlog which fills the heap would never be sent.
func leastMemoryLimit() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	total, released, free := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	objects, live := samples[3].Value.Uint64(), samples[4].Value.Uint64()
	return int64(total-released-free-objects+live) + minGarbageBytes
}
