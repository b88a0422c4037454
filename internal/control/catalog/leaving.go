package catalog

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Where two sinks deliver the same keys to one copy, the rows of the later epoch win. When that sink leaves, the other's changes would
// lose to them for good. No record is left to show it, so the other is seen to first.

// handOver is called before e's sink leaves its place, by a write that makes the crossing.
func (c *Catalog) handOver(ctx context.Context, e entry) (crossing, error) {
	return c.handOverKeys(ctx, e, e.sub.Ranges, nil)
}

// handOverKeys is for a sink that will neither deliver those keys to its place nor clear them.
// It also sees to the heirs of the keys that it has cleared. It spares the subscriptions of those ids.
func (c *Catalog) handOverKeys(ctx context.Context, e entry, left keys.Set, spared map[uint64]bool) (crossing, error) {
	place := e.sub.place()
	if place == "" {
		return crossing{}, nil
	}
	x, err := c.beginCrossing(ctx, place, leaving, joining)
	if err == nil {
		err = c.Confirm(ctx)
	}
	if err != nil {
		return x, err
	}
	for _, heir := range c.sinksAt(place) {
		if spared[heir.sub.ID] {
			continue
		}
		code, remedy := codes.Unavailable, ""
		err := c.inheritFrom(unconditional(ctx), heir, e, left)
		switch status.Code(err) {
		case codes.OK, codes.NotFound:
			continue
		case codes.ResourceExhausted, codes.OutOfRange, codes.DataLoss:
			code, remedy = status.Code(err), "; see to that, or delete that subscription first"
		}
		return x, status.Errorf(code, "subscription %q must first take over the keys that it and %q deliver to one place: %s%s",
			heir.sub.Name, e.sub.Name, status.Convert(err).Message(), remedy)
	}
	return x, nil
}

// leftKeys returns those that the sink which in replaces delivers to its place, and that in will neither deliver nor clear there.
func (in *imported) leftKeys() keys.Set {
	old := in.replaces
	if old == nil || old.place() == "" {
		return nil
	}
	if uri := in.head.Spec.Sink; uri == "" || uri != old.head.Spec.Sink && in.head.SinkIdentity.GetPlace() != old.place() {
		return old.Ranges
	}
	cleared, _ := in.shape.editions.since(in.positions.oldestEdition())
	return old.Ranges.Subtract(in.shape.ranges).Subtract(cleared)
}

// handOverReplaced comes after the rest of the import, since an heir's rescan would hide its own later state.
func (c *Catalog) handOverReplaced(ctx context.Context, leavers []*imported) (err error) {
	spared := map[uint64]bool{}
	for _, in := range leavers {
		spared[in.head.Id] = true
	}
	for _, in := range leavers {
		if in.crossing, err = c.handOverKeys(ctx, entry{sub: in.replaces, progress: c.Progress(in.replaces)}, in.leftKeys(), spared); err != nil {
			return err
		}
	}
	return nil
}

func (c *Catalog) inheritFrom(ctx context.Context, heir, leaver entry, left keys.Set) error {
	lost, voided := heir.sub.losesTo([]entry{leaver})
	outbid := leaver.outbids(heir.sub).Intersect(left)
	if !voided && len(outbid) == 0 {
		return nil
	}
	// One that takes only changes can do without rows, if the copy lacks only what the leaver has not reached, and no skipped ones lie between.
	reached := leaver.progress.Slowest().TS
	skippedFrom, unbrokenFrom := heir.sub.lastGap()
	if len(outbid) > 0 && !heir.sub.WantsRows() && reached >= skippedFrom && len(lost)+len(c.OwedAt(leaver.sub, 0).Intersect(outbid)) == 0 {
		from := min(heir.progress.Slowest().TS, max(reached, unbrokenFrom))
		if _, err := c.Seek(ctx, heir.sub, from, false, admission.Census{}); status.Code(err) != codes.OutOfRange {
			return err
		}
	}
	_, err := c.Change(ctx, Change{Name: heir.sub.Name, Rescan: lost.Union(outbid), newEpoch: true}, uncounted)
	return err
}

// outbidLeavers is for a sink that is about to open its place for the first time. No hand-over could find it until then.
// A later epoch is enough, unless it has delivered under a release that stored no place.
func (c *Catalog) outbidLeavers(ctx context.Context, name, place string) (crossing, error) {
	sub, err := c.Refresh(ctx, name)
	if err != nil || place == "" || sub.SinkIdentity() != nil || KeepsPositions(sub.head.Spec.Sink) {
		return crossing{}, err
	}
	x, err := c.beginCrossing(ctx, place, joining, leaving)
	if err != nil {
		return x, err
	}
	left, err := c.wasLeftAfter(ctx, place, sub.Epoch)
	if err != nil || !left && !slices.ContainsFunc(c.sinksAt(place), func(e entry) bool { return e.mayHaveCleared(sub) }) {
		return x, err
	}
	change := Change{Name: name, newEpoch: true}
	if sub.WantsRows() && slices.ContainsFunc(c.Progress(sub), func(p PartProgress) bool { return p.TS > sub.StartTS || p.Rows > 0 }) {
		change.Rescan = sub.Ranges
	}
	once := context.WithValue(ctx, epochKey{}, sub.namedEpoch()) // Its other parts have seen the same.
	_, err = c.Change(once, change, func(context.Context, keys.Set) (admission.Census, error) { return sub.Census, nil })
	if now := c.Cached(name); now != nil && now.Epoch != sub.Epoch {
		return x, nil
	}
	return x, err
}

// mayHaveCleared reports whether a clear that e no longer remembers may void other's keys.
func (e entry) mayHaveCleared(other *Subscription) bool {
	return e.sub.Epoch > other.Epoch && len(e.sub.shape.editions.former.Subtract(e.sub.Ranges).Intersect(other.Ranges)) > 0
}

// outbids returns the keys of which heir has sent, or will send, changes that lose to older rows of e's.
func (e entry) outbids(heir *Subscription) keys.Set {
	overtaken := heir.Epoch > e.sub.Epoch && (heir.ID > e.sub.Epoch || e.progress.Slowest().TS >= heir.Epoch && !e.progress.owesRows())
	if overtaken || heir.ID == e.sub.ID || heir.Failure != "" {
		return nil
	}
	return heir.keptSince(e.sub.Epoch).Intersect(e.sub.Ranges)
}
