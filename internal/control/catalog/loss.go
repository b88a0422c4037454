package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// An unsafe recovery puts an empty shard, at version 1 and with a new id, in the place of a lost one. So each subscription
// stores the last id as of when its copy began, and such a shard with a later id is its loss, whenever that is found.
const (
	// lastOldShardKey stands in for the id of the subscriptions that an earlier release has stored. No other's is lower.
	lastOldShardKey = "/fairfeed/shards/last-old"
	// rebuiltPrefix is followed by the id of each shard whose subscriptions have been failed.
	rebuiltPrefix = "/fairfeed/shards/rebuilt/"
	// splitsPrefix has pages of the keys that earlier releases have seen past version 1.
	splitsPrefix = "/fairfeed/splits"
)

// Shards is tikv.Store.
type Shards interface {
	LastShardID(context.Context) (uint64, error)
	Rebuilt(ctx context.Context, set keys.Set, afterID uint64) (map[uint64]keys.Range, error)
}

func (c *Catalog) lastShardID(ctx context.Context) (uint64, error) {
	if c.config.Shards == nil || IsDryRun(ctx) {
		return 0, nil
	}
	id, err := c.config.Shards.LastShardID(ctx)
	if err != nil {
		return 0, fail.Unavailable("%v", err)
	}
	return id, nil
}

// storedOldShard returns 0 if that is not chosen yet, or is damaged.
func (c *Catalog) storedOldShard(ctx context.Context) (id uint64, isChosen bool, _ error) {
	stored, err := c.etcd.Get(ctx, lastOldShardKey)
	if err != nil || len(stored.Kvs) == 0 {
		return 0, false, err
	}
	id, _ = strconv.ParseUint(string(stored.Kvs[0].Value), 10, 64)
	return id, true, nil
}

// LastOldShard returns an id up to which no shard is any subscription's loss. The first call in a catalog's life chooses it.
func (c *Catalog) LastOldShard(ctx context.Context) (uint64, error) {
	for {
		id, isChosen, err := c.storedOldShard(ctx)
		if err != nil || isChosen {
			return id, err
		}
		id, err = c.chooseLastOldShard(ctx)
		if err == nil {
			_, err = c.etcd.Commit(ctx, backend.Conditions(backend.RevisionIs(lastOldShardKey, 0)), clientv3.OpPut(lastOldShardKey, fmt.Sprint(id)))
		}
		if err = fail.UnlessConflict(err); err != nil {
			return 0, err
		}
	}
}

// chooseLastOldShard stays below any shard that was rebuilt since an earlier release last ran.
func (c *Catalog) chooseLastOldShard(ctx context.Context) (uint64, error) {
	lastID, err := c.config.Shards.LastShardID(ctx)
	if err != nil {
		return 0, err
	}
	var split []keys.Range
	if _, err := backend.ReadAll(ctx, c.etcd.Get, splitsPrefix, func(kv *mvccpb.KeyValue) error {
		if page := new(fairfeedv1.Keys); proto.Unmarshal(kv.Value, page) == nil {
			split = append(split, keys.SetFromProto(page.Ranges)...)
		}
		return nil
	}); err != nil {
		return 0, err
	}
	if err := c.Sync(ctx); err != nil {
		return 0, err
	}
	for _, sub := range c.All() { // One may have been created a moment ago.
		lastID = min(lastID, cmp.Or(sub.Head.LastShardId, lastID))
	}
	rebuilt, err := c.config.Shards.Rebuilt(ctx, keys.NewSet(split...), 0)
	for id := range rebuilt {
		lastID = min(lastID, id-1)
	}
	return lastID, err
}

// FailRebuilt is FailLost for a shard at version 1. It judges each shard once, since a subscription may later come to its keys.
func (c *Catalog) FailRebuilt(ctx context.Context, lost keys.Range, shardID uint64, reason string) error {
	key := fmt.Sprint(rebuiltPrefix, shardID)
	if judged, err := c.etcd.Get(ctx, key); err != nil || len(judged.Kvs) > 0 {
		return err
	}
	if err := c.failLost(ctx, lost, reason, func(sub *Subscription) bool {
		e := c.Lookup(sub.Name)
		return sub.Head.LastShardId < shardID && (e.Subscription == nil || c.mayHaveHad(ctx, e, keys.Set{lost}))
	}); err != nil {
		return err
	}
	_, err := c.etcd.Commit(ctx, nil, clientv3.OpPut(key, ""))
	return err
}

