package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// maxDivisionBytes bounds the spans that added keys bring, which an export must have room for beside the keys.
const maxDivisionBytes = 256 << 10

// Change is a valid request to change a subscription in place.
type Change struct {
	Name                string
	Add, Remove, Rescan keys.Set
	// AddTables is rules to put after the subscription's.
	AddTables []string
	// These are as in the request. They go only with AddTables.
	Columns, Where, NewTables *fairfeedv1.Rules
	Swaps                     fairfeedv1.SubscriptionSpec_Swaps
	Renames                   fairfeedv1.SubscriptionSpec_Renames
	// List, unless nil, is that of the new rules, as resolved for ListOf. ListDiffers says that it is a change by itself.
	List        []byte
	ListOf      *Subscription
	ListDiffers bool
	// ListAdds says that the list has tables which were not sent.
	ListAdds bool
	// Parts is 0 unless the keys are to be divided anew.
	Parts int
	// ChangesOnly scans no key for being added, or changing parts or rules. Failing that, Snapshot scans them all.
	// With neither, only Subscription.ChangesOnlyKeys go without a scan.
	ChangesOnly, Snapshot bool
	// ForSink says that the sink itself asks for the rescan, of tables whose rows it has all seen.
	ForSink bool
	// CheckClear, unless nil, may refuse a change that clears keys. It is given the sink's URI, if there is one.
	CheckClear func(uri string) error
}

// ParseChange checks everything that can be checked without the subscription.
func ParseChange(request *fairfeedv1.ChangeSubscriptionRequest) (Change, error) {
	change := Change{Name: request.GetName(), Parts: int(request.GetParts()), ChangesOnly: request.GetChangesOnly(), Snapshot: request.GetSnapshot()}
	var err error
	parse := func(wire *fairfeedv1.Keys) keys.Set {
		set, invalid := ParseKeys(wire)
		err = cmp.Or(err, invalid)
		return set
	}
	change.Add, change.Remove, change.Rescan = parse(request.GetAdd()), parse(request.GetRemove()), parse(request.GetRescan())
	change.AddTables, change.Columns, change.Where = request.GetAddTables(), request.GetColumns(), request.GetWhere()
	change.NewTables, change.Swaps, change.Renames = request.GetNewTables(), request.GetSwaps(), request.GetRenames()
	err = cmp.Or(err, checkChoices(change.Swaps, change.Renames))
	others := len(change.Add) + len(change.Remove) + len(change.Rescan) + change.Parts
	switch both := change.Add.Intersect(change.Remove); {
	case err != nil:
		return Change{}, err
	case change.Parts > MaxParts:
		return Change{}, overLimit("parts", change.Parts, MaxParts)
	case change.ChangesOnly && change.Snapshot:
		return Change{}, invalid("a change takes either changes_only or snapshot")
	case len(both) > 0:
		return Change{}, invalid("the keys from %.80q are both added and removed", both[0].Start)
	case change.OfRules() && others > 0:
		return Change{}, invalid("add or remove tables, or set columns or where, in a change of its own")
	case !change.OfRules() && (request.GetPreview() || request.GetConfirmed() != ""):
		return Change{}, invalid("only a change of tables, columns or conditions takes preview or confirmed")
	case others == 0 && !change.OfRules():
		return Change{}, invalid("a change needs keys to add, remove or scan again, or a number of parts")
	}
	return change, nil
}

// ParseKeys checks keys as those of a subscription are checked.
func ParseKeys(wire *fairfeedv1.Keys) (keys.Set, error) {
	return parseKeys(wire.GetRanges(), wire.GetPrefixes())
}

// Plan keeps the positions, and adds an edit that tells consumers what to clear and scan.
func (change Change) Plan(ctx context.Context, before Standing, env Env) (*Draft, error) {
	if change.Parts > 1 && before.head.Spec.CopyByName {
		return nil, errPartsByName
	}
	shape, edit, err := change.reshape(ctx, before, env.Count)
	if shape == nil || err != nil {
		return nil, err
	}
	edit.edition = env.Now
	kept := before.forgetOldEdits(env.horizon())
	kept.changesOnly = shape.editions.changesOnly
	if shape.editions = kept.with(edit); edit.divided {
		notePassedRescans(before, shape.editions.edits)
	}
	d := &Draft{Name: change.Name, Shape: shape, NeedsFormat: change.OfRules() && change.RulesFor(before.Subscription).needsFormat()}
	d.Fits = func(e Standing) error {
		if !e.isAsAsked(before.Subscription) || e.Failure != "" {
			return aborted("subscription %q was changed, repositioned or failed meanwhile; look at it and try again", change.Name)
		}
		return nil
	}
	d.Build = func(e Standing) (err error) {
		d.Head, d.Positions = change.head(e, shape, edit), carryPositions(e, shape, edit.divided)
		shape.noteScansIn(d.Head, d.Positions)
		d.Head.UnseenRows, err = change.unseenAfter(e, edit)
		return cmp.Or(err, shape.checkEdits(d.Positions))
	}
	err = d.Over(before)
	if err == nil && change.CheckClear != nil && (len(edit.scan)+len(edit.clear) > 0 || edit.brings >= fairfeedv1.Edit_BRINGS_CHANGED) {
		err = change.CheckClear(before.head.Spec.Sink)
	}
	return d, err
}

