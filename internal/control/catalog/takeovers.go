package catalog

import (
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// An export or a backup knows of no later takeover, and would tell its loser to subscribe again, which displaces the
// winner. So a takeover is copied to the ledger before it is granted, and an import takes the sessions from there.
// If the ledger is away or slow, the consumer starts anyway, and a later heartbeat makes the copy. An import can
// therefore never be sure: see HasSuccessor. The record is released from the start, so it is forgotten as claims are.

const (
	// takeoversPerBeat keeps a crowd of returning consumers from delaying the next look.
	takeoversPerBeat = 1000
	// takeoverPatience is how long a new consumer waits for the ledger.
	takeoverPatience = 500 * time.Millisecond
)

// recordTakeover shares one write among the consumers that start together.
func (c *Catalog) recordTakeover(ctx context.Context, sub *Subscription) {
	if c.health.ledgerSilent.Load() {
		return
	}
	patience, cancel := context.WithTimeout(ctx, takeoverPatience)
	defer cancel()
	if isStepped(ctx) {
		patience = ctx
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		// A write that has begun is left to finish, since a cancelled one would cost a read of the whole ledger.
		ctx := context.WithoutCancel(ctx)
		_ = c.withLedgerUnless(ctx, patience, func(l *ledger) error {
			if l.notedHeads >= sub.revision {
				return nil
			}
			return c.noteTakeovers(ctx)
		})
	}()
	select {
	case <-done:
	case <-patience.Done():
	}
}

// noteTakeovers is for whoever is in withLedger. Every process tries, since the one that made a takeover may have died.
func (c *Catalog) noteTakeovers(ctx context.Context) error {
	l, latest := c.ledger, c.LatestHead()
	if latest == l.notedHeads {
		return nil
	}
	due := slices.DeleteFunc(c.All(), func(sub *Subscription) bool { return sub.revision <= l.notedHeads || !c.hasUnnotedTakeovers(sub) })
	if len(due) > takeoversPerBeat {
		due, latest = due[:takeoversPerBeat], l.notedHeads
	}
	err := c.writeTakeovers(ctx, due)
	if err == nil {
		l.notedHeads = latest
	}
	return err
}

func (c *Catalog) writeTakeovers(ctx context.Context, subs []*Subscription) error {
	l := c.ledger
	for len(subs) > 0 {
		var batch ledgerBatch
		looked := 0
		for ; looked < len(subs) && !batch.isFull(); looked++ {
			if sub := subs[looked]; c.hasUnnotedTakeovers(sub) {
				r := l.get(takeoversDir + sub.Name)
				batch.add(r, r.put(&catalogv1.Claim{Stamp: l.now, Released: true, ReleasedTs: l.now, SubscriptionId: sub.ID, Ended: sub.ended()}))
			}
		}
		if len(batch.ops) == 0 { // Otherwise they are looked at again, since another process may have written first.
			subs = subs[looked:]
		} else if err := l.commit(ctx, batch.when, batch.ops...); err != nil {
			return err
		}
	}
	return c.tellWitness(ctx)
}

// hasUnnotedTakeovers is false for a sink, and for parts that have had only their first consumers.
func (c *Catalog) hasUnnotedTakeovers(sub *Subscription) bool {
	noted := c.ledger.get(takeoversDir + sub.Name)
	return !sub.IsSink() && sub.head.Held == "" && slices.Max(sub.head.Sessions) > nextSession(0, sub.ID) &&
		sub.ID >= noted.GetSubscriptionId() && knowsMore(sub.ended(), noted.GetEnded())
}

func (l *ledger) endedOf(name string, id uint64) []*pullerv1.EndedSessions {
	if r := l.get(takeoversDir + name); r.GetSubscriptionId() == id {
		return r.Ended
	}
	return nil
}

// knowsMore reports whether a has a later session of some part than any in b. Sessions only rise under one name.
func knowsMore(a, b []*pullerv1.EndedSessions) bool {
	for _, ended := range a {
		for part := range ended.GetOffsets() {
			isKnown := func(other *pullerv1.EndedSessions) bool {
				return position.SessionIn(other, part) >= position.SessionIn(ended, part)
			}
			if position.SessionIn(ended, part) != 0 && !slices.ContainsFunc(b, isKnown) {
				return true
			}
		}
	}
	return false
}
