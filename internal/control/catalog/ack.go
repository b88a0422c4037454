package catalog

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Ack durably makes a token's position its part's, unless the same session has acknowledged a later one.
// Among thousands of consumers it waits its turn for the write budget; if ctx ends first, the position
// may still be stored. Run must be running.
func (c *Catalog) Ack(ctx context.Context, name string, token []byte) error {
	reader, _, err := position.Decode(token)
	switch {
	case err != nil:
		return invalid("%v", err)
	case reader.Name != name:
		return invalid("the position belongs to subscription %.140q, not to %.140q", reader.Name, name)
	case reader.Session == 0:
		return invalid("the position comes from a peek, and cannot be acknowledged")
	}
	// The cache is good enough to try a write, which is conditional, but not to refuse or skip one.
	sub, err := c.ack(ctx, c.lookup(name), reader, token, false)
	if errors.Is(err, ErrConflict) {
		sub, err = Retry(ctx, func() (*Subscription, error) {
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
	if err := e.checkAck(reader); err != nil && isFresh {
		return nil, err
	} else if err != nil {
		return nil, ErrConflict
	}
	if err := c.checkServed(ctx, e.Subscription); err != nil { // A restored head has sessions that may have ended.
		return nil, err
	}
	next, at, isNews := e.afterAck(reader, token)
	if isNews {
		return e.Subscription, c.storeProgress(ctx, e.Subscription, int(reader.Part), e.Progress[reader.Part], next, at)
	} else if !isFresh {
		return nil, ErrConflict
	}
	return e.Subscription, nil
}

// afterAck returns a part's stored position once reader has acknowledged token, and the token's own under the present edition.
func (e Standing) afterAck(reader *pullerv1.Reader, token []byte) (next PartProgress, at position.Position, isNews bool) {
	_, acked, _ := e.PositionKey().Open(token) // It has been decoded once.
	at = e.shape.editions.advance(acked, reader.Edition)
	stored := e.Progress[reader.Part]
	if at.TS > stored.TS || reader.Edition > stored.edition { // A DDL, an import or new rules may have brought rows.
		stored.Owed = stored.Owed.Union(at.Unscanned.Clip(schema.TableKeys))
	}
	next, moved := stored.accept(at, reader, e.Parts[reader.Part], e.Census)
	next.receipt = e.receiptAfter(reader.Part, reader.Session, token)
	return next, at, moved || next.receipt != stored.receipt
}

// storeProgress returns ErrConflict if sub or the part's position has changed meanwhile.
func (c *Catalog) storeProgress(ctx context.Context, sub *Subscription, part int, last, next PartProgress, acked position.Position) error {
	now, err := c.Now(ctx)
	if err != nil {
		return err
	}
	if next.TS > now {
		return inFuture(next.TS, now)
	}
	if next.TS > last.TS {
		next.advanceTS = now
	}
	if len(last.Owed) == 0 && len(next.Owed) > 0 {
		next.ScanBeganTS = now
	}
	write := progressWrite(sub, part, next)
	// A destination that stores its position may be behind when it was only idle, and resumes from there after an import too.
	isBehind := next.TS < last.TS && !sub.SinkKind().KeepsPositions || next.edition < last.edition
	owesAgain := next.session != last.session && slices.ContainsFunc(sub.owedAgain(acked, last), sub.Parts[part].Ranges.Overlaps)
	if !isBehind && !owesAgain {
		return c.groupCommit(ctx, write)
	}
	// The copy has gone back, so earlier exports vouch for more than it has.
	head := proto.CloneOf(sub.head)
	if err := c.restamp(ctx, head, sub, next.TS); err != nil {
		return err
	}
	if sub, err = c.swapHead(ctx, sub, head, write.when, putOp(write.key, write.update.progress)); err != nil {
		return err
	}
	write.update.revision = sub.revision
	c.apply(write.update)
	return c.settle(ctx, sub.Name)
}

// owedAgain returns the keys that acked owes, and that a stream from last would never scan.
func (s *Subscription) owedAgain(acked position.Position, last PartProgress) keys.Set {
	again := acked.Unscanned.Subtract(last.Owed)
	for since, brought := range acked.OwedSince.ByTS() {
		isEdition := slices.ContainsFunc(s.shape.editions.edits, func(e edit) bool { return e.edition == since })
		if isEdition && since > last.edition || !isEdition && since > last.TS {
			again = again.Subtract(brought)
		}
	}
	return again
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
func (e Standing) checkAck(reader *pullerv1.Reader) error {
	if e.Subscription == nil {
		return notFound(reader.Name)
	}
	// A consumer that has just subscribed again may still have an acknowledgement on its way, and must not be told to stop.
	if e.HasSuccessor(reader) && !position.WasTakenOverEarlier(reader, e.Fence()) &&
		(int(reader.Part) >= len(e.Progress) || !e.Progress[reader.Part].Acknowledged()) {
		return unavailable("an import has ended this session of subscription %q, and a later one has begun", reader.Name)
	}
	if err := e.checkReader(reader); err != nil {
		return err
	}
	if !e.shape.editions.knows(reader.Edition) {
		return invalid("the position is of edition %d, which subscription %q does not know", reader.Edition, reader.Name)
	}
	return nil
}
