package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Each format of an export only adds to the last.
const exportVersion = version.ExportFormat

// maxExportedHolds is far more than a cluster has at once.
const maxExportedHolds = 100

// maxTakeoverBytes has room for every record of Head.Ended, with the longest sessions.
const maxTakeoverBytes = (maxEnded + 1) * (MaxParts + 8) * binary.MaxVarintLen64

// SortByName sorts subs and returns them.
func SortByName(subs []*Subscription) []*Subscription {
	slices.SortFunc(subs, func(a, b *Subscription) int { return strings.Compare(a.Name, b.Name) })
	return subs
}

// exportOf lists the ranges once, in the spec, or a large subscription could not be imported.
func exportOf(e Standing) *fairfeedv1.ExportedSubscription {
	sub := e.Subscription
	out := &fairfeedv1.ExportedSubscription{
		Spec: sub.Options(), Id: sub.ID, CreateTime: timestamppb.New(sub.CreateTime),
		StartTs: sub.StartTS, Generation: sub.Generation, Paused: sub.Paused, Snapshot: sub.Snapshot, Rolling: sub.Rolling,
	}
	out.Spec.Ranges, out.SinkIdentity, out.HasStrays = sub.SpecRanges(), sub.SinkIdentity(), e.hasStrays()
	_, contiguous := sub.shape.division.Cuts()
	out.Hashed, out.CreatedDigest = !contiguous || sub.Edition != 0, sub.head.CreatedDigest
	editions := sub.shape.editions
	out.BaseEdition, out.ForgottenDivision, out.Edits = editions.base, editions.forgottenDivision(), editions.proto()
	out.SinkReceipts, out.Lineage, out.PositionKey = e.exportedReceipts(), sub.head.Lineage, sub.head.PositionKey
	out.SnapshotTs = sub.SnapshotTS
	out.ChangesOnlyKeys, out.AllowList = editions.changesOnly.Proto(), sub.head.AllowList
	out.Epoch, out.HadSnapshot, out.FormerKeys, out.PassedKeys = sub.Epoch, sub.head.HadSnapshot, editions.former.Proto(), sub.PassedKeys()
	out.LeftTopics, out.SkippedRows = sub.head.LeftTopics, sub.SkippedRows() && sub.WantsRows()
	out.UpdateUnixMs, out.Stamp = sub.head.UpdateUnixMs, sub.stamp()
	out.ReplayedStamp, out.ReplayedFromTs = sub.head.ReplayedStamp, sub.head.ReplayedFromTs
	if out.SinkIdentity == nil || sub.place() == anyReceiver {
		out.SinkPlace = sub.place()
	}
	if sub.stateEpoch() != sub.Epoch {
		out.RestoredEpoch = sub.stateEpoch()
	}
	out.Takeovers = marshal(&catalogv1.Tombstone{Ended: sub.ended()})
	out.UnseenRows = e.exportedUnseen()
	if created := sub.head.Spec.ScanRowsPerSecond; created != sub.ScanRowsPerSecond {
		out.CreatedScanRowsPerSecond = &created
	}
	if created := sub.head.Spec.Priority; created != sub.Priority {
		out.CreatedPriority = &created
	}
	if sub.Lost {
		out.Loss = sub.Failure
	}
	for i, part := range sub.Parts {
		acked, spans := e.Progress[i], keys.Set{part.Ranges.Span()}
		if out.Hashed {
			spans = part.Territory.Ranges
		}
		out.Parts = append(out.Parts, &fairfeedv1.ExportedPart{
			Ranges: spans.Proto(), CheckpointTs: acked.TS, Unscanned: acked.Owed.Proto(), Session: part.Session,
			SnapshotRows: acked.Rows, SnapshotBytes: acked.Bytes, Edition: acked.edition,
		})
	}
	return out
}

// imported is the command that restores one exported subscription. Its methods complete it until it is planned.
type imported struct {
	// exported is as the export has it, and never changes. Its epoch is 0 if the export has none.
	exported Standing
	// These begin as copies of that.
	head      *catalogv1.Head
	shape     *shape
	positions Progress

	// deleted is the tombstone of its name, or stands for what it replaces.
	deleted *catalogv1.Tombstone
	// stamp is that of the export if it has one, and otherwise no later than it would have been.
	stamp    uint64
	hasStamp bool
	// isMend says that it is the catalog's own state. mayFail lets it in although its history is gone.
	isMend, mayFail bool
	since           hindsight
	// split is its keys whose shards were past version 1 at the export. isRebuilt says that some no longer are.
	split     keys.Set
	isRebuilt bool
}

