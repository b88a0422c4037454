package catalog

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// seek is the command for a new generation.
type seek struct {
	// checked is the subscription as the caller saw it.
	checked *Subscription
	// ts is 0 for now.
	ts                uint64
	snapshot, rolling bool
	census            admission.Census
	// list, unless nil, is what the rules have been resolved to for this seek.
	list []byte
	// move, if set, has the generation begin at the acknowledged position, or now if only a snapshot can go on.
	move *Move
}

// Move gives a subscription's sink another destination.
type Move struct {
	// Place is the topic or the receiver that URI leads to.
	URI, Place string
	// EveryRow has its snapshot include the keys that took only changes.
	EveryRow bool
}

// OwedAt returns the keys that a generation of sub which begins at ts, or now if ts is 0, scans although it asks for no snapshot.
// It lacks those that only the definitions of tables show.
func (c *Catalog) OwedAt(sub *Subscription, ts uint64) keys.Set {
	owed := c.withProgress(sub).allOwedRows()
	if ts != 0 {
		owed = owed.Union(sub.shape.editions.rescannedAfter(ts).Intersect(sub.Ranges))
	}
	return owed
}

// Plan skips or repeats changes, and carries over every clear and backfill that is pending.
func (s seek) Plan(ctx context.Context, before Standing, env Env) (_ *Draft, err error) {
	if err := s.fits(before); err != nil {
		return nil, err
	}
	if slowest := before.Progress.Slowest().TS; s.move != nil && (!s.snapshot || slowest >= env.Safepoint && before.Failure == "") {
		s.ts = slowest
	}
	if s.ts = cmp.Or(s.ts, env.Now); s.ts > env.Now {
		return nil, inFuture(s.ts, env.Now)
	}
	sub, unscanned := before.Subscription, s.unscannedKeys(before.Subscription)
	division, outgrown := sub.shape.division, s.snapshot && s.census.Outgrown(sub.shape.division)
	if outgrown {
		division = s.census.Divide(sub.Ranges, len(division))
	}
	shape := newShape(sub.Ranges, division, s.census)
	d := &Draft{Name: sub.Name, Shape: shape, Fits: s.fits, NeedsFormat: s.list != nil && sub.Rules().needsFormat()}
	if !s.snapshot || len(unscanned) > 0 {
		if d.AlsoOwed, err = s.owedByDefinitions(ctx, before, env); err != nil {
			return nil, err
		}
	}
	owedRows := before.allOwedRows()
	shape.editions = sub.shape.editions.forReplay(s.ts, env.horizon(), owedRows)
	shape.editions.changesOnly = shape.editions.changesOnly.Intersect(unscanned)
	alsoOwed, heard := d.AlsoOwed.Union(shape.editions.mergedRescans(owedRows)), shape.editions.current()
	s.rolling = s.mustRoll(sub, shape.editions)
	owed := before.owedClears()
	owed.edition, owed.divided = env.Now, owed.divided || outgrown
	// The clear that goes with the rows waits for the rescan, so the one that begins a snapshot is apart from it.
	if s.snapshot && s.move == nil && len(shape.editions.rescannedAfter(s.ts).Intersect(sub.Ranges)) > 0 {
		owed.clear = owed.clear.Union(sub.Ranges)
	}
	if outgrown || sub.Division != 0 { // The new generation forgets the division.
		shape.editions = shape.editions.remembering(sub.Ranges)
	}
	owed.reassigns = owed.reassigns || s.snapshot && shape.mayHoldOtherKeys(sub.head)
	// Rolling pages are read after the last edition. Those that are carried over must be no older than they would have been.
	carriesRows := !s.snapshot && s.rolling && s.positions(before, shape, alsoOwed, heard).owesRows()
	if len(owed.clear) > 0 || owed.divided || owed.reassigns || carriesRows {
		shape.editions = shape.editions.with(owed)
	}
	d.Build = func(e Standing) error {
		d.Head, d.Positions = reaccept(e.Subscription, env.Now), s.positions(e, shape, alsoOwed, heard)
		return s.complete(d.Head, e, shape, d.Positions)
	}
	return d, d.Over(before)
}

