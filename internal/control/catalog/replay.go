package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A replay under a later epoch puts old changes over newer ones, and only its end makes the copy right again.
// So an import that brings no rows goes on from the replay's position, if the export's is later.

// openedEpoch returns the last in which a consumer took over, or 0.
func (s *Subscription) openedEpoch() uint64 {
	if s.HasHadConsumer() {
		return s.Epoch
	}
	return s.head.OpenedEpoch
}

// reach is a position that a subscription's streams of an epoch have reached, or begin from.
type reach struct{ epoch, ts uint64 }

// or returns the later word of two.
func (r reach) or(other reach) reach {
	if cmp.Or(cmp.Compare(r.epoch, other.epoch), cmp.Compare(r.ts, other.ts)) < 0 {
		return other
	}
	return r
}

func (r reach) isReplay() bool { return r.ts < r.epoch }

func (e entry) reach() reach {
	if e.sub.runsSink() { // It may deliver before the witnesses hear of its takeover.
		return reach{e.sub.Epoch, e.progress.Slowest().TS}
	}
	return reach{e.sub.openedEpoch(), e.progress.Slowest().TS}
}

// reaches are by subscription id. The witnesses keep them, since a replay may have run in another etcd, or be undone by a restore.
type reaches map[uint64]reach

// inquiry asks the witnesses each question once at most, for all the subscriptions of an import or a mend.
type inquiry struct {
	reaches   func() (reaches, error)
	elsewhere func() (served, error)
}

func (c *Catalog) newInquiry(ctx context.Context) inquiry {
	return inquiry{
		reaches:   sync.OnceValues(func() (reaches, error) { return c.readReaches(ctx) }),
		elsewhere: sync.OnceValues(func() (served, error) { return c.readServedElsewhere(ctx) }),
	}
}

// readReaches returns what the witnesses have heard of any catalog of this store.
func (c *Catalog) readReaches(ctx context.Context) (reaches, error) {
	notes, err := c.readNotes(ctx, c.witnesses...)
	all := reaches{}
	for _, seen := range notes {
		if seen.Served.GetClusterId() == c.store.ClusterID() {
			all.add(seen.Served)
		}
	}
	return all, err
}

func (r reaches) add(note *catalogv1.Served) {
	for id, heard := range note.GetReached() {
		r[id] = r[id].or(reach{heard.GetEpoch(), heard.GetTs()})
	}
}

// reachRenewal keeps a sink's reach well within the store's history, in case its cluster dies.
const reachRenewal = 2 * time.Minute

// watchedReach is the latest reach of a subscription, of which the witnesses may not have heard.
type watchedReach struct {
	name   string
	latest reach
}

// enterReach spares the witnesses: it takes e's reach only at a new epoch, a pause and the end of a replay, and now and then a sink's.
func (b *servedBook) enterReach(e entry) {
	if e.sub == nil {
		return
	}
	id := e.sub.ID
	last, next := b.reached[id], e.reach()
	if last.epoch == 0 && (next.epoch == 0 || e.sub.WantsRows()) {
		return
	}
	if next.epoch > last.epoch || e.sub.Paused || last.isReplay() && !next.isReplay() || e.sub.runsSink() && next.ts >= tso.Add(last.ts, reachRenewal) {
		b.tellReach(id, next)
	}
	if b.reached[id].isReplay() || e.sub.runsSink() {
		b.watched[id] = watchedReach{e.sub.Name, next}
	} else if _, was := b.watched[id]; was {
		b.tellReach(id, next)
		delete(b.watched, id)
	}
}

func (b *servedBook) tellReach(id uint64, next reach) {
	if last := b.reached[id]; last.or(next) != last {
		b.reached[id], b.untold[noteOf(id)] = next, true
	}
}

// renewReaches follows the positions, and the deletes, which write no head.
func (b *servedBook) renewReaches(find func(name string) entry) {
	for id, watched := range b.watched {
		switch e := find(watched.name); {
		case b.reached[id].epoch == 0: // A full note has forgotten it.
			delete(b.watched, id)
		case e.sub == nil || e.sub.ID != id:
			b.tellReach(id, watched.latest)
			delete(b.watched, id)
		default:
			b.enterReach(e)
		}
	}
}

// noteOf returns the note that has a subscription's reach. The low bits of ids are mostly alike.
func noteOf(id uint64) uint64 {
	return uint64(crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(nil, id))) % servedNotes
}

// forNote returns the latest reaches of one note, and forgets its others.
func (r reaches) forNote(note uint64) map[uint64]*catalogv1.Reach {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(r)), func(id uint64) bool { return noteOf(id) != note })
	slices.SortFunc(ids, func(a, b uint64) int { return cmp.Compare(r[b].epoch, r[a].epoch) })
	kept := map[uint64]*catalogv1.Reach{}
	for i, id := range ids {
		if i < copiesPerNote {
			kept[id] = &catalogv1.Reach{Epoch: r[id].epoch, Ts: r[id].ts}
		} else {
			delete(r, id)
		}
	}
	return kept
}

