package catalog

import (
	"cmp"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// sighting is the catalog as of one revision of etcd. Its meta is nil if there is no catalog.
type sighting struct {
	meta *catalogv1.Meta
	hold *catalogv1.Hold
	beat string

	metaRevision, headRevision, holdRevision, beatRevision int64
}

func (c *Catalog) sight(ctx context.Context) (sighting, error) {
	resp, err := c.etcd.Txn(ctx, nil, clientv3.OpGet(metaKey), clientv3.OpGet(latestHeadKey), clientv3.OpGet(holdKey), clientv3.OpGet(beatKey))
	if err != nil {
		return sighting{}, err
	}
	meta, hold, beat := firstKV(resp, 0), firstKV(resp, 2), firstKV(resp, 3)
	found := sighting{nil, decodeHold(hold.Value), string(beat.Value), meta.ModRevision, firstKV(resp, 1).ModRevision, hold.ModRevision, beat.ModRevision}
	if meta.ModRevision != 0 {
		if found.meta, err = c.parseMeta(meta.Value); c.meta != nil {
			err = c.recheckMeta(meta.Value)
		}
	}
	return found, err
}

// isBehind needs a mirror that was read before the catalog.
func (found sighting) isBehind(l *ledger) bool {
	beat := l.catalog(found.meta.GetCatalogId()).GetStamp()
	return beat != 0 && found.beat < sortable(beat)
}

func (c *Catalog) sightUnrestored(ctx context.Context) (sighting, error) {
	found, err := c.sight(ctx)
	switch {
	case err != nil:
	case found.meta == nil:
		err = unavailable(emptiedMessage)
	case found.isBehind(c.ledger) || c.ledger.pulse.heads > found.headRevision:
		err = c.stopForRestore()
	}
	return found, err
}

// ErrReopen ends Run in a process that has just started, and learns from its roll call that etcd was restored. It should open the catalog again.
var ErrReopen = refused("a roll call has shown that " + restoredMessage)

// errRestored asks nobody to restart a process that was only waiting for a peer to tell.
func (c *Catalog) errRestored() error {
	if roll := c.roll.Load(); roll.isOpen && roll.wasAway {
		return ErrReopen
	}
	return refused(restoredMessage)
}

// stopForRestore ends Run. The cache is ahead of etcd, so none of its conditional writes could succeed again.
func (c *Catalog) stopForRestore() error {
	c.unreadable(c.errRestored())
	return unavailable(restoredMessage)
}

// bind makes a catalog for the store, or checks the one that there is. One that was restored becomes another, with an id of its own.
func (c *Catalog) bind(ctx context.Context, notes earlierNotes) error {
	if own := c.ledger.get(pullersDir + c.config.Self); own.isLive() && !c.ledger.hasLapsed(own) {
		c.formerCatalog = own.CatalogId
	}
	found, err := c.sight(ctx)
	if err == nil && found.beat == "" {
		notes, err = c.readEarlierNotes(ctx, notes)
	}
	for err == nil && c.meta == nil {
		if found, err = c.sight(ctx); err == nil {
			c.meta, err = c.renewMeta(ctx, found, found.isBehind(c.ledger) || found.beat == "" && notes.areAheadOf(found))
		}
	}
	if err == nil && found.beat == "" {
		err = c.adoptNotes(ctx, notes)
	}
	return err
}

// renewMeta returns nil if another puller was first.
func (c *Catalog) renewMeta(ctx context.Context, found sighting, isRestored bool) (_ *catalogv1.Meta, err error) {
	next := proto.CloneOf(cmp.Or(found.meta, &catalogv1.Meta{ClusterId: c.pd.Store.ClusterID()}))
	next.FormatVersion, next.CatalogId = max(next.FormatVersion, releasedFormat), cmp.Or(next.CatalogId, c.ledger.now)
	if next.FormatVersion < formatVersion && c.checkUpgraded(ctx) == nil {
		next.FormatVersion = formatVersion
	}
	var ops []clientv3.Op
	if isRestored {
		c.logger.Warn("etcd was restored from a backup; the subscriptions that have changed since are held")
		next.FormerIds, next.HoldsBeforeRestore = append(next.FormerIds, next.CatalogId), append(termsOf(found.hold), holdsOfRestores(next)...)
		if next.RestoredTs, err = c.holdAllHistory(ctx); err != nil {
			return nil, err
		}
		next.CatalogId = next.RestoredTs
		ops = append(ops, putOp(holdKey, &catalogv1.Hold{Sole: found.hold.Sole})) // The backup's hold may be the original's still.
	} else if proto.Equal(next, found.meta) {
		return next, nil
	}
	resp, err := c.etcd.Txn(ctx, conditions(revisionIs(metaKey, found.metaRevision)), append(ops, putOp(metaKey, next))...)
	if err == nil && resp.Succeeded {
		return next, nil
	}
	if err == nil && isRestored {
		c.pd.TryRelease(ctx, next.RestoredTs) // Each try places a hold of its own.
	}
	return nil, err
}

// parseMeta fails unless this puller may use the catalog.
func (c *Catalog) parseMeta(value []byte) (*catalogv1.Meta, error) {
	meta := new(catalogv1.Meta)
	switch {
	case proto.Unmarshal(value, meta) != nil:
		return nil, damaged(metaKey)
	case meta.FormatVersion > formatVersion:
		return nil, refused("the catalog in etcd has format %d and this fairfeed reads format %d: upgrade this puller", meta.FormatVersion, formatVersion)
	case meta.ClusterId != c.pd.Store.ClusterID():
		return nil, refused("the catalog in etcd belongs to cluster id %d, but this store has cluster id %d; check --pd and --etcd",
			meta.ClusterId, c.pd.Store.ClusterID())
	}
	return meta, nil
}

// recheckMeta ends Run if the catalog is no longer one that this puller may use. Its callers should try another.
func (c *Catalog) recheckMeta(value []byte) error {
	meta, err := c.parseMeta(value)
	if err == nil && (meta.RestoredTs != c.meta.RestoredTs || meta.CatalogId != c.meta.CatalogId) {
		err = c.errRestored()
	}
	if err == nil {
		return nil
	}
	c.unreadable(err)
	return unavailable("this puller is stopping: %s", status.Convert(err).Message())
}

// getCurrent is a get for records that are to be decoded or acted on. It reads the catalog's format with them, since a
// puller that was paused may not have heard of an upgrade. It also notices an etcd that has lost its history.
func (c *Catalog) getCurrent(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	seen := c.Revision()
	resp, err := c.etcd.Txn(ctx, nil, clientv3.OpGet(key, opts...), clientv3.OpGet(metaKey))
	if err != nil {
		return nil, err
	}
	meta := firstKV(resp, 1)
	switch {
	case resp.Header.Revision < seen && meta.ModRevision != 0:
		return nil, c.stopForRestore()
	case resp.Header.Revision < seen:
		return nil, refused("etcd went back from revision %d to %d: if it was wiped or restored, restart the pullers", seen, resp.Header.Revision)
	case meta.ModRevision == 0: // Run goes on, since a restart would make an empty catalog, and so end the alert.
		return nil, unavailable(emptiedMessage)
	}
	if err := c.recheckMeta(meta.Value); err != nil {
		return nil, err
	}
	records := (*clientv3.GetResponse)(resp.Responses[0].GetResponseRange())
	records.Header = resp.Header
	return records, nil
}
