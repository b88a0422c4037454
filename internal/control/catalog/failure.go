package catalog

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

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
		next, err := c.swapHead(ctx, e.sub, head, unmoved)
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
