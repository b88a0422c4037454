package ownership

import (
	"cmp"
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Release 9638e84 had no registry. It left notes in PD's etcd and in the data directories, which a catalog reads until its first heartbeat.

const earlierNotesPrefix = "/seen-by-fairfeed/"

// earlierNotes must be read before the records that they are compared with.
type earlierNotes []*catalogv1.Testimony

func (o *Owner) readEarlierNotes(ctx context.Context, notes earlierNotes) (earlierNotes, error) {
	resp, err := o.registry.etcd.Txn(ctx, nil, clientv3.OpGet(earlierNotesPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	for _, kv := range resp.Responses[0].GetResponseRange().Kvs {
		if seen := new(catalogv1.Testimony); proto.Unmarshal(kv.Value, seen) == nil {
			notes = append(notes, seen)
		}
	}
	return notes, nil
}

// areAheadOf reports whether the catalog was once seen in a later state than it has.
func (notes earlierNotes) areAheadOf(found sighting) bool {
	return slices.ContainsFunc(notes, func(seen *catalogv1.Testimony) bool {
		// An operator may have deleted the record of the hold. Revisions from either side of a restore cannot be compared.
		later := seen.HeadRevision > found.headRevision || seen.HoldRevision > found.holdRevision && found.holdRevision != 0
		return seen.Meta != nil && seen.Meta.CatalogId == found.meta.GetCatalogId() &&
			(seen.Meta.RestoredTs > found.meta.RestoredTs || seen.Meta.RestoredTs == found.meta.RestoredTs && later)
	})
}

// adoptNotes gives the registry the file sinks' ceilings, and keeps for the first heartbeat which copies other catalogs have served.
func (o *Owner) adoptNotes(ctx context.Context, notes earlierNotes) error {
	ceilings := map[string]*catalogv1.Claim{}
	o.servedElsewhere = map[uint64]uint64{}
	for _, seen := range notes {
		for _, ceiling := range seen.Ceilings.GetChains() {
			key := markersKey(ceiling.Chain)
			ceilings[key] = &catalogv1.Claim{Stamp: max(ceiling.Number, ceilings[key].GetStamp(), 1)}
		}
		if note := seen.Served; note.GetClusterId() == o.pd.Store.ClusterID() && note.CatalogId != o.ID() && !slices.Contains(o.meta.FormerIds, note.CatalogId) {
			for id, used := range note.Epochs {
				o.servedElsewhere[id] = max(o.servedElsewhere[id], used)
			}
		}
	}
	return o.registry.merge(ctx, ceilings)
}

// wasServedElsewhere reports whether sub's copy went on in another catalog. Consumers that have read on here since are others.
func (o *Owner) wasServedElsewhere(sub *subscription.Subscription) bool {
	name, uri := sub.Name, sub.Head.Spec.Sink
	if uri != "" {
		name += "\x00" + cmp.Or(sub.SinkIdentity().GetPlace(), uri)
	}
	used := o.servedElsewhere[HashOf(name)]
	readOn := uri == "" && slices.ContainsFunc(o.catalog.Progress(sub), func(p subscription.PartProgress) bool { return p.TS > max(used, sub.Epoch) })
	return used > max(sub.ID, sub.ImportTS()) && !readOn
}

// outbidEarlier returns a sink that has some of sub's keys at its place, which that release allowed. The rows of the later epoch have won there.
func (o *Owner) outbidEarlier(sub *subscription.Subscription) (rival string, shared keys.Set) {
	if sub.Head.Stamp != 0 {
		return "", nil
	}
	for _, other := range o.catalog.All() {
		if other.Epoch > sub.Epoch && other.Place() == sub.Place() && len(shared) == 0 {
			rival, shared = other.Name, other.Ranges.Intersect(sub.Ranges)
		}
	}
	return rival, shared
}
