package catalog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A loss is judged once, against the subscriptions that there are, and then recorded. So whatever brings a subscription
// to other keys or another time has their losses judged first: a change, an import, and a create or a seek in the past.

// lossesPrefix is followed by a shard's id.
const lossesPrefix = "/fairfeed/shards/rebuilt/"

// storeLossesPrefix is in PD's etcd, which every catalog of the store shares. It has the same records, but none counts as judged.
const storeLossesPrefix = "/claimed-by-fairfeed-losses/"

func lossKey(shardID uint64) string { return fmt.Sprint(lossesPrefix, shardID) }

type loss struct {
	keys      keys.Range
	noticedTS uint64
}

func (c *Catalog) recordLoss(ctx context.Context, shardID uint64, lost keys.Range, noticedTS uint64) error {
	record := &catalogv1.Loss{Keys: keys.Set{lost}.Proto()[0], NoticedTs: noticedTS}
	if err := c.shareLoss(ctx, shardID, record); err != nil {
		return err
	}
	_, err := c.etcd.Commit(ctx, nil, backend.PutOp(lossKey(shardID), record))
	return err
}

func (c *Catalog) shareLoss(ctx context.Context, shardID uint64, record *catalogv1.Loss) error {
	key := fmt.Sprintf("%s%d/%x", storeLossesPrefix, shardID, sha256.Sum256(convert.Bytes(record.Keys)))
	_, err := c.ledger.Txn(ctx, backend.Conditions(backend.RevisionIs(key, 0)), backend.PutOp(key, record))
	return err
}

// shareOldLosses records those from before this catalog kept a record, as under release 5f0f7990. Each has left a shard at version 1.
// So are a store's first shards, but their ids are the lowest and rise with their keys. A failed subscription is a sign too.
func (c *Catalog) shareOldLosses(ctx context.Context) error {
	var rising []uint64
	unsplit, lateID := map[uint64]keys.Range{}, uint64(math.MaxUint64)
	if err := c.config.Shards.EachShard(ctx, keys.Set{keys.Everything}, func(id, version uint64, span keys.Range) {
		if version <= 1 {
			unsplit[id] = span
		}
		lower, _ := slices.BinarySearch(rising, id+1)
		if lower < len(rising) {
			lateID = min(lateID, rising[lower])
		}
		rising = append(rising[:lower], id)
	}); err != nil {
		return err
	}
	var atStake []keys.Range
	for _, sub := range c.All() {
		if sub.Lost {
			atStake = append(atStake, sub.KeysAtStake()...)
		}
	}
	failed := keys.NewSet(atStake...)
	now, err := c.Now(ctx)
	for id, span := range unsplit {
		if err == nil && (id >= lateID || failed.Overlaps(span)) {
			err = c.shareLoss(ctx, id, &catalogv1.Loss{Keys: keys.Set{span}.Proto()[0], NoticedTs: now})
		}
	}
	return err
}

// readLosses returns them by id. It leaves out a damaged record, or no export could be taken.
func (c *Catalog) readLosses(ctx context.Context) (map[uint64]loss, error) {
	losses := map[uint64]loss{}
	_, err := backend.ReadAll(ctx, c.etcd.Get, lossesPrefix, func(kv *mvccpb.KeyValue) error {
		id, err := strconv.ParseUint(strings.TrimPrefix(string(kv.Key), lossesPrefix), 10, 64)
		if stored := new(catalogv1.Loss); err == nil && proto.Unmarshal(kv.Value, stored) == nil && stored.Keys != nil {
			losses[id] = loss{keys.FromProto(stored.Keys), stored.NoticedTs}
		}
		return nil
	})
	return losses, err
}

