package catalog

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// seek is a request for a new generation.
type seek struct {
	// ts is 0 for now.
	ts                uint64
	snapshot, rolling bool
	census            admission.Census
	// move, if set, gives the head another sink. The generation then begins at the acknowledged position, or now if only a snapshot can go on.
	move func(*catalogv1.Head) error
	// place is that sink's topic or receiver. everyRow has its snapshot include the keys that took only changes.
	place    string
	everyRow bool
	// owed is acceptance.alsoOwed, once ts is known.
	owed keys.Set
	// list, unless nil, is what the rules have been resolved to for this seek.
	list []byte
}

// Seek starts a new generation of sub at ts, or now if ts is 0. The census is
// for the snapshot, or if none is wanted for the keys of OwedAt.
func (c *Catalog) Seek(ctx context.Context, sub *Subscription, ts uint64, snapshot bool, census admission.Census) (*Subscription, error) {
	return c.seek(ctx, sub, seek{ts: ts, snapshot: snapshot, census: census})
}

// SeekRolling is Seek with a rolling snapshot.
func (c *Catalog) SeekRolling(ctx context.Context, sub *Subscription, ts uint64, census admission.Census) (*Subscription, error) {
	return c.seek(ctx, sub, seek{ts: ts, snapshot: true, rolling: true, census: census})
}

// OwedAt returns the keys that a generation of sub which begins at ts, or now if ts is 0, scans although it asks for no snapshot.
// It lacks those that only the definitions of tables show.
func (c *Catalog) OwedAt(sub *Subscription, ts uint64) keys.Set {
	owed := entry{sub: sub, progress: c.Progress(sub)}.allOwedRows()
	if ts != 0 {
		owed = owed.Union(sub.shape.editions.rescannedAfter(ts).Intersect(sub.Ranges))
	}
	return owed
}

func (c *Catalog) seek(ctx context.Context, checked *Subscription, asked seek) (*Subscription, error) {
	if checked.newList != nil {
		if err := c.requireFormatFor(ctx, checked.Rules()); err != nil {
			return nil, err
		}
		asked.list = checked.newList
	}
	request := asked
	if checked.head.Held != "" && checked.Failure != "" && request.snapshot { // Nothing but a later export could save its copy.
		if err := c.mendAll(ctx, []*Subscription{checked}, mending{count: uncounted, asked: true}); err != nil {
			return nil, err
		}
		ctx, checked = unconditional(ctx), c.Standing(checked).Subscription
	}
	fits := func(e entry) error { return asked.fits(e, checked) }
	e, err := c.refreshEntry(ctx, checked.Name)
	if err == nil {
		err = fits(e)
	}
	if err != nil {
		return nil, err
	}
	staged := &catalogv1.Head{Id: e.sub.ID}
	a := &acceptance{name: e.sub.Name, head: staged}
	if err := c.askForPlace(ctx, a, request.place, e.sub.Ranges.Union(e.owedClears().clear), false); err != nil {
		return nil, err
	}
	safepoint, err := c.safepoint(ctx)
	if err != nil {
		return nil, err
	}
	if slowest := e.progress.Slowest().TS; request.move != nil && (!request.snapshot || slowest >= safepoint && e.sub.Failure == "") {
		request.ts = slowest
	}
	sub := e.sub
	division, outgrown := sub.shape.division, request.snapshot && request.census.Outgrown(sub.shape.division)
	if outgrown {
		division = request.census.Divide(sub.Ranges, len(division))
	}
	shape := newShape(sub.Ranges, division, request.census)
	a.shape, staged.StartTs = shape, request.ts
	var heard uint64
	a.prepare = func(now uint64) (err error) {
		if request.ts = staged.StartTs; request.ts <= now && (!request.snapshot || len(request.unscannedKeys(sub)) > 0) {
			if request.owed, err = c.owedByDefinitions(ctx, e, request, safepoint, now); err != nil {
				return err
			}
			a.alsoOwed = request.owed
		}
		owedRows := e.allOwedRows()
		shape.editions = sub.shape.editions.forReplay(request.ts, c.horizonAt(now, safepoint), owedRows)
		request.owed = request.owed.Union(shape.editions.mergedRescans(owedRows))
		shape.editions.changesOnly = shape.editions.changesOnly.Intersect(request.unscannedKeys(sub))
		heard = shape.editions.current()
		request.rolling = request.mustRoll(sub, shape.editions)
		owed := e.owedClears()
		owed.edition, owed.divided = now, owed.divided || outgrown
		// The clear that goes with the rows waits for the rescan, so the one that begins a snapshot is apart from it.
		if request.snapshot && request.move == nil && len(shape.editions.rescannedAfter(request.ts).Intersect(sub.Ranges)) > 0 {
			owed.clear = owed.clear.Union(sub.Ranges)
		}
		if outgrown || sub.Division != 0 { // The new generation forgets the division.
			shape.editions = shape.editions.remembering(sub.Ranges)
		}
		owed.reassigns = owed.reassigns || request.snapshot && shape.mayHoldOtherKeys(sub.head)
		// Rolling pages are read after the last edition. Those that are carried over must be no older than they would have been.
		carriesRows := !request.snapshot && request.rolling && request.positions(e, shape, heard).owesRows()
		if len(owed.clear) > 0 || owed.divided || owed.reassigns || carriesRows {
			shape.editions = shape.editions.with(owed)
		}
		return nil
	}
	if err = c.stage(ctx, a); status.Code(err) == codes.OutOfRange && request.move != nil && c.acknowledgedSince(ctx, e) {
		return c.seek(ctx, checked, asked)
	} else if err != nil {
		return nil, err
	}
	if sought, err := c.publishOver(ctx, a, e, fits, func(e entry) error {
		a.positions = request.positions(e, shape, heard)
		a.head = e.sub.reaccept(staged)
		return request.complete(a.head, e, shape, a.positions)
	}); sought != nil || err != nil {
		return sought, err
	}
	return c.seek(ctx, checked, asked)
}

