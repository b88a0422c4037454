// Package exports turns a subscription into its exported form, and that into the command that restores it.
// Like package command, it writes nothing.
package exports

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Version is the format of an export. Each only adds to the last.
const Version = version.ExportFormat

// lastFormatWithFormerDefaults is that of release ef3b092d.
const lastFormatWithFormerDefaults = 5

// maxExportedHolds is far more than a cluster has at once.
const maxExportedHolds = 100

// maxTakeoverBytes has room for every record of Head.Ended, with the longest sessions.
const maxTakeoverBytes = (subscription.MaxEnded + 1) * (subscription.MaxParts + 8) * binary.MaxVarintLen64

// Of lists the ranges once, in the spec, or a large subscription could not be imported.
func Of(e subscription.Standing) *fairfeedv1.ExportedSubscription {
	sub := e.Subscription
	out := &fairfeedv1.ExportedSubscription{
		Spec: sub.Options(), Id: sub.ID, CreateTime: timestamppb.New(sub.CreateTime),
		StartTs: sub.StartTS, Generation: sub.Generation, Paused: sub.Paused, Snapshot: sub.Snapshot, Rolling: sub.Rolling,
	}
	out.Spec.Ranges, out.SinkIdentity, out.HasStrays = sub.SpecRanges(), sub.SinkIdentity(), e.HasStrays()
	_, contiguous := sub.Shape.Division.Cuts()
	out.Hashed, out.CreatedDigest = !contiguous || sub.Edition != 0, sub.Head.CreatedDigest
	editions := sub.Shape.Editions
	out.BaseEdition, out.ForgottenDivision, out.Edits = editions.Base, editions.ForgottenDivision(), editions.Proto()
	out.SinkReceipts, out.Lineage, out.PositionKey = e.ExportedReceipts(), sub.Head.Lineage, sub.Head.PositionKey
	out.SnapshotTs, out.LastShardId = sub.SnapshotTS, sub.Head.LastShardId
	out.ChangesOnlyKeys, out.AllowList = editions.ChangesOnly.Proto(), sub.Head.AllowList
	out.LeftOut, out.ArchiveNotes = sub.Head.LeftOut, sub.Head.ArchiveNotes
	out.Epoch, out.HadSnapshot, out.FormerKeys, out.PassedKeys = sub.Epoch, sub.Head.HadSnapshot, editions.Former.Proto(), sub.PassedKeys()
	out.LeftTopics, out.SkippedRows = sub.Head.LeftTopics, sub.SkippedRows() && sub.WantsRows()
	out.UpdateUnixMs, out.Stamp = sub.Head.UpdateUnixMs, sub.Stamp()
	out.ReplayedStamp, out.ReplayedFromTs = sub.Head.ReplayedStamp, sub.Head.ReplayedFromTs
	if out.SinkIdentity == nil || sub.Place() == subscription.AnyReceiver {
		out.SinkPlace = sub.Place()
	}
	if sub.StateEpoch() != sub.Epoch {
		out.RestoredEpoch = sub.StateEpoch()
	}
	out.Takeovers = convert.Bytes(&catalogv1.Tombstone{Ended: sub.Ended()})
	out.UnseenRows, out.FormerDefaults = exportedUnseen(e), sub.Head.FormerDefaults
	if changed := subscription.TermsTime(sub.Head); changed != max(out.UpdateUnixMs, 1) {
		out.TermsUnixMs = changed
	}
	if created := sub.Head.Spec.ScanRowsPerSecond; created != sub.ScanRowsPerSecond {
		out.CreatedScanRowsPerSecond = &created
	}
	if created := sub.Head.Spec.Priority; created != sub.Priority {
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
			SnapshotRows: acked.Rows, SnapshotBytes: acked.Bytes, Edition: acked.Edition,
		})
	}
	return out
}

