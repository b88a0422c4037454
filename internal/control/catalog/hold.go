package catalog

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func holdID(acceptTS uint64) string { return fmt.Sprintf("fairfeed-%d", acceptTS) }

// HoldExpiry returns when the GC hold ends, unless the slowest position advances.
func (c *Catalog) HoldExpiry(progress Progress) time.Time {
	return tso.Time(progress.Slowest().advanceTS).Add(c.holdTTL)
}

// setHold returns the lowest hold of all.
func (c *Catalog) setHold(ctx context.Context, acceptTS, ts uint64, ttl time.Duration) (uint64, error) {
	// The store counts whole seconds, and takes 0 for a release.
	ttl = (ttl + time.Second - 1).Truncate(time.Second)
	return call(ctx, Placement, func(ctx context.Context) (uint64, error) {
		return c.store.Hold(ctx, holdID(acceptTS), ts, ttl)
	})
}

// placeHold sets a hold and checks that it came in time: the store does not say so itself.
func (c *Catalog) placeHold(ctx context.Context, acceptTS, ts uint64, ttl time.Duration) error {
	lowest, err := c.setHold(ctx, acceptTS, ts, ttl)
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

func (c *Catalog) release(ctx context.Context, acceptTS uint64) error {
	_, err := c.setHold(ctx, acceptTS, 0, 0)
	return err
}

// tryRelease is release for a hold that will be swept or soon expire anyway.
func (c *Catalog) tryRelease(ctx context.Context, acceptTS uint64) {
	if err := c.release(ctx, acceptTS); err != nil {
		c.logger.Warn("cannot release a GC hold yet", "hold", holdID(acceptTS), "error", err)
	}
}

// review sets or clears name's failure, by whether its slowest position is usable now.
func (c *Catalog) review(ctx context.Context, name string) error {
	for {
		if _, err := c.Refresh(ctx, name); err != nil {
			return err
		}
		e := c.entry(name)
		if e.sub == nil {
			return notFound(name)
		}
		safepoint, err := c.safepoint(ctx)
		if err != nil || !e.misjudged(safepoint) {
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

// misjudged reports whether e's failure, or lack of one, disagrees with safepoint.
func (e entry) misjudged(safepoint uint64) bool {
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
