package catalog

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A delete leaves a tombstone under the subscription's name, for whatever is created or imported there next:
//
//   - Its first consumers must wait for those of the deleted one, which may still have rows in hand.
//   - Its epoch must be later than the deleted one's, however long the create takes.
//   - It may write to the deleted one's copy, and so owes what that was owed.
//   - If it comes from an export that is older than the deleted one, its copy needs its rows again (outdated.go).
//   - Its markers must not take numbers that the deleted one has used (receipt.go).
//
// A copy outlasts the tombstone, and a sink's may pass to another name. So names and places are also marked
// for good. The marks are few, since they are hashes: two that collide cost a needless clear.

const (
	// tombstoneTTL is far longer than a create takes, or a consumer needs for the rows in its buffer.
	tombstoneTTL = 24 * time.Hour
	// A tombstone lists keys only up to maxTombstoneBytes, since a delete must work when etcd is nearly full.
	maxTombstoneBytes = 64 << 10
)

func (c *Catalog) tombstoneOf(e entry) *catalogv1.Tombstone {
	sub, uncleared := e.sub, e.owedClears().clear
	tombstone := &catalogv1.Tombstone{
		Id: sub.ID, Generation: sub.Generation, Edition: sub.Edition, HadSnapshot: sub.WantsRows(), Lost: sub.Lost,
		EverFollowed: covering(sub.Ranges.Union(sub.shape.editions.everCleared())).Proto(), SinkPlace: sub.SinkIdentity().GetPlace(),
		RestoredTs: c.meta.RestoredTs, Epoch: sub.Epoch, MarkerNumbers: e.markerNumbers(),
		AckedTs: e.progress.Slowest().TS, OpenedEpoch: sub.openedEpoch(), Ended: sub.ended(),
	}
	listed := 0
	for part, acked := range e.progress {
		owed := sub.Parts[part].Territory.Bounds().Outline(acked.Owed)
		tombstone.PartsAckedTs = append(tombstone.PartsAckedTs, acked.TS)
		tombstone.PartsOwed, listed = append(tombstone.PartsOwed, &fairfeedv1.Keys{Ranges: owed.Proto()}), listed+keyBytes(owed)
	}
	if listed > maxTombstoneBytes {
		tombstone.PartsOwed = nil
		doubt(tombstone)
	}
	if c.isUnmended(sub) {
		tombstone.EverFollowed = nil
	}
	if keyBytes(uncleared) <= maxTombstoneBytes {
		tombstone.Uncleared = uncleared.Proto()
	}
	if keyBytes(sub.Ranges)+2*keyBytes(uncleared) <= maxTombstoneBytes {
		tombstone.Delivered = sub.Ranges.Union(uncleared).Proto()
	}
	return tombstone
}

func (c *Catalog) tombstoneOp(ctx context.Context, name string, tombstone *catalogv1.Tombstone) (clientv3.Op, error) {
	lease, err := call(ctx, "etcd", func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return c.etcd.Grant(ctx, int64(tombstoneTTL.Seconds()))
	})
	if err != nil {
		return clientv3.Op{}, err
	}
	return clientv3.OpPut(tombstoneKey(name), string(marshal(tombstone)), clientv3.WithLease(lease.ID)), nil
}

func leftKey(kind, name string) string {
	return fmt.Sprintf("%s%s-%04x", leftPrefix, kind, uint16(crc32.ChecksumIEEE([]byte(name))))
}

// leftCopyOps marks s's name, and its sink's place.
func (s *Subscription) leftCopyOps(now uint64) []clientv3.Op {
	return append(s.leftPlaceOps(now), clientv3.OpPut(leftKey("name", s.Name), ""))
}

// leftPlaceOps stores the time, which is after the epoch of every sink that has left the place.
func (s *Subscription) leftPlaceOps(now uint64) []clientv3.Op {
	if place := s.SinkIdentity().GetPlace(); place != "" {
		return []clientv3.Op{clientv3.OpPut(leftKey("place", place), sortable(now))}
	}
	return nil
}

// everFollowed covers the keys of which a deleted subscription's copy may have rows.
func everFollowed(deleted *catalogv1.Tombstone) keys.Set {
	if len(deleted.EverFollowed) == 0 {
		return keys.Set{keys.Everything}
	}
	return keys.SetFromProto(deleted.EverFollowed)
}