// lastReach returns the latest that is known of in's subscription, or of a namesake that filled its copy.
func (in *imported) lastReach() reach {
	left := reach{in.deleted.OpenedEpoch, in.deleted.AckedTs}
	switch {
	case in.deleted.Id == in.head.Id:
	case !in.sharesCopyWithDeleted():
		return in.witnessed
	case min(in.witnessed.epoch, left.epoch) > in.ownEpoch(): // The later of two subscriptions has not carried on the other's replay.
		return reach{max(in.witnessed.epoch, left.epoch), min(in.witnessed.ts, left.ts)}
	}
	return in.witnessed.or(left)
}

// sharesCopyWithDeleted takes keys that were too many to list for any.
func (in *imported) sharesCopyWithDeleted() bool {
	delivered := keys.SetFromProto(in.deleted.Delivered)
	return in.deleted.SinkPlace == in.head.SinkIdentity.GetPlace() && (len(delivered) == 0 || slices.ContainsFunc(delivered, in.shape.ranges.Overlaps))
}

// replayedTo returns how far the last reach has brought a part's keys. If those may have been in another part, the slowest counts.
func (in *imported) replayedTo(part int) uint64 {
	last, deleted := in.lastReach(), in.deleted
	if deleted.Id == in.head.Id && deleted.OpenedEpoch == last.epoch && deleted.Generation == in.head.Generation &&
		deleted.Edition == in.shape.editions.current() && len(deleted.PartsAckedTs) == len(in.positions) {
		return max(last.ts, deleted.PartsAckedTs[part])
	}
	return last.ts
}

// ownEpoch returns the latest epoch whose replay in's positions account for. A change raises
// the epoch of one that was overtaken too, but if nothing has run since, that has undone no replay elsewhere.
func (in *imported) ownEpoch() uint64 {
	if old := in.replaces; in.mendsBefore != 0 && in.witnessed.epoch > max(old.openedEpoch(), old.ID, old.ImportTS()) && in.witnessed.epoch < old.Epoch {
		return 0
	}
	return max(in.epoch, in.head.ExportedEpoch)
}

// cutsReplay reports whether the import's positions would leave such a replay unfinished.
func (in *imported) cutsReplay() bool {
	if in.lastReach().epoch <= in.ownEpoch() || in.needsRefill() {
		return false
	}
	for part, acked := range in.positions {
		if acked.TS > in.replayedTo(part) {
			return true
		}
	}
	return false
}

// voidedFrom returns since when in's copy has lost changes to a clear by the state that in replaces, or else a time that never comes.
func (in *imported) voidedFrom() uint64 {
	from := uint64(math.MaxUint64)
	if in.replaces == nil || in.needsRefill() {
		return from
	}
	cleared, _ := in.replaces.shape.editions.since(max(in.epoch, in.head.ExportedEpoch))
	cleared = cleared.Subtract(in.replaces.Ranges).Intersect(in.shape.ranges)
	for _, edit := range slices.Backward(in.shape.editions.edits) {
		if len(cleared.Intersect(edit.unscannedAdds)) > 0 {
			cleared, from = cleared.Subtract(edit.unscannedAdds), edit.edition
		}
	}
	if len(cleared) > 0 {
		return min(from, in.head.StartTs)
	}
	return from
}

// carryReplayOn has in finish the replay that it would cut short, and replay what was voided, or send rows if that history is gone.
func (c *Catalog) carryReplayOn(ctx context.Context, in *imported, ask inquiry) error {
	if !wantsRows(in.head) {
		heard, err := ask.reaches()
		if err != nil {
			return err
		}
		overtaken := in.mendsBefore != 0 && in.mendsBefore != c.meta.RestoredTs
		var elsewhere served
		if !overtaken {
			if elsewhere, err = ask.elsewhere(); err != nil {
				return err
			}
		}
		came := elsewhere[consumersIn(in.name, in.head)]
		// If it has read on past that epoch and its consumers' coming, those were other consumers, unless it is known to have been overtaken.
		if last := heard[in.head.Id]; overtaken || max(last.epoch, came) > in.positions.Slowest().TS {
			in.witnessed = last
		}
	}
	in.head.OpenedEpoch = in.lastReach().epoch
	cuts, voidedFrom := in.cutsReplay(), in.voidedFrom()
	from := voidedFrom
	if cuts {
		from = min(from, in.lastReach().ts)
	} else if !slices.ContainsFunc(in.positions, func(p PartProgress) bool { return p.TS > from }) {
		return nil
	}
	safepoint, err := c.safepoint(ctx)
	if err != nil {
		return err
	}
	if in.replayIsLost = from < safepoint; in.replayIsLost {
		return nil
	}
	in.head.StartTs, in.sharedHold = min(in.head.StartTs, from), nil // A hold that is already placed may not reach so far.
	for part, acked := range in.positions {
		at := acked.position(in.shape.parts[part].Ranges)
		if at.TS = min(at.TS, voidedFrom); cuts {
			at.TS = min(at.TS, in.replayedTo(part))
		}
		in.positions[part] = in.shape.positionOwing(part, at, acked.edition)
	}
	in.shape.noteScansIn(in.head, in.positions)
	return nil
}