// Parse checks an export that is to be imported to the store with that cluster id.
func Parse(export *fairfeedv1.Export, clusterID uint64) ([]*Import, error) {
	switch {
	case export.GetFormatVersion() < 1 || export.GetFormatVersion() > Version:
		return nil, fail.Invalid("the export has format %d and this fairfeed reads formats 1 to %d", export.GetFormatVersion(), Version)
	case export.ClusterId != clusterID:
		return nil, fail.Refused("the export comes from cluster id %d, but this store has cluster id %d", export.ClusterId, clusterID)
	case len(export.Subscriptions) > subscription.MaxSubscriptions:
		return nil, fail.OverLimit("subscriptions", len(export.Subscriptions), subscription.MaxSubscriptions)
	case export.GetScanCap() > subscription.MaxScanCap:
		return nil, fail.Invalid("a scan cap of %d is over the limit of %d", export.GetScanCap(), subscription.MaxScanCap)
	case len(export.Holds) > maxExportedHolds:
		return nil, fail.OverLimit("holds", len(export.Holds), maxExportedHolds)
	}
	var all []*Import
	names, ids := map[string]bool{}, map[uint64]bool{}
	for _, exported := range export.Subscriptions {
		in, err := parseExported(exported)
		if err == nil && (names[in.Exported.Name] || ids[in.head.Id]) {
			err = fail.Invalid("its name or id appears twice")
		}
		if err == nil && export.FormatVersion >= 3 && in.Exported.Epoch == 0 {
			err = fail.Invalid("it has no epoch, so the program that saved it has dropped fields; " +
				"to import what is left, set format_version to 2, and then seek each subscription with a snapshot and move each Kafka sink to a new topic")
		}
		if err != nil {
			return nil, fail.About(exported.GetSpec().GetName(), err)
		}
		if export.FormatVersion <= lastFormatWithGuesses {
			in.forgetExportedGuess(export.CatalogId)
		}
		if export.FormatVersion <= lastFormatWithFormerDefaults {
			in.head.FormerDefaults = in.head.Spec.Sink != ""
		}
		names[in.Exported.Name], ids[in.head.Id] = true, true
		all = append(all, in)
	}
	return all, nil
}

func parseExported(exported *fairfeedv1.ExportedSubscription) (*Import, error) {
	exported, err := unpackNewerFields(exported)
	if err != nil {
		return nil, err
	}
	spec, err := subscription.ParseSpec(exported.GetSpec())
	switch {
	case err != nil:
		return nil, err
	case exported.Id == 0 || exported.Generation == 0 || exported.StartTs == 0:
		return nil, fail.Invalid("it needs an id, a generation and a start_ts")
	case exported.Rolling && !exported.Snapshot:
		return nil, fail.Invalid("it is rolling, but there is no snapshot")
	case len(exported.Parts) != int(spec.Options.Parts):
		return nil, fail.Invalid("it lists %d parts, but its spec has %d", len(exported.Parts), spec.Options.Parts)
	}
	if len(exported.PassedKeys) > subscription.MaxPassedKeys {
		return nil, fail.OverLimit("passed keys", len(exported.PassedKeys), subscription.MaxPassedKeys)
	}
	created := tso.Time(exported.Id)
	if exported.CreateTime.IsValid() {
		created = exported.CreateTime.AsTime()
	}
	in := &Import{head: &catalogv1.Head{
		Id: exported.Id, AcceptTs: exported.Epoch, Generation: exported.Generation, CreateUnixMs: created.UnixMilli(), Spec: spec.Options,
		StartTs: exported.StartTs, Snapshot: exported.Snapshot, Rolling: exported.Rolling, Paused: exported.Paused,
		ScanRowsPerSecond: spec.Options.ScanRowsPerSecond, Priority: spec.Options.Priority, Lost: exported.Loss != "", Failure: exported.Loss,
	}}
	in.head.CreatedDigest, in.head.SinkIdentity, in.head.HasStrays = exported.CreatedDigest, exported.SinkIdentity, exported.HasStrays
	in.head.SnapshotTs, in.head.SinkReceipts = exported.SnapshotTs, exported.SinkReceipts
	if len(exported.LeftOut) > subscription.MaxLeftOut {
		return nil, fail.OverLimit("ranges that are left out", len(exported.LeftOut), subscription.MaxLeftOut)
	}
	in.head.LeftOut, in.head.ArchiveNotes = exported.LeftOut, exported.ArchiveNotes
	subscription.TrimArchiveNotes(in.head.ArchiveNotes)
	in.head.HadSnapshot, in.head.PassedKeys, in.head.LastShardId = exported.HadSnapshot, exported.PassedKeys, exported.LastShardId
	var takeovers catalogv1.Tombstone
	if proto.Unmarshal(exported.Takeovers, &takeovers) != nil || len(exported.Takeovers) > maxTakeoverBytes {
		return nil, fail.Invalid("its takeovers are damaged; remove that field")
	}
	in.head.UpdateUnixMs, in.head.Ended = exported.UpdateUnixMs, takeovers.Ended
	in.head.FormerDefaults = exported.FormerDefaults
	subscription.DateTerms(in.head, exported.TermsUnixMs)
	if size := len(exported.PositionKey); size != 0 && size != position.KeyBytes {
		return nil, fail.Invalid("its position_key is damaged; remove that field")
	}
	in.head.AllowList, in.head.Lineage, in.head.PositionKey = exported.AllowList, exported.Lineage, exported.PositionKey
	if _, err := subscription.RulesIn(in.head).View(); err != nil {
		return nil, err
	}
	in.head.ReplayedStamp, in.head.ReplayedFromTs = exported.ReplayedStamp, exported.ReplayedFromTs
	in.head.LeftTopics = exported.LeftTopics[max(len(exported.LeftTopics)-subscription.MaxLeftTopics, 0):]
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
	in.head.ExportedEpoch = cmp.Or(exported.RestoredEpoch, max(exported.Epoch, in.shape.Editions.Current(), in.head.StartTs))
	in.Stamp, in.hasStamp, in.head.SinkPlace = max(exported.Stamp, exported.Epoch, in.head.ExportedEpoch), exported.Stamp != 0, exported.SinkPlace
	for i, part := range exported.Parts {
		acked, err := parsePosition(part, exported, in.shape, i)
		if err != nil {
			return nil, fail.Invalid("part %d: %s", i, status.Convert(err).Message())
		}
		in.Positions, in.head.Sessions = append(in.Positions, acked), append(in.head.Sessions, part.Session)
	}
	split, err := subscription.ParseKeys(exported.SplitKeys, nil)
	if err != nil {
		return nil, err
	}
	in.Exported = subscription.Standing{Subscription: subscription.New(spec.Name, proto.CloneOf(in.head), new(*in.shape), 0), Progress: slices.Clone(in.Positions)}
	in.harmless = slices.Sorted(slices.Values(exported.HarmlessShardIds))
	if in.Exposed = in.Exported.KeysAtStake(); exported.LastShardId == 0 {
		in.Exposed = split.Intersect(in.Exposed)
	}
	return in, nil
}

