package ownership

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Sinks may share a topic or a receiver, but each key there has one writer: readers go by the key alone, and the later epoch
// would win for good. A key stays its writer's until its clear is acknowledged. Folders and tables name their one owner themselves.

// placeDir has those of the other receivers within that of AnyReceiver.
func placeDir(place string) string {
	dir := "places/"
	if subscription.IsReceiver(place) {
		dir += "receivers/"
	}
	if place == subscription.AnyReceiver {
		return dir
	}
	return fmt.Sprintf("%s%.16x/", dir, sha256.Sum256([]byte(place)))
}

// neighbour is another name's claim at a place. Its keys are exact, and up to date, if this catalog has the head that made it.
type neighbour struct {
	record
	name string
	keys keys.Set
}

func (o *Owner) neighbours(name, place string) (all []neighbour) {
	if place == "" {
		return nil
	}
	own := placeDir(place)
	for dir, records := range o.registry.dirs {
		if dir == "" || !strings.HasPrefix(dir, own) && !strings.HasPrefix(own, dir) {
			continue
		}
		for other, r := range records {
			if other == name || r.Claim == nil {
				continue
			}
			n := neighbour{r, other, keys.SetFromProto(r.Keys)}
			if e := o.catalog.Lookup(other); e.Subscription != nil && e.Stamp() == r.Stamp {
				n.keys = e.Ranges.Union(e.OwedClears().Clear)
			}
			all = append(all, n)
		}
	}
	return all
}

// touchedAfter reports whether n may have written or cleared some of set under a later stamp.
func (n neighbour) touchedAfter(stamp uint64, set keys.Set) bool {
	return n.Stamp > stamp && len(n.keys.Intersect(set)) > 0 || slices.ContainsFunc(n.Replays, func(replay *catalogv1.Replay) bool {
		return replay.Stamp > stamp && len(keys.SetFromProto(replay.Cleared).Intersect(set)) > 0
	})
}

func overlapsWith(other, place string, shared keys.Set) string {
	if subscription.IsReceiver(place) && shared[0] == row.AllTables {
		return fmt.Sprintf("subscription %q delivers the keys of tables to what may be the same destination, and a clear of either would delete the other's tables; %s",
			other, howToPart(place))
	}
	return fmt.Sprintf("subscription %q delivers the keys from %.80q to what may be the same destination, and each would delete the other's rows; "+
		"remove the keys from it first, or %s", other, shared[0].Start, howToPart(place))
}

// judgePlace returns pending if sub may take its keys at its place, and the other catalogs' sinks that its request found there and may displace.
func (o *Owner) judgePlace(sub *subscription.Subscription, touched keys.Set) (displaced []neighbour, _ verdict, reason string) {
	if rival, shared := o.outbidEarlier(sub); len(shared) > 0 {
		return nil, Blocked, overlapsWith(rival, sub.Place(), shared)
	}
	verdict := pending
	for _, other := range o.neighbours(sub.Name, sub.Place()) {
		shared, own := other.keys.Intersect(touched), o.catalog.Cached(other.name)
		switch {
		case len(shared) == 0 || other.Released:
		case other.CatalogId == o.ID() && own != nil && (own.Stamp() > other.Stamp || own.Head.Held != ""): // It must ask again.
		case other.CatalogId != o.ID() && other.revision <= sub.Head.LedgerRevision && sub.Head.SinkPlace == sub.Place(),
			other.CatalogId != o.ID() && other.Stamp < sub.Epoch && sub.Head.Stamp == 0: // Its rows have won there since before the upgrade.
			displaced = append(displaced, other)
		case other.CatalogId != o.ID(): // That cluster may be gone, or have lost the subscription with a restore.
			return nil, Blocked, fmt.Sprintf("in another cluster, %s; to take them from there, run: fairfeed subscription resume %s --claim", overlapsWith(other.name, other.Place, shared), sub.Name)
		default:
			return nil, Blocked, overlapsWith(other.name, other.Place, shared)
		}
		if other.touchedAfter(sub.Epoch, sub.Ranges) {
			verdict = NeedsEpoch
		}
	}
	return displaced, verdict, waitingFor("")
}

// takePlace makes b depend on all the claims at a place. It reports false if that must wait for another batch.
func (b *writeBatch) takePlace(reg *registry, place string, displaced []neighbour) bool {
	if slices.ContainsFunc(b.places, func(taken string) bool { return subscription.MayBeOne(taken, place) }) || len(displaced) > 0 && len(b.ops) > 0 {
		return false
	}
	b.places, b.displaces = append(b.places, place), len(displaced) > 0
	if subscription.IsReceiver(place) {
		place = subscription.AnyReceiver
	}
	b.when = append(b.when, clientv3.Compare(clientv3.ModRevision(Prefix+placeDir(place)), "<", reg.revision+1).WithPrefix())
	for i, other := range displaced {
		if i == backend.BatchWrites/3 {
			return false
		}
		if b.release(reg.now, other.record); reg.get(NamesDir+other.name).GetPlace() == other.Place {
			b.release(reg.now, reg.get(NamesDir+other.name))
		}
	}
	return true
}

