package tikv

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pdhttp "github.com/tikv/pd/client/http"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Size is the placement server's estimate of what some shards hold. Old versions count too.
type Size struct {
	Shards, Rows, Bytes uint64
	// Leaders counts the shards that each storage node leads.
	Leaders map[uint64]uint64
}

// Count returns how many shards overlap span. The placement server answers from an index, however many they are.
func (s *Store) Count(ctx context.Context, span keys.Range) (uint64, error) {
	stats, err := s.statistics.GetRegionStatusByKeyRange(ctx, pdhttp.NewKeyRange(encodeRange(span)), true)
	if err != nil {
		return 0, fmt.Errorf("counting shards at the placement server: %w", err)
	}
	return uint64(stats.Count), nil
}

// Size estimates the shards that overlap span, each of which the placement server visits. One of under a mebibyte counts for no bytes.
func (s *Store) Size(ctx context.Context, span keys.Range) (Size, error) {
	stats, err := s.statistics.GetRegionStatusByKeyRange(ctx, pdhttp.NewKeyRange(encodeRange(span)), false)
	if err != nil {
		return Size{}, fmt.Errorf("asking the placement server for the size of shards: %w", err)
	}
	mebibytes := max(stats.StorageSize-int64(stats.EmptyCount), 0)
	size := Size{Shards: uint64(stats.Count), Rows: uint64(stats.StorageKeys), Bytes: uint64(mebibytes) << 20, Leaders: map[uint64]uint64{}}
	for node, shards := range stats.StoreLeaderCount {
		size.Leaders[node] = uint64(shards)
	}
	return size, nil
}

// HotShard is one that is being written much.
type HotShard struct {
	keys.Range
	BytesPerSecond float64
}

// HotShards returns the store's most written shards, hottest first. The placement server keeps a list of them for each
// node, from heartbeats that are a minute apart.
func (s *Store) HotShards(ctx context.Context, most int) ([]HotShard, error) {
	byNode, err := s.statistics.GetHotWriteRegions(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking the placement server for the hot shards: %w", err)
	}
	var listed []pdhttp.HotPeerStatShow
	for _, node := range byNode.AsLeader {
		if node != nil {
			listed = append(listed, node.Stats...)
		}
	}
	slices.SortFunc(listed, func(a, b pdhttp.HotPeerStatShow) int { return cmp.Compare(b.ByteRate, a.ByteRate) })
	hot := make([]HotShard, min(len(listed), most))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(statisticsConnections)
	for i := range hot {
		lookups.Go(func() error {
			region, err := s.pd.GetRegionByID(ctx, listed[i].RegionID)
			if err == nil && region != nil && region.Meta != nil { // It may have been merged since.
				hot[i] = HotShard{newRoute(region.Meta, nil).Range, listed[i].ByteRate}
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, fmt.Errorf("looking up the hot shards at the placement server: %w", err)
	}
	return slices.DeleteFunc(hot, HotShard.Empty), nil
}
