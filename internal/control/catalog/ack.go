package catalog

import (
	"context"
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
		if err := c.checkServed(ctx, e.sub); err != nil { // A restored head has sessions that may have ended.
			return err
		}
		_, acked, _ := e.sub.PositionKey().Open(token) // It has been decoded once.
		at := e.sub.shape.editions.advance(acked, reader.Edition)
		stored := e.progress[reader.Part]
		if at.TS > stored.TS || reader.Edition > stored.edition { // A DDL, an import or new rules may have brought rows.
			stored.Owed = stored.Owed.Union(at.Unscanned.Clip(schema.TableKeys))
		}
		next, moved := stored.accept(at, reader, e.sub.Parts[reader.Part], e.sub.Census)
		next.receipt = e.receiptAfter(reader.Part, reader.Session, token)
		done := fresh
		if moved || next.receipt != e.progress[reader.Part].receipt {
			if done, err = c.storeProgress(ctx, e.sub, int(reader.Part), e.progress[reader.Part], next, at); err != nil {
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
func (c *Catalog) storeProgress(ctx context.Context, sub *Subscription, part int, last, next PartProgress, acked position.Position) (bool, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return false, err
	}
	if next.TS > now {
		return false, inFuture(next.TS, now)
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
		return false, err
	}
	if sub, err = c.swapHead(ctx, sub, head, write.when, putOp(write.key, write.update.progress)); sub == nil {
		return false, err
	}
	write.update.revision = sub.revision
	c.apply(write.update)
	return true, c.settle(ctx, sub.Name)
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
func (e entry) checkAck(reader *pullerv1.Reader) error {
	if e.sub == nil {
		return notFound(reader.Name)
	}
	// A consumer that has just subscribed again may still have an acknowledgement on its way, and must not be told to stop.
	if e.sub.HasSuccessor(reader) && !position.WasTakenOverEarlier(reader, e.sub.Fence()) &&
		(int(reader.Part) >= len(e.progress) || !e.progress[reader.Part].Acknowledged()) {
		return unavailable("an import has ended this session of subscription %q, and a later one has begun", reader.Name)
	}
	if err := e.sub.checkReader(reader); err != nil {
		return err
	}
	if !e.sub.shape.editions.knows(reader.Edition) {
		return invalid("the position is of edition %d, which subscription %q does not know", reader.Edition, reader.Name)
	}
	return nil
}