// judgeLosses is for keys that no puller may be following. A dry run only returns when it would have noticed one, or 0.
func (c *Catalog) judgeLosses(ctx context.Context, set keys.Set) (noticedTS uint64, _ error) {
	if len(set) == 0 {
		return 0, nil
	}
	lastOld, err := c.LastOldShard(ctx)
	var rebuilt map[uint64]keys.Range
	if err == nil {
		rebuilt, err = c.config.Shards.Rebuilt(ctx, set, lastOld)
	}
	if err != nil {
		return 0, fail.Unavailable("%s", status.Convert(err).Message())
	}
	for id, lost := range rebuilt {
		if !IsDryRun(ctx) {
			err = c.FailRebuilt(unconditional(ctx), lost, id, LossReason(lost))
		} else if judged, err := c.etcd.Get(ctx, lossKey(id)); err == nil && len(judged.Kvs) == 0 {
			return c.Now(ctx)
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// judgeAdded spares sub the earlier losses of the keys that a change adds.
func (c *Catalog) judgeAdded(ctx context.Context, e Standing, change Change) error {
	if c.config.Shards == nil || IsDryRun(ctx) {
		return nil
	}
	added := change.Add.Subtract(e.Ranges)
	if len(e.Tables) > 0 && (len(change.AddTables) > 0 || change.Tables != nil) {
		from := e.Progress.Slowest().TS
		added = c.pickedSince(ctx, change.RulesFor(e.Subscription).Tables, from, nil).Subtract(c.pickedSince(ctx, e.Tables, from, nil))
	}
	_, err := c.judgeLosses(ctx, added)
	return err
}

// checkNoLossSince refuses a start whose history, or whose snapshot, a later loss has spoilt.
func (c *Catalog) checkNoLossSince(ctx context.Context, d *command.Draft) error {
	if c.config.Shards == nil || !d.GoesToNamedTime {
		return nil
	}
	followed, start := d.Shape.Ranges, d.Head.StartTs
	if rules := d.Head.Spec.Tables; len(rules) > 0 {
		followed = c.pickedSince(ctx, rules, start, followed).Union(keys.Set{schema.Keys})
	}
	noticedTS, err := c.judgeLosses(ctx, followed)
	if err != nil {
		return err
	}
	latest, err := c.latestLoss(ctx, followed)
	if latest = max(latest, noticedTS); err != nil || latest <= start {
		return err
	}
	return status.Errorf(codes.OutOfRange, "the history from %s is gone: at %s the store was found to have lost some of these keys, as in an unsafe recovery",
		fail.DescribeTS(start), fail.DescribeTS(latest))
}

// latestLoss returns when any catalog last noticed a loss of some keys, or 0. Either etcd may have gone back, so it reads both.
func (c *Catalog) latestLoss(ctx context.Context, set keys.Set) (latest uint64, _ error) {
	visit := func(kv *mvccpb.KeyValue) error {
		if stored := new(catalogv1.Loss); proto.Unmarshal(kv.Value, stored) == nil && stored.Keys != nil && set.Overlaps(keys.FromProto(stored.Keys)) {
			latest = max(latest, stored.NoticedTs)
		}
		return nil
	}
	_, err := backend.ReadAll(ctx, c.etcd.Get, lossesPrefix, visit)
	if err == nil {
		_, err = backend.ReadAll(ctx, c.ledger.Get, storeLossesPrefix, visit)
	}
	return latest, err
}

// pickedSince returns the keys that the tables of some rules have had since ts, or fallback if the definitions cannot tell.
func (c *Catalog) pickedSince(ctx context.Context, rules []string, ts uint64, fallback keys.Set) keys.Set {
	ctx, cancel := context.WithTimeout(ctx, subscription.DefinitionsPatience)
	defer cancel()
	now, err := c.pd.Store.Now(ctx)
	if err != nil || c.definitions() == nil {
		return fallback
	}
	picked, err := c.definitions().Picked(ctx, rules, min(ts, now), now)
	if err != nil {
		return fallback
	}
	return picked
}

// harmlessTo returns the ids of the losses that an import could take for sub's. They must have been read before sub.
func harmlessTo(sub *Subscription, losses map[uint64]loss) (ids []uint64) {
	for _, id := range slices.Sorted(maps.Keys(losses)) {
		if id > sub.Head.LastShardId && sub.KeysAtStake().Overlaps(losses[id].keys) {
			ids = append(ids, id)
		}
	}
	return ids
}

// findRebuilt looks for the losses since each export. They failed nothing, if the subscription was in no catalog.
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
	recorded, err := c.readLosses(ctx) // Their shards may have been split or merged since.
	if err != nil {
		return err
	}
	return backend.ForEach(ctx, all, func(ctx context.Context, in *restoring) error {
		var lost []keys.Range
		for id, span := range rebuilt {
			if in.IsNews(id) {
				lost = append(lost, in.Exposed.Clip(span)...)
			}
		}
		for id, l := range recorded {
			if in.IsNews(id) {
				lost = append(lost, in.Exported.KeysAtStake().Clip(l.keys)...)
			}
		}
		in.NoteShards(lastID, len(lost) > 0 && c.mayHaveHad(ctx, in.Exported, keys.NewSet(lost...)))
		return nil
	})
}
