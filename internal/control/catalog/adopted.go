package catalog

import (
	"bytes"
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// An earlier release's catalog has no id. It may be a backup of one that has since been upgraded, or another cluster's.
// A backup has the subscription that the upgraded one had had for longest, unless it is older than that.

func (c *Catalog) noteEldest(ctx context.Context, meta *catalogv1.Meta) error {
	first, err := c.get(ctx, subscriptionsPrefix, append(clientv3.WithFirstCreate(), clientv3.WithKeysOnly())...)
	if err != nil || len(first.Kvs) == 0 {
		return err
	}
	name := nameIn(first.Kvs[0].Key)
	head, err := c.peekAtHead(ctx, name)
	if head.GetId() != 0 {
		meta.EldestName, meta.EldestId, meta.EldestSinceTs = name, head.Id, arrivalOf(head)
	}
	return err
}

// arrivalOf returns when a subscription came into its catalog. An import into another keeps its id, but not this.
func arrivalOf(head *catalogv1.Head) uint64 { return max(head.Id, head.ImportTs) }

// withoutStrangers leaves out the testimonies of upgraded catalogs of which found cannot be a backup.
func (c *Catalog) withoutStrangers(ctx context.Context, found sighting, heard testimonies) (rest testimonies, _ error) {
	if found.Meta.GetCatalogId() != 0 {
		return heard, nil
	}
	writtenTS, err := c.lastWriteTS(ctx)
	if err != nil {
		return nil, err
	}
	for _, seen := range heard {
		if meta := seen.Meta; meta.EldestId != 0 && max(found.heldTS, writtenTS) > meta.EldestSinceTs {
			head, err := c.peekAtHead(ctx, meta.EldestName)
			if err != nil {
				return nil, err
			}
			if head.GetId() != meta.EldestId || arrivalOf(head) != meta.EldestSinceTs {
				continue
			}
		}
		rest = append(rest, seen)
	}
	return rest, nil
}

// lastWriteTS returns the latest time among the subscription that was last written and its positions, or 0.
func (c *Catalog) lastWriteTS(ctx context.Context) (ts uint64, _ error) {
	last, err := c.get(ctx, subscriptionsPrefix, append(clientv3.WithLastRev(), clientv3.WithKeysOnly())...)
	if err != nil || len(last.Kvs) == 0 {
		return 0, err
	}
	name := nameIn(last.Kvs[0].Key)
	parts, err := c.get(ctx, partsPrefix(name), clientv3.WithPrefix())
	if err != nil {
		return 0, err
	}
	for _, kv := range parts.Kvs {
		if progress := new(catalogv1.Progress); proto.Unmarshal(kv.Value, progress) == nil {
			ts = max(ts, progress.AdvanceTs)
		}
	}
	head, err := c.peekAtHead(ctx, name)
	return max(ts, head.GetAcceptTs()), err
}

func nameIn(key []byte) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(string(key), subscriptionsPrefix), "/")
	return name
}

// peekAtHead works before the catalog is open. It returns nil for a head that is missing or damaged.
func (c *Catalog) peekAtHead(ctx context.Context, name string) (head *catalogv1.Head, _ error) {
	resp, err := c.get(ctx, headKey(name))
	if err != nil {
		return nil, err
	}
	for _, kv := range resp.Kvs {
		if read := new(catalogv1.Head); proto.Unmarshal(bytes.TrimPrefix(kv.Value, []byte(format2Mark)), read) == nil {
			head = read
		}
	}
	return head, nil
}
