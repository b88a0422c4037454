package catalog

import (
	"context"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Ack durably makes a token's position its part's, unless the same session has acknowledged a later one.
// Among thousands of consumers it waits its turn for the write budget; if ctx ends first, the position
// may still be stored. Run must be running.
func (c *Catalog) Ack(ctx context.Context, name string, token []byte) error {
	reader, acked, err := position.Decode(token)
	switch {
	case err != nil:
		return invalid("%v", err)
	case reader.Name != name:
		return invalid("the position belongs to subscription %.140q, not to %.140q", reader.Name, name)
	case reader.Session == 0:
		return invalid("the position comes from a peek, and cannot be acknowledged")
	}
	// The cache is good enough to try a write, which is conditional, but not to
	// refuse or skip one.
	for fresh := false; ; fresh = true {
		if fresh {
			if _, err := c.Refresh(ctx, name); err != nil {
				return err
			}
		}
		e := c.entry(name)
		if err := e.checkAck(reader); err != nil {
			if fresh {
				return err
			}
			continue
		}
		at := e.sub.shape.editions.advance(acked, reader.Edition)
		stored := e.progress[reader.Part]
		if len(e.sub.Tables) > 0 && at.TS > stored.TS { // A schema change since then may have brought rows.
			stored.Owed = stored.Owed.Union(at.Unscanned)
		}
		next, moved := stored.accept(at, reader, e.sub.Parts[reader.Part], e.sub.Census)
		next.receipt = e.receiptAfter(reader.Part, reader.Session, token)
		done := fresh
		if moved || next.receipt != e.progress[reader.Part].receipt {
			if done, err = c.storeProgress(ctx, e.sub, int(reader.Part), next, next.TS > e.progress[reader.Part].TS); err != nil {
				return err
			}
		}
		if done && e.sub.Failure != "" {
			return c.updateFailure(ctx, name)
		}
		if done {
			return nil
		}
	}
}

// storeProgress reports false if sub or the part's position has changed meanwhile.
func (c *Catalog) storeProgress(ctx context.Context, sub *Subscription, part int, next PartProgress, rose bool) (bool, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return false, err
	}
	if next.TS > now {
		return false, inFuture(next.TS, now)
	}
	if rose {
		next.advanceTS = now
	}
	return c.groupCommit(ctx, progressWrite(sub, part, next))
}

// CheckPast refuses a timestamp that the store has not reached.
func (c *Catalog) CheckPast(ctx context.Context, ts uint64) error {
	now, err := c.Now(ctx)
	if err == nil && ts > now {
		return inFuture(ts, now)
	}
	return err
}

// checkAck says why a position of reader cannot be merged into e, which is empty if there is no such subscription.
func (e entry) checkAck(reader *pullerv1.Reader) error {
	if e.sub == nil {
		return notFound(reader.Name)
	}
	if err := e.sub.checkReader(reader); err != nil {
		return err
	}
	if !e.sub.shape.editions.knows(reader.Edition) {
		return invalid("the position is of edition %d, which subscription %q does not know", reader.Edition, reader.Name)
	}
	return nil
}
