package backfill

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// leaderDoubt is how long a call may be silent before its route is looked up again, and the time between such look-ups.
const leaderDoubt = 5 * time.Second

// leaderWatch ends a silent call whose shard has another leader by now. A node whose disk hangs
// answers probes and no reads, so nothing else would say that its leaders have been moved away.
type leaderWatch struct {
	mu             sync.Mutex
	timer          *time.Timer
	stopped, moved bool
}

func watchLeader(ctx context.Context, pool *Pool, t *task, cancel func()) *leaderWatch {
	w, key, node := new(leaderWatch), t.span.Start, t.route.Node
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(leaderDoubt, func() {
		routes, _, _ := pool.Store.Lookup(ctx, keys.Set{{Start: key, End: keys.Next(key)}}, 1)
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case w.stopped:
		case hasLeft(routes, key, node):
			w.moved = true
			cancel()
		default:
			w.timer.Reset(leaderDoubt)
		}
	})
	return w
}

func (w *leaderWatch) heard() { w.timer.Reset(leaderDoubt) }

// stop reports whether w has ended the call.
func (w *leaderWatch) stop() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
	w.timer.Stop()
	return w.moved
}

// hasLeft reports whether routes give key a leader other than node.
func hasLeft(routes []tikv.Route, key string, node uint64) bool {
	return slices.ContainsFunc(routes, func(route tikv.Route) bool {
		return route.Range.Contains(key) && route.Node != 0 && route.Node != node
	})
}
