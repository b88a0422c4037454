package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A topic, unlike a folder or a table, may hold several subscriptions' rows, and a sink may come back to one that it has left.

// maxLeftTopics keeps the head small, since each takeover rewrites it.
const maxLeftTopics = 32

// FollowedByOthers returns the keys that other sinks deliver to sub's destination.
func (c *Catalog) FollowedByOthers(sub *Subscription) keys.Set {
	return c.followedAt(sub.place(), sub.SinkIdentity().GetPlace(), sub.ID).Union(c.judgementOf(sub).elsewhere)
}

func (c *Catalog) followedElsewhere(sub *Subscription) (followed keys.Set) {
	if !c.withProgress(sub).hasStrays() || sub.place() == anyReceiver {
		return nil
	}
	for _, other := range c.neighbours(sub.Name, sub.place()) {
		if other.isLive() && other.CatalogId != c.ID() && other.Place == sub.place() {
			followed = followed.Union(other.keys)
		}
	}
	return followed
}

// followedAt leaves out the webhooks that only may have the same receiver.
func (c *Catalog) followedAt(place, found string, butID uint64) (followed keys.Set) {
	if place == "" {
		return nil
	}
	for _, other := range c.All() {
		if at := other.place(); other.ID != butID && (at == place && at != anyReceiver || at != "" && found != "" && other.SinkIdentity().GetPlace() == found) {
			followed = followed.Union(other.Ranges)
		}
	}
	return followed
}

// Uncleared returns the keys that sub does not follow, and that its sink may have yet to delete. A paused
// sink's search for strays does not count: it has yet to begin, and will leave out what others follow by then.
// Nor does a webhook's, since its receiver deletes only the rows that this subscription was the last to write.
func (c *Catalog) Uncleared(sub *Subscription) keys.Set {
	e := c.withProgress(sub)
	if e.hasStrays() && !sub.Paused && !isReceiver(sub.place()) {
		return keys.Set{keys.Everything}.Subtract(sub.Ranges).Subtract(c.FollowedByOthers(sub))
	}
	cleared, _ := sub.shape.editions.since(e.Progress.oldestEdition())
	return cleared.Subtract(sub.Ranges)
}

// IsAt reports whether known, which may be nil, is the identity of the destination that has place and mark.
func IsAt(known *fairfeedv1.SinkIdentity, place, mark string) bool {
	return known != nil && known.Place == place && (known.Mark == "" || mark == "" || known.Mark == mark)
}

// withMark gives an identity a mark, unless it has one.
func withMark(known *fairfeedv1.SinkIdentity, mark string) *fairfeedv1.SinkIdentity {
	known = proto.CloneOf(known)
	known.Mark = cmp.Or(known.Mark, mark)
	return known
}

// LeftTopic returns the identity that a topic had when s's sink left it, or nil.
func (s *Subscription) LeftTopic(place, mark string) *fairfeedv1.SinkIdentity {
	for _, left := range s.head.LeftTopics {
		if IsAt(left, place, mark) {
			return left
		}
	}
	return nil
}

// leaveTopic remembers how the sink's destination was written, if that is a topic.
func leaveTopic(head *catalogv1.Head) {
	left := head.SinkIdentity
	if left.GetPartitions() == 0 {
		return
	}
	all := append(slices.DeleteFunc(head.LeftTopics, func(earlier *fairfeedv1.SinkIdentity) bool { return earlier.Place == left.Place }), left)
	head.LeftTopics = all[max(len(all)-maxLeftTopics, 0):]
}