// reshape returns the next shape, whose editions are provisional, and what consumers must do about it. The shape is nil if nothing changes.
func (change Change) reshape(ctx context.Context, e Standing, count CountShards) (*shape, edit, error) {
	sub, old := e.Subscription, e.shape
	added := change.Add.Subtract(old.ranges)
	ranges := old.ranges.Subtract(change.Remove).Union(added)
	rescan := change.Rescan.Intersect(ranges)
	switch {
	case sub.Failure != "":
		return nil, edit{}, refused("subscription %q has failed: %s", sub.Name, sub.Failure)
	case change.OfRules():
		return change.reshapeTables(sub)
	case len(ranges) == 0:
		return nil, edit{}, invalid("that would leave subscription %q no keys; delete it instead", sub.Name)
	case len(change.Rescan) > 0 && len(rescan) == 0:
		return nil, edit{}, invalid("subscription %q follows none of the keys to scan again", sub.Name)
	case len(ranges) > MaxRanges:
		return nil, edit{}, overLimit("ranges", len(ranges), MaxRanges)
	case len(added)+len(change.Remove.Intersect(old.ranges))+len(rescan)+change.Parts == 0:
		return nil, edit{}, nil
	}
	division, err := change.divide(ctx, e, ranges, added, count)
	if err != nil {
		return nil, edit{}, err
	}
	next := newShape(ranges, division, admission.Census{})

	edit, err := change.edit(e, next)
	if err != nil {
		return nil, edit, err
	}
	next.editions = old.editions.with(edit)
	if len(edit.scan) > 0 {
		next.editions.changesOnly = sub.ChangesOnlyKeys().Subtract(edit.scan)
	}
	var owed keys.Set
	for _, progress := range carryPositions(e, next, edit.divided) {
		owed = owed.Union(progress.Owed)
	}
	if edit.divided && sub.hasConsumers() {
		if sub.Rules().WithholdRows() { // The clear would begin at the key of any row.
			owed = row.WidenAll(owed)
		}
		// A row that is still to come may be older than changes that a consumer has stored, so those cannot be left out of the replay.
		unfinished := owed.Intersect(ranges).Subtract(edit.scan).Subtract(added)
		edit.scan, edit.clear = edit.scan.Union(unfinished), edit.clear.Union(unfinished)
	}
	if len(owed) > 0 {
		next.census, err = count(ctx, owed.Intersect(ranges))
	}
	return next, edit, err
}

// edit returns what the step from e's shape to next asks of consumers. It has no timestamp yet, and is later than every position.
func (change Change) edit(e Standing, next *shape) (edit, error) {
	old := e.shape
	added, rescan := change.Add.Subtract(old.ranges), change.Rescan.Intersect(next.ranges)
	moved := old.division.Moved(next.division, next.ranges.Subtract(added))
	unscanned, err := change.unscannedKeys(e, moved)
	if err != nil {
		return edit{}, err
	}
	// A copy that was restored, or whose part was away, may have missed the removal of keys that now come back.
	returning := added.Intersect(old.editions.everCleared())
	edit := edit{
		edition: math.MaxUint64, divided: change.Parts > 0, rescan: rescan, unscannedAdds: added.Intersect(unscanned),
		scan:  added.Union(moved).Subtract(unscanned).Union(rescan),
		clear: returning.Union(moved).Subtract(unscanned).Union(change.Remove.Intersect(old.ranges)),
	}
	if e.hasStrays() { // The added keys cease to be strays, and may not have been deleted yet.
		edit.clear = edit.clear.Union(added)
	}
	if !edit.divided {
		return edit, nil
	}
	edit.passed = edit.clear.Intersect(added).Subtract(unscanned) // or fromStore would take them for keys that only changed parts
	edit.scansMoved = len(moved.Intersect(unscanned)) == 0
	if e.hasConsumers() {
		edit.former = formerDivision{edition: old.editions.division, parts: old.division, unscanned: !edit.scansMoved, acked: e.acknowledgements()}
	}
	// A part may resume from a position that has heard of clears which the keys' former part had not.
	edit.clear = edit.clear.Union(e.owedClears().clear)
	again := e.clearedUnscanned().Intersect(next.ranges)
	edit.scan, edit.clear = edit.scan.Union(again), edit.clear.Union(again)
	return edit, nil
}