// readPredecessor is readTombstone for a create whose sink, if any, is at place. It returns nil if no other subscription has filled the copy.
func (c *Catalog) readPredecessor(ctx context.Context, a *acceptance, place string) (*catalogv1.Tombstone, error) {
	deleted, err := c.readTombstone(ctx, a)
	if err != nil {
		return nil, err
	}
	if deleted.Id != 0 && deleted.SinkPlace == place {
		elsewhere, err := c.readServedElsewhere(ctx)
		if place != "" || elsewhere[copyOf(a.name, a.head)] > deleted.Id { // Others may have left rows there too.
			deleted.EverFollowed = nil
		}
		return deleted, err
	}
	used, err := c.isMarked(ctx, leftKey("name", a.name))
	if err == nil && !used {
		used, err = c.mayHoldLeftRows(ctx, place)
	}
	if err != nil || !used && deleted.Id == 0 {
		return nil, err
	}
	return new(catalogv1.Tombstone), nil
}

// mayHoldLeftRows reports whether a sink has ever left place. Keys are then cleared before their rows go there, whatever brings them.
func (c *Catalog) mayHoldLeftRows(ctx context.Context, place string) (bool, error) {
	if place == "" {
		return false, nil
	}
	if removed, err := c.wasRemovedFrom(ctx, place, 0); removed || err != nil {
		return removed, err
	}
	return c.isMarked(ctx, leftKey("place", place))
}

// wasLeftAfter reports whether a sink that has left place may have had a later epoch than that.
func (c *Catalog) wasLeftAfter(ctx context.Context, place string, epoch uint64) (bool, error) {
	if removed, err := c.wasRemovedFrom(ctx, place, epoch); removed || err != nil {
		return removed, err
	}
	mark, err := c.get(ctx, leftKey("place", place))
	return err == nil && len(mark.Kvs) > 0 && string(mark.Kvs[0].Value) > sortable(epoch), err
}

// wasRemovedFrom must be asked before the mark, which such a sink leaves only when its subscription forgets the place.
func (c *Catalog) wasRemovedFrom(ctx context.Context, place string, afterEpoch uint64) (bool, error) {
	if err := c.Confirm(ctx); err != nil {
		return false, err
	}
	return slices.ContainsFunc(c.All(), func(sub *Subscription) bool {
		return sub.head.Spec.Sink == "" && sub.SinkIdentity().GetPlace() == place && sub.Epoch > afterEpoch
	}), nil
}

// isMarked also holds if the mark may have been lost with etcd.
func (c *Catalog) isMarked(ctx context.Context, mark string) (bool, error) {
	found, err := c.sight(ctx)
	if err != nil || found.Meta.GetHasPredecessor() || found.Meta.GetRestoredTs() != 0 {
		return true, err
	}
	resp, err := c.get(ctx, mark)
	return err == nil && len(resp.Kvs) > 0, err
}

// inherit makes a new subscription owe its copy what predecessor, unless that is nil, has left undone. Its snapshot then begins with a clear.
func (a *acceptance) inherit(predecessor *catalogv1.Tombstone, now uint64) {
	if predecessor == nil {
		return
	}
	shape := a.shape
	shape.editions = shape.editions.remembering(everFollowed(predecessor))
	owed := edit{edition: now, clear: keys.SetFromProto(predecessor.Uncleared), reassigns: a.head.Snapshot && shape.mayHoldOtherKeys(a.head)}
	if len(owed.clear) > 0 || a.head.Snapshot && a.head.Spec.Sink == "" { // By its edition, a consumer can tell that the name is not new.
		shape.editions = shape.editions.with(owed)
	}
}

// doubt makes a tombstone match no export. It still says what is owed.
func doubt(tombstone *catalogv1.Tombstone) { tombstone.Generation = 0 }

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
		return unknownPredecessor(), nil
	}
	if tombstone.RestoredTs != c.meta.RestoredTs { // It is from a backup, after which the name may have been in use again.
		tombstone.EverFollowed = nil
		doubt(tombstone)
	}
	return tombstone, nil
}
