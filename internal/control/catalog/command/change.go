package command

import (
	"cmp"
	"context"
	"math"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// MaxDivisionBytes bounds the spans that added keys bring, which an export must have room for beside the keys.
const MaxDivisionBytes = 256 << 10

// Change is a valid request to change a subscription in place.
type Change struct {
	Name                string
	Add, Remove, Rescan keys.Set
	// AddTables is rules to put after the subscription's.
	AddTables []string
	// These are as in the request. They go only with AddTables.
	Tables, Columns, Where, NewTables *fairfeedv1.Rules
	Swaps                             fairfeedv1.SubscriptionSpec_Swaps
	Renames                           fairfeedv1.SubscriptionSpec_Renames
	// List, unless nil, is that of the new rules, as resolved for ListOf. ListDiffers says that it is a change by itself.
	List        []byte
	ListOf      *subscription.Subscription
	ListDiffers bool
	// ListAdds says that the list has tables which were not sent.
	// ListAdmits says that some of those were waiting, and ListRolls that no snapshot from before the change may stand for their rows.
	ListAdds, ListAdmits, ListRolls bool
	// ListWithholds says that it may leave out what the former rules would send.
	ListWithholds bool
	// IsUpgrade says that no operator has asked for it: it only lists the tables of an earlier release's rules.
	IsUpgrade bool
	// Parts is 0 unless the keys are to be divided anew.
	Parts int
	// ChangesOnly scans no key for being added, or changing parts or rules. Failing that, Snapshot scans them all.
	// With neither, only Subscription.ChangesOnlyKeys go without a scan.
	ChangesOnly, Snapshot bool
	// ForSink says that the sink itself asks for the rescan, of tables whose rows it has all seen.
	ForSink bool
	// Sink, unless empty, is another URI for the destination of SinkOf, which takes effect with the new epoch.
	Sink   string
	SinkOf *subscription.Subscription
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
	change.Tables, change.NewTables, change.Swaps, change.Renames = request.GetTables(), request.GetNewTables(), request.GetSwaps(), request.GetRenames()
	err = cmp.Or(err, subscription.CheckChoices(change.Swaps, change.Renames))
	others := len(change.Add) + len(change.Remove) + len(change.Rescan) + change.Parts
	switch both := change.Add.Intersect(change.Remove); {
	case err != nil:
		return Change{}, err
	case change.Parts > subscription.MaxParts:
		return Change{}, fail.OverLimit("parts", change.Parts, subscription.MaxParts)
	case change.ChangesOnly && change.Snapshot:
		return Change{}, fail.Invalid("a change takes either changes_only or snapshot")
	case len(both) > 0:
		return Change{}, fail.Invalid("the keys from %.80q are both added and removed", both[0].Start)
	case change.OfRules() && others > 0:
		return Change{}, fail.Invalid("add or remove tables, or set columns or where, in a change of its own")
	case change.Tables != nil && len(change.AddTables) > 0:
		return Change{}, fail.Invalid("a change takes either tables or add_tables")
	case !change.OfRules() && request.GetConfirmed() != "":
		return Change{}, fail.Invalid("only a change of tables, columns or conditions takes confirmed")
	case others == 0 && !change.OfRules():
		return Change{}, fail.Invalid("a change needs keys to add, remove or scan again, or a number of parts")
	}
	return change, nil
}

// ParseKeys checks keys as those of a subscription are checked.
func ParseKeys(wire *fairfeedv1.Keys) (keys.Set, error) {
	return subscription.ParseKeys(wire.GetRanges(), wire.GetPrefixes())
}

// carryPositions returns the positions of next's parts. Under a new
// division, each part starts from the lowest of those that had its keys, and owes all that they did.
func carryPositions(e subscription.Standing, next *subscription.Shape, divided bool) subscription.Progress {
	carried := make(subscription.Progress, len(next.Parts))
	for part, share := range next.Parts {
		p, sources := subscription.PartProgress{TS: math.MaxUint64, Edition: e.Progress.OldestEdition()}, e.PartsMeeting(share.Ranges)
		if !divided {
			own := e.Progress[part]
			p, sources = subscription.PartProgress{TS: own.TS, Rows: own.Rows, Bytes: own.Bytes, Edition: own.Edition, Session: own.Session, Receipt: own.Receipt}, []int{part}
		}
		var unscanned keys.Set
		for _, source := range sources {
			at := e.Progress[source].Position(e.Parts[source].Ranges)
			p.TS, unscanned = min(p.TS, at.TS), unscanned.Union(at.Unscanned)
		}
		owing := next.PositionOwing(part, position.Position{TS: p.TS, Unscanned: unscanned, Rows: p.Rows, Bytes: p.Bytes}, p.Edition)
		p.Rows, p.Bytes, p.Owed = owing.Rows, owing.Bytes, owing.Owed
		carried[part] = p
	}
	return carried
}

// notePassedRescans records which rescanned keys need nothing more from before their rescan. A new part may go back behind it.
func notePassedRescans(e subscription.Standing, edits []subscription.Edit) {
	for i, edit := range edits {
		passed := edit.Rescan
		for part, acked := range e.Progress {
			if acked.TS < edit.Edition {
				passed = passed.Subtract(e.Parts[part].Ranges)
			}
		}
		edits[i].Passed = edit.Passed.Union(passed)
	}
}

// Plan keeps the positions, and adds an edit that tells consumers what to clear and scan.
func (change Change) Plan(ctx context.Context, before subscription.Standing, env Env) (*Draft, error) {
	if change.Parts > 1 && before.Head.Spec.CopyByName {
		return nil, subscription.ErrPartsByName
	}
	shape, edit, err := change.reshape(ctx, before, env.Count)
	if shape == nil || err != nil {
		return nil, err
	}
	edit.Edition = env.Now
	kept := before.ForgetOldEdits(env.horizon())
	kept.ChangesOnly = shape.Editions.ChangesOnly
	if shape.Editions = kept.With(edit); edit.Divided {
		notePassedRescans(before, shape.Editions.Edits)
	}
	d := &Draft{Name: change.Name, Shape: shape, NeedsFormat: change.OfRules() && change.RulesFor(before.Subscription).NeedsFormat()}
	d.IsUnasked = change.ForSink || change.IsUpgrade
	d.Fits = func(e subscription.Standing) error {
		if !e.IsAsAsked(before.Subscription) || e.Failure != "" {
			return fail.Aborted("subscription %q was changed, repositioned or failed meanwhile; look at it and try again", change.Name)
		}
		return nil
	}
	d.Build = func(e subscription.Standing) (err error) {
		d.Head, d.Positions = change.head(e, shape, edit), carryPositions(e, shape, edit.Divided)
		e.NoteFormerRules(d.Head, env.Safepoint)
		if change.Sink != "" {
			if err := change.SinkOf.SetSink(d.Head, change.Sink); err != nil {
				return err
			}
		}
		shape.NoteScansIn(d.Head, d.Positions)
		d.Head.UnseenRows, err = change.unseenAfter(e, edit)
		return cmp.Or(err, CheckEdits(shape, d.Positions))
	}
	err = d.Over(before)
	if err == nil && change.CheckClear != nil && (len(edit.Scan)+len(edit.Clear) > 0 || edit.Brings >= fairfeedv1.Edit_BRINGS_CHANGED) {
		err = change.CheckClear(before.Head.Spec.Sink)
	}
	return d, err
}

// reshape returns the next shape, whose editions are provisional, and what consumers must do about it. The shape is nil if nothing changes.
func (change Change) reshape(ctx context.Context, e subscription.Standing, count CountShards) (*subscription.Shape, subscription.Edit, error) {
	sub, old := e.Subscription, e.Shape
	added := change.Add.Subtract(old.Ranges)
	ranges := old.Ranges.Subtract(change.Remove).Union(added)
	rescan := change.Rescan.Intersect(ranges)
	switch {
	case sub.Failure != "":
		return nil, subscription.Edit{}, fail.Refused("subscription %q has failed: %s", sub.Name, sub.Failure)
	case change.OfRules():
		return change.reshapeTables(sub)
	case len(ranges) == 0:
		return nil, subscription.Edit{}, fail.Invalid("that would leave subscription %q no keys; delete it instead", sub.Name)
	case len(change.Rescan) > 0 && len(rescan) == 0:
		return nil, subscription.Edit{}, fail.Invalid("subscription %q follows none of the keys to scan again", sub.Name)
	case len(ranges) > subscription.MaxRanges:
		return nil, subscription.Edit{}, fail.OverLimit("ranges", len(ranges), subscription.MaxRanges)
	case len(added)+len(change.Remove.Intersect(old.Ranges))+len(rescan)+change.Parts == 0 && change.Sink == "":
		return nil, subscription.Edit{}, nil
	}
	division, err := change.divide(ctx, e, ranges, added, count)
	if err != nil {
		return nil, subscription.Edit{}, err
	}
	next := subscription.NewShape(ranges, division, admission.Census{})

	edit, err := change.edit(e, next)
	if err != nil {
		return nil, edit, err
	}
	next.Editions = old.Editions.With(edit)
	if len(edit.Scan) > 0 {
		next.Editions.ChangesOnly = sub.ChangesOnlyKeys().Subtract(edit.Scan)
	}
	var owed keys.Set
	for _, progress := range carryPositions(e, next, edit.Divided) {
		owed = owed.Union(progress.Owed)
	}
	if edit.Divided && sub.HasConsumers() {
		if sub.Rules().WithholdRows() { // The clear would begin at the key of any row.
			owed = row.WidenAll(owed)
		}
		// A row that is still to come may be older than changes that a consumer has stored, so those cannot be left out of the replay.
		unfinished := owed.Intersect(ranges).Subtract(edit.Scan).Subtract(added)
		edit.Scan, edit.Clear = edit.Scan.Union(unfinished), edit.Clear.Union(unfinished)
	}
	if len(owed) > 0 {
		next.Census, err = count(ctx, owed.Intersect(ranges))
	}
	return next, edit, err
}

// edit returns what the step from e's shape to next asks of consumers. It has no timestamp yet, and is later than every position.
func (change Change) edit(e subscription.Standing, next *subscription.Shape) (subscription.Edit, error) {
	old := e.Shape
	added, rescan := change.Add.Subtract(old.Ranges), change.Rescan.Intersect(next.Ranges)
	moved := old.Division.Moved(next.Division, next.Ranges.Subtract(added))
	unscanned, err := change.unscannedKeys(e, moved)
	if err != nil {
		return subscription.Edit{}, err
	}
	// A copy that was restored, or whose part was away, may have missed the removal of keys that now come back.
	returning := added.Intersect(old.Editions.EverCleared())
	edit := subscription.Edit{
		Edition: math.MaxUint64, Divided: change.Parts > 0, Rescan: rescan, UnscannedAdds: added.Intersect(unscanned),
		Scan:  added.Union(moved).Subtract(unscanned).Union(rescan),
		Clear: returning.Union(moved).Subtract(unscanned).Union(change.Remove.Intersect(old.Ranges)),
	}
	if e.HasStrays() { // The added keys cease to be strays, and may not have been deleted yet.
		edit.Clear = edit.Clear.Union(added)
	}
	if !edit.Divided {
		return edit, nil
	}
	edit.Passed = edit.Clear.Intersect(added).Subtract(unscanned) // or fromStore would take them for keys that only changed parts
	edit.ScansMoved = len(moved.Intersect(unscanned)) == 0
	if e.HasConsumers() {
		edit.Former = subscription.FormerDivision{Edition: old.Editions.Division, Parts: old.Division, Unscanned: !edit.ScansMoved, Acked: acknowledgements(e)}
	}
	// A part may resume from a position that has heard of clears which the keys' former part had not.
	edit.Clear = edit.Clear.Union(e.OwedClears().Clear)
	again := e.ClearedUnscanned().Intersect(next.Ranges)
	edit.Scan, edit.Clear = edit.Scan.Union(again), edit.Clear.Union(again)
	return edit, nil
}

func (change Change) divide(ctx context.Context, e subscription.Standing, ranges, added keys.Set, count CountShards) (admission.Division, error) {
	old := e.Shape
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
	cleared, _ := old.Editions.Since(0)
	fresh := added.Subtract(cleared)
	if len(fresh) == 0 || e.HasStrays() {
		return old.Division, nil
	}
	division, err := divide(fresh, len(old.Division))
	if err != nil {
		return nil, err
	}
	spread := old.Division.Overlay(division, old.Ranges.Union(cleared).Union(fresh).Outline(fresh))
	// Keys that lie among the old ones would each get a span. So many are spread well enough by the spans that there are.
	if subscription.KeyBytes(slices.Concat(spread...)) > MaxDivisionBytes {
		return old.Division, nil
	}
	return spread, nil
}

// head returns e's head after the change.
func (change Change) head(e subscription.Standing, shape *subscription.Shape, edit subscription.Edit) *catalogv1.Head {
	head := reaccept(e.Subscription, edit.Edition)
	head.HasStrays, head.SinkReceipts, head.PlacedTs = e.HasStrays(), e.Receipts(head.AcceptTs), e.PlacedTS()
	if edit.Divided || change.OfRules() && !change.IsUpgrade || !slices.Equal(shape.Ranges, e.Ranges) {
		head.RestoredEpoch, head.ExportedEpoch = 0, 0 // These keys, rules and parts are the latest word.
	}
	head.SkippedRows = new(e.SkippedRows() || len(edit.UnscannedAdds) > 0 || change.OfRules() && change.ChangesOnly)
	if len(head.CreatedDigest) == 0 {
		head.CreatedDigest = subscription.Digest(e.Ranges, e.Rules(), len(e.Parts))
	}
	if change.applyTo(head.Spec); change.List != nil {
		head.AllowList, head.Lineage, head.Rolling = change.List, nil, head.Rolling || head.Snapshot && change.ListRolls
	}
	if change.ListWithholds {
		head.WithheldEpoch = head.AcceptTs
	}
	if change.mayNarrow() && head.Spec.Sink != "" { // It must drop what it holds or retries.
		e.RestartSink(head)
	}
	if edit.Divided {
		head.Spec.Parts = uint32(len(shape.Parts))
		head.Sessions = slices.Repeat([]uint64{subscription.NextSession(slices.Max(head.Sessions), e.ID)}, len(shape.Parts))
	}
	if len(edit.Scan) > 0 && (e.WantsRows() || change.Snapshot || len(edit.Rescan) > 0) {
		// An exact snapshot that is under way can take more keys.
		head.Snapshot, head.Rolling = true, head.Rolling || !e.Progress.OwesRows()
	}
	return head
}

// unscannedKeys returns the keys that change does not scan if they are added or change parts.
func (change Change) unscannedKeys(e subscription.Standing, moved keys.Set) (keys.Set, error) {
	if change.Parts > 0 && !change.Snapshot {
		if err := checkScansNothingUnasked(e); err != nil {
			return nil, err
		}
	}
	switch unasked := e.ChangesOnlyKeys(); {
	case change.ChangesOnly, e.SinkKind().EventsOnly && !change.Snapshot:
		return keys.Set{keys.Everything}, nil
	case change.Snapshot:
		return nil, nil
	case e.HasConsumers() && len(moved.Intersect(unasked)) > 0: // Either default would harm some consumers.
		return nil, fail.Refused("subscription %q began with no snapshot, so say how its keys change parts: "+
			"add --changes-only to send no existing rows, or if each part keeps its own copy, --snapshot to scan them", e.Name)
	default:
		return unasked, nil
	}
}

func (change Change) unseenAfter(e subscription.Standing, edit subscription.Edit) (fairfeedv1.UnseenRows, error) {
	state, needed := e.UnseenRows(), e.SinkKind().NeedsEveryRow()
	addsTables := change.ListAdds || len(filter.Accepted(change.Given(e.Subscription).Tables)) > 0
	addsUnscanned := len(edit.UnscannedAdds) > 0 || addsTables && edit.Brings != fairfeedv1.Edit_BRINGS_ALL
	clears := len(edit.Clear)+len(edit.Rescan) > 0 && !change.ForSink
	if change.OfRules() {
		clears = change.Columns != nil || change.Where != nil || subscription.HasRemovedTables(nil, change.AddTables) ||
			change.Tables != nil && subscription.HasRemovedTables(e.Tables, change.Tables.Rules)
	}
	switch {
	case addsUnscanned && needed:
		return 0, errNoScan("give --snapshot, in place of any --changes-only, to send the rows of what is added, as inserts")
	case addsUnscanned:
		return subscription.UnseenPending, nil
	case clears && needed && state != subscription.UnseenNone:
		return 0, e.ErrUnseen()
	}
	return state, nil
}

// acknowledgements returns FormerDivision.acked for e's present division.
func acknowledgements(e subscription.Standing) []*fairfeedv1.FormerDivision_Acknowledged {
	return convert.Each(e.Progress, func(p subscription.PartProgress) *fairfeedv1.FormerDivision_Acknowledged {
		if p.Edition < e.Division {
			return new(fairfeedv1.FormerDivision_Acknowledged)
		}
		return &fairfeedv1.FormerDivision_Acknowledged{Ts: p.TS, SnapshotRows: p.Rows, Edition: p.Edition}
	})
}

// checkScansNothingUnasked fails if new positions would owe the rows of keys that take only changes, as those must that may yet clear them.
func checkScansNothingUnasked(e subscription.Standing) error {
	unasked := e.ClearedUnscanned().Intersect(e.Ranges).Intersect(e.ChangesOnlyKeys())
	if len(unasked) == 0 {
		return nil
	}
	return fail.Refused("subscription %q takes only the changes of the keys from %.80q, and this would send their existing rows, "+
		"since a clear of them is not acknowledged; let every part acknowledge first, or add --snapshot", e.Name, unasked[0].Start)
}