// fits fails if the request does not fit what a subscription has become since it was checked.
func (s seek) fits(e entry, checked *Subscription) error {
	switch current := e.sub; {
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

// wentBackFrom reports whether a restored consumer has acknowledged something older than any part of earlier had.
func (e entry) wentBackFrom(earlier entry) bool {
	return e.progress.oldestEdition() < earlier.progress.oldestEdition() || e.progress.Slowest().TS < earlier.progress.Slowest().TS
}

// unscannedKeys returns the keys that go on taking only changes. A move asks for no more rows than the last destination had.
func (s seek) unscannedKeys(sub *Subscription) keys.Set {
	if s.snapshot && (s.move == nil || s.everyRow) {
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
func (s seek) positions(e entry, next *shape, heard uint64) Progress {
	positions := make(Progress, len(next.parts))
	unscanned := s.unscannedKeys(e.sub).Subtract(e.allOwedRows())
	for part, share := range next.parts {
		owed := share.Ranges.Subtract(unscanned)
		if !s.snapshot {
			owed = e.owedRows(part)
		}
		owed = owed.Union(share.Ranges.Intersect(s.owed))
		positions[part] = next.positionOwing(part, position.Position{TS: s.ts, Unscanned: owed}, heard)
	}
	return positions
}

// complete makes a copy of e's head that of the new generation.
func (s seek) complete(head *catalogv1.Head, e entry, next *shape, positions Progress) error {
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
		if err := s.move(head); err != nil {
			return err
		}
	}
	var err error
	if head.UnseenRows, err = s.unseenAfter(e, head); err != nil {
		return err
	}
	head.NoEmptyValues = s.snapshot && head.Spec.Sink != ""
	head.HasStrays = e.hasStrays() || s.snapshot && next.rebuildLeavesStrays(head)
	return checkCopyIsKnown(e.sub.Name, head)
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
