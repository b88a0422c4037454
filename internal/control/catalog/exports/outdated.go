package exports

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// hindsight is what an export's copy may have been given since.
type hindsight struct {
	isOutdated, hadRows bool
	// replayFrom is the lowest position from which later streams began, or 0.
	replayFrom uint64
	// restartFrom also counts those that went behind no acknowledged position. replayStamp is that of the last of all, or of a clear.
	restartFrom, replayStamp uint64
	// cleared and followed cover those keys. delivered is only keys that the subscription had last.
	cleared, followed, delivered keys.Set
	// ended has the sessions that its consumers have had.
	ended []*pullerv1.EndedSessions
}

func (h *hindsight) learn(claim *catalogv1.Claim, after uint64) {
	h.isOutdated, h.hadRows = true, h.hadRows || claim.GetRowsStamp() > after
	for _, replay := range claim.GetReplays() {
		if replay.Stamp > after {
			h.replayFrom, h.cleared = subscription.Earlier(h.replayFrom, replay.FromTs), h.cleared.Union(keys.SetFromProto(replay.Cleared))
			h.replayStamp = max(h.replayStamp, replay.Stamp)
		}
	}
	for _, restart := range claim.GetRestarts() {
		if restart.Stamp > after {
			h.restartFrom, h.replayStamp = subscription.Earlier(h.restartFrom, restart.FromTs), max(h.replayStamp, restart.Stamp)
		}
	}
}

// Recall works out, from what the registry knows, what the copy may have been given since the export.
func (in *Import) Recall(known command.History, safepoint uint64) {
	claim, since := known.Claim, &in.since
	isSame := claim.GetSubscriptionId() == in.head.Id
	if !in.hasStamp || !isSame || claim.Stamp != in.Stamp || !known.IsTrusted {
		since.learn(claim, in.Stamp)
	}
	for _, rival := range known.Rivals {
		since.learn(rival, in.Exported.Epoch)
	}
	if since.followed = known.EverFollowed; claim.GetStamp() < in.Stamp || in.IsMend && !in.hasStamp {
		since.followed = keys.Set{keys.Everything}
	}
	if isSame && !claim.Outlined {
		since.delivered = keys.SetFromProto(claim.Keys)
	}
	if in.deleted.Id == in.head.Id {
		since.delivered = since.delivered.Union(keys.SetFromProto(in.deleted.Delivered))
		in.head.KnowsLastAck = known.IsOurs && isSame && known.IsTrusted
	}
	since.ended = known.Ended
	in.rewind(safepoint)
	in.recallLoss(claim)
	if slowest := in.Positions.Slowest().TS; in.mayFail && slowest < safepoint && !in.head.Lost {
		in.head.Lost, in.head.Failure = true, fail.HistoryGone(slowest, safepoint)+"; import a later export, or seek with a snapshot"
	}
}

// CheckUndoes refuses an export that would undo what no later command can make good: a narrowing, or a move of its sink.
func (in *Import) CheckUndoes(claim *catalogv1.Claim) error {
	const remedy = "import a later export, or remove this entry and create it again, or give --claim to go back"
	switch name, epoch := in.Exported.Name, in.Exported.Epoch; {
	case in.IsMend:
	case claim.GetWithheldEpoch() > epoch:
		return fail.Refused("a change of subscription %q at %s has withheld data that this export would send again; %s", name, fail.DescribeTS(claim.WithheldEpoch), remedy)
	case epoch != 0 && subscription.HasMovedSince(in.head, epoch, claim):
		return fail.Refused("the sink of subscription %q has moved at %s, and this export would take it back to its former destination; %s",
			name, fail.DescribeTS(claim.Terms[0].SinceTs), remedy)
	}
	return nil
}

