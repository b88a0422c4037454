package tikv

import (
	"context"
	"fmt"

	pdhttp "github.com/tikv/pd/client/http"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Size is the placement server's estimate of what some shards hold. Old versions count too.
type Size struct{ Shards, Rows, Bytes uint64 }

// Size estimates the shards that overlap span. One of under a mebibyte counts for no bytes.
func (s *Store) Size(ctx context.Context, span keys.Range) (Size, error) {
	stats, err := s.statistics.GetRegionStatusByKeyRange(ctx, pdhttp.NewKeyRange(encodeRange(span)), false)
	if err != nil {
		return Size{}, fmt.Errorf("asking the placement server for the size of shards: %w", err)
	}
	mebibytes := max(stats.StorageSize-int64(stats.EmptyCount), 0)
	return Size{Shards: uint64(stats.Count), Rows: uint64(stats.StorageKeys), Bytes: uint64(mebibytes) << 20}, nil
}
