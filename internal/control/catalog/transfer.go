package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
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

// maxTakeoverBytes has room for every record of Head.Ended, with the longest sessions.
const maxTakeoverBytes = (maxEnded + 1) * (MaxParts + 8) * binary.MaxVarintLen64

// SortByName sorts subs and returns them.
func SortByName(subs []*Subscription) []*Subscription {
	slices.SortFunc(subs, func(a, b *Subscription) int { return strings.Compare(a.Name, b.Name) })
	return subs
}

// export lists the ranges once, in the spec, or a large subscription could not be imported.
func (e entry) export() *fairfeedv1.ExportedSubscription {
	sub := e.sub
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
		acked, spans := e.progress[i], keys.Set{part.Ranges.Span()}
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

// CountShards takes the census of a set of keys.
type CountShards func(context.Context, keys.Set) (admission.Census, error)

// imported is one subscription of an import.
type imported struct {
	acceptance
	// epoch is that of the export, or 0.
	epoch uint64
	// deleted is the tombstone of its name, or stands for what it replaces.
	deleted *catalogv1.Tombstone
	// stamp is that of the export if it has one, and otherwise no later than it would have been.
	stamp    uint64
	hasStamp bool
	// isMend says that it is the catalog's own state. mayFail lets it in although its history is gone.
	isMend, mayFail bool
	since           hindsight
	refusal         error
	// split is its keys whose shards were past version 1 at the export. isRebuilt says that some no longer are.
	split     keys.Set
	isRebuilt bool
	// result is set once the subscription is known to be in the catalog.
	result *Subscription
	// staged is set while the acceptance may and must be abandoned.
	staged bool
}

// Import restores exported subscriptions with their ids, so that the positions of the exported
// generation stay valid, but no session does. One that is already present is left as it is, unless it is held or the export is later.
// Bad input or lost history changes nothing; after an outage, import again.
func (c *Catalog) Import(ctx context.Context, export *fairfeedv1.Export, count CountShards) ([]*Subscription, error) {
	all, err := c.parseExport(export)
	if err != nil {
		return nil, err
	}
	for _, in := range all {
		if err := c.requireFormatFor(ctx, rulesIn(in.head)); err != nil {
			return nil, err
		}
	}
	names := each(all, func(in *imported) string { return in.name })
	if err := c.settle(ctx, names...); err != nil {
		return nil, err
	}
	if err := forEach(ctx, all, func(ctx context.Context, in *imported) (err error) {
		if in.result, err = c.findImported(ctx, in); err == nil && in.result == nil && in.previous == nil {
			if in.deleted, err = c.readTombstone(ctx, &in.acceptance); in.deleted.Id == in.head.Id {
				in.head.Ended = in.deleted.Ended
			}
		}
		return err
	}); err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(slices.Clone(all), func(in *imported) bool { return in.result != nil })
	if err := c.findRebuilt(ctx, missing); err != nil {
		return nil, err
	}
	err = c.review(ctx, missing, export.Claim)
	for _, in := range missing {
		err = cmp.Or(err, in.refusal)
	}
	if err != nil {
		return nil, err
	}
	if err := c.restore(ctx, missing, count); err != nil {
		// A store that is down would hold this up for long, and then the holds expire anyway.
		cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		_ = forEach(cleanup, missing, func(ctx context.Context, in *imported) error {
			if in.staged {
				c.abandon(ctx, &in.acceptance)
			}
			return nil
		})
		return nil, err
	}
	if err := cmp.Or(forEach(ctx, all, c.importSettings), c.settle(ctx, names...), c.importClusterState(ctx, export)); err != nil {
		return nil, err
	}
	return each(all, func(in *imported) *Subscription { return in.result }), nil
}

// restore publishes nothing until the history of all is held.
func (c *Catalog) restore(ctx context.Context, missing []*imported, count CountShards) error {
	var loaded, replaced shapes
	for _, in := range missing {
		if loaded = append(loaded, in.shape); in.previous != nil {
			replaced = append(replaced, in.previous.shape)
		}
	}
	if err := c.checkRoom(loaded, replaced); err != nil {
		return err
	}
	hold, err := c.shareHold(ctx, missing)
	if err != nil {
		return err
	}
	publishing := false
	defer func() { c.endSharedHold(ctx, hold, publishing) }()
	if err := forEach(ctx, missing, func(ctx context.Context, in *imported) (err error) {
		in.sharedHold = cmp.Or(in.sharedHold, hold)
		if in.needsRefill() || in.positions.owesRows() {
			if in.shape.census, err = count(ctx, in.shape.ranges); err != nil {
				return err
			}
		}
		err = c.stage(ctx, &in.acceptance)
		in.staged = err == nil
		return about(in.name, err)
	}); err != nil {
		return err
	}
	publishing = true
	return forEach(ctx, missing, func(ctx context.Context, in *imported) (err error) {
		in.staged = false
		in.result, err = c.publishOrFind(ctx, &in.acceptance, func() (*Subscription, error) { return c.findImported(ctx, in) })
		return err
	})
}

// publishOrFind publishes a in place of a.previous, or under a new name if that is nil. If the name has changed
// meanwhile, it returns what find does. Takeovers go on, so find may instead set a later revision to replace.
func (c *Catalog) publishOrFind(ctx context.Context, a *acceptance, find func() (*Subscription, error)) (*Subscription, error) {
	for {
		previous := a.previous
		if previous != nil {
			a.head.SinkVersion = previous.head.SinkVersion + 1 // which starts a stopped sink again
		}
		if sub, err := c.publish(ctx, a, previous); sub != nil || err != nil {
			return sub, err
		}
		sub, err := find()
		if later := a.previous; sub == nil && err == nil && (previous == nil || later.revision == previous.revision || later.stamp() != previous.stamp()) {
			err = unavailable("subscription %q was changed meanwhile; try again", a.name)
		}
		if sub != nil || err != nil {
			c.abandon(ctx, a)
			return sub, err
		}
	}
}

// findImported returns the subscription if the catalog has it, unless that is an earlier state, which in then replaces.
func (c *Catalog) findImported(ctx context.Context, in *imported) (*Subscription, error) {
	e, err := c.refreshEntry(ctx, in.name)
	switch {
	case status.Code(err) == codes.NotFound && !in.isMend:
		return nil, nil
	case err != nil:
		return nil, err
	case in.isMend && e.sub.stamp() != in.stamp: // Another puller was first.
	case e.sub.ID != in.head.Id:
		return nil, status.Errorf(codes.AlreadyExists,
			"the name %q is in use by another subscription; delete that one to import this", in.name)
	case in.isMend || c.judgementOf(e.sub).verdict >= needsEpoch || in.supersedes(e.sub):
		in.previous, in.deleted = e.sub, tombstoneOf(e)
		in.keepLaterSettings(e.sub)
		return nil, nil
	}
	return e.sub, nil
}

func (c *Catalog) parseExport(export *fairfeedv1.Export) ([]*imported, error) {
	switch {
	case export.GetFormatVersion() < 1 || export.GetFormatVersion() > exportVersion:
		return nil, invalid("the export has format %d and this fairfeed reads formats 1 to %d", export.GetFormatVersion(), exportVersion)
	case export.ClusterId != c.store.ClusterID():
		return nil, refused("the export comes from cluster id %d, but this store has cluster id %d", export.ClusterId, c.store.ClusterID())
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
		if err == nil && (names[in.name] || ids[in.head.Id]) {
			err = invalid("its name or id appears twice")
		}
		if err == nil && export.FormatVersion >= 3 && in.epoch == 0 {
			err = invalid("it has no epoch, so the program that saved it has dropped fields; " +
				"to import what is left, set format_version to 2, and then seek each subscription with a snapshot and move each Kafka sink to a new topic")
		}
		if err != nil {
			return nil, about(exported.GetSpec().GetName(), err)
		}
		if export.FormatVersion <= lastFormatWithGuesses {
			in.forgetExportedGuess(export.CatalogId)
		}
		names[in.name], ids[in.head.Id] = true, true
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
	in := &imported{acceptance: acceptance{name: spec.Name, head: &catalogv1.Head{
		Id: exported.Id, Generation: exported.Generation, CreateUnixMs: created.UnixMilli(), Spec: spec.Options,
		StartTs: exported.StartTs, Snapshot: exported.Snapshot, Rolling: exported.Rolling, Paused: exported.Paused,
		ScanRowsPerSecond: spec.Options.ScanRowsPerSecond, Priority: spec.Options.Priority, Lost: exported.Loss != "", Failure: exported.Loss,
	}}}
	in.head.CreatedDigest, in.head.SinkIdentity, in.head.HasStrays = exported.CreatedDigest, exported.SinkIdentity, exported.HasStrays
	in.head.SnapshotTs = exported.SnapshotTs
	in.epoch, in.head.HadSnapshot, in.head.PassedKeys = exported.Epoch, exported.HadSnapshot, exported.PassedKeys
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
	in.head.SkippedRows, in.head.SkipsChecked = new(exported.SkippedRows || in.epoch == 0), true // Formats 1 and 2 do not say.
	if in.head.UnseenRows, err = parseUnseen(exported, in.head); err != nil {
		return nil, err
	}
	// An export of format 1 or 2 has no epoch, but none is earlier than these.
	in.head.ExportedEpoch = cmp.Or(exported.RestoredEpoch, max(in.epoch, in.shape.editions.current(), in.head.StartTs))
	in.stamp, in.hasStamp, in.head.SinkPlace = max(exported.Stamp, in.epoch, in.head.ExportedEpoch), exported.Stamp != 0, exported.SinkPlace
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
	in.exported = entry{sub: newSubscription(in.name, proto.CloneOf(in.head), new(*in.shape), 0), progress: slices.Clone(in.positions)}
	in.split = in.split.Intersect(in.exported.sub.keysAtStake())
	in.prepare = func(now uint64) error {
		// The export does not know what was numbered after it.
		in.head.ImportTs = now
		for part, session := range in.head.Sessions {
			in.head.Sessions[part] = nextSession(session, now)
		}
		if latest := max(in.stamp, exported.ReplayedStamp, in.shape.editions.current()); latest > now {
			return inFuture(latest, now)
		}
		in.head.SinkReceipts = in.receipts(exported.SinkReceipts, now)
		if in.needsRefill() {
			in.alsoOwed = in.shape.ranges
		}
		if in.since.isOutdated {
			in.makeGood(now)
		}
		return in.shape.checkEdits(in.positions)
	}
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
