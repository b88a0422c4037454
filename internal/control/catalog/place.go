package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Sinks may share a topic or a receiver, but each key there has one writer: readers go by the key alone, and the later epoch
// would win for good. A key stays its writer's until its clear is acknowledged. Folders and tables name their one owner themselves.

// placeFor returns the topic or the receiver at which a new sink claims its keys, or "". found is what its destination is called.
func placeFor(uri, found string) string {
	if uri == "" || sinkkind.Of(uri).KeepsPositions {
		return ""
	}
	return cmp.Or(receiverOf(uri), found)
}

func placeOf(head *catalogv1.Head) string {
	found := head.SinkIdentity.GetPlace()
	switch place := placeFor(head.Spec.Sink, cmp.Or(found, head.SinkPlace)); {
	case place != anyReceiver || head.SinkPlace != "" && !strings.HasPrefix(head.SinkPlace, receiverAt):
		return place
	case found == "":
		return ""
	}
	return receiverAt + found
}

func (s *Subscription) place() string { return placeOf(s.head) }

// placeDir has those of the other receivers within that of anyReceiver.
func placeDir(place string) string {
	dir := "places/"
	if isReceiver(place) {
		dir += "receivers/"
	}
	if place == anyReceiver {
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

func (c *Catalog) neighbours(name, place string) (all []neighbour) {
	if place == "" {
		return nil
	}
	own := placeDir(place)
	for dir, records := range c.ledger.dirs {
		if dir == "" || !strings.HasPrefix(dir, own) && !strings.HasPrefix(own, dir) {
			continue
		}
		for other, r := range records {
			if other == name || r.Claim == nil {
				continue
			}
			n := neighbour{r, other, keys.SetFromProto(r.Keys)}
			if e := c.lookup(other); e.Subscription != nil && e.stamp() == r.Stamp {
				n.keys = e.Ranges.Union(e.owedClears().clear)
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
	if isReceiver(place) && shared[0] == row.AllTables {
		return fmt.Sprintf("subscription %q delivers the keys of tables to what may be the same destination, and a clear of either would delete the other's tables; %s",
			other, howToPart(place))
	}
	return fmt.Sprintf("subscription %q delivers the keys from %.80q to what may be the same destination, and each would delete the other's rows; "+
		"remove the keys from it first, or %s", other, shared[0].Start, howToPart(place))
}

// judgePlace returns pending if sub may take its keys at its place, and the other catalogs' sinks that its request found there and may displace.
func (c *Catalog) judgePlace(sub *Subscription, touched keys.Set) (displaced []neighbour, _ verdict, reason string) {
	if rival, shared := c.outbidEarlier(sub); len(shared) > 0 {
		return nil, blocked, overlapsWith(rival, sub.place(), shared)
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
			return nil, blocked, fmt.Sprintf("in another cluster, %s; to take them from there, run: fairfeed subscription resume %s --claim", overlapsWith(other.name, other.Place, shared), sub.Name)
		default:
			return nil, blocked, overlapsWith(other.name, other.Place, shared)
		}
		if other.touchedAfter(sub.Epoch, sub.Ranges) {
			verdict = needsEpoch
		}
	}
	return displaced, verdict, waitingFor("")
}

// takePlace makes b depend on all the claims at a place. It reports false if that must wait for another batch.
func (b *ledgerBatch) takePlace(l *ledger, place string, displaced []neighbour) bool {
	if slices.ContainsFunc(b.places, func(taken string) bool { return mayBeOne(taken, place) }) || len(displaced) > 0 && len(b.ops) > 0 {
		return false
	}
	b.places, b.displaces = append(b.places, place), len(displaced) > 0
	if isReceiver(place) {
		place = anyReceiver
	}
	b.when = append(b.when, clientv3.Compare(clientv3.ModRevision(ledgerPrefix+placeDir(place)), "<", l.revision+1).WithPrefix())
	for i, other := range displaced {
		if i == batchWrites/3 {
			return false
		}
		if b.release(l.now, other.record); l.get(namesDir+other.name).GetPlace() == other.Place {
			b.release(l.now, l.get(namesDir+other.name))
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

// askForPlace is checkPlace for a request.
func (c *Catalog) askForPlace(ctx context.Context, p *permit, name, place string, wanted keys.Set, force bool) error {
	if place == "" || len(wanted) == 0 {
		return nil
	}
	if err := c.Confirm(ctx); err != nil {
		return err
	}
	return c.withLedger(ctx, func(*ledger) error { return c.checkPlace(p, name, place, wanted, c.All(), force) })
}

// checkPlace refuses keys that one of sinks, which are this catalog's, has at a place, or that a cluster which is running has, unless force is set.
func (c *Catalog) checkPlace(p *permit, name, place string, wanted keys.Set, sinks []*Subscription, force bool) error {
	if p.place, p.revision = place, c.ledger.revision; place == "" {
		return nil
	}
	for _, other := range sinks {
		if other.Name == name || !mayBeOne(other.place(), place) || c.judgementOf(other).verdict >= blocked {
			continue
		}
		if shared := other.Ranges.Intersect(wanted); len(shared) > 0 {
			return status.Error(codes.FailedPrecondition, overlapsWith(other.Name, place, shared))
		}
		if len(c.Uncleared(other).Intersect(wanted)) > 0 {
			return &UnclearedError{other.Name, place}
		}
	}
	for _, other := range c.neighbours(name, place) {
		shared := other.keys.Intersect(wanted)
		if force || other.Released || other.CatalogId == c.ID() || len(shared) == 0 {
			continue
		}
		if puller := c.ledger.running(everyRevision, other.CatalogId); puller != "" {
			return refused("in the cluster of puller %s, %s", puller, overlapsWith(other.name, place, shared))
		}
	}
	return nil
}

// A webhook's receiver cannot say who it is, and any two URLs may lead to one. So all webhooks count as one place,
// but for those whose URIs give their receivers different names.
const (
	anyReceiver   = "any receiver"
	namedReceiver = anyReceiver + " named "
	// receiverAt is for the webhooks that release 9638e84 stored. It told them apart by URL, and they must go on.
	receiverAt = anyReceiver + " at "
)

func isReceiver(place string) bool { return strings.HasPrefix(place, anyReceiver) }

// mayBeOne reports whether sinks at two places may write to the same copy.
func mayBeOne(a, b string) bool {
	return a == b || a == anyReceiver && isReceiver(b) || b == anyReceiver && isReceiver(a)
}

// receiverOf returns the place of a new webhook, or "" for any other URI.
func receiverOf(uri string) string {
	if !sinkkind.Of(uri).Nameless {
		return ""
	}
	if name := sinkkind.Param(uri, "receiver"); name != "" {
		return namedReceiver + name
	}
	return anyReceiver
}

// LeavesReceiver reports whether a webhook at uri may fill another copy than s's does, even at the same host and path.
func (s *Subscription) LeavesReceiver(uri string) bool {
	present := s.head.Spec.Sink
	if from, to := receiverOf(present), receiverOf(uri); from != anyReceiver && to != anyReceiver {
		return from != to
	}
	return sinkkind.Param(present, "query") != sinkkind.Param(uri, "query")
}

// howToPart is the remedy for two sinks that may write to the same copy.
func howToPart(place string) string {
	if isReceiver(place) {
		return "if the two webhooks fill different copies, give each URI a different receiver=NAME"
	}
	return "choose another topic"
}