// mendOf returns the import of a subscription over itself. With doubted, its stamp proves nothing.
func mendOf(e Standing, mayFail, doubted bool) (*imported, error) {
	in, err := parseExported(exportOf(e))
	if err != nil {
		return nil, about(e.Name, err)
	}
	in.isMend, in.mayFail, in.hasStamp, in.deleted = true, mayFail, !doubted, tombstoneOf(e)
	in.head.RestoredEpoch, in.head.SettingUnixMs = e.stateEpoch(), e.head.SettingUnixMs
	return in, nil
}

// follow takes the tombstone of a name that is free, which is empty unless it was found.
func (in *imported) follow(deleted *catalogv1.Tombstone, found bool) {
	if in.deleted, in.head.HasPredecessor = deleted, found; deleted.Id == in.head.Id {
		in.head.Ended = deleted.Ended
	}
}

// replace takes an earlier state of the subscription, which the catalog has.
func (in *imported) replace(e Standing) {
	in.deleted = tombstoneOf(e)
	// An export that replaces it only for having another destination keeps its later settings.
	if later := laterIn(e.head, in.head); len(later) > 0 && slices.Contains(in.laterSettings(e.Subscription), sinkSetting) {
		copySettings(in.head, e.head, later)
		noteUpdate(in.head)
	}
}

// Plan keeps the export's id and generation, so that its positions stay valid, and ends every session.
func (in *imported) Plan(ctx context.Context, before Standing, env Env) (_ *Draft, err error) {
	in = new(*in)
	in.head, in.shape, in.positions = proto.CloneOf(in.head), new(*in.shape), slices.Clone(in.positions)
	head, now := in.head, env.Now
	if latest := max(in.stamp, head.ReplayedStamp, in.shape.editions.current()); latest > now {
		return nil, inFuture(latest, now)
	}
	if in.needsRefill() || in.positions.owesRows() {
		if in.shape.census, err = env.Count(ctx, in.shape.ranges); err != nil {
			return nil, err
		}
	}
	head.AcceptTs, head.ImportTs, head.SinkReceipts = now, now, in.receipts(head.SinkReceipts, now)
	for part, session := range head.Sessions { // The export does not know what was numbered after it.
		head.Sessions[part] = nextSession(session, now)
	}
	d := &Draft{Name: in.exported.Name, Shape: in.shape, Head: head, Positions: in.positions, Source: in.exported, Ended: in.since.ended}
	if in.needsRefill() {
		d.AlsoOwed = in.shape.ranges
	}
	if in.since.isOutdated {
		in.makeGood(now)
	}
	d.Fits = func(e Standing) error { // Only takeovers may have come first.
		if e.stamp() != before.stamp() || e.head.UpdateUnixMs != before.head.UpdateUnixMs {
			return ErrConflict
		}
		return nil
	}
	d.Build = func(e Standing) error {
		if e.Subscription != nil {
			head.SinkVersion = e.head.SinkVersion + 1 // which starts a stopped sink again
		}
		return in.shape.checkEdits(in.positions)
	}
	return d, d.Over(before)
}

// parseExport checks an export that is to be imported to the store with that cluster id.
func parseExport(export *fairfeedv1.Export, clusterID uint64) ([]*imported, error) {
	switch {
	case export.GetFormatVersion() < 1 || export.GetFormatVersion() > exportVersion:
		return nil, invalid("the export has format %d and this fairfeed reads formats 1 to %d", export.GetFormatVersion(), exportVersion)
	case export.ClusterId != clusterID:
		return nil, refused("the export comes from cluster id %d, but this store has cluster id %d", export.ClusterId, clusterID)
	case len(export.Subscriptions) > MaxSubscriptions:
		return nil, overLimit("subscriptions", len(export.Subscriptions), MaxSubscriptions)
	case export.GetScanCap() > MaxScanCap:
		return nil, invalid("a scan cap of %d is over the limit of %d", export.GetScanCap(), MaxScanCap)
	case len(export.Holds) > maxExportedHolds:
		return nil, overLimit("holds", len(export.Holds), maxExportedHolds)
	}
	var all []*imported
	names, ids := map[string]bool{}, map[uint64]bool{}
	for _, exported := range export.Subscriptions {
		in, err := parseExported(exported)
		if err == nil && (names[in.exported.Name] || ids[in.head.Id]) {
			err = invalid("its name or id appears twice")
		}
		if err == nil && export.FormatVersion >= 3 && in.exported.Epoch == 0 {
			err = invalid("it has no epoch, so the program that saved it has dropped fields; " +
				"to import what is left, set format_version to 2, and then seek each subscription with a snapshot and move each Kafka sink to a new topic")
		}
		if err != nil {
			return nil, about(exported.GetSpec().GetName(), err)
		}
		if export.FormatVersion <= lastFormatWithGuesses {
			in.forgetExportedGuess(export.CatalogId)
		}
		names[in.exported.Name], ids[in.head.Id] = true, true
		all = append(all, in)
	}
	return all, nil
}

