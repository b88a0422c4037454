package catalog

import (
	"cmp"
	"context"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// An export is outdated if its subscription was changed or sought afterwards. Its positions then vouch for rows that a copy
// may since have been told to clear. So an import refills every copy, unless the ledger shows that the export is current.

// fillsASink reports whether a sink keeps a whole copy of the subscription's rows.
func fillsASink(head *catalogv1.Head) bool { return head.Spec.Sink != "" && wantsRows(head) }

// authorize lets a new head take its name's claim, and returns that. Unless force is set, another
// catalog's is refused while that is running, and for good if it is of another subscription.
func (c *Catalog) authorize(a *acceptance, force bool) (*catalogv1.Claim, error) {
	claim := c.ledger.get(namesDir + a.name)
	a.head.PriorStamp, a.head.RollbackTs, a.isAuthorized = claim.GetStamp(), c.ledger.rollbackTS(), true
	const remedy = "--claim to take it from there, where it is then held"
	switch puller := c.ledger.running(everyRevision, claim.GetCatalogId()); {
	case force || !claim.isLive() || claim.CatalogId == c.ID():
	case puller != "":
		return nil, refused("the name %q belongs to another cluster of this store, whose puller %s runs or did within the last %s; give %s", a.name, puller, listedFor, remedy)
	case claim.SubscriptionId != a.head.Id && !c.speaksFor(claim.CatalogId):
		return nil, refused("the name %q belongs to another cluster of this store, which is stopped or has lost its etcd; choose another name, import its export, or give %s", a.name, remedy)
	}
	return claim.Claim, nil
}

// everFollowed covers the keys of which a claim's copy may have rows.
func (l *ledger) everFollowed(claim *catalogv1.Claim) keys.Set {
	if claim == nil || claim.RollbackTs != l.rollbackTS() {
		return keys.Set{keys.Everything}
	}
	return keys.SetFromProto(claim.EverFollowed)
}

// hindsight is what an export's copy may have been given since.
type hindsight struct {
	isOutdated, hadRows bool
	// replayFrom is the lowest position from which later streams began, or 0.
	replayFrom uint64
	// restartFrom also counts those that went behind no acknowledged position. replayStamp is that of the last of all, or of a clear.
	restartFrom, replayStamp uint64
	// cleared and followed cover those keys. delivered is only keys that the subscription had last.
	cleared, followed, delivered keys.Set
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

// review gives each its hindsight, or its refusal.
func (c *Catalog) review(ctx context.Context, all []*imported, force bool) error {
	safepoint, err := c.safepoint(ctx)
	if err != nil {
		return err
	}
	replaced := map[string]bool{}
	for _, in := range all {
		replaced[in.name] = true
	}
	sinks := slices.DeleteFunc(c.All(), func(sub *Subscription) bool { return sub.place() == "" || replaced[sub.Name] })
	return c.withLedger(ctx, func(*ledger) error {
		for _, in := range all {
			claim, err := c.authorize(&in.acceptance, force)
			uncleared, _ := in.shape.editions.since(in.positions.oldestEdition())
			in.refusal = cmp.Or(err, about(in.name, c.checkPlace(&in.acceptance, placeOf(in.head), in.shape.ranges.Union(uncleared), sinks, force)))
			c.recall(in, claim)
			in.rewind(safepoint)
			in.recallLoss(claim)
			in.endedInLedger = c.ledger.endedOf(in.name, in.head.Id)
			if slowest := in.positions.Slowest().TS; in.mayFail && slowest < safepoint && !in.head.Lost {
				in.head.Lost, in.head.Failure = true, historyGone(slowest, safepoint)+"; import a later export, or seek with a snapshot"
			}
		}
		return nil
	})
}

func (c *Catalog) recall(in *imported, claim *catalogv1.Claim) {
	since, isSame := &in.since, claim.GetSubscriptionId() == in.head.Id
	if !in.hasStamp || !isSame || claim.Stamp != in.stamp || claim.RollbackTs != c.ledger.rollbackTS() {
		since.learn(claim, in.stamp)
	}
	for _, other := range c.neighbours(in.name, placeOf(in.head)) {
		if other.touchedAfter(in.epoch, in.shape.ranges) {
			since.learn(other.Claim, in.epoch)
		}
	}
	if since.followed = c.ledger.everFollowed(claim); claim.GetStamp() < in.stamp || in.isMend && !in.hasStamp {
		since.followed = keys.Set{keys.Everything}
	}
	if isSame && !claim.Outlined {
		since.delivered = keys.SetFromProto(claim.Keys)
	}
	if in.deleted.Id == in.head.Id {
		since.delivered = since.delivered.Union(keys.SetFromProto(in.deleted.Delivered))
		in.head.KnowsLastAck = claim.GetCatalogId() == c.ID() && isSame && claim.RollbackTs == c.ledger.rollbackTS()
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
func (e entry) hasStrays() bool {
	return e.sub.head.HasStrays && slices.ContainsFunc(e.progress, func(p PartProgress) bool { return !p.Acknowledged() })
}