// UnclearedError says that a sink has yet to acknowledge its clear of keys that another is to deliver.
type UnclearedError struct{ Name, place string }

func (e *UnclearedError) Error() string { return e.GRPCStatus().Message() }

// GRPCStatus gives it its code.
func (e *UnclearedError) GRPCStatus() *status.Status {
	return status.Newf(codes.FailedPrecondition, "the sink of subscription %q has yet to delete its rows of these keys from the topic or receiver; "+
		"see that it is delivering, and try again once it has caught up, or %s", e.Name, howToPart(e.place))
}

// AskForPlace is checkPlace for a request.
func (o *Owner) AskForPlace(ctx context.Context, p *Permit, name, place string, wanted keys.Set, force bool) error {
	if place == "" || len(wanted) == 0 {
		return nil
	}
	if err := o.catalog.Confirm(ctx); err != nil {
		return err
	}
	return o.withRegistry(ctx, func(*registry) error { return o.checkPlace(p, name, place, wanted, o.catalog.All(), force) })
}

// checkPlace refuses keys that one of sinks, which are this catalog's, has at a place, or that a cluster which is running has, unless force is set.
func (o *Owner) checkPlace(p *Permit, name, place string, wanted keys.Set, sinks []*subscription.Subscription, force bool) error {
	if p.Place, p.revision = place, o.registry.revision; place == "" {
		return nil
	}
	for _, other := range sinks {
		if other.Name == name || !subscription.MayBeOne(other.Place(), place) || o.judgementOf(other).verdict >= Blocked {
			continue
		}
		if shared := other.Ranges.Intersect(wanted); len(shared) > 0 {
			return status.Error(codes.FailedPrecondition, overlapsWith(other.Name, place, shared))
		}
		if len(o.Uncleared(other).Intersect(wanted)) > 0 {
			return &UnclearedError{other.Name, place}
		}
	}
	for _, other := range o.neighbours(name, place) {
		shared := other.keys.Intersect(wanted)
		if force || other.Released || other.CatalogId == o.ID() || len(shared) == 0 {
			continue
		}
		if puller := o.registry.running(everyRevision, other.CatalogId); puller != "" {
			return fail.Refused("in the cluster of puller %s, %s", puller, overlapsWith(other.name, place, shared))
		}
	}
	return nil
}

// howToPart is the remedy for two sinks that may write to the same copy.
func howToPart(place string) string {
	if subscription.IsReceiver(place) {
		return "if the two webhooks fill different copies, give each URI a different receiver=NAME"
	}
	return "choose another topic"
}

// FollowedByOthers returns the keys that other sinks deliver to sub's destination.
func (o *Owner) FollowedByOthers(sub *subscription.Subscription) keys.Set {
	return o.FollowedAt(sub.Place(), sub.SinkIdentity().GetPlace(), sub.ID).Union(o.judgementOf(sub).elsewhere)
}

func (o *Owner) followedElsewhere(sub *subscription.Subscription) (followed keys.Set) {
	if !o.withProgress(sub).HasStrays() || sub.Place() == subscription.AnyReceiver {
		return nil
	}
	for _, other := range o.neighbours(sub.Name, sub.Place()) {
		if other.isLive() && other.CatalogId != o.ID() && other.Place == sub.Place() {
			followed = followed.Union(other.keys)
		}
	}
	return followed
}

// FollowedAt leaves out the webhooks that only may have the same receiver.
func (o *Owner) FollowedAt(place, found string, butID uint64) (followed keys.Set) {
	if place == "" {
		return nil
	}
	for _, other := range o.catalog.All() {
		if at := other.Place(); other.ID != butID && (at == place && at != subscription.AnyReceiver || at != "" && found != "" && other.SinkIdentity().GetPlace() == found) {
			followed = followed.Union(other.Ranges)
		}
	}
	return followed
}

// Uncleared returns the keys that sub does not follow, and that its sink may have yet to delete. A paused
// sink's search for strays does not count: it has yet to begin, and will leave out what others follow by then.
// Nor does a webhook's, since its receiver deletes only the rows that this subscription was the last to write.
func (o *Owner) Uncleared(sub *subscription.Subscription) keys.Set {
	e := o.withProgress(sub)
	if e.HasStrays() && !sub.Paused && !subscription.IsReceiver(sub.Place()) {
		return keys.Set{keys.Everything}.Subtract(sub.Ranges).Subtract(o.FollowedByOthers(sub))
	}
	cleared, _ := sub.Shape.Editions.Since(e.Progress.OldestEdition())
	return cleared.Subtract(sub.Ranges)
}
