package command

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Seek is the command for a new generation.
type Seek struct {
	// Checked is the subscription as the caller saw it.
	Checked *subscription.Subscription
	// Ts is 0 for now.
	Ts                uint64
	Snapshot, Rolling bool
	Census            admission.Census
	// List, unless nil, is what the rules have been resolved to for this seek.
	List []byte
	// Move, if set, has the generation begin at the acknowledged position, or now if only a snapshot can go on.
	Move *Move
}

// Move gives a subscription's sink another destination.
type Move struct {
	// Place is the topic or the receiver that URI leads to.
	URI, Place string
	// Folder is the identity of the destination, if that is a folder.
	Folder *fairfeedv1.SinkIdentity
	// EveryRow has its snapshot include the keys that took only changes.
	EveryRow bool
}

// lastSnapshotTS returns when the last snapshot that head has had began, or 0. If ef3b092d has forgotten that, its creation stands in.
func lastSnapshotTS(head *catalogv1.Head) uint64 {
	switch {
	case head.Snapshot:
		return max(head.SnapshotTs, head.StartTs)
	case head.SnapshotTs == 0 && subscription.WantsRows(head):
		return head.Id
	}
	return head.SnapshotTs
}

// owedByDefinitions returns the rows that a seek's generation owes, although e's positions do not say so yet.
func (s Seek) owedByDefinitions(ctx context.Context, e subscription.Standing, env Env) (keys.Set, error) {
	tables := env.Definitions
	ts, from, edition := s.Ts, e.Progress.Slowest().TS, e.Progress.OldestEdition()
	byNames := e.MayGoByNames() && s.Move == nil
	_, ofRules := e.Shape.Editions.SplitTables(edition)
	e.Subscription = e.WithList(s.List)
	if tables == nil || ts <= from && len(ofRules) == 0 && !byNames {
		return nil, nil
	}
	if e.SinkKind().EventsOnly && len(ofRules) == 0 && len(e.AllOwedRows()) == 0 { // It has no copy that DDLs could leave wrong.
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, subscription.DefinitionsPatience)
	defer cancel()
	tableKeys := tables.TableKeys(ctx, e.Ranges)
	if len(tableKeys) == 0 {
		return nil, nil
	}
	var owed keys.Set
	var err error
	isGone := min(from, ts) < env.Safepoint || e.Lost
	if !isGone {
		owed, err = owedBetween(ctx, tables, e.Subscription, edition, from, ts)
	}
	if !isGone && err == nil && byNames {
		var renamed keys.Set // The copy may be anywhere beyond its position.
		renamed, err = tables.Renamed(ctx, e.Subscription, min(from, ts), ts, env.Now, mayHaveMissedList(e))
		owed = owed.Union(renamed.Subtract(e.ChangesOnlyKeys()))
	}
	if isGone || status.Code(err) == codes.OutOfRange {
		unasked := tableKeys.Intersect(e.ChangesOnlyKeys())
		if len(unasked) == 0 || e.MayHaveTakenOver() {
			return tableKeys, nil
		}
		// New rules have asked for rows all the same, and the definitions from ts on show whose.
		owed, err = owedBetween(ctx, tables, e.Subscription, edition, ts, ts)
		owed = owed.Union(tableKeys.Subtract(unasked))
	}
	if err == nil || status.Code(err) == codes.OutOfRange {
		return owed, err
	}
	return nil, fail.Unavailable("cannot tell yet which schema changes subscription %q would pass: %s; try again, or seek with a snapshot",
		e.Name, status.Convert(err).Message())
}

