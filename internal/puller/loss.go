package puller

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// runFeed first learns which shards are old, so that the feed takes no rebuilt one for the shard that it replaced.
func (p *Puller) runFeed(ctx context.Context) {
	for {
		lastID, err := p.catalog.LastOldShard(ctx)
		if err == nil || !wait.Sleep(ctx, connectRetryDelay) {
			p.feed.SetOldShards(lastID)
			break
		}
	}
	p.feed.Run(ctx)
}

// failLost fails the subscriptions of keys that the store has lost.
func (p *Puller) failLost(ctx context.Context, route tikv.Route, noticedTS uint64) error {
	reason := catalog.LossReason(route.Range)
	if route.Version == 1 {
		return p.catalog.FailRebuilt(ctx, route.Range, route.Shard, reason)
	}
	return p.catalog.FailLost(ctx, route.Range, noticedTS, reason)
}
