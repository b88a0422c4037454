package catalog

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Ack durably merges a token's position into its part's. Among thousands of consumers it
// waits its turn for the write budget; if ctx ends first, the position may still be stored. Run must be running.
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
		if err := checkReader(e.sub, reader); err != nil {
			if fresh {
				return err
			}
			continue
		}
		at := e.sub.shape.editions.since(reader.Edition).advance(acked)
		next, moved := e.progress[reader.Part].merge(at, reader.Edition, e.sub.Parts[reader.Part], e.sub.Census)
		done := fresh
		if moved {
			if done, err = c.storeProgress(ctx, e.sub, int(reader.Part), next, next.TS > e.progress[reader.Part].TS); err != nil {
				return err
			}
		}
		if done && e.sub.Failure != "" {
			return c.review(ctx, name)
		}
		if done {
			return nil
		}
	}
}

// storeProgress reports false if sub or the part's position has changed meanwhile.
func (c *Catalog) storeProgress(ctx context.Context, sub *Subscription, part int, next PartProgress, rose bool) (bool, error) {
	now, err := c.now(ctx)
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
	now, err := c.now(ctx)
	if err == nil && ts > now {
		return inFuture(ts, now)
	}
	return err
}

func checkReader(sub *Subscription, reader *pullerv1.Reader) error {
	if err := checkGeneration(sub, reader.Name, reader.SubscriptionId, reader.Generation); err != nil {
		return err
	}
	if reader.Division < sub.Division {
		return position.Displaced(reader)
	}
	if err := sub.checkPart(reader.Part); err != nil {
		return err
	}
	if sub.Parts[reader.Part].Session != reader.Session {
		return position.Displaced(reader)
	}
	if !sub.shape.editions.knows(reader.Edition) {
		return invalid("the position is of edition %d, which subscription %q does not know", reader.Edition, sub.Name)
	}
	return nil
}

// checkGeneration returns an error unless current, which may be nil, is the one described.
func checkGeneration(current *Subscription, name string, id, generation uint64) error {
	switch {
	case current == nil:
		return notFound(name)
	case current.ID != id:
		return status.Errorf(codes.NotFound, "the position belongs to a deleted subscription that was also named %q", name)
	case current.Generation != generation:
		return status.Errorf(codes.Aborted, "a seek or an import has moved subscription %q from generation %d to %d",
			name, generation, current.Generation)
	}
	return nil
}
