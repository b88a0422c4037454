package catalog

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A delete leaves a tombstone under the subscription's name, for whatever is created or imported there next:
//
//   - Its first consumers must wait for those of the deleted one, which may still have rows in hand.
//   - Its epoch must be later than the deleted one's, however long the create takes.
//   - It may write to the deleted one's copy, and so owes the clears that that was owed.
//   - Its markers must not take numbers that the deleted one has used (receipt.go).

const (
	// tombstoneTTL is far longer than a create takes, or a consumer needs for the rows in its buffer.
	tombstoneTTL = 24 * time.Hour
	// A tombstone lists keys only up to maxTombstoneBytes, since a delete must work when etcd is nearly full.
	maxTombstoneBytes = 64 << 10
)

func tombstoneOf(e entry) *catalogv1.Tombstone {
	sub, uncleared := e.sub, e.owedClears().clear
	tombstone := &catalogv1.Tombstone{Id: sub.ID, SinkPlace: sub.SinkIdentity().GetPlace(), MarkerNumbers: e.markerNumbers(), Ended: sub.ended()}
	if keyBytes(uncleared) <= maxTombstoneBytes {
		tombstone.Uncleared = uncleared.Proto()
	}
	if keyBytes(sub.Ranges)+2*keyBytes(uncleared) <= maxTombstoneBytes {
		tombstone.Delivered = sub.Ranges.Union(uncleared).Proto()
	}
	return tombstone
}

// bury runs ops, which delete a subscription, and leaves its tombstone. It reports false unless unchanged holds.
func (c *Catalog) bury(ctx context.Context, name string, tombstone *catalogv1.Tombstone, unchanged clientv3.Cmp, ops []clientv3.Op) (bool, error) {
	lease, err := call(ctx, "etcd", func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return c.etcd.Grant(ctx, int64(tombstoneTTL.Seconds()))
	})
	if err != nil {
		return false, err
	}
	ops = append(ops, clientv3.OpPut(tombstoneKey(name), string(marshal(tombstone)), clientv3.WithLease(lease.ID)))
	return c.commitAndApply(ctx, update{name: name, absent: true}, conditions(unchanged), ops...)
}

// leftKey marks a name whose claim is forgotten. The marks are few, since they are hashes.
func leftKey(name string) string {
	return fmt.Sprintf("%sname-%04x", leftPrefix, uint16(crc32.ChecksumIEEE([]byte(name))))
}

// succeed authorizes a create, and makes it owe its copy what earlier subscriptions of its name have left undone.
func (c *Catalog) succeed(ctx context.Context, a *acceptance, spec Spec) error {
	left, err := c.get(ctx, leftKey(a.name))
	if err != nil {
		return err
	}
	var former keys.Set
	if err := c.withLedger(ctx, func(l *ledger) error {
		claim, err := c.authorize(a, spec.Claim)
		if claim != nil || l.rollbackTS() != 0 || len(left.Kvs) > 0 || c.meta.HasPredecessor {
			former, a.head.HasPredecessor = l.everFollowed(claim), true
		}
		return err
	}); err != nil {
		return err
	}
	deleted, err := c.readTombstone(ctx, a)
	if err != nil {
		return err
	}
	shape, owed := a.shape, edit{}
	if deleted.SinkPlace == spec.SinkPlace {
		owed.clear = keys.SetFromProto(deleted.Uncleared).Subtract(c.followedAt(a.head.SinkPlace, spec.SinkPlace, 0))
	}
	shape.editions = shape.editions.remembering(former)
	owed.reassigns = a.head.Snapshot && shape.mayHoldOtherKeys(a.head)
	a.prepare = func(now uint64) error {
		// By its edition, a consumer can tell that the name is not new.
		if owed.edition = now; len(owed.clear) > 0 || len(former) > 0 && a.head.Snapshot && a.head.Spec.Sink == "" {
			shape.editions = shape.editions.with(owed)
		}
		return nil
	}
	return c.askForPlace(ctx, a, placeOf(a.head), shape.ranges.Union(owed.clear), spec.Claim)
}

// Knows reports whether this catalog has a subscription, or remembers deleting it.
func (c *Catalog) Knows(ctx context.Context, name string, id uint64) (bool, error) {
	if sub := c.Cached(name); sub != nil && sub.ID == id {
		return true, nil
	}
	tombstone, err := c.readTombstone(ctx, &acceptance{name: name, head: new(catalogv1.Head)})
	return tombstone.Id == id, err
}

// readTombstone returns that of a new name, which is empty if there is none. It must be called before
// stage gives a its timestamp, and publish then fails if the name has another tombstone.
func (c *Catalog) readTombstone(ctx context.Context, a *acceptance) (*catalogv1.Tombstone, error) {
	tombstone := new(catalogv1.Tombstone)
	resp, err := c.getCurrent(ctx, tombstoneKey(a.name))
	if err != nil || len(resp.Kvs) == 0 {
		return tombstone, err
	}
	a.tombstone, a.head.HasPredecessor = resp.Kvs[0].ModRevision, true
	if proto.Unmarshal(resp.Kvs[0].Value, tombstone) != nil {
		tombstone.Reset()
	}
	return tombstone, nil
}
