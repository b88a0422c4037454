package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// censusReuse is how many times longer a census is kept than it took, so that
// counting shards takes at most a hundredth of the time.
const censusReuse = 100

// maxCensusAge bounds that, for a census that sat through an outage.
const maxCensusAge = 15 * time.Minute

// censusTaker counts the store's shards in the background, when asked.
type censusTaker struct {
	cfg      Config
	counting sync.WaitGroup
	busy     atomic.Bool
	latest   atomic.Pointer[census]
}

type census struct {
	weights *layout.Profile
	expires time.Time
}

// get returns the latest census, or nil before the first has ended. It starts
// another if that one is old. Wait for counting once ctx has ended.
func (t *censusTaker) get(ctx context.Context) *layout.Profile {
	latest := t.latest.Load()
	if (latest == nil || time.Now().After(latest.expires)) && t.busy.CompareAndSwap(false, true) {
		t.counting.Go(func() {
			defer t.busy.Store(false)
			t.count(ctx)
		})
	}
	if latest == nil {
		return nil
	}
	return latest.weights
}

func (t *censusTaker) count(ctx context.Context) {
	began := time.Now()
	var shards layout.Census
	rest := keys.Everything
	resume := func() error {
		for route, err := range t.cfg.Store.Routes(ctx, keys.NewSet(rest)) {
			if err != nil {
				return err
			}
			shards.Add(route.Range.Start)
			rest.Start = route.Range.End
		}
		return ctx.Err()
	}
	err := resume()
	if err != nil && ctx.Err() == nil {
		t.cfg.Logger.Warn("cannot list the store's shards to cut slices; retrying", "error", err)
	}
	for ; err != nil; err = resume() {
		if !wait.Sleep(ctx, t.cfg.timing.tick) {
			return
		}
	}
	reuse := min(max(t.cfg.timing.censusAge, censusReuse*time.Since(began)), maxCensusAge)
	t.latest.Store(&census{weights: shards.Profile(), expires: time.Now().Add(reuse)})
}