// listAfter returns the list for the generation that a seek begins. A move keeps the one that there is, and what its streams have checked.
func (s Seek) listAfter(e subscription.Standing) ([]byte, error) {
	rules, err := e.Rules().View()
	switch {
	case s.List != nil || len(e.Tables) == 0 || err != nil || !rules.Answers(e.Progress.Slowest().TS):
		return s.List, err
	case s.Move != nil && s.Ts != e.Progress.Slowest().TS && rules.Narrows() && e.Failure != "":
		return nil, fail.Refused("subscription %q has lost its history, so first seek it with a snapshot, which confirms its tables", e.Name)
	}
	return view.Settle(e.Head.AllowList, e.CheckedTS(rules, e.Progress))
}

// Plan skips or repeats changes, and carries over every clear and backfill that is pending.
func (s Seek) Plan(ctx context.Context, before subscription.Standing, env Env) (_ *Draft, err error) {
	if err := s.fits(before); err != nil {
		return nil, err
	}
	if slowest := before.Progress.Slowest().TS; s.Move != nil && (!s.Snapshot || slowest >= env.Safepoint && before.Failure == "") {
		s.Ts = slowest
	}
	if s.Ts = cmp.Or(s.Ts, env.Now); s.Ts > env.Now {
		return nil, fail.InFuture(s.Ts, env.Now)
	}
	sub, unscanned := before.Subscription, s.unscannedKeys(before.Subscription)
	division, outgrown := sub.Shape.Division, s.Snapshot && s.Census.Outgrown(sub.Shape.Division)
	if outgrown {
		division = s.Census.Divide(sub.Ranges, len(division))
	}
	shape := subscription.NewShape(sub.Ranges, division, s.Census)
	d := &Draft{Name: sub.Name, Shape: shape, Fits: s.fits, NeedsFormat: view.IsMarked(s.List)}
	d.GoesToNamedTime = s.Move == nil && s.Ts < env.Now && (s.Snapshot || before.Lost || s.Ts < before.Progress.Slowest().TS)
	if !s.Snapshot || len(unscanned) > 0 {
		if d.AlsoOwed, err = s.owedByDefinitions(ctx, before, env); err != nil {
			return nil, err
		}
	}
	owedRows := before.AllOwedRows()
	shape.Editions = sub.Shape.Editions.ForReplay(s.Ts, env.horizon(), owedRows)
	shape.Editions.ChangesOnly = shape.Editions.ChangesOnly.Intersect(unscanned)
	alsoOwed, heard := d.AlsoOwed.Union(shape.Editions.MergedRescans(owedRows)), shape.Editions.Current()
	s.Rolling = s.mustRoll(sub, shape.Editions)
	owed := before.OwedClears()
	owed.Edition, owed.Divided = env.Now, owed.Divided || outgrown
	// The clear that goes with the rows waits for the rescan, so the one that begins a snapshot is apart from it.
	if s.Snapshot && s.Move == nil && len(shape.Editions.RescannedAfter(s.Ts).Intersect(sub.Ranges)) > 0 {
		owed.Clear = owed.Clear.Union(sub.Ranges)
	}
	if outgrown || sub.Division != 0 { // The new generation forgets the division.
		shape.Editions = shape.Editions.Remembering(sub.Ranges)
	}
	owed.Reassigns = owed.Reassigns || s.Snapshot && shape.MayHoldOtherKeys(sub.Head)
	// Rolling pages are read after the last edition. Those that are carried over must be no older than they would have been.
	carriesRows := !s.Snapshot && s.Rolling && s.positions(before, shape, alsoOwed, heard).OwesRows()
	if len(owed.Clear) > 0 || owed.Divided || owed.Reassigns || carriesRows {
		shape.Editions = shape.Editions.With(owed)
	}
	notes := before.NotesAfterSeek(ctx, env.Definitions, s.Ts)
	d.Build = func(e subscription.Standing) error {
		d.Head, d.Positions = reaccept(e.Subscription, env.Now), s.positions(e, shape, alsoOwed, heard)
		d.Head.ArchiveNotes = cmp.Or(notes, d.Head.ArchiveNotes)
		if s.Snapshot || e.Lost { // Any other seek goes on with a copy that a loss may have spoilt.
			d.Head.LastShardId = env.LastShardID
		}
		return s.complete(d.Head, e, shape, d.Positions)
	}
	return d, d.Over(before)
}

