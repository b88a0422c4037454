package gchold

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// MoveInterval is how often the cluster's hold follows advancing positions.
	MoveInterval = 5 * time.Second
	// RenewInterval is how often the hold is written again even if nothing has changed.
	// A hold cannot be read back, so nobody would notice that it was lost.
	RenewInterval = time.Minute

	// One round releases at most releasesPerRound provisional holds, releasesAtOnce at a time.
	releasesPerRound = 1000
	releasesAtOnce   = 16
)

// Ledger is what a Keeper needs of the catalog. Its reads come from a cache, and may be stale.
type Ledger interface {
	// Needs returns what every subscription needs.
	Needs() []Need
	// Placed returns the record of the cluster's hold, which the caller must not modify.
	Placed() *catalogv1.Hold
	// Record replaces the record with next, and reports false if it was no longer previous. The earlier
	// terms that next leaves out are released once more later, in case a write to one was still on its way.
	Record(ctx context.Context, previous, next *catalogv1.Hold, now uint64) (stored bool, _ error)
	// Announce records, where a restore of the store's placement server cannot undo it, how far the collector may go once
	// hold is placed. Until isPlaced is set the former hold may still stand, so the record only becomes weaker.
	Announce(ctx context.Context, hold *catalogv1.Hold, isPlaced bool) error
	// CatchUp waits until Needs reflects all that was stored before the record that Placed returns.
	CatchUp(ctx context.Context) error
}

// Keeper keeps the cluster's hold at the lowest position that has not expired. Every puller has
// one, and one of them leads. Two leaders at once do no harm. A Keeper belongs to one goroutine.
//
// The store takes the last write to a hold, however late it arrives, and no write is conditional.
// So each leader writes a hold of its own, named by its term, and the ledger says whose counts:
//
//  1. A leader records its term, and waits until it knows of every subscription that came before.
//  2. It announces its hold, places it, and records that if its term still stands.
//  3. Only then does it release the holds of earlier terms, and the provisional holds that its own covers.
type Keeper struct {
	// AssumedSafepoint is one that the collector may never have set, and by which it is therefore not judged.
	AssumedSafepoint uint64

	holds  *Holds
	ledger Ledger

	// term is the zero term unless this puller has recorded one.
	term term
	// formerTerms are this puller's earlier terms, whose holds a late write may have placed again.
	formerTerms []uint64
	// released is the acceptances whose provisional holds this puller has released.
	released map[uint64]bool
}

// term is one puller's turn at leading.
type term struct {
	id uint64
	// placedAt is when the term's hold was last placed, or 0.
	placedAt uint64
	// doubtful is the highest timestamp among the term's failed writes, any of which may still arrive.
	doubtful  uint64
	collector collector
}

// NewKeeper returns a Keeper that does not lead yet.
func NewKeeper(holds *Holds, ledger Ledger) *Keeper {
	return &Keeper{holds: holds, ledger: ledger, released: map[uint64]bool{}}
}

// StepDown ends this puller's term if another has replaced it, and undoes what this puller may have
// written after its successor released its hold. Every puller calls it at the start of every round.
func (k *Keeper) StepDown(ctx context.Context) error {
	placed := k.readRecord()
	for len(k.formerTerms) > 0 {
		former := k.formerTerms[0]
		if former == placed.TermTs || slices.Contains(placed.EarlierTerms, former) {
			return nil // Nothing has replaced that hold yet.
		}
		if err := k.holds.Release(ctx, former); err != nil {
			return err
		}
		k.formerTerms = k.formerTerms[1:]
	}
	return nil
}

// Leads reports whether this puller's term stood at the last StepDown.
func (k *Keeper) Leads() bool { return k.term.id != 0 }

// Neglected reports whether the leader has failed to move or renew the hold, if its record has not been written for so long.
// A leader that reaches etcd and not the store stays a member, and nothing else would replace it.
func (k *Keeper) Neglected(now uint64, unwritten time.Duration) bool {
	if unwritten < 2*k.holds.RenewEvery() {
		return false
	}
	needed, _ := k.lowestNeeded(k.ledger.Needs(), now, 0)
	return needed != 0 || k.ledger.Placed().Ts != 0
}

// Lead is the leader's part of a round. It begins a term if need be, and moves or renews the hold when that is due.
func (k *Keeper) Lead(ctx context.Context, now, safepoint uint64) error {
	if k.term.id == 0 {
		if err := k.beginTerm(ctx, now); err != nil || k.term.id == 0 {
			return err
		}
	}
	placed, needs := k.readRecord(), k.ledger.Needs()
	if k.term.id == 0 {
		return nil
	}
	if err := k.judgeCollector(ctx, placed, now, safepoint); err != nil {
		return err
	}
	covered := k.unreleased(needs, now, placed.Sole)
	next := &catalogv1.Hold{
		TermTs: k.term.id, Sole: placed.Sole || len(covered) == 0, CollectorLifetimeMs: k.term.collector.lifetime.Milliseconds(),
	}
	next.Ts, next.ExpireTs = k.lowestNeeded(needs, now, safepoint)
	if len(covered) == 0 && !k.isDue(placed, next, now) {
		return nil
	}
	if err := k.place(ctx, next, needs, now); err != nil || k.term.id == 0 {
		return err
	}
	if stored, err := k.ledger.Record(ctx, placed, next, now); !stored {
		return err
	}
	if err := k.ledger.Announce(ctx, next, true); err != nil {
		return err
	}
	k.term.placedAt = now
	covered = covered[:min(len(covered), releasesPerRound)]
	if err := k.releaseAll(ctx, slices.Concat(placed.EarlierTerms, covered)); err != nil {
		return err
	}
	for _, acceptTS := range covered {
		k.released[acceptTS] = true
	}
	return nil
}

