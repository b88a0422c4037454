package catalog

import (
	"cmp"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// An export is outdated if its subscription was changed or sought afterwards. Its positions then vouch for rows that a copy
// may since have been told to clear. So an import refills every copy, unless the ledger shows that the export is current.

// fillsASink reports whether a sink keeps a whole copy of the subscription's rows.
func fillsASink(head *catalogv1.Head) bool { return head.Spec.Sink != "" && wantsRows(head) }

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
			h.replayFrom, h.cleared = earlier(h.replayFrom, replay.FromTs), h.cleared.Union(keys.SetFromProto(replay.Cleared))
			h.replayStamp = max(h.replayStamp, replay.Stamp)
		}
	}
	for _, restart := range claim.GetRestarts() {
		if restart.Stamp > after {
			h.restartFrom, h.replayStamp = earlier(h.restartFrom, restart.FromTs), max(h.replayStamp, restart.Stamp)
		}
	}
}

// recall works out, from what the registry knows, what the copy may have been given since the export.
func (in *imported) recall(known History, safepoint uint64) {
	claim, since := known.Claim, &in.since
	isSame := claim.GetSubscriptionId() == in.head.Id
	if !in.hasStamp || !isSame || claim.Stamp != in.stamp || !known.IsTrusted {
		since.learn(claim, in.stamp)
	}
	for _, rival := range known.Rivals {
		since.learn(rival, in.exported.Epoch)
	}
	if since.followed = known.EverFollowed; claim.GetStamp() < in.stamp || in.isMend && !in.hasStamp {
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
	if slowest := in.positions.Slowest().TS; in.mayFail && slowest < safepoint && !in.head.Lost {
		in.head.Lost, in.head.Failure = true, historyGone(slowest, safepoint)+"; import a later export, or seek with a snapshot"
	}
}

// rewind is for one that takes only changes. A later replay has put old changes over newer ones,
// and a clear has taken some away. So it goes back behind those, or has the rows sent if that history is gone.
func (in *imported) rewind(safepoint uint64) {
	from := in.since.replayFrom
	if len(in.since.cleared.Intersect(in.shape.ranges)) > 0 {
		from = earlier(from, in.head.StartTs)
		in.since.hadRows = in.since.hadRows || in.head.Generation > 1 // Nobody knows where the earlier ones began.
	}
	goesBack := from != 0 && slices.ContainsFunc(in.positions, func(p PartProgress) bool { return p.TS > from })
	if in.since.hadRows = in.since.hadRows || goesBack && from < safepoint; in.needsRefill() {
		return
	}
	// The positions that consumers have stored go back too, and they may be ahead of the export's.
	in.head.ReplayedStamp = max(in.head.ReplayedStamp, in.since.replayStamp)
	in.head.ReplayedFromTs = earlier(in.head.ReplayedFromTs, earlier(from, in.since.restartFrom))
	if !goesBack {
		return
	}
	in.head.StartTs = min(in.head.StartTs, from)
	for part, acked := range in.positions {
		at := acked.position(in.shape.parts[part].Ranges)
		at.TS = min(at.TS, from)
		in.positions[part] = in.shape.positionOwing(part, at, acked.edition)
	}
	in.shape.noteScansIn(in.head, in.positions)
}

// needsRefill reports whether every key is to be scanned again.
func (in *imported) needsRefill() bool {
	kind := sinkKindOf(in.head)
	return in.since.isOutdated && !kind.EventsOnly && (wantsRows(in.head) || in.since.hadRows || kind.Mirrors)
}

// makeGood adds an edit that clears the keys that only a later state followed, and scans every key again if the copy wants rows.
func (in *imported) makeGood(now uint64) {
	shape, head, refills := in.shape, in.head, in.needsRefill()
	owed := edit{edition: now}
	if dropped := in.since.delivered.Subtract(shape.ranges); placeOf(head) == "" {
		owed.clear = dropped
	} else if len(in.since.followed.Subtract(shape.ranges)) > 0 { // Another sink may have those keys by now.
		head.HasStrays = true
	}
	shape.editions = shape.editions.remembering(in.since.followed)
	if refills {
		all := keys.Set{shape.ranges.Span()}
		owed.scan, owed.rescan, owed.reassigns = all, all, shape.mayHoldOtherKeys(head)
		head.Snapshot, head.Rolling, head.HasStrays, head.SkippedRows = true, true, shape.rebuildLeavesStrays(head), new(false)
		shape.editions.changesOnly = nil
	} else if len(owed.clear) == 0 {
		return
	}
	shape.editions = shape.editions.atMost(MaxEdits - 1).with(owed)
	for part, acked := range in.positions {
		owing := shape.positionOwing(part, acked.position(shape.parts[part].Ranges), acked.edition)
		p := &in.positions[part]
		p.Owed, p.Rows, p.Bytes = owing.Owed, owing.Rows, owing.Bytes
	}
	shape.noteScansIn(head, in.positions)
}

// supersedes reports whether the export is of a later state than sub, which is served.
func (in *imported) supersedes(sub *Subscription) bool {
	epoch := in.head.ExportedEpoch
	revives := sub.Lost && sub.head.RestoredEpoch != 0 && sub.head.ImportTs == sub.Epoch && !in.head.Lost
	rerouted := slices.Contains(in.laterSettings(sub), sinkSetting) && !in.hasDestinationOf(sub)
	// A seek or a rescan that has followed an import says nothing of the keys and parts, and a consumer may seek by itself.
	imported := cmp.Or(sub.head.RestoredEpoch, sub.head.ExportedEpoch)
	unseen := imported != 0 && imported < epoch && epoch < sub.ImportTS()
	return revives || unseen || rerouted || epoch > sub.stateEpoch() && epoch != sub.Epoch
}

// hasDestinationOf needs them to be of one epoch, since a move would have begun another.
func (in *imported) hasDestinationOf(sub *Subscription) bool {
	exported, present := in.head.Spec.Sink, sub.head.Spec.Sink
	return (exported == "") == (present == "") && receiverOf(exported) == receiverOf(present)
}

// refilledAfter reports whether each of s's keys was asked for again, or added, after ts.
func (s *shape) refilledAfter(ts uint64) bool {
	stale := s.ranges
	for _, edit := range s.editions.after(ts) {
		stale = stale.Subtract(edit.rescan).Subtract(edit.fromStore())
	}
	return len(stale) == 0
}

// OwesRefill reports whether a part that has acknowledged so much will clear and send all its rows, whatever its destination holds.
func (s *Subscription) OwesRefill(acked PartProgress) bool {
	return s.shape.refilledAfter(acked.edition)
}

// ImportUndid reports whether a sink's stored position is from after the export that s was imported from, and nothing
// has been asked for since that would make its destination whole again. The export was then wrongly taken for current.
func (s *Subscription) ImportUndid(token []byte) bool {
	reader, _, err := position.Decode(token)
	if err != nil || reader.SubscriptionId != s.ID || !fillsASink(s.head) {
		return false
	}
	editions := s.shape.editions
	later := reader.Generation > s.Generation || reader.Generation == s.Generation && !editions.knows(reader.Edition)
	// An edit is forgotten only once every part has gone on past it.
	storedTS := max(reader.Epoch, reader.Edition)
	return later && storedTS >= editions.base && !s.shape.refilledAfter(storedTS)
}

// Strays returns the keys that a part must delete from its sink's destination before it delivers anything, but only where the
// rows came from sub. After a move or an import the destination may have rows of keys that sub no longer follows, and nobody knows which.
func (c *Catalog) Strays(sub *Subscription, part int) keys.Share {
	if !sub.head.HasStrays || c.Progress(sub)[part].Acknowledged() {
		return keys.Share{}
	}
	// Keys that were handed over to another sink are that one's to keep, whoever wrote them last.
	return sub.Parts[part].Territory.Intersect(keys.Set{keys.Everything}.Subtract(sub.Ranges).Subtract(c.FollowedByOthers(sub)))
}

// hasStrays reports whether some part may have yet to delete its Strays.
func (e Standing) hasStrays() bool {
	return e.head.HasStrays && slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return !p.Acknowledged() })
}
