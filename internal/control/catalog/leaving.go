package catalog

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Where two sinks deliver the same keys to one copy, the rows of the later epoch win. When that sink leaves, the other's changes would
// lose to them for good. No record is left to show it, so the other is seen to first.

// handOver is called before e's sink leaves its place.
func (c *Catalog) handOver(ctx context.Context, e entry) error {
	place := e.sub.place()
	if place == "" {
		return nil
	}
	if err := c.Confirm(ctx); err != nil {
		return err
	}
	for _, heir := range c.sinksAt(place) {
		switch err := c.inheritFrom(unconditional(ctx), heir, e); status.Code(err) {
		case codes.OK, codes.NotFound:
		case codes.Unavailable, codes.Aborted, codes.Canceled, codes.DeadlineExceeded:
			return status.Errorf(codes.Unavailable, "subscription %q must first take over the keys that both deliver to one place: %s", heir.sub.Name, status.Convert(err).Message())
		default: // A delete must work when etcd is full.
			c.logger.Warn("a sink has left keys to another, which cannot scan them; seek that with a snapshot", "subscription", heir.sub.Name, "error", err)
		}
	}
	return nil
}

func (c *Catalog) inheritFrom(ctx context.Context, heir, leaver entry) error {
	lost, voided := heir.sub.losesTo([]entry{leaver})
	outbid := leaver.outbids(heir.sub)
	if !voided && len(outbid) == 0 {
		return nil
	}
	// One that takes only changes can do without rows, if the copy lacks only what the leaver has not reached.
	if !heir.sub.WantsRows() && len(lost)+len(c.OwedAt(leaver.sub, 0).Intersect(outbid)) == 0 {
		from := min(heir.progress.Slowest().TS, leaver.progress.Slowest().TS)
		if heir.sub.Generation == 1 { // After a seek, such as another leaver's, its start is no longer where its changes began.
			from = max(from, heir.sub.StartTS)
		}
		if _, err := c.Seek(ctx, heir.sub, from, false, admission.Census{}); status.Code(err) != codes.OutOfRange {
			return err
		}
	}
	_, err := c.Change(ctx, Change{Name: heir.sub.Name, Rescan: lost.Union(outbid), newEpoch: true}, uncounted)
	return err
}

// outbids returns the keys of which heir has sent, or will send, changes that lose to older rows of e's.
func (e entry) outbids(heir *Subscription) keys.Set {
	overtaken := heir.Epoch > e.sub.Epoch && (heir.ID > e.sub.Epoch || e.progress.Slowest().TS >= heir.Epoch && !e.progress.owesRows())
	if overtaken || heir.ID == e.sub.ID || heir.Failure != "" {
		return nil
	}
	return heir.keptSince(e.sub.Epoch).Intersect(e.sub.Ranges)
}
