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
	name, _, _ := strings.Cut(strings.TrimPrefix(string(first.Kvs[0].Key), subscriptionsPrefix), "/")
	head, err := c.peekAtHead(ctx, name)
	if head.GetId() != 0 {
		meta.EldestName, meta.EldestId, meta.EldestSinceTs = name, head.Id, max(head.Id, head.ImportTs)
	}
	return err
}

// withoutStrangers leaves out the testimonies of upgraded catalogs of which found cannot be a backup.
func (c *Catalog) withoutStrangers(ctx context.Context, found sighting, heard testimonies) (rest testimonies, _ error) {
	for _, seen := range heard {
		if meta := seen.Meta; found.Meta.GetCatalogId() == 0 && meta.EldestId != 0 && found.heldTS > meta.EldestSinceTs {
			head, err := c.peekAtHead(ctx, meta.EldestName)
			if err != nil {
				return nil, err
			}
			if head.GetId() != meta.EldestId {
				continue
			}
		}
		rest = append(rest, seen)
	}
	return rest, nil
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