// fits fails if the request does not fit what a subscription has become since it was checked.
func (s Seek) fits(e subscription.Standing) error {
	switch current, checked := e.Subscription, s.Checked; {
	case current.ID != checked.ID:
		return status.Errorf(codes.NotFound, "subscription %q was deleted during the seek", checked.Name)
	case !current.IsAsAsked(checked) && (s.Move != nil || current.Generation == checked.Generation || !slices.Equal(current.Ranges, checked.Ranges)):
		return fail.Aborted("subscription %q was changed during the seek; try again", checked.Name)
	case s.List != nil && !current.Rules().Equal(checked.Rules()):
		return fail.Aborted("subscription %q was changed during the seek; try again", checked.Name)
	case current.Lost && s.Move != nil && !s.Snapshot:
		return fail.Refused("subscription %q has failed: %s", checked.Name, current.Failure)
	case !s.Snapshot:
		return checkScansNothingUnasked(e)
	}
	return nil
}

// unscannedKeys returns the keys that go on taking only changes. A move asks for no more rows than the last destination had.
func (s Seek) unscannedKeys(sub *subscription.Subscription) keys.Set {
	if s.Snapshot && (s.Move == nil || s.Move.EveryRow) {
		return nil
	}
	return sub.ChangesOnlyKeys()
}

// mustRoll reports whether the generation's rows are read as it goes along. Rows as of its start would
// lack what a bulk import has brought since, which only a scan finds.
func (s Seek) mustRoll(sub *subscription.Subscription, kept subscription.Editions) bool {
	switch {
	case s.Rolling || len(kept.RescannedAfter(s.Ts).Intersect(sub.Ranges)) > 0:
		return true
	case s.Snapshot: // Whoever names a time gets the rows as of then.
		return s.Move != nil && kept.Current() > s.Ts
	}
	return sub.Rolling || s.Ts != sub.StartTS || sub.Edition > s.Ts
}

// positions returns where the parts of next begin, having heard of its editions up to heard.
func (s Seek) positions(e subscription.Standing, next *subscription.Shape, alsoOwed keys.Set, heard uint64) subscription.Progress {
	positions := make(subscription.Progress, len(next.Parts))
	unscanned := s.unscannedKeys(e.Subscription).Subtract(e.AllOwedRows())
	for part, share := range next.Parts {
		owed := share.Ranges.Subtract(unscanned)
		if !s.Snapshot {
			owed = e.OwedRows(part)
		}
		owed = owed.Union(share.Ranges.Intersect(alsoOwed))
		positions[part] = next.PositionOwing(part, position.Position{TS: s.Ts, Unscanned: owed}, heard)
	}
	return positions
}

// complete makes a copy of e's head that of the new generation.
func (s Seek) complete(head *catalogv1.Head, e subscription.Standing, next *subscription.Shape, positions subscription.Progress) error {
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
	head.HadSnapshot = subscription.WantsRows(head) && !subscription.StartsWithRows(head.Spec)
	head.StartTs, head.Snapshot = s.Ts, s.Snapshot || positions.OwesSnapshot(head)
	head.Rolling, head.Failure, head.Lost = head.Snapshot && s.Rolling, "", false
	head.SinkReceipts = e.ReceiptsAfterSeek(head.AcceptTs, s.Ts, s.Snapshot)
	if s.Snapshot {
		chargeForRestart(e, head)
	}
	if s.Move != nil {
		subscription.LeaveTopic(head)
		head.RestoredEpoch, head.ExportedEpoch = 0, 0 // This destination is the latest word.
		head.SinkIdentity, head.SinkPlace, head.SinkLacks = s.Move.Folder, s.Move.Place, ""
		head.SinkReceipts = &fairfeedv1.SinkReceipts{Epoch: head.AcceptTs, MovedAt: head.AcceptTs}
		if err := s.Checked.SetSink(head, s.Move.URI); err != nil {
			return err
		}
	}
	var err error
	if head.UnseenRows, err = s.unseenAfter(e, head); err != nil {
		return err
	}
	head.NoEmptyValues = s.Snapshot && head.Spec.Sink != ""
	head.HasStrays = e.HasStrays() || s.Snapshot && next.RebuildLeavesStrays(head)
	return subscription.CheckCopyIsKnown(e.Name, head)
}

