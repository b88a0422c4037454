package ownership

import (
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// An export or a backup knows of no later takeover, and would tell its loser to subscribe again, which displaces the
// winner. So a takeover is copied to the registry before it is granted, and an import takes the sessions from there.
// If the registry is away or slow, the consumer starts anyway, and a later heartbeat makes the copy. An import can
// therefore never be sure: see HasSuccessor. The record is released from the start, so it is forgotten as claims are.

const (
	// takeoversPerBeat keeps a crowd of returning consumers from delaying the next look.
	takeoversPerBeat = 1000
	// takeoverPatience is how long a new consumer waits for the registry.
	takeoverPatience = 500 * time.Millisecond
)

// RecordTakeover shares one write among the consumers that start together.
func (o *Owner) RecordTakeover(ctx context.Context, sub *subscription.Subscription, part uint32) {
	if sub.Parts[part].Session == subscription.NextSession(0, sub.ID) || o.isSilent.Load() {
		return
	}
	patience, cancel := context.WithTimeout(ctx, takeoverPatience)
	defer cancel()
	if backend.IsStepped(ctx) {
		patience = ctx
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		// A write that has begun is left to finish, or a slow etcd would be asked for each one again.
		ctx := context.WithoutCancel(ctx)
		_ = o.withRegistryUnless(ctx, patience, func(reg *registry) error {
			if reg.notedHeads >= sub.Revision() {
				return nil
			}
			return o.noteTakeovers(ctx)
		})
	}()
	select {
	case <-done:
	case <-patience.Done():
	}
}

// noteTakeovers is for whoever is in withRegistry. Every process tries, since the one that made a takeover may have died.
func (o *Owner) noteTakeovers(ctx context.Context) error {
	reg, latest := o.registry, o.catalog.LatestHead()
	if latest == reg.notedHeads {
		return nil
	}
	due := slices.DeleteFunc(o.catalog.All(), func(sub *subscription.Subscription) bool {
		return sub.Revision() <= reg.notedHeads || !o.hasUnnotedTakeovers(sub)
	})
	if len(due) > takeoversPerBeat {
		due, latest = due[:takeoversPerBeat], reg.notedHeads
	}
	err := o.writeTakeovers(ctx, due)
	if err == nil {
		reg.notedHeads = latest
	}
	return err
}

func (o *Owner) writeTakeovers(ctx context.Context, subs []*subscription.Subscription) error {
	reg := o.registry
	for len(subs) > 0 {
		var batch writeBatch
		looked := 0
		for ; looked < len(subs) && !batch.isFull(); looked++ {
			if sub := subs[looked]; o.hasUnnotedTakeovers(sub) {
				r := reg.get(TakeoversDir + sub.Name)
				batch.add(r, r.put(&catalogv1.Claim{Stamp: reg.now, Released: true, ReleasedTs: reg.now, SubscriptionId: sub.ID, Ended: sub.Ended()}))
			}
		}
		if len(batch.ops) == 0 { // Otherwise they are looked at again, since another process may have written first.
			subs = subs[looked:]
		} else if err := reg.commit(ctx, batch.when, batch.ops...); err != nil {
			return err
		}
	}
	return o.saveLocalCopy(ctx)
}

// hasUnnotedTakeovers is false for a sink, and for parts that have had only their first consumers.
func (o *Owner) hasUnnotedTakeovers(sub *subscription.Subscription) bool {
	noted := o.registry.get(TakeoversDir + sub.Name)
	return !sub.IsSink() && sub.Head.Held == "" && slices.Max(sub.Head.Sessions) > subscription.NextSession(0, sub.ID) &&
		sub.ID >= noted.GetSubscriptionId() && subscription.KnowsMore(sub.Ended(), noted.GetEnded())
}

func (reg *registry) endedOf(name string, id uint64) []*pullerv1.EndedSessions {
	if r := reg.get(TakeoversDir + name); r.GetSubscriptionId() == id {
		return r.Ended
	}
	return nil
}

// NoteDelete releases sub's name, or else the next heartbeat does. Its tombstone has its sessions too, for a day.
func (o *Owner) NoteDelete(ctx context.Context, sub *subscription.Subscription) {
	_ = o.Settle(ctx, sub.Name)
	_ = o.withRegistry(ctx, func(*registry) error { return o.writeTakeovers(ctx, []*subscription.Subscription{sub}) })
}