func parseExported(exported *fairfeedv1.ExportedSubscription) (*imported, error) {
	exported, err := unpackNewerFields(exported)
	if err != nil {
		return nil, err
	}
	spec, err := ParseSpec(exported.GetSpec())
	switch {
	case err != nil:
		return nil, err
	case exported.Id == 0 || exported.Generation == 0 || exported.StartTs == 0:
		return nil, invalid("it needs an id, a generation and a start_ts")
	case exported.Rolling && !exported.Snapshot:
		return nil, invalid("it is rolling, but there is no snapshot")
	case len(exported.Parts) != int(spec.Options.Parts):
		return nil, invalid("it lists %d parts, but its spec has %d", len(exported.Parts), spec.Options.Parts)
	}
	if len(exported.PassedKeys) > maxPassedKeys {
		return nil, overLimit("passed keys", len(exported.PassedKeys), maxPassedKeys)
	}
	created := tso.Time(exported.Id)
	if exported.CreateTime.IsValid() {
		created = exported.CreateTime.AsTime()
	}
	in := &imported{head: &catalogv1.Head{
		Id: exported.Id, AcceptTs: exported.Epoch, Generation: exported.Generation, CreateUnixMs: created.UnixMilli(), Spec: spec.Options,
		StartTs: exported.StartTs, Snapshot: exported.Snapshot, Rolling: exported.Rolling, Paused: exported.Paused,
		ScanRowsPerSecond: spec.Options.ScanRowsPerSecond, Priority: spec.Options.Priority, Lost: exported.Loss != "", Failure: exported.Loss,
	}}
	in.head.CreatedDigest, in.head.SinkIdentity, in.head.HasStrays = exported.CreatedDigest, exported.SinkIdentity, exported.HasStrays
	in.head.SnapshotTs, in.head.SinkReceipts = exported.SnapshotTs, exported.SinkReceipts
	in.head.HadSnapshot, in.head.PassedKeys = exported.HadSnapshot, exported.PassedKeys
	var takeovers catalogv1.Tombstone
	if proto.Unmarshal(exported.Takeovers, &takeovers) != nil || len(exported.Takeovers) > maxTakeoverBytes {
		return nil, invalid("its takeovers are damaged; remove that field")
	}
	in.head.UpdateUnixMs, in.head.Ended = exported.UpdateUnixMs, takeovers.Ended
	if size := len(exported.PositionKey); size != 0 && size != position.KeyBytes {
		return nil, invalid("its position_key is damaged; remove that field")
	}
	in.head.AllowList, in.head.Lineage, in.head.PositionKey = exported.AllowList, exported.Lineage, exported.PositionKey
	if _, err := rulesIn(in.head).View(); err != nil {
		return nil, err
	}
	in.head.ReplayedStamp, in.head.ReplayedFromTs = exported.ReplayedStamp, exported.ReplayedFromTs
	in.head.LeftTopics = exported.LeftTopics[max(len(exported.LeftTopics)-maxLeftTopics, 0):]
	if exported.CreatedScanRowsPerSecond != nil {
		in.head.Spec.ScanRowsPerSecond = *exported.CreatedScanRowsPerSecond
	}
	if exported.CreatedPriority != nil {
		in.head.Spec.Priority = *exported.CreatedPriority
	}
	if in.shape, err = parseShape(exported, spec.Ranges); err != nil {
		return nil, err
	}
	in.head.SkippedRows, in.head.SkipsChecked = new(exported.SkippedRows || exported.Epoch == 0), true // Formats 1 and 2 do not say.
	if in.head.UnseenRows, err = parseUnseen(exported, in.head); err != nil {
		return nil, err
	}
	// An export of format 1 or 2 has no epoch, but none is earlier than these.
	in.head.ExportedEpoch = cmp.Or(exported.RestoredEpoch, max(exported.Epoch, in.shape.editions.current(), in.head.StartTs))
	in.stamp, in.hasStamp, in.head.SinkPlace = max(exported.Stamp, exported.Epoch, in.head.ExportedEpoch), exported.Stamp != 0, exported.SinkPlace
	for i, part := range exported.Parts {
		acked, err := parsePosition(part, exported, in.shape, i)
		if err != nil {
			return nil, invalid("part %d: %s", i, status.Convert(err).Message())
		}
		in.positions, in.head.Sessions = append(in.positions, acked), append(in.head.Sessions, part.Session)
	}
	if in.split, err = parseKeys(exported.SplitKeys, nil); err != nil {
		return nil, err
	}
	in.exported = Standing{Subscription: newSubscription(spec.Name, proto.CloneOf(in.head), new(*in.shape), 0), Progress: slices.Clone(in.positions)}
	in.split = in.split.Intersect(in.exported.keysAtStake())
	return in, nil
}

