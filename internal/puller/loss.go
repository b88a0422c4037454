package puller

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// runFeed first learns which shards are old, so that the feed takes no rebuilt one for the shard that it replaced.
func (p *Puller) runFeed(ctx context.Context) {
	p.feed.SetOldShards(awaitLastOldShard(ctx, p.catalog.LastOldShard, p.config.Logger))
	p.feed.Run(ctx)
}

func awaitLastOldShard(ctx context.Context, ask func(context.Context) (uint64, error), logger *slog.Logger) uint64 {
	for warnings := (&rate.Sometimes{Interval: 10 * time.Second}); ; {
		lastID, err := ask(ctx)
		if err == nil || !wait.Sleep(ctx, connectRetryDelay) {
			return lastID
		}
		warnings.Do(func() { logger.Warn("following no shard until PD and etcd give the last shard's id", "error", err) })
	}
}

// failLost fails the subscriptions of keys that the store has lost.
func (p *Puller) failLost(ctx context.Context, route tikv.Route, noticedTS uint64) error {
	reason := catalog.LossReason(route.Range)
	if route.Version == 1 {
		return p.catalog.FailRebuilt(ctx, route.Range, route.Shard, reason)
	}
	return p.catalog.FailLost(ctx, route.Range, noticedTS, reason)
}
