package admission

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// HotShard is one that is being written much.
type HotShard struct {
	keys.Range
	BytesPerSecond float64
}

// sharingHot returns d with set's hot shards going by hash, until no part has much more of their writes than the
// others. It hashes no more than most of them, and always the hottest of the busiest part.
func (d Division) sharingHot(hot []HotShard, set keys.Set, most uint64) Division {
	var total, whole float64
	owned, loads := make([][]HotShard, len(d)), make([]float64, len(d))
	for _, shard := range hot {
		first := set.SpanIn(shard.Range)
		if first.Empty() {
			continue
		}
		total += shard.BytesPerSecond
		if part := slices.IndexFunc(d, func(spans keys.Set) bool { return spans.Contains(first.Start) }); part >= 0 {
			owned[part], loads[part], whole = append(owned[part], shard), loads[part]+shard.BytesPerSecond, whole+shard.BytesPerSecond
		}
	}
	var hashed []keys.Range
	for range most {
		part := slices.Index(loads, slices.Max(loads))
		if loads[part]*float64(len(d))-whole <= tolerance*total || len(owned[part]) == 0 {
			break
		}
		shard := owned[part][0]
		owned[part], loads[part], whole = owned[part][1:], loads[part]-shard.BytesPerSecond, whole-shard.BytesPerSecond
		hashed = append(hashed, shard.Range)
	}
	return d.Overlay(make(Division, len(d)), keys.NewSet(hashed...))
}
