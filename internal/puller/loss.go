package puller

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// runFeed first learns which shards have been split, so that the feed takes no rebuilt one for the shard that it replaced.
func (p *Puller) runFeed(ctx context.Context) {
	for {
		if _, err := p.splits.Sync(ctx, nil); err == nil || !wait.Sleep(ctx, connectRetryDelay) {
			break
		}
	}
	p.feed.Run(ctx)
}

// recordOfSplits returns nil in a process that only runs sinks.
func (p *Puller) recordOfSplits() catalog.Splits {
	if p.splits == nil {
		return nil
	}
	return p.splits
}

// failLost fails the subscriptions of keys that the store has lost, and only then accepts their new shard.
func (p *Puller) failLost(ctx context.Context, lost keys.Range, noticedTS uint64, reason string) error {
	if err := p.catalog.FailLost(ctx, lost, noticedTS, reason); err != nil {
		return err
	}
	_, err := p.splits.Sync(ctx, keys.Set{lost})
	return err
}
