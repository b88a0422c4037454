package exports

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Import is the command that restores one exported subscription. Its methods complete it until it is planned.
type Import struct {
	// Exported is as the export has it, but for KeepTerms. Its epoch is 0 if the export has none.
	Exported subscription.Standing
	// These begin as copies of that.
	head      *catalogv1.Head
	shape     *subscription.Shape
	Positions subscription.Progress

	// deleted is the tombstone of its name, or stands for what it replaces.
	deleted *catalogv1.Tombstone
	// Stamp is that of the export if it has one, and otherwise no later than it would have been.
	Stamp    uint64
	hasStamp bool
	// IsMend says that it is the catalog's own state. mayFail lets it in although its history is gone.
	IsMend, mayFail bool
	since           hindsight
	// Exposed is its keys that are lost if they have a shard at version 1, with an id after the export's.
	Exposed   keys.Set
	isRebuilt bool
	// harmless is as in the export, and sorted.
	harmless []uint64
}

// IsNews reports whether the export knows nothing of the loss with that id.
func (in *Import) IsNews(shardID uint64) bool {
	_, isHarmless := slices.BinarySearch(in.harmless, shardID)
	return shardID > in.Exported.Head.LastShardId && !isHarmless
}

// NoteShards says whether any of the shards up to an id is such a loss.
func (in *Import) NoteShards(lastID uint64, isRebuilt bool) {
	in.head.LastShardId, in.isRebuilt = lastID, isRebuilt
}

// MendOf returns the import of a subscription over itself. With doubted, its stamp proves nothing.
func MendOf(e subscription.Standing, mayFail, doubted bool) (*Import, error) {
	in, err := parseExported(Of(e))
	if err != nil {
		return nil, fail.About(e.Name, err)
	}
	in.IsMend, in.mayFail, in.hasStamp, in.deleted = true, mayFail, !doubted, subscription.TombstoneOf(e)
	in.head.RestoredEpoch, in.head.SettingUnixMs = e.StateEpoch(), e.Head.SettingUnixMs
	return in, nil
}

// Follow takes the tombstone of a name that is free, which is empty unless it was found.
func (in *Import) Follow(deleted *catalogv1.Tombstone, found bool) {
	if in.deleted, in.head.HasPredecessor = deleted, found; deleted.Id == in.head.Id {
		in.head.Ended = deleted.Ended
	}
}

// Replace takes an earlier state of the subscription, which the catalog has.
func (in *Import) Replace(e subscription.Standing) {
	in.deleted = subscription.TombstoneOf(e)
	// An export that replaces it only for having another destination keeps its later settings.
	if later := subscription.LaterIn(e.Head, in.head); len(later) > 0 && slices.Contains(in.LaterSettings(e.Subscription), subscription.SinkSetting) {
		subscription.CopySettings(in.head, e.Head, later)
		subscription.NoteUpdate(in.head)
	}
}

// NeedsFormat reports whether the last release would misread it.
func (in *Import) NeedsFormat() bool {
	return in.head.FormerDefaults || in.Exported.Rules().NeedsFormat()
}

// KeepTerms takes the terms that its copy has been given since the export, if any are among known.
func (in *Import) KeepTerms(known []*catalogv1.Terms) {
	if later := subscription.LaterTerms(in.head, known); later != nil {
		for _, head := range []*catalogv1.Head{in.head, in.Exported.Head} {
			head.Spec.Sink, head.Spec.Copy = later.Sink, later.Copy
			subscription.DateTerms(head, later.UnixMs)
			head.NoEmptyValues = head.NoEmptyValues && later.Sink != ""
		}
	}
}

// Plan keeps the export's id and generation, so that its positions stay valid, and ends every session.
func (in *Import) Plan(ctx context.Context, before subscription.Standing, env command.Env) (_ *command.Draft, err error) {
	in = new(*in)
	in.head, in.shape, in.Positions = proto.CloneOf(in.head), new(*in.shape), slices.Clone(in.Positions)
	head, now := in.head, env.Now
	latest := max(in.Stamp, head.ReplayedStamp, in.shape.Editions.Current())
	for _, p := range in.Positions {
		latest = max(latest, p.TS)
	}
	if latest > now {
		return nil, fail.InFuture(latest, now)
	}
	if in.needsRefill() || in.Positions.OwesRows() {
		if in.shape.Census, err = env.Count(ctx, in.shape.Ranges); err != nil {
			return nil, err
		}
	}
	head.AcceptTs, head.ImportTs, head.SinkReceipts = now, now, in.receipts(head.SinkReceipts, now)
	for part, session := range head.Sessions { // The export does not know what was numbered after it.
		head.Sessions[part] = subscription.NextSession(session, now)
	}
	d := &command.Draft{Name: in.Exported.Name, Shape: in.shape, Head: head, Positions: in.Positions, Source: in.Exported, Ended: in.since.ended}
	if in.needsRefill() {
		d.AlsoOwed = in.shape.Ranges
	}
	if in.since.isOutdated {
		in.makeGood(now)
	}
	d.Fits = func(e subscription.Standing) error { // Only takeovers may have come first.
		if e.Stamp() != before.Stamp() || e.Head.UpdateUnixMs != before.Head.UpdateUnixMs {
			return fail.ErrConflict
		}
		return nil
	}
	d.Build = func(e subscription.Standing) error {
		if e.Subscription != nil {
			head.SinkVersion = e.Head.SinkVersion + 1 // which starts a stopped sink again
		}
		return command.CheckEdits(in.shape, in.Positions)
	}
	return d, d.Over(before)
}