func (change Change) divide(ctx context.Context, e Standing, ranges, added keys.Set, count CountShards) (admission.Division, error) {
	old := e.shape
	divide := func(set keys.Set, parts int) (_ admission.Division, err error) {
		var census admission.Census
		if parts > 1 {
			census, err = count(ctx, set)
		}
		return census.Divide(set, parts), err
	}
	if change.Parts > 0 {
		return divide(ranges, change.Parts)
	}
	// A key that some part may have yet to clear stays with that part, or the clearing could undo another's rows.
	cleared, _ := old.editions.since(0)
	fresh := added.Subtract(cleared)
	if len(fresh) == 0 || e.hasStrays() {
		return old.division, nil
	}
	division, err := divide(fresh, len(old.division))
	if err != nil {
		return nil, err
	}
	spread := old.division.Overlay(division, old.ranges.Union(cleared).Union(fresh).Outline(fresh))
	// Keys that lie among the old ones would each get a span. So many are spread well enough by the spans that there are.
	if keyBytes(slices.Concat(spread...)) > maxDivisionBytes {
		return old.division, nil
	}
	return spread, nil
}

// carryPositions returns the positions of next's parts. Under a new
// division, each part starts from the lowest of those that had its keys, and owes all that they did.
func carryPositions(e Standing, next *shape, divided bool) Progress {
	carried := make(Progress, len(next.parts))
	for part, share := range next.parts {
		p, sources := PartProgress{TS: math.MaxUint64, edition: e.Progress.oldestEdition()}, e.partsMeeting(share.Ranges)
		if !divided {
			own := e.Progress[part]
			p, sources = PartProgress{TS: own.TS, Rows: own.Rows, Bytes: own.Bytes, edition: own.edition, session: own.session, receipt: own.receipt}, []int{part}
		}
		var unscanned keys.Set
		for _, source := range sources {
			at := e.Progress[source].position(e.Parts[source].Ranges)
			p.TS, unscanned = min(p.TS, at.TS), unscanned.Union(at.Unscanned)
		}
		owing := next.positionOwing(part, position.Position{TS: p.TS, Unscanned: unscanned, Rows: p.Rows, Bytes: p.Bytes}, p.edition)
		p.Rows, p.Bytes, p.Owed = owing.Rows, owing.Bytes, owing.Owed
		carried[part] = p
	}
	return carried
}

// notePassedRescans records which rescanned keys need nothing more from before their rescan. A new part may go back behind it.
func notePassedRescans(e Standing, edits []edit) {
	for i, edit := range edits {
		passed := edit.rescan
		for part, acked := range e.Progress {
			if acked.TS < edit.edition {
				passed = passed.Subtract(e.Parts[part].Ranges)
			}
		}
		edits[i].passed = edit.passed.Union(passed)
	}
}

// partsMeeting returns the parts that may have keys of set, or all if none has.
func (s *Subscription) partsMeeting(set keys.Set) (meeting []int) {
	for i, part := range s.Parts {
		if len(part.Ranges.Intersect(set)) > 0 {
			meeting = append(meeting, i)
		}
	}
	if len(meeting) == 0 {
		return s.partsMeeting(keys.Set{keys.Everything})
	}
	return meeting
}

// head returns e's head after the change.
func (change Change) head(e Standing, shape *shape, edit edit) *catalogv1.Head {
	head := reaccept(e.Subscription, edit.edition)
	head.HasStrays, head.SinkReceipts, head.PlacedTs = e.hasStrays(), e.receipts(head.AcceptTs), e.placedTS()
	if edit.divided || change.OfRules() || !slices.Equal(shape.ranges, e.Ranges) {
		head.RestoredEpoch, head.ExportedEpoch = 0, 0 // These keys, rules and parts are the latest word.
	}
	head.SkippedRows = new(e.SkippedRows() || len(edit.unscannedAdds) > 0 || change.OfRules() && change.ChangesOnly)
	if len(head.CreatedDigest) == 0 {
		head.CreatedDigest = digest(e.Ranges, e.Rules(), len(e.Parts))
	}
	if change.applyTo(head.Spec); change.List != nil {
		head.AllowList, head.Lineage = change.List, nil
	}
	if edit.divided {
		head.Spec.Parts = uint32(len(shape.parts))
		head.Sessions = slices.Repeat([]uint64{nextSession(slices.Max(head.Sessions), e.ID)}, len(shape.parts))
	}
	if len(edit.scan) > 0 && (e.WantsRows() || change.Snapshot || len(edit.rescan) > 0) {
		// An exact snapshot that is under way can take more keys.
		head.Snapshot, head.Rolling = true, head.Rolling || !e.Progress.owesRows()
	}
	return head
}

func (s *shape) checkEdits(positions Progress) error {
	if count := s.editions.unacknowledged(positions); count > MaxEdits {
		return overLimit("changes that are not acknowledged", count, MaxEdits)
	}
	if size := s.keyBytes + s.editions.keyBytes(); size > MaxRangeBytes {
		return overLimit("bytes of range keys, with those of recent changes,", size, MaxRangeBytes)
	}
	return nil
}
