package catalog

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Ack durably makes a token's position its part's, unless the same session has acknowledged a later one.
// Among thousands of consumers it waits its turn for the write budget; if ctx ends first, the position
// may still be stored. Run must be running.
func (c *Catalog) Ack(ctx context.Context, name string, token []byte) error {
	reader, _, err := position.Decode(token)
	switch {
	case err != nil:
		return fail.Invalid("%v", err)
	case reader.Name != name:
		return fail.Invalid("the position belongs to subscription %.140q, not to %.140q", reader.Name, name)
	case reader.Session == 0:
		return fail.Invalid("the position comes from a peek, and cannot be acknowledged")
	}
	// The cache is good enough to try a write, which is conditional, but not to refuse or skip one.
	sub, err := c.ack(ctx, c.Lookup(name), reader, token, false)
	if errors.Is(err, fail.ErrConflict) {
		sub, err = backend.Retry(ctx, func() (*Subscription, error) {
			e, err := c.read(ctx, name)
			if err != nil {
				return nil, err
			}
			return c.ack(ctx, e, reader, token, true)
		})
	}
	if err == nil && sub.Failure != "" {
		return c.updateFailure(ctx, name)
	}
	return err
}

func (c *Catalog) ack(ctx context.Context, e Standing, reader *pullerv1.Reader, token []byte, isFresh bool) (*Subscription, error) {
	if err := e.CheckAck(reader); err != nil && isFresh {
		return nil, err
	} else if err != nil {
		return nil, fail.ErrConflict
	}
	if err := c.Owner.CheckServed(ctx, e.Subscription); err != nil { // A restored head has sessions that may have ended.
		return nil, err
	}
	next, at, isNews := e.AfterAck(reader, token)
	if isNews {
		return e.Subscription, c.storeProgress(ctx, e.Subscription, int(reader.Part), e.Progress[reader.Part], next, at)
	} else if !isFresh {
		return nil, fail.ErrConflict
	}
	return e.Subscription, nil
}

// storeProgress returns ErrConflict if sub or the part's position has changed meanwhile.
func (c *Catalog) storeProgress(ctx context.Context, sub *Subscription, part int, last, next PartProgress, acked position.Position) error {
	now, err := c.Now(ctx)
	if err != nil {
		return err
	}
	if next.TS > now {
		return fail.InFuture(next.TS, now)
	}
	if next.TS > last.TS {
		next.AdvanceTS = now
	}
	if len(last.Owed) == 0 && len(next.Owed) > 0 {
		next.ScanBeganTS = now
	}
	write := progressWrite(sub, part, next)
	// A destination that stores its position may be behind when it was only idle, and resumes from there after an import too.
	isBehind := next.TS < last.TS && !sub.SinkKind().KeepsPositions || next.Edition < last.Edition
	owesAgain := next.Session != last.Session && slices.ContainsFunc(sub.OwedAgain(acked, last), sub.Parts[part].Ranges.Overlaps)
	if !isBehind && !owesAgain {
		return c.groupCommit(ctx, write)
	}
	// The copy has gone back, so earlier exports vouch for more than it has.
	head := proto.CloneOf(sub.Head)
	if err := c.Owner.Restamp(ctx, head, sub, next.TS); err != nil {
		return err
	}
	sub.NoteUnasked(head)
	if sub, err = c.swapHead(ctx, sub, head, write.when, backend.PutOp(write.key, write.update.progress)); err != nil {
		return err
	}
	write.update.revision = sub.Revision()
	c.apply(write.update)
	return c.Owner.Settle(ctx, sub.Name)
}

// CheckPast refuses a timestamp that the store has not reached.
func (c *Catalog) CheckPast(ctx context.Context, ts uint64) error {
	now, err := c.Now(ctx)
	if err == nil && ts > now {
		return fail.InFuture(ts, now)
	}
	return err
}