// leavesSkipped is SkippedRows after the seek.
func (s Seek) leavesSkipped(e subscription.Standing) bool {
	if s.Snapshot {
		return len(s.unscannedKeys(e.Subscription).Intersect(e.Ranges)) > 0
	}
	return e.SkippedRows() || s.Move != nil || s.Ts > e.Progress.Slowest().TS
}

// unseenAfter takes the new generation's head.
func (s Seek) unseenAfter(e subscription.Standing, head *catalogv1.Head) (fairfeedv1.UnseenRows, error) {
	state, needed := e.UnseenRows(), subscription.SinkKindOf(head).NeedsEveryRow()
	whole := s.Snapshot && len(s.unscannedKeys(e.Subscription).Intersect(e.Ranges)) == 0
	switch {
	case s.Move != nil && !whole && needed:
		return 0, errNoScan("give --snapshot, in place of any --changes-only, to send the rows as of the position, as inserts")
	case s.Move != nil && !whole:
		return subscription.UnseenPending, nil
	case s.Move != nil && s.Move.EveryRow && !s.Rolling:
		return subscription.UnseenScanning, nil
	case s.Move != nil, state == subscription.UnseenNone:
		return subscription.UnseenNone, nil
	case state != subscription.UnseenGone && whole && !s.Rolling && e.ScanFindsAll(s.Ts):
		return subscription.UnseenScanning, nil
	case state != subscription.UnseenScanning && !s.Snapshot && s.Ts <= e.Progress.Slowest().TS: // A replay loses nothing.
		return state, nil
	case needed:
		return 0, e.ErrUnseen()
	case whole: // Its readers have been told to start afresh.
		return subscription.UnseenNone, nil
	}
	return subscription.UnseenPending, nil
}

// owedBetween is owedByDefinitions for a position of some edition whose history the store has.
func owedBetween(ctx context.Context, tables subscription.Definitions, sub *subscription.Subscription, edition, from, to uint64) (keys.Set, error) {
	rows, _, err := sub.OwedByRules(ctx, tables, edition, from)
	if err != nil || to <= from {
		return rows, err
	}
	skipped, err := tables.Skipped(ctx, sub, from, to)
	return rows.Union(skipped), err
}

// mayHaveMissedList reports whether a copy may have tables that an earlier seek's list lacked. That seek has left their ids owed.
func mayHaveMissedList(e subscription.Standing) bool {
	return slices.ContainsFunc(e.Progress, func(p subscription.PartProgress) bool { return !p.Acknowledged() && len(p.Owed) > 0 })
}

// chargeForRestart follows a seek that begins e's snapshot again. Once it has read more than a whole one in vain, it goes to the back of the line.
// If every seek lost the place, a line that outlasts the store's history would never move. If none did, a snapshot that does so alone would stop it.
func chargeForRestart(e subscription.Standing, head *catalogv1.Head) {
	census, progress := e.Census, e.Progress.Snapshot()
	if len(progress.Unscanned) == 0 {
		head.WastedShards = 0
		return
	}
	finished := census.Shards - min(census.Count(progress.Unscanned), census.Shards)
	head.WastedShards += max(finished, min(progress.Rows, 1))
	if head.WastedShards > census.Shards {
		head.RequeuedTs, head.WastedShards = head.AcceptTs, 0
	}
}
