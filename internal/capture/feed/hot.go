package feed

import (
	"cmp"
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// The placement server's list is renewed once in hotListPeriod. The mostHotShards stand for all.
const hotListPeriod, mostHotShards = time.Minute, 256

// listHotShards reads the list whenever keys are newly followed. A feed knows nothing of those, and
// the long catch-up of a hot one would otherwise wait at its node in a crowd, and owe more for each second in the queue.
func (f *Feed) listHotShards(ctx context.Context) {
	for f.hotShards != nil && f.wakeLister.Wait(ctx) {
		asking, cancel := context.WithTimeout(ctx, hotListPeriod)
		listed, _ := f.hotShards(asking, mostHotShards) // Without it, a catch-up that proves long is sent again.
		cancel()
		var rates keys.Timeline
		for _, hot := range listed {
			rates.Raise(hot.Range, uint64(hot.BytesPerSecond))
		}
		f.hot.Store(&rates)
		wait.Sleep(ctx, hotListPeriod)
	}
}

// listedLong reports whether a first catch-up of s would be long, by the rate that the placement server lists.
func (f *Feed) listedLong(s *shard) bool {
	rates := f.hot.Load()
	return rates != nil && s.liveAt == 0 && isLong(liveOverCatchUp*float64(rates.Clip(s.Span()).Max()), s.checkpoint(), f.Now())
}

// Hot returns the listed shards of which a second makes a long catch-up.
func (f *Feed) Hot() keys.Set {
	return cmp.Or(f.hot.Load(), new(keys.Timeline)).Reached(longCatchUpBytes)
}
