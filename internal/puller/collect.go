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

// collectGarbage begins each collection a little sooner than the runtime would. That
// aims to finish with no room left, and makes whoever allocates meanwhile help
// to mark. Here that is the publisher, so every live row would wait.
func (p *Puller) collectGarbage(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	var last collection
	for wait.Sleep(ctx, collectPoll) {
		debug.SetMemoryLimit(max(p.memoryShare(heapShare), leastMemoryLimit()))
		metrics.Read(heap)
		live, used, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		p.hugePages.follow(goal)
		log := p.log.HeapBytes()
		if live != last.live {
			last = collection{live: live, log: uint64(log)}
		}
		if last.nextIsDue(used, goal, uint64(log)) {
			runtime.GC()
		}
	}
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

// collection is the bytes that one left in the heap, and those that the log then held.
type collection struct{ live, log uint64 }

// nextIsDue takes the heap's present size and goal, and the log's size.
func (c collection) nextIsDue(used, goal, log uint64) bool {
	// A backlog that is gone must not keep five times its size until the heap has filled that.
	if log < c.log/2 && c.log < c.live {
		goal = min(goal, c.live+(c.live-(c.log-log))*gcPercent/100)
	}
	return goal > c.live && used > goal-(goal-c.live)/collectEarly
}
