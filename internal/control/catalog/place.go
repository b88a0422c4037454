package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Sinks may share a topic or a receiver, but each key there has one writer: readers go by the key alone, and the later epoch
// would win for good. A key stays its writer's until its clear is acknowledged. Folders and tables name their one owner themselves.

// placeOf returns the topic or the receiver that a head's sink delivers to, or "".
func placeOf(head *catalogv1.Head) string {
	if head.Spec.Sink == "" || KeepsPositions(head.Spec.Sink) {
		return ""
	}
	return cmp.Or(head.SinkIdentity.GetPlace(), head.SinkPlace)
}

func (s *Subscription) place() string { return placeOf(s.head) }

func placeDir(place string) string {
	return fmt.Sprintf("places/%.16x/", sha256.Sum256([]byte(place)))
}

// neighbour is another name's claim at a place. Its keys are exact, and up to date, if this catalog has the head that made it.
type neighbour struct {
	record
	name string
	keys keys.Set
}

func (c *Catalog) neighbours(name, place string) (all []neighbour) {
	if place == "" {
		return nil
	}
	for other, r := range c.ledger.dirs[placeDir(place)] {
		if other == name || r.Claim == nil {
			continue
		}
		n := neighbour{r, other, keys.SetFromProto(r.Keys)}
		if e := c.entry(other); e.sub != nil && e.sub.stamp() == r.Stamp {
			n.keys = e.sub.Ranges.Union(e.owedClears().clear)
		}
		all = append(all, n)
	}
	return all
}

// touchedAfter reports whether n may have written or cleared some of set under a later stamp.
func (n neighbour) touchedAfter(stamp uint64, set keys.Set) bool {
	return n.Stamp > stamp && len(n.keys.Intersect(set)) > 0 || slices.ContainsFunc(n.Replays, func(replay *catalogv1.Replay) bool {
		return replay.Stamp > stamp && len(keys.SetFromProto(replay.Cleared).Intersect(set)) > 0
	})
}

func overlapsWith(other string, shared keys.Set) string {
	return fmt.Sprintf("subscription %q delivers the keys from %.80q to that topic or receiver, and each would delete the other's rows; "+
		"choose another topic or path, or remove the keys from it first", other, shared[0].Start)
}

// judgePlace returns pending if sub may take its keys at its place, and the other catalogs' sinks that its request found there and may displace.
func (c *Catalog) judgePlace(sub *Subscription, touched keys.Set) (displaced []neighbour, _ verdict, reason string) {
	if rival, shared := c.outbidEarlier(sub); len(shared) > 0 {
		return nil, blocked, overlapsWith(rival, shared)
	}
	verdict := pending
	for _, other := range c.neighbours(sub.Name, sub.place()) {
		shared, own := other.keys.Intersect(touched), c.Cached(other.name)
		switch {
		case len(shared) == 0 || other.Released:
		case other.CatalogId == c.ID() && own != nil && (own.stamp() > other.Stamp || own.head.Held != ""): // It must ask again.
		case other.CatalogId != c.ID() && other.revision <= sub.head.LedgerRevision && sub.head.SinkPlace == sub.place(),
			other.CatalogId != c.ID() && other.Stamp < sub.Epoch && sub.head.Stamp == 0: // Its rows have won there since before the upgrade.
			displaced = append(displaced, other)
		case other.CatalogId != c.ID(): // That cluster may be gone, or have lost the subscription with a restore.
			return nil, blocked, fmt.Sprintf("in another cluster, %s; to take them from there, run: fairfeed subscription resume %s --claim", overlapsWith(other.name, shared), sub.Name)
		default:
			return nil, blocked, overlapsWith(other.name, shared)
		}
		if other.touchedAfter(sub.Epoch, sub.Ranges) {
			verdict = needsEpoch
		}
	}
	return displaced, verdict, waitingFor("")
}

// takePlace makes b depend on all the claims at a place. It reports false if that must wait for another batch.
func (b *ledgerBatch) takePlace(l *ledger, place string, displaced []neighbour) bool {
	if slices.Contains(b.places, place) || len(displaced) > 0 && len(b.ops) > 0 {
		return false
	}
	b.places, b.displaces = append(b.places, place), len(displaced) > 0
	b.when = append(b.when, clientv3.Compare(clientv3.ModRevision(ledgerPrefix+placeDir(place)), "<", l.revision+1).WithPrefix())
	for i, other := range displaced {
		if i == batchWrites/3 {
			return false
		}
		if b.release(l.now, other.record); l.get(namesDir+other.name).GetPlace() == place {
			b.release(l.now, l.get(namesDir+other.name))
		}
	}
	return true
}

// UnclearedError says that a sink has yet to acknowledge its clear of keys that another is to deliver.
type UnclearedError struct{ Name string }

func (e *UnclearedError) Error() string { return e.GRPCStatus().Message() }

// GRPCStatus gives it its code.
func (e *UnclearedError) GRPCStatus() *status.Status {
	return status.Newf(codes.FailedPrecondition, "the sink of subscription %q has yet to delete its rows of these keys from the topic or receiver; "+
		"see that it is delivering, and try again once it has caught up", e.Name)
}

// askForPlace is checkPlace for a request.
func (c *Catalog) askForPlace(ctx context.Context, a *acceptance, place string, wanted keys.Set, force bool) error {
	if place == "" || len(wanted) == 0 {
		return nil
	}
	if err := c.Confirm(ctx); err != nil {
		return err
	}
	return c.withLedger(ctx, func(*ledger) error { return c.checkPlace(a, place, wanted, c.All(), force) })
}

// checkPlace refuses keys that one of sinks, which are this catalog's, has at a place, or that a cluster which is running has, unless force is set.
func (c *Catalog) checkPlace(a *acceptance, place string, wanted keys.Set, sinks []*Subscription, force bool) error {
	if a.place, a.ledgerRevision = place, c.ledger.revision; place == "" {
		return nil
	}
	for _, other := range sinks {
		if other.Name == a.name || other.place() != place || c.judgementOf(other).verdict >= blocked {
			continue
		}
		if shared := other.Ranges.Intersect(wanted); len(shared) > 0 {
			return status.Error(codes.FailedPrecondition, overlapsWith(other.Name, shared))
		}
		if len(c.Uncleared(other).Intersect(wanted)) > 0 {
			return &UnclearedError{other.Name}
		}
	}
	for _, other := range c.neighbours(a.name, place) {
		shared := other.keys.Intersect(wanted)
		if force || other.Released || other.CatalogId == c.ID() || len(shared) == 0 {
			continue
		}
		if puller := c.ledger.running(everyRevision, other.CatalogId); puller != "" {
			return status.Errorf(codes.FailedPrecondition, "in the cluster of puller %s, %s", puller, overlapsWith(other.name, shared))
		}
	}
	return nil
}