// fits fails if the request does not fit what a subscription has become since it was checked.
func (s seek) fits(e Standing) error {
	switch current, checked := e.Subscription, s.checked; {
	case current.ID != checked.ID:
		return status.Errorf(codes.NotFound, "subscription %q was deleted during the seek", checked.Name)
	case !current.isAsAsked(checked) && (s.move != nil || current.Generation == checked.Generation || !slices.Equal(current.Ranges, checked.Ranges)):
		return aborted("subscription %q was changed during the seek; try again", checked.Name)
	case s.list != nil && !current.Rules().equal(checked.Rules()):
		return aborted("subscription %q was changed during the seek; try again", checked.Name)
	case current.Lost && s.move != nil && !s.snapshot:
		return refused("subscription %q has failed: %s", checked.Name, current.Failure)
	case !s.snapshot:
		return e.checkScansNothingUnasked()
	}
	return nil
}

// unscannedKeys returns the keys that go on taking only changes. A move asks for no more rows than the last destination had.
func (s seek) unscannedKeys(sub *Subscription) keys.Set {
	if s.snapshot && (s.move == nil || s.move.EveryRow) {
		return nil
	}
	return sub.ChangesOnlyKeys()
}

// mustRoll reports whether the generation's rows are read as it goes along. Rows as of its start would
// lack what a bulk import has brought since, which only a scan finds.
func (s seek) mustRoll(sub *Subscription, kept editions) bool {
	switch {
	case s.rolling || len(kept.rescannedAfter(s.ts).Intersect(sub.Ranges)) > 0:
		return true
	case s.snapshot: // Whoever names a time gets the rows as of then.
		return s.move != nil && kept.current() > s.ts
	}
	return sub.Rolling || s.ts != sub.StartTS || sub.Edition > s.ts
}

// positions returns where the parts of next begin, having heard of its editions up to heard.
func (s seek) positions(e Standing, next *shape, alsoOwed keys.Set, heard uint64) Progress {
	positions := make(Progress, len(next.parts))
	unscanned := s.unscannedKeys(e.Subscription).Subtract(e.allOwedRows())
	for part, share := range next.parts {
		owed := share.Ranges.Subtract(unscanned)
		if !s.snapshot {
			owed = e.owedRows(part)
		}
		owed = owed.Union(share.Ranges.Intersect(alsoOwed))
		positions[part] = next.positionOwing(part, position.Position{TS: s.ts, Unscanned: owed}, heard)
	}
	return positions
}

// complete makes a copy of e's head that of the new generation.
func (s seek) complete(head *catalogv1.Head, e Standing, next *shape, positions Progress) error {
	if list, err := s.listAfter(e); err != nil {
		return err
	} else if list != nil {
		head.AllowList, head.Lineage = list, nil
	}
	head.Generation = max(head.Generation+1, head.ImportTs)
	head.ReplayedStamp, head.ReplayedFromTs = 0, 0
	// A consumer that reconnects without a position has only its session to be known by.
	for part, session := range head.Sessions {
		if session != 0 {
			head.Sessions[part]++
		}
	}
	head.SkippedRows, head.Departure = new(s.leavesSkipped(e)), nil
	head.SnapshotTs = lastSnapshotTS(head)
	head.HadSnapshot = wantsRows(head) && !startsWithRows(head.Spec)
	head.StartTs, head.Snapshot = s.ts, s.snapshot || positions.owesSnapshot(head)
	head.Rolling, head.Failure, head.Lost = head.Snapshot && s.rolling, "", false
	head.SinkReceipts = e.receiptsAfterSeek(head.AcceptTs, s.ts, s.snapshot)
	if s.snapshot {
		e.chargeForRestart(head)
	}
	if s.move != nil {
		leaveTopic(head)
		head.RestoredEpoch, head.ExportedEpoch = 0, 0 // This destination is the latest word.
		head.SinkIdentity, head.SinkPlace, head.SinkLacks = nil, s.move.Place, ""
		head.SinkReceipts = &fairfeedv1.SinkReceipts{Epoch: head.AcceptTs, MovedAt: head.AcceptTs}
		if err := s.checked.setSink(head, s.move.URI); err != nil {
			return err
		}
	}
	var err error
	if head.UnseenRows, err = s.unseenAfter(e, head); err != nil {
		return err
	}
	head.NoEmptyValues = s.snapshot && head.Spec.Sink != ""
	head.HasStrays = e.hasStrays() || s.snapshot && next.rebuildLeavesStrays(head)
	return checkCopyIsKnown(e.Name, head)
}

// lastSnapshotTS returns when the last snapshot that head has had began, or 0. If ef3b092d has forgotten that, its creation stands in.
func lastSnapshotTS(head *catalogv1.Head) uint64 {
	switch {
	case head.Snapshot:
		return max(head.SnapshotTs, head.StartTs)
	case head.SnapshotTs == 0 && wantsRows(head):
		return head.Id
	}
	return head.SnapshotTs
}
