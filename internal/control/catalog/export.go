package catalog

import (
	"context"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A page of an export ends before it passes either of these, unless one subscription does so alone.
const (
	exportPageBytes = 16 << 20
	// exportPageRanges counts each part as rangesPerPart, since it has a position.
	exportPageRanges = 500_000
	rangesPerPart    = 25
)

// Export returns every subscription, with every position acknowledged before the call.
func (c *Catalog) Export(ctx context.Context) (*fairfeedv1.Export, error) {
	return c.ExportPage(ctx, nil)
}

// ExportPage is Export for the subscriptions that Page lists.
func (c *Catalog) ExportPage(ctx context.Context, after *string) (*fairfeedv1.Export, error) {
	// A backup that lacks a subscription, or has an old state of it, must not pass for whole.
	if err := c.sync(ctx, func(damage error) error { return damage }); err != nil {
		return nil, err
	}
	export := &fairfeedv1.Export{FormatVersion: exportVersion, ClusterId: c.store.ClusterID()}
	if scanCap := c.ScanCap(); scanCap != 0 {
		export.ScanCap = new(uint32(scanCap))
	}
	placed, _ := c.placedHold()
	export.Holds, export.CatalogId = termsOf(placed), c.meta.CatalogId
	page, more := c.Page(after)
	for _, listed := range page {
		if e := c.entry(listed.Name); e.sub != nil {
			export.Subscriptions = append(export.Subscriptions, e.export())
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
		settings := &catalogv1.Settings{ScanCap: *export.ScanCap}
		resp, err := c.commit(ctx, conditions(revisionIs(settingsKey, 0)), putOp(settingsKey, settings))
		if err != nil {
			return err
		}
		if resp.Succeeded {
			c.apply(update{revision: resp.Header.Revision, settings: settings})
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
