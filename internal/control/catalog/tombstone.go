package catalog

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
)

// A delete leaves a tombstone under the subscription's name, for whatever is created or imported there next:
//
//   - Its first consumers must wait for those of the deleted one, which may still have rows in hand.
//   - Its epoch must be later than the deleted one's, however long the create takes.
//   - It may write to the deleted one's copy, and so owes the clears that that was owed.
//   - Its markers must not take numbers that the deleted one has used.

// tombstoneTTL is far longer than a create takes, or a consumer needs for the rows in its buffer.
const tombstoneTTL = 24 * time.Hour

// bury runs ops, which delete a subscription, and leaves its tombstone, if unchanged holds.
func (c *Catalog) bury(ctx context.Context, name string, tombstone *catalogv1.Tombstone, unchanged clientv3.Cmp, ops []clientv3.Op) error {
	lease, err := c.etcd.Grant(ctx, tombstoneTTL)
	if err != nil {
		return err
	}
	ops = append(ops, clientv3.OpPut(backend.TombstoneKey(name), string(convert.Bytes(tombstone)), clientv3.WithLease(lease)))
	return c.commitAndApply(ctx, update{name: name, absent: true}, backend.Conditions(unchanged), ops...)
}

// Knows reports whether this catalog has a subscription, or remembers deleting it.
func (c *Catalog) Knows(ctx context.Context, name string, id uint64) (bool, error) {
	if sub := c.Cached(name); sub != nil && sub.ID == id {
		return true, nil
	}
	tombstone, _, err := c.readTombstone(ctx, name)
	return tombstone.Id == id, err
}

// readTombstone returns that of a new name and its revision, or an empty one and 0. It must
// come before a command is given its timestamp, which then conflicts if the name has another tombstone.
func (c *Catalog) readTombstone(ctx context.Context, name string) (_ *catalogv1.Tombstone, revision int64, _ error) {
	tombstone := new(catalogv1.Tombstone)
	resp, err := c.getCurrent(ctx, backend.TombstoneKey(name))
	if err != nil || len(resp.Kvs) == 0 {
		return tombstone, 0, err
	}
	if proto.Unmarshal(resp.Kvs[0].Value, tombstone) != nil {
		tombstone.Reset()
	}
	return tombstone, resp.Kvs[0].ModRevision, nil
}
