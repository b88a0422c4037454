package catalog

import (
	"cmp"
	"context"
	"fmt"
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
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// An unsafe recovery puts an empty shard, at version 1 and with a new id, in the place of a lost one. So each subscription
// stores the last id as of when its copy began, and such a shard with a later id is its loss, whenever that is found.
const (
	// lastOldShardKey stands in for the id of the subscriptions that an earlier release has stored. No other's is lower.
	lastOldShardKey = "/fairfeed/shards/last-old"
	// splitsPrefix has pages of the keys that earlier releases have seen past version 1.
	splitsPrefix = "/fairfeed/splits"
)

// Shards is tikv.Store.
type Shards interface {
	LastShardID(context.Context) (uint64, error)
	Rebuilt(ctx context.Context, set keys.Set, afterID uint64) (map[uint64]keys.Range, error)
	EachShard(ctx context.Context, set keys.Set, visit func(id, version uint64, span keys.Range)) error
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
		if id, err = c.chooseLastOldShard(ctx); err == nil {
			err = c.shareOldLosses(ctx)
		}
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

// LossReason is the failure of the subscriptions that had those keys.
func LossReason(lost keys.Range) string {
	return fmt.Sprintf("the store has rebuilt the keys in %s, as after an unsafe recovery, so committed changes may be lost", lost)
}

// FailRebuilt is FailLost for a shard at version 1. It judges each shard once, since a subscription may later come to its keys.
func (c *Catalog) FailRebuilt(ctx context.Context, lost keys.Range, shardID uint64, reason string) error {
	if judged, err := c.etcd.Get(ctx, lossKey(shardID)); err != nil || len(judged.Kvs) > 0 {
		return err
	}
	now, err := c.Now(ctx)
	if err != nil {
		return err
	}
	if err := c.failLost(ctx, lost, reason, func(sub *Subscription) bool {
		e := c.Lookup(sub.Name)
		return sub.Head.LastShardId < shardID && (e.Subscription == nil || c.mayHaveHad(ctx, e, keys.Set{lost}))
	}); err != nil {
		return err
	}
	return c.recordLoss(ctx, shardID, lost, now)
}

// FailLost fails the subscriptions that follow keys whose data the store has lost, and ends their
// streams with reason. Only a seek clears that. It spares those created or sought after noticedTS, so it may be repeated.
func (c *Catalog) FailLost(ctx context.Context, lost keys.Range, noticedTS uint64, reason string) error {
	id, err := c.lastShardID(ctx)
	if err == nil {
		err = c.failLost(ctx, lost, reason, func(sub *Subscription) bool {
			return sub.PlacedTS() <= noticedTS || sub.PlacedTS() == sub.ImportTS()
		})
	}
	if err != nil || id == 0 {
		return err
	}
	return c.recordLoss(ctx, id, lost, noticedTS)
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

// mayHaveHad is false if the definitions show that e's tables have had none of some of its keys since its position.
func (c *Catalog) mayHaveHad(ctx context.Context, e Standing, set keys.Set) bool {
	return len(e.Tables) == 0 || set.Overlaps(schema.Keys) || slices.ContainsFunc(set, c.pickedSince(ctx, e.Tables, e.Progress.Slowest().TS, set).Overlaps)
}