func parseShape(exported *fairfeedv1.ExportedSubscription, ranges keys.Set) (*shape, error) {
	var (
		listed admission.Division
		taken  keys.Set
		cuts   []string
	)
	for i, part := range exported.Parts {
		spans, err := parseKeys(part.GetRanges(), nil)
		if err == nil && (part == nil || !exported.Hashed && len(ranges.Intersect(spans)) == 0) {
			err = invalid("it has no ranges")
		}
		if err == nil && len(taken.Intersect(spans)) > 0 {
			err = invalid("its ranges overlap another's")
		}
		if err != nil {
			return nil, invalid("part %d: %s", i, status.Convert(err).Message())
		}
		listed, taken = append(listed, spans), taken.Union(spans)
		if i > 0 && !exported.Hashed {
			cuts = append(cuts, ranges.Intersect(spans)[0].Start)
		}
	}
	shape := newShape(ranges, listed, admission.Census{})
	if !exported.Hashed {
		shape = newShape(ranges, admission.Contiguous(cuts), admission.Census{})
		asListed := func(part Part, spans keys.Set) bool { return slices.Equal(part.Ranges, ranges.Intersect(spans)) }
		if !slices.IsSorted(cuts) || !slices.EqualFunc(shape.parts, listed, asListed) {
			return nil, invalid("its parts do not divide its ranges in key order")
		}
	}
	shape.editions = editionsFromProto(exported)
	if exported.ForgottenDivision > shape.editions.current() {
		return nil, invalid("its forgotten_division is after its last edition")
	}
	last := exported.BaseEdition
	for _, edit := range shape.editions.edits {
		if edit.edition <= last {
			return nil, invalid("its edits are out of order")
		}
		last = edit.edition
	}
	return shape, nil
}

func parsePosition(wire *fairfeedv1.ExportedPart, of *fairfeedv1.ExportedSubscription, shape *shape, number int) (PartProgress, error) {
	// An earlier puller exports a position as it is stored, with the gaps that other parts' spans make filled in.
	bounds := shape.parts[number].Territory.Bounds()
	unscanned, err := parseKeys(wire.Unscanned, nil)
	switch {
	case err != nil:
	case wire.CheckpointTs < of.StartTs:
		err = invalid("its checkpoint_ts is before start_ts")
	case !of.Snapshot && len(unscanned.Intersect(shape.ranges).Subtract(keys.Set{schema.TableKeys})) > 0: // A DDL brings rows with none.
		err = invalid("it has unscanned ranges, but there is no snapshot")
	case len(unscanned.Subtract(keys.Set{bounds.Span()})) > 0:
		err = invalid("it has unscanned keys outside its ranges")
	case !shape.editions.knows(wire.Edition):
		err = invalid("its edition is not among the edits")
	}
	at := position.Position{TS: wire.CheckpointTs, Unscanned: unscanned.Intersect(bounds)}
	acked := shape.positionOwing(number, at, wire.Edition)
	acked.Rows, acked.Bytes = wire.SnapshotRows, wire.SnapshotBytes
	return acked, err
}
