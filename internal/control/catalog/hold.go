package catalog

import (
	"context"
	"fmt"
	"math"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// maxAgeMultiple bounds the age of a held position, in hold lifetimes: one to be away, and one to catch up.
const maxAgeMultiple = 2

// holdID names a hold by a timestamp that nobody else has: an acceptance's, or a leader's term's.
func holdID(ts uint64) string { return fmt.Sprintf("fairfeed-%d", ts) }

// provisionalTTL is the lifetime of an acceptance's own hold.
func (c *Catalog) provisionalTTL() time.Duration { return min(provisionalTTL, c.holdTTL) }

// expiry returns when a part stops counting towards the cluster's hold. Progress in an exact
// snapshot does not put that off, since the history that it needs stays the same.
func (c *Catalog) expiry(sub *Subscription, p PartProgress) uint64 {
	return min(tso.Add(p.advanceTS, c.holdTTL), tso.Add(max(p.TS, sub.head.AcceptTs), maxAgeMultiple*c.holdTTL))
}

// Hold returns until when the store holds the history that sub needs, if it does at the store's time now.
func (c *Catalog) Hold(sub *Subscription, now uint64) (until time.Time, kept bool) {
	progress := c.Progress(sub)
	expiry := uint64(math.MaxUint64)
	for _, p := range progress {
		expiry = min(expiry, c.expiry(sub, p))
	}
	// With no record, a leader of an earlier release keeps a hold for each subscription.
	if placed, revision := c.placedHold(); revision != 0 {
		var vouched uint64
		if placed.Ts <= progress.Slowest().TS {
			vouched = placed.ExpireTs
		}
		if tso.Sub(now, sub.head.AcceptTs) < c.provisionalTTL() {
			vouched = max(vouched, tso.Add(sub.head.AcceptTs, c.holdTTL))
		}
		expiry = min(expiry, vouched)
	}
	return tso.Time(expiry), expiry > now && sub.Failure == ""
}

// NoteReturn renews the hold for a consumer that is back at the store's time now, and needs
// time to catch up. It writes in the background, and only after a long absence.
func (c *Catalog) NoteReturn(sub *Subscription, part uint32, now uint64) {
	progress := c.Progress(sub)[part]
	if tso.Sub(now, progress.advanceTS) > c.holdTTL/8 {
		progress.advanceTS = now
		c.writes.offer(progressWrite(sub, int(part), progress))
	}
}

// setHold returns the lowest hold of all.
func (c *Catalog) setHold(ctx context.Context, id, ts uint64, ttl time.Duration) (uint64, error) {
	// The store counts whole seconds, and takes 0 for a release.
	ttl = (ttl + time.Second - 1).Truncate(time.Second)
	return call(ctx, Placement, func(ctx context.Context) (uint64, error) {
		return c.store.Hold(ctx, holdID(id), ts, ttl)
	})
}

// placeHold sets a hold and checks that it came in time: the store does not say so itself.
func (c *Catalog) placeHold(ctx context.Context, id, ts uint64, ttl time.Duration) error {
	lowest, err := c.setHold(ctx, id, ts, ttl)
	if err != nil {
		return err
	}
	safepoint, err := c.safepoint(ctx)
	if err != nil {
		return err
	}
	if oldest := max(lowest, safepoint); ts < oldest {
		return status.Error(codes.OutOfRange, historyGone(ts, oldest))
	}
	return nil
}

func (c *Catalog) release(ctx context.Context, id uint64) error {
	_, err := c.setHold(ctx, id, 0, 0)
	return err
}

// tryRelease is release for a hold that will be swept or soon expire anyway.
func (c *Catalog) tryRelease(ctx context.Context, id uint64) {
	if err := c.release(ctx, id); err != nil {
		c.logger.Warn("cannot release a GC hold yet", "hold", holdID(id), "error", err)
	}
}

// updateFailure sets or clears name's failure, by whether its slowest position is usable now.
func (c *Catalog) updateFailure(ctx context.Context, name string) error {
	for {
		e, err := c.refreshEntry(ctx, name)
		if err != nil {
			return err
		}
		safepoint, err := c.safepoint(ctx)
		if err != nil || !e.hasStaleFailure(safepoint) {
			return err
		}
		head := proto.CloneOf(e.sub.head)
		head.Failure = ""
		var unmoved []clientv3.Cmp
		for part, progress := range e.progress {
			if progress.TS < safepoint {
				head.Failure = historyGone(e.progress.Slowest().TS, safepoint) + "; seek to go on"
				unmoved = conditions(revisionIs(partKey(name, part), progress.revision))
			}
		}
		next, err := c.swapHead(ctx, e.sub, head, unmoved...)
		if next != nil && next.Failure != "" {
			c.logger.Warn("a subscription has failed", "subscription", name, "reason", next.Failure)
		}
		if next != nil || err != nil {
			return err
		}
	}
}

// hasStaleFailure reports whether e's failure, or lack of one, disagrees with safepoint.
func (e entry) hasStaleFailure(safepoint uint64) bool {
	return !e.sub.Lost && (e.progress.Slowest().TS < safepoint) != (e.sub.Failure != "")
}

func historyGone(ts, oldest uint64) string {
	return fmt.Sprintf("history at %s is gone: it is before the GC safepoint, and the oldest usable timestamp is %s",
		describeTS(ts), describeTS(oldest))
}

func inFuture(ts, now uint64) error {
	return invalid("timestamp %s is in the future: the store's time is %s", describeTS(ts), describeTS(now))
}

func describeTS(ts uint64) string {
	return fmt.Sprintf("%d (%s)", ts, tso.Time(ts).UTC().Format(time.RFC3339))
}