func parseShape(exported *fairfeedv1.ExportedSubscription, ranges keys.Set) (*subscription.Shape, error) {
	var (
		listed admission.Division
		taken  keys.Set
		cuts   []string
	)
	for i, part := range exported.Parts {
		spans, err := subscription.ParseKeys(part.GetRanges(), nil)
		if err == nil && (part == nil || !exported.Hashed && len(ranges.Intersect(spans)) == 0) {
			err = fail.Invalid("it has no ranges")
		}
		if err == nil && len(taken.Intersect(spans)) > 0 {
			err = fail.Invalid("its ranges overlap another's")
		}
		if err != nil {
			return nil, fail.Invalid("part %d: %s", i, status.Convert(err).Message())
		}
		listed, taken = append(listed, spans), taken.Union(spans)
		if i > 0 && !exported.Hashed {
			cuts = append(cuts, ranges.Intersect(spans)[0].Start)
		}
	}
	shape := subscription.NewShape(ranges, listed, admission.Census{})
	if !exported.Hashed {
		shape = subscription.NewShape(ranges, admission.Contiguous(cuts), admission.Census{})
		asListed := func(part subscription.Part, spans keys.Set) bool {
			return slices.Equal(part.Ranges, ranges.Intersect(spans))
		}
		if !slices.IsSorted(cuts) || !slices.EqualFunc(shape.Parts, listed, asListed) {
			return nil, fail.Invalid("its parts do not divide its ranges in key order")
		}
	}
	shape.Editions = subscription.EditionsFromProto(exported)
	if exported.ForgottenDivision > shape.Editions.Current() {
		return nil, fail.Invalid("its forgotten_division is after its last edition")
	}
	last := exported.BaseEdition
	for _, edit := range shape.Editions.Edits {
		if edit.Edition <= last {
			return nil, fail.Invalid("its edits are out of order")
		}
		last = edit.Edition
	}
	return shape, nil
}