// readRecord returns the record of the cluster's hold, and ends this puller's term if that names another.
func (k *Keeper) readRecord() *catalogv1.Hold {
	placed := k.ledger.Placed()
	if k.term.id != 0 && placed.TermTs != k.term.id {
		k.endTerm()
	}
	return placed
}

func (k *Keeper) beginTerm(ctx context.Context, now uint64) error {
	placed := k.ledger.Placed()
	next := proto.CloneOf(placed)
	next.TermTs = now
	if placed.TermTs != 0 {
		next.EarlierTerms = append(next.EarlierTerms, placed.TermTs)
	}
	if stored, err := k.ledger.Record(ctx, placed, next, now); !stored {
		return err
	}
	if err := k.ledger.CatchUp(ctx); err != nil {
		return err
	}
	k.term = term{id: now}
	return nil
}

func (k *Keeper) endTerm() {
	k.formerTerms = append(k.formerTerms, k.term.id)
	k.term = term{}
}

// unreleased returns the acceptances that may still have a hold of their own. Those are the recent
// ones, or all of them until the cluster's hold is the sole one: catalog format 1 kept a hold for each.
func (k *Keeper) unreleased(needs []Need, now uint64, sole bool) (acceptances []uint64) {
	mayStand := func(acceptTS uint64) bool { return !sole || tso.Sub(now, acceptTS) < k.holds.ttl }
	maps.DeleteFunc(k.released, func(acceptTS uint64, _ bool) bool { return !mayStand(acceptTS) })
	for _, need := range needs {
		if mayStand(need.AcceptTS) && !k.released[need.AcceptTS] {
			acceptances = append(acceptances, need.AcceptTS)
		}
	}
	return acceptances
}

// lowestNeeded returns the lowest position at or above floor that has not expired, and when
// the last such position expires. Both are 0 if there is none.
func (k *Keeper) lowestNeeded(needs []Need, now, floor uint64) (ts, expireTS uint64) {
	for _, need := range needs {
		for _, p := range need.Positions {
			if expiry := k.holds.expiry(need, p); expiry > now && p.TS >= floor {
				ts, expireTS = min(cmp.Or(ts, p.TS), p.TS), max(expireTS, expiry)
			}
		}
	}
	return ts, expireTS
}

// isDue reports whether it is time to replace the hold that was placed with next.
func (k *Keeper) isDue(placed, next *catalogv1.Hold, now uint64) bool {
	uncovered := next.Ts < placed.Ts || placed.ExpireTs <= now && next.Ts != 0
	// Positions that advance put the expiry off by as much time as passes. More is a consumer that has come back.
	returned := tso.Sub(next.ExpireTs, placed.ExpireTs) > tso.Sub(now, k.term.placedAt)+MoveInterval
	interval := RenewInterval
	switch {
	case k.term.placedAt == 0 || next.Sole != placed.Sole || uncovered || returned:
		return true
	case !proto.Equal(placed, next):
		interval = MoveInterval
	case next.Ts == 0:
		return false
	}
	return tso.Sub(now, k.term.placedAt) >= min(interval, k.holds.RenewEvery())
}

// place writes the term's hold. If the store says that it is too late for some positions, it holds the rest.
func (k *Keeper) place(ctx context.Context, hold *catalogv1.Hold, needs []Need, now uint64) error {
	for {
		from := cmp.Or(hold.Ts, math.MaxUint64) // A release holds nothing at all.
		if from < k.term.doubtful {
			k.endTerm() // A failed write could still arrive, and raise this hold. A new term has a new one.
			return nil
		}
		if err := k.ledger.Announce(ctx, hold, false); err != nil {
			return err
		}
		lowest, err := k.holds.Place(ctx, k.term.id, hold.Ts, max(tso.Sub(hold.ExpireTs, now), 0))
		if err != nil {
			k.term.doubtful = from
			return err
		}
		if lowest <= from {
			return nil
		}
		hold.Ts, hold.ExpireTs = k.lowestNeeded(needs, now, lowest)
	}
}

func (k *Keeper) releaseAll(ctx context.Context, ids []uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(releasesAtOnce)
	for _, id := range ids {
		group.Go(func() error { return k.holds.Release(ctx, id) })
	}
	return group.Wait()
}