// rewind is for one that takes only changes. A later replay has put old changes over newer ones,
// and a clear has taken some away. So it goes back behind those, or has the rows sent if that history is gone.
func (in *Import) rewind(safepoint uint64) {
	from := in.since.replayFrom
	if len(in.since.cleared.Intersect(in.shape.Ranges)) > 0 {
		from = subscription.Earlier(from, in.head.StartTs)
		in.since.hadRows = in.since.hadRows || in.head.Generation > 1 // Nobody knows where the earlier ones began.
	}
	goesBack := from != 0 && slices.ContainsFunc(in.Positions, func(p subscription.PartProgress) bool { return p.TS > from })
	if in.since.hadRows = in.since.hadRows || goesBack && from < safepoint; in.needsRefill() {
		return
	}
	// The positions that consumers have stored go back too, and they may be ahead of the export's.
	in.head.ReplayedStamp = max(in.head.ReplayedStamp, in.since.replayStamp)
	in.head.ReplayedFromTs = subscription.Earlier(in.head.ReplayedFromTs, subscription.Earlier(from, in.since.restartFrom))
	if !goesBack {
		return
	}
	in.head.StartTs = min(in.head.StartTs, from)
	for part, acked := range in.Positions {
		at := acked.Position(in.shape.Parts[part].Ranges)
		at.TS = min(at.TS, from)
		in.Positions[part] = in.shape.PositionOwing(part, at, acked.Edition)
	}
	in.shape.NoteScansIn(in.head, in.Positions)
}

// recallLoss fails a state from before the store lost some of its data, unless somebody has answered that loss and it sends all its rows again.
// Until then a copy may have the only rows that are left.
func (in *Import) recallLoss(claim *catalogv1.Claim) {
	var when string
	switch isKnown := claim.GetLossStamp() > in.Stamp; {
	case in.head.Lost || isKnown && !claim.Lost && in.needsRefill() || !isKnown && !in.isRebuilt:
		return
	case isKnown:
		when = "at " + fail.DescribeTS(claim.LossStamp)
	default:
		when = "since the export"
	}
	in.head.Lost, in.head.Failure = true, "the store was found to have lost some of its data "+when+"; seek with a snapshot to go on"
}

// needsRefill reports whether every key is to be scanned again.
func (in *Import) needsRefill() bool {
	kind := subscription.SinkKindOf(in.head)
	return in.since.isOutdated && !kind.EventsOnly && (subscription.WantsRows(in.head) || in.since.hadRows || kind.Mirrors)
}

// makeGood adds an edit that clears the keys that only a later state followed, and scans every key again if the copy wants rows.
func (in *Import) makeGood(now uint64) {
	shape, head, refills := in.shape, in.head, in.needsRefill()
	owed := subscription.Edit{Edition: now}
	if dropped := in.since.delivered.Subtract(shape.Ranges); subscription.PlaceOf(head) == "" {
		owed.Clear = dropped
	} else if len(in.since.followed.Subtract(shape.Ranges)) > 0 { // Another sink may have those keys by now.
		head.HasStrays = true
	}
	shape.Editions = shape.Editions.Remembering(in.since.followed)
	if refills && in.isFindingUnseen() {
		if e := in.Exported; !e.Rolling && e.ScanFindsAll(e.StartTS) {
			in.beginSnapshotAgain()
			return
		}
		head.UnseenRows = subscription.UnseenPending // A rescan would lack the rows that have gone since.
	}
	if refills {
		all := keys.Set{shape.Ranges.Span()}
		owed.Scan, owed.Rescan, owed.Reassigns = all, all, shape.MayHoldOtherKeys(head)
		head.Snapshot, head.Rolling, head.HasStrays, head.SkippedRows = true, true, shape.RebuildLeavesStrays(head), new(false)
		shape.Editions.ChangesOnly = nil
	} else if len(owed.Clear) == 0 {
		return
	}
	shape.Editions = shape.Editions.AtMost(subscription.MaxEdits - 1).With(owed)
	for part, acked := range in.Positions {
		owing := shape.PositionOwing(part, acked.Position(shape.Parts[part].Ranges), acked.Edition)
		p := &in.Positions[part]
		p.Owed, p.Rows, p.Bytes = owing.Owed, owing.Rows, owing.Bytes
	}
	shape.NoteScansIn(head, in.Positions)
}

// isFindingUnseen reports whether an exact snapshot is still bringing a topic the rows that its readers already hold.
func (in *Import) isFindingUnseen() bool {
	return in.head.UnseenRows == subscription.UnseenScanning && subscription.SinkKindOf(in.head).NeedsEveryRow()
}

// beginSnapshotAgain is the only refill that a seek may make of such a topic.
func (in *Import) beginSnapshotAgain() {
	head, shape := in.head, in.shape
	head.HasStrays, head.SkippedRows, shape.Editions.ChangesOnly = shape.RebuildLeavesStrays(head), new(false), nil
	for part, share := range shape.Parts {
		in.Positions[part] = shape.PositionOwing(part, position.Position{TS: head.StartTs, Unscanned: share.Ranges}, shape.Editions.Current())
	}
}