func parsePosition(wire *fairfeedv1.ExportedPart, of *fairfeedv1.ExportedSubscription, shape *subscription.Shape, number int) (subscription.PartProgress, error) {
	// An earlier puller exports a position as it is stored, with the gaps that other parts' spans make filled in.
	bounds := shape.Parts[number].Territory.Bounds()
	unscanned, err := subscription.ParseKeys(wire.Unscanned, nil)
	switch {
	case err != nil:
	case wire.CheckpointTs < of.StartTs:
		err = fail.Invalid("its checkpoint_ts is before start_ts")
	case !of.Snapshot && len(unscanned.Intersect(shape.Ranges).Subtract(keys.Set{schema.TableKeys})) > 0: // A DDL brings rows with none.
		err = fail.Invalid("it has unscanned ranges, but there is no snapshot")
	case len(unscanned.Subtract(keys.Set{bounds.Span()})) > 0:
		err = fail.Invalid("it has unscanned keys outside its ranges")
	case !shape.Editions.Knows(wire.Edition):
		err = fail.Invalid("its edition is not among the edits")
	}
	at := position.Position{TS: wire.CheckpointTs, Unscanned: unscanned.Intersect(bounds)}
	acked := shape.PositionOwing(number, at, wire.Edition)
	acked.Rows, acked.Bytes = wire.SnapshotRows, wire.SnapshotBytes
	return acked, err
}

func exportedUnseen(e subscription.Standing) fairfeedv1.UnseenRows {
	if state := e.UnseenRows(); state != subscription.ImpliedUnseen(e.SkippedRows(), e.WantsRows()) {
		return state
	}
	return fairfeedv1.UnseenRows_UNSEEN_ROWS_UNSPECIFIED
}

func parseUnseen(exported *fairfeedv1.ExportedSubscription, head *catalogv1.Head) (fairfeedv1.UnseenRows, error) {
	left := new(catalogv1.Departure)
	switch _, known := fairfeedv1.UnseenRows_name[int32(exported.UnseenRows)]; {
	case !known || proto.Unmarshal(exported.Departure, left) != nil:
		return 0, fail.Invalid("its unseen_rows or its departure is damaged; remove that field")
	case left.Skipped:
		return subscription.UnseenSince(left, head), nil
	}
	return cmp.Or(exported.UnseenRows, subscription.ImpliedUnseen(head.GetSkippedRows(), subscription.WantsRows(head))), nil
}

// In format 3, an export may have its newer fields once more, packed behind created_digest. A program that saved it may have kept only those.

// The last fields that every program knows which can read an export of format 2.
const (
	lastCommonField     = 16
	lastCommonEditField = 6
)

// unpackNewerFields returns sub with those fields. It leaves sub as it is.
func unpackNewerFields(sub *fairfeedv1.ExportedSubscription) (*fairfeedv1.ExportedSubscription, error) {
	if len(sub.GetCreatedDigest()) <= subscription.DigestBytes {
		return sub, nil
	}
	newer := new(fairfeedv1.ExportedSubscription)
	if proto.Unmarshal(sub.CreatedDigest[subscription.DigestBytes:], newer) != nil || len(newer.Edits) != len(sub.Edits) {
		return nil, fail.Invalid("its created_digest is damaged")
	}
	whole := proto.CloneOf(sub)
	whole.CreatedDigest = whole.CreatedDigest[:subscription.DigestBytes]
	if slices.Max(whole.CreatedDigest) == 0 {
		whole.CreatedDigest = nil
	}
	copyFieldsAfter(whole, newer, lastCommonField)
	for i, edit := range newer.Edits {
		copyFieldsAfter(whole.Edits[i], edit, lastCommonEditField)
	}
	return whole, nil
}

func copyFieldsAfter(to, from proto.Message, last protoreflect.FieldNumber) {
	for field, value := range from.ProtoReflect().Range {
		if field.Number() > last {
			to.ProtoReflect().Set(field, value)
		}
	}
}

// Release 9638e84 guessed whether an earlier one had skipped rows, and stored that as a true record. Exports passed it on, up to this format.
const lastFormatWithGuesses = 4

// mostTakeovers is how far a part's sessions are taken to have risen with no import. They count in microseconds.
const mostTakeovers = 50 * time.Millisecond

// forgetExportedGuess is ForgetGuess for an export of that catalog. Only its sessions tell whether it had been imported there, and when.
func (in *Import) forgetExportedGuess(catalogID uint64) {
	var importTS uint64
	if session := slices.Max(in.head.Sessions); session != 0 {
		importTS = tso.Add(tso.FromTime(time.UnixMicro(int64(session))), -mostTakeovers)
	}
	in.head.SkipsChecked = false
	subscription.ForgetGuess(in.head, in.shape, max(catalogID, importTS))
	in.head.SkipsChecked = true
}