// receipts returns an export's receipts for the import at epoch, with the markers' numbers that were used after the export.
func (in *Import) receipts(exported *fairfeedv1.SinkReceipts, epoch uint64) *fairfeedv1.SinkReceipts {
	var used []uint64
	if in.deleted.Id == in.head.Id && in.deleted.SinkPlace == cmp.Or(in.head.SinkIdentity.GetPlace(), in.deleted.SinkPlace) {
		used = in.deleted.MarkerNumbers
	}
	if exported == nil && len(used) == 0 {
		return nil
	}
	if exported == nil {
		epoch = 0 // Its positions say what is due.
	}
	receipts := &fairfeedv1.SinkReceipts{Epoch: epoch, MovedAt: exported.GetMovedAt()}
	for _, receipt := range exported.GetParts()[:min(len(exported.GetParts()), subscription.MaxParts)] {
		receipts.Parts = append(receipts.Parts, proto.CloneOf(cmp.Or(receipt, new(fairfeedv1.SinkReceipt))))
	}
	if in.needsRefill() {
		receipts.Parts = subscription.OnlySequences(receipts.Parts)
	}
	for part, number := range used {
		if part == len(receipts.Parts) {
			receipts.Parts = append(receipts.Parts, new(fairfeedv1.SinkReceipt))
		}
		receipts.Parts[part].Sequence = max(receipts.Parts[part].Sequence, number)
	}
	return receipts
}

// LaterSettings has those that are the same too, or an earlier export could still replace them. But an export with no news changes nothing.
func (in *Import) LaterSettings(sub *subscription.Subscription) []subscription.Setting {
	hasNews := in.head.UpdateUnixMs > sub.Head.UpdateUnixMs || len(subscription.LaterIn(in.head, sub.Head)) > 0
	if !hasNews || in.Exported.Epoch == 0 || in.head.ExportedEpoch != sub.StateEpoch() {
		return nil
	}
	exported, present := subscription.SettingTimes(in.head), subscription.SettingTimes(sub.Head)
	return subscription.SettingsThat(func(s subscription.Setting) bool { return exported[s] > present[s] })
}

// UpdateSettings gives head, which is a copy of sub's, the export's later settings. It is for one that is left in place.
func (in *Import) UpdateSettings(sub *subscription.Subscription, head *catalogv1.Head) {
	later := in.LaterSettings(sub)
	if !in.hasDestinationOf(sub) {
		later = slices.DeleteFunc(later, func(s subscription.Setting) bool { return s == subscription.SinkSetting })
	}
	if len(later) == 0 {
		return
	}
	if subscription.CopySettings(head, in.head, later); slices.Contains(later, subscription.SinkSetting) && head.Spec.Sink != "" {
		sub.RestartSink(head)
	}
}

// Supersedes reports whether the export is of a later state than sub, which is served.
func (in *Import) Supersedes(sub *subscription.Subscription) bool {
	epoch := in.head.ExportedEpoch
	revives := sub.Lost && sub.Head.RestoredEpoch != 0 && sub.Head.ImportTs == sub.Epoch && !in.head.Lost
	rerouted := slices.Contains(in.LaterSettings(sub), subscription.SinkSetting) && !in.hasDestinationOf(sub)
	// A seek or a rescan that has followed an import says nothing of the keys and parts, and a consumer may seek by itself.
	imported := cmp.Or(sub.Head.RestoredEpoch, sub.Head.ExportedEpoch)
	unseen := imported != 0 && imported < epoch && epoch < sub.ImportTS()
	return revives || unseen || rerouted || epoch > sub.StateEpoch() && epoch != sub.Epoch
}

// hasDestinationOf needs them to be of one epoch, since a move would have begun another.
func (in *Import) hasDestinationOf(sub *subscription.Subscription) bool {
	exported, present := in.head.Spec.Sink, sub.Head.Spec.Sink
	return (exported == "") == (present == "") && subscription.ReceiverOf(exported) == subscription.ReceiverOf(present)
}
