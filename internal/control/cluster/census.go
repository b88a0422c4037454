package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/control/census"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// censusReuse is how many times longer a census is kept than it took, so that
	// counting shards takes at most a hundredth of the time.
	censusReuse = 100
	// maxCensusAge bounds that, for a census that sat through an outage.
	maxCensusAge = 15 * time.Minute
	// A first cut weighs up to mostHotShards that take leastHotBytes a second or more.
	mostHotShards, leastHotBytes = 64, 2 << 20
)

// storeDetail leaves 64 pullers over ten runs for each of their slices. Measured load refines the cuts later.
var storeDetail = census.Detail{Listed: 32768, Runs: 4096}

// censusTaker counts the store's shards in the background, when asked.
type censusTaker struct {
	cfg      Config
	counting sync.WaitGroup
	busy     atomic.Bool
	latest   atomic.Pointer[storeCensus]
}

type storeCensus struct {
	weights *layout.Profile
	// hot has a sample for each shard that the placement server lists as hot, and one with no load where that ends.
	hot     []layout.Sample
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
	outline, err := census.Draw(ctx, t.cfg.Store, keys.Set{keys.Everything}, storeDetail)
	if err != nil {
		if ctx.Err() == nil {
			t.cfg.Logger.Warn("cannot count the store's shards to cut slices; retrying", "error", err)
		}
		return
	}
	shards := new(layout.Profile)
	for _, run := range outline.Runs {
		shards.AddShards(run.Start, run.Shards)
	}
	weights, err := shards.ByRows(func(spans []keys.Range) ([]uint64, error) { return t.countRows(ctx, spans) })
	if err != nil && ctx.Err() == nil {
		t.cfg.Logger.Warn("cannot size the store's shards, so slices are cut by their number", "error", err)
	}
	reuse := min(max(t.cfg.timing.censusAge, censusReuse*time.Since(began)), maxCensusAge)
	t.latest.Store(&storeCensus{weights: weights, hot: t.listHot(ctx, weights.Total()), expires: time.Now().Add(reuse)})
}

// listHot gives them at most that weight together, since the load of the others is not known.
func (t *censusTaker) listHot(ctx context.Context, most float64) (samples []layout.Sample) {
	if t.cfg.HotShards == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, t.cfg.timing.peerCall)
	defer cancel()
	listed, _ := t.cfg.HotShards(ctx, mostHotShards) // Without it, the owners find them.
	listed = slices.DeleteFunc(slices.Clone(listed), func(hot tikv.HotShard) bool { return hot.BytesPerSecond < leastHotBytes })
	var bytes float64
	for _, hot := range listed {
		bytes += hot.BytesPerSecond
	}
	for _, hot := range listed {
		samples = append(samples, layout.Sample{Start: hot.Start, ChangesPerSecond: hot.BytesPerSecond / max(changeBytes, bytes/most)}, layout.Sample{Start: hot.End})
	}
	return samples
}

// cut returns a layout for pullers that follow nothing yet, once get has returned a census. It shares out the hot shards:
// their first catch-ups would outgrow one puller's memory, and no recut can help before they have caught up.
func (t *censusTaker) cut(pullers []string) layout.Layout {
	latest := t.latest.Load()
	plan := layout.Cut(latest.weights, pullers)
	if len(latest.hot) == 0 {
		return plan
	}
	return layout.Even(plan, pullers, layout.Resource{Weights: latest.weights.WithLoad(latest.hot, plan)})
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
