package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// claim binds a new catalog to the store, or checks an existing one, marks it as of the current format and notes
// a restore or a predecessor. It returns the catalog as it then is.
func (c *Catalog) claim(ctx context.Context, heard testimonies) (*catalogv1.Testimony, error) {
	for {
		found, err := c.sight(ctx)
		if err != nil {
			return nil, err
		}
		relevant, err := c.withoutStrangers(ctx, found, heard)
		if err != nil {
			return nil, err
		}
		next, err := c.withRestore(ctx, found, relevant)
		if err != nil {
			return nil, err
		}
		if next.CatalogId == 0 {
			if next.CatalogId, err = c.Now(ctx); err != nil {
				return nil, err
			}
			if next.Adopted = found.Meta != nil; next.Adopted {
				if err := c.noteEldest(ctx, next); err != nil {
					return nil, err
				}
			}
		}
		next.FormatVersion, next.HasPredecessor = formatVersion, next.HasPredecessor || heard.tellOfCatalogBesides(next.CatalogId)
		if proto.Equal(next, found.Meta) {
			return found.Testimony, nil
		}
		resp, err := c.commit(ctx, conditions(revisionIs(metaKey, found.metaRevision)), putOp(metaKey, next))
		if err == nil && resp.Succeeded {
			found.Meta = next
			return found.Testimony, nil
		}
		if next.RestoredTs != found.Meta.GetRestoredTs() {
			c.tryRelease(ctx, next.RestoredTs) // Each try places a hold of its own.
		}
		if err != nil {
			return nil, err
		}
	}
}

// parseMeta fails unless this puller may use the catalog.
func (c *Catalog) parseMeta(value []byte) (*catalogv1.Meta, error) {
	meta := new(catalogv1.Meta)
	switch {
	case proto.Unmarshal(value, meta) != nil:
		return nil, damaged(metaKey)
	case meta.FormatVersion > formatVersion:
		return nil, status.Errorf(codes.FailedPrecondition,
			"the catalog in etcd has format %d and this fairfeed reads format %d: upgrade this puller", meta.FormatVersion, formatVersion)
	case meta.ClusterId != c.store.ClusterID():
		return nil, status.Errorf(codes.FailedPrecondition,
			"the catalog in etcd belongs to cluster id %d, but this store has cluster id %d; check --pd and --etcd",
			meta.ClusterId, c.store.ClusterID())
	}
	return meta, nil
}

// recheckMeta ends Run if the catalog is no longer one that this puller may use. Its callers should try another.
func (c *Catalog) recheckMeta(value []byte) error {
	meta, err := c.parseMeta(value)
	if err == nil && (meta.RestoredTs != c.meta.RestoredTs || meta.CatalogId != c.meta.CatalogId) {
		err = status.Error(codes.FailedPrecondition, "etcd was restored from a backup, or replaced: restart the pullers")
	}
	if err == nil {
		return nil
	}
	c.unreadable(err)
	return status.Errorf(codes.Unavailable, "this puller is stopping: %s", status.Convert(err).Message())
}

// getCurrent is a get for records that are to be decoded or acted on. It reads the catalog's format with them, since a
// puller that was paused may not have heard of an upgrade. It also notices an etcd that has lost its history.
func (c *Catalog) getCurrent(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	seen := c.Revision()
	resp, err := c.commit(ctx, nil, clientv3.OpGet(key, opts...), clientv3.OpGet(metaKey))
	if err != nil {
		return nil, err
	}
	if resp.Header.Revision < seen {
		return nil, status.Errorf(codes.FailedPrecondition,
			"etcd went back from revision %d to %d: if it was wiped or restored, restart the pullers", seen, resp.Header.Revision)
	}
	for _, meta := range resp.Responses[1].GetResponseRange().Kvs {
		if err := c.recheckMeta(meta.Value); err != nil {
			return nil, err
		}
	}
	records := (*clientv3.GetResponse)(resp.Responses[0].GetResponseRange())
	records.Header = resp.Header
	return records, nil
}
