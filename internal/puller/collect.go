package puller

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/fairfeed/fairfeed/internal/wait"
)

const (
	collectPoll = 100 * time.Millisecond
	// A collection is begun when one part in collectEarly of the heap's room is left.
	collectEarly = 8
)

// collectGarbage begins each collection a little sooner than the runtime would. That
// aims to finish with no room left, and makes whoever allocates meanwhile help
// to mark. Here that is the publisher, so every live row would wait.
func (p *Puller) collectGarbage(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for wait.Sleep(ctx, collectPoll) {
		metrics.Read(heap)
		live, used, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		p.hugePages.follow(goal)
		if goal > live && used > goal-(goal-live)/collectEarly {
			runtime.GC()
		}
	}
}
