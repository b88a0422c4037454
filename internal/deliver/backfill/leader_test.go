package backfill

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestShardsFollowTheirLeadersAwayFromANodeThatAnswersOnlyProbes(t *testing.T) {
	const shards = 300
	store := newFakeStore(1, shards)
	store.hung = 1
	run(t, store, func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		before := drain(job, 5*time.Second)
		store.locked(func() {
			for i := range store.routes {
				store.routes[i].Node = max(store.routes[i].Node, 2)
			}
		})
		if after := drain(job, 15*time.Second); before+after != shards {
			t.Errorf("of %d shards, %d were read before the leaders moved, and %d soon after", shards, before, after)
		}
	})
}
