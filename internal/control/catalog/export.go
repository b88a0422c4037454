package catalog

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A page of an export ends before it passes either of these, unless one subscription does so alone.
const (
	exportPageBytes = 16 << 20
	// exportPageRanges counts each part as rangesPerPart, since it has a position.
	exportPageRanges = 500_000
	rangesPerPart    = 25
)

// ExportPage returns the subscriptions that Page lists, with every position acknowledged before the call.
func (c *Catalog) ExportPage(ctx context.Context, after *string) (*fairfeedv1.Export, error) {
	// A backup that lacks a subscription, or has an old state of it, must not pass for whole.
	if err := c.sync(ctx, func(damage error) error { return damage }); err != nil {
		return nil, err
	}
	export := &fairfeedv1.Export{FormatVersion: exportVersion, ClusterId: c.pd.Store.ClusterID()}
	if scanCap := c.ScanCap(); scanCap != 0 {
		export.ScanCap = new(uint32(scanCap))
	}
	placed, _ := c.placedHold()
	export.Holds, export.CatalogId = termsOf(placed), c.meta.CatalogId
	page, more := c.Page(after)
	splitKeys := c.surveySplits(ctx, page)
	for _, listed := range page {
		if e := c.lookup(listed.Name); e.Subscription != nil {
			exported, atStake := exportOf(e), e.keysAtStake()
			exported.SplitKeys = atStake.Outline(splitKeys(e.Subscription).Meeting(atStake.Span())).Proto()
			export.Subscriptions = append(export.Subscriptions, exported)
		}
	}
	if more {
		export.NextAfter = &page[len(page)-1].Name
	}
	// A backup that is older than this export must be behind the heartbeat, or it could undo acknowledgements under the same stamps.
	ctx, cancel := context.WithTimeout(ctx, lookInterval)
	defer cancel()
	_, _ = c.look(ctx, true) // An export must work without the store.
	return export, nil
}

// Page returns by name the first few cached subscriptions after a name, or all if after is nil.
func (c *cache) Page(after *string) (page []*Subscription, more bool) {
	if after == nil {
		return SortByName(c.All()), false
	}
	rest := SortByName(slices.DeleteFunc(c.All(), func(sub *Subscription) bool { return sub.Name <= *after }))
	bytes, ranges := 0, 0
	for i, sub := range rest {
		bytes, ranges = bytes+sub.KeyBytes()+sub.shape.editions.keyBytes(), ranges+len(sub.Ranges)+rangesPerPart*len(sub.Parts)
		if i > 0 && (bytes > exportPageBytes || ranges > exportPageRanges) {
			return rest[:i], true
		}
	}
	return rest, false
}

// importClusterState restores what an export has beside its subscriptions.
func (c *Catalog) importClusterState(ctx context.Context, export *fairfeedv1.Export) error {
	if export.ScanCap != nil {
		if err := c.SetScanCap(ctx, *export.ScanCap, revisionIs(settingsKey, 0)); err != nil {
			return err
		}
	}
	if !export.GetOldClusterGone() { // Its holds then go once it has no name left.
		return nil
	}
	return c.withLedger(ctx, func(l *ledger) error {
		holds := slices.Concat(export.Holds, holdsOfRestores(c.meta))
		for _, id := range append(slices.Clone(c.meta.FormerIds), export.CatalogId) {
			holds = append(holds, l.catalog(id).GetHolds()...)
		}
		return c.handToKeeper(ctx, holds)
	})
}

// In format 3, an export may have its newer fields once more, packed behind created_digest. A program that saved it may have kept only those.

// The last fields that every program knows which can read an export of format 2.
const (
	lastCommonField     = 16
	lastCommonEditField = 6
)

// unpackNewerFields returns sub with those fields. It leaves sub as it is.
func unpackNewerFields(sub *fairfeedv1.ExportedSubscription) (*fairfeedv1.ExportedSubscription, error) {
	if len(sub.GetCreatedDigest()) <= digestBytes {
		return sub, nil
	}
	newer := new(fairfeedv1.ExportedSubscription)
	if proto.Unmarshal(sub.CreatedDigest[digestBytes:], newer) != nil || len(newer.Edits) != len(sub.Edits) {
		return nil, invalid("its created_digest is damaged")
	}
	whole := proto.CloneOf(sub)
	whole.CreatedDigest = whole.CreatedDigest[:digestBytes]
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
