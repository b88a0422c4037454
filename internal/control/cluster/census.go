package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	weights, err := shards.Profile().ByRows(func(spans []keys.Range) ([]uint64, error) { return t.countRows(ctx, spans) })
	if err != nil && ctx.Err() == nil {
		t.cfg.Logger.Warn("cannot size the store's shards, so slices are cut by their number", "error", err)
	}
	reuse := min(max(t.cfg.timing.censusAge, censusReuse*time.Since(began)), maxCensusAge)
	t.latest.Store(&census{weights: weights, expires: time.Now().Add(reuse)})
}

func (t *censusTaker) countRows(ctx context.Context, spans []keys.Range) ([]uint64, error) {
	const callsAtOnce = 4
	rows := make([]uint64, len(spans))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for i, span := range spans {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, t.cfg.timing.etcdCall)
			defer cancel()
			size, err := t.cfg.Store.Size(ctx, span)
			rows[i] = size.Rows
			return err
		})
	}
	return rows, calls.Wait()
}
