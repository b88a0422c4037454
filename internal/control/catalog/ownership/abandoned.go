package ownership

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// releaseAbandonedHolds ends those of each catalog that is not running, and has no subscription left.
func (o *Owner) releaseAbandonedHolds(ctx context.Context) error {
	reg := o.registry
	for _, other := range slices.Collect(maps.Values(reg.dirs[catalogsDir])) {
		if !other.isLive() || other.CatalogId == o.ID() || reg.running(everyRevision, other.CatalogId) != "" || len(o.holdersIn(other)) > 0 {
			continue
		}
		holds := other.Holds
		if slices.Contains(o.meta.FormerIds, other.CatalogId) {
			holds = slices.Concat(holds, holdsOfRestores(o.meta))
		}
		if len(holds) > 0 {
			if err := o.catalog.HandToKeeper(ctx, holds); err != nil {
				return err
			}
		}
		var batch writeBatch
		batch.release(reg.now, other, reg.announced(other.CatalogId))
		if err := reg.commit(ctx, batch.when, batch.ops...); err != nil {
			return err
		}
	}
	return nil
}

// holdersIn returns names for which another catalog keeps history. This one has those of a catalog whose place it has taken.
func (o *Owner) holdersIn(catalog record) []string {
	names := o.registry.namesOf(catalog.CatalogId)
	if catalog.FirstHeld != "" && !o.speaksFor(catalog.CatalogId) && !slices.Contains(names, catalog.FirstHeld) {
		names = append(names, catalog.FirstHeld)
	}
	return names
}

// OtherHolders describes who may hold history beside this catalog. Holds cannot be read back, so
// a stopped cluster's counts until the safepoint has passed it, or for this cluster's --hold-ttl.
func (o *Owner) OtherHolders(ctx context.Context, safepoint uint64) (holders []string, _ error) {
	err := o.withRegistry(ctx, func(reg *registry) error {
		for _, other := range reg.dirs[catalogsDir] {
			if !other.isLive() || other.CatalogId == o.ID() {
				continue
			}
			holder, renewed := "a cluster that is not running", other.Stamp
			if puller := reg.running(everyRevision, other.CatalogId); puller != "" {
				holder, renewed = "the cluster of "+puller, reg.now
			} else if slices.Contains(o.meta.FormerIds, other.CatalogId) {
				holder, renewed = "this cluster as it was before etcd was restored", o.meta.RestoredTs
			}
			if names := o.holdersIn(other); len(names) > 0 && safepoint <= renewed && tso.Sub(reg.now, renewed) < o.pd.Holds.TTL() {
				if holder += ", for " + slices.Min(names); len(names) > 1 {
					holder += fmt.Sprintf(" and %d more", len(names)-1)
				}
				holders = append(holders, holder)
			}
		}
		return nil
	})
	slices.Sort(holders)
	return holders, err
}

// EndOldCluster ends the GC holds of the catalog that an export came from, and those that this one had before its restores.
func (o *Owner) EndOldCluster(ctx context.Context, export *fairfeedv1.Export) error {
	return o.withRegistry(ctx, func(reg *registry) error {
		holds := slices.Concat(export.Holds, holdsOfRestores(o.meta))
		for _, id := range append(slices.Clone(o.meta.FormerIds), export.CatalogId) {
			holds = append(holds, reg.catalog(id).GetHolds()...)
		}
		return o.catalog.HandToKeeper(ctx, holds)
	})
}

const forgetInterval = 10 * time.Minute

// ForgetReleased deletes the registry's records that were released so long ago that no position from before then is usable.
func (o *Owner) ForgetReleased(ctx context.Context, now, safepoint uint64) error {
	if tso.Sub(now, o.forgotAt.Load()) < forgetInterval {
		return nil
	}
	return o.withRegistry(ctx, func(reg *registry) error {
		var (
			batch writeBatch
			marks = map[string]clientv3.Op{}
		)
		for dir, records := range reg.dirs {
			for name, r := range records {
				if dir != catalogsDir && r.GetReleased() && tso.Add(r.ReleasedTs, o.pd.Holds.MaxAge()) < safepoint && !batch.isFull() {
					if batch.add(r, clientv3.OpDelete(Prefix+r.key)); dir == NamesDir {
						marks[leftKey(name)] = clientv3.OpPut(leftKey(name), "")
					}
				}
			}
		}
		if len(batch.ops) == 0 {
			o.forgotAt.Store(now)
			return nil
		}
		if _, err := o.etcd.Txn(ctx, nil, slices.Collect(maps.Values(marks))...); err != nil {
			return err
		}
		return reg.commit(ctx, batch.when, batch.ops...)
	})
}

// leftKey marks a name whose claim is forgotten. The marks are few, since they are hashes.
func leftKey(name string) string {
	return fmt.Sprintf("%sname-%04x", backend.LeftPrefix, uint16(crc32.ChecksumIEEE([]byte(name))))
}