// FailLost fails the subscriptions that follow keys whose data the store has lost, and ends their
// streams with reason. Only a seek clears that. It spares those created or sought after noticedTS, so it may be repeated.
func (c *Catalog) FailLost(ctx context.Context, lost keys.Range, noticedTS uint64, reason string) error {
	return c.failLost(ctx, lost, reason, func(sub *Subscription) bool {
		return sub.PlacedTS() <= noticedTS || sub.PlacedTS() == sub.ImportTS()
	})
}

func (c *Catalog) failLost(ctx context.Context, lost keys.Range, reason string, isExposed func(*Subscription) bool) error {
	c.logger.Error("the store has lost a shard", "range", lost)
	affected := func(sub *Subscription) bool { return !sub.Lost && sub.KeysAtStake().Overlaps(lost) && isExposed(sub) }
	if err := c.Sync(ctx); err != nil {
		return err
	}
	return backend.ForEach(ctx, c.All(), func(ctx context.Context, sub *Subscription) error {
		if !affected(sub) {
			return nil
		}
		_, err := c.Modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) error {
			if !affected(current) {
				return nil
			}
			reason := reason
			if current.Rules().WithholdRows() {
				reason = strings.ReplaceAll(reason, lost.String(), row.Widen(lost).String())
			}
			head.Lost, head.Failure = true, strings.ToValidUTF8(reason, "?")+"; seek with a snapshot to go on"
			if c.Owner.VerdictOf(current) >= ownership.NeedsEpoch {
				return nil
			}
			err := c.Owner.Restamp(ctx, head, current, 0)
			head.LossStamp = head.Stamp
			return err
		})
		if err != nil {
			return fail.UnlessDeleted(err)
		}
		return c.Owner.Settle(ctx, sub.Name)
	})
}

// findRebuilt looks for the losses that no puller could notice, since the subscription was in no catalog.
func (c *Catalog) findRebuilt(ctx context.Context, all []*restoring) error {
	if c.config.Shards == nil || len(all) == 0 {
		return nil
	}
	lastID, err := c.lastShardID(ctx)
	if err != nil {
		return err
	}
	var exposed []keys.Range
	afterID := uint64(math.MaxUint64)
	for _, in := range all {
		exposed, afterID = append(exposed, in.Exposed...), min(afterID, in.Exported.Head.LastShardId)
	}
	rebuilt, err := c.config.Shards.Rebuilt(ctx, keys.NewSet(exposed...), afterID)
	if err != nil {
		return fail.Unavailable("%v", err)
	}
	return backend.ForEach(ctx, all, func(ctx context.Context, in *restoring) error {
		var lost []keys.Range
		for id, span := range rebuilt {
			if id > in.Exported.Head.LastShardId && in.Exposed.Overlaps(span) {
				lost = append(lost, span)
			}
		}
		in.NoteShards(lastID, len(lost) > 0 && c.mayHaveHad(ctx, in.Exported, in.Exposed.Intersect(keys.NewSet(lost...))))
		return nil
	})
}

// mayHaveHad is false if the definitions show that e's tables have had none of some of its keys since its position.
func (c *Catalog) mayHaveHad(ctx context.Context, e Standing, set keys.Set) bool {
	if len(e.Tables) == 0 || c.definitions() == nil || set.Overlaps(schema.Keys) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, subscription.DefinitionsPatience)
	defer cancel()
	now, err := c.pd.Store.Now(ctx)
	if err != nil {
		return true
	}
	picked, err := c.definitions().Picked(ctx, e.Tables, min(e.Progress.Slowest().TS, now), now)
	return err != nil || slices.ContainsFunc(set, picked.Overlaps)
}
