package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// restoring is one subscription of an import, on its way into the catalog.
type restoring struct {
	*exports.Import
	acceptance acceptance
	refusal    error
	// result is set once the subscription is known to be in the catalog.
	result *Subscription
	// isStaged is set while the acceptance may and must be abandoned.
	isStaged bool
}

// Import restores exported subscriptions with their ids, so that the positions of the exported generation stay valid,
// but no session does. One that is already present is left as it is, unless it is held or the export is later.
// Bad input or lost history changes nothing; after an outage, import again.
func (c *Catalog) Import(ctx context.Context, export *fairfeedv1.Export, count CountShards) ([]*Subscription, error) {
	parsed, err := exports.Parse(export, c.pd.Store.ClusterID())
	if err == nil && slices.ContainsFunc(parsed, (*exports.Import).NeedsFormat) {
		err = c.Owner.RequireFormat(ctx)
	}
	if err != nil {
		return nil, err
	}
	all := convert.Each(parsed, func(in *exports.Import) *restoring { return &restoring{Import: in} })
	names := convert.Each(parsed, func(in *exports.Import) string { return in.Exported.Name })
	if err := c.Owner.Settle(ctx, names...); err != nil {
		return nil, err
	}
	if err := backend.ForEach(ctx, all, c.findImported); err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(slices.Clone(all), func(r *restoring) bool { return r.result != nil })
	if err := c.findRebuilt(ctx, missing); err != nil {
		return nil, err
	}
	err = c.review(ctx, missing, export.Claim)
	for _, r := range missing {
		err = cmp.Or(err, r.refusal)
	}
	if err == nil {
		err = c.restore(ctx, missing, count)
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(backend.ForEach(ctx, all, c.importSettings), c.Owner.Settle(ctx, names...), c.importClusterState(ctx, export)); err != nil {
		return nil, err
	}
	return convert.Each(all, func(r *restoring) *Subscription { return r.result }), nil
}

// findImported sets r's result if the catalog has the subscription, and otherwise tells r what it replaces or follows.
func (c *Catalog) findImported(ctx context.Context, r *restoring) error {
	name := r.Exported.Name
	e, err := c.read(ctx, name)
	switch {
	case status.Code(err) == codes.NotFound && !r.IsMend:
		var deleted *catalogv1.Tombstone
		deleted, r.acceptance.tombstone, err = c.readTombstone(ctx, name)
		r.Follow(deleted, r.acceptance.tombstone != 0)
	case err != nil:
	case r.IsMend && e.Stamp() != r.Stamp: // Another puller was first.
		r.result = e.Subscription
	case e.ID != r.Exported.ID:
		return status.Errorf(codes.AlreadyExists, "the name %q is in use by another subscription; delete that one to import this", name)
	case r.IsMend || c.Owner.VerdictOf(e.Subscription) >= ownership.NeedsEpoch || r.Supersedes(e.Subscription):
		r.acceptance.before = e
		r.Replace(e)
	default:
		r.result = e.Subscription
	}
	return err
}

// review tells each what the registry knows of it, or gives it its refusal.
func (c *Catalog) review(ctx context.Context, all []*restoring, force bool) error {
	safepoint, err := c.pd.Safepoint(ctx)
	if err != nil {
		return err
	}
	terms, err := c.Owner.KnownTerms(ctx, convert.Each(all, func(r *restoring) string { return r.Exported.Name }))
	if err != nil {
		return err
	}
	for i, known := range terms { // They may name another receiver.
		all[i].KeepTerms(known)
	}
	answers, err := c.Owner.AskForImports(ctx, convert.Each(all, func(r *restoring) Standing { return r.Exported }), force)
	for i, answer := range answers {
		all[i].acceptance.permit, all[i].refusal = answer.Permit, answer.Refusal
		if all[i].Recall(answer.History, safepoint); !force {
			all[i].refusal = cmp.Or(answer.Refusal, all[i].CheckUndoes(answer.History.Claim))
		}
	}
	return err
}

func oldestPositions(all []*restoring) []uint64 {
	return convert.Each(all, func(r *restoring) uint64 { return r.Positions.Slowest().TS })
}

// restore publishes nothing until the history of all is held.
func (c *Catalog) restore(ctx context.Context, missing []*restoring, count CountShards) error {
	var loaded, replaced shapes
	for _, r := range missing {
		if loaded = append(loaded, r.Exported.Shape); r.acceptance.before.Subscription != nil {
			replaced = append(replaced, r.acceptance.before.Shape)
		}
	}
	if err := c.checkRoom(loaded, replaced); err != nil {
		return err
	}
	hold, err := c.shareHold(ctx, oldestPositions(missing))
	if err != nil {
		return err
	}
	err = backend.ForEach(ctx, missing, func(ctx context.Context, r *restoring) (err error) {
		a := &r.acceptance
		a.command, a.env.Count, a.sharedHold = r.Import, count, cmp.Or(a.sharedHold, hold)
		if err = c.plan(ctx, a); err == nil {
			err = c.stage(ctx, a)
		}
		r.isStaged = err == nil
		return fail.About(r.Exported.Name, err)
	})
	defer c.endSharedHold(ctx, hold, err == nil)
	if err == nil {
		err = backend.ForEach(ctx, missing, c.publishImported)
	}
	// A store that is down would hold this up for long, and then the holds expire anyway.
	cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), backend.Timeout)
	defer cancel()
	_ = backend.ForEach(cleanup, missing, func(ctx context.Context, r *restoring) error {
		if r.isStaged {
			c.abandon(ctx, &r.acceptance.hold)
		}
		return nil
	})
	return err
}

func (c *Catalog) publishImported(ctx context.Context, r *restoring) (err error) {
	r.isStaged = false
	if r.result, err = c.publish(ctx, &r.acceptance); !errors.Is(err, fail.ErrConflict) {
		return err
	}
	if err = c.findImported(ctx, r); err == nil && r.result == nil {
		return fail.Unavailable("subscription %q was changed meanwhile; try again", r.Exported.Name)
	}
	return err
}

// importSettings is for one that is left in place. Its positions stay, since they are those that its copy has.
func (c *Catalog) importSettings(ctx context.Context, r *restoring) (err error) {
	if len(r.LaterSettings(r.result)) == 0 {
		return nil
	}
	r.result, err = c.Modify(ctx, r.Exported.Name, func(sub *Subscription, head *catalogv1.Head) error {
		r.UpdateSettings(sub, head)
		return nil
	})
	return err
}

// A page of an export ends before it passes either of these, unless one subscription does so alone.
const (
	exportPageBytes = 16 << 20
	// exportPageRanges counts each part as rangesPerPart, since it has a position.
	exportPageRanges = 500_000
	rangesPerPart    = 25
)

// ExportPage returns the subscriptions that Page lists, with every position acknowledged before the call.
func (c *Catalog) ExportPage(ctx context.Context, after *string) (*fairfeedv1.Export, error) {
	losses, err := c.readLosses(ctx)
	if err != nil {
		return nil, err
	}
	// A backup that lacks a subscription, or has an old state of it, must not pass for whole.
	if err := c.sync(ctx, func(damage error) error { return damage }); err != nil {
		return nil, err
	}
	export := &fairfeedv1.Export{FormatVersion: exports.Version, ClusterId: c.pd.Store.ClusterID()}
	if scanCap := c.ScanCap(); scanCap != 0 {
		export.ScanCap = new(uint32(scanCap))
	}
	placed, _ := c.placedHold()
	export.Holds, export.CatalogId = backend.TermsOf(placed), c.Owner.ID()
	page, more := c.Page(after)
	lastOldShard, _, err := c.storedOldShard(ctx)
	if err != nil {
		return nil, err
	}
	for _, listed := range page {
		if e := c.Lookup(listed.Name); e.Subscription != nil {
			exported := exports.Of(e)
			exported.LastShardId, exported.HarmlessShardIds = cmp.Or(exported.LastShardId, lastOldShard), harmlessTo(e.Subscription, losses)
			export.Subscriptions = append(export.Subscriptions, exported)
		}
	}
	if more {
		export.NextAfter = &page[len(page)-1].Name
	}
	// A backup that is older than this export must be behind the heartbeat, or it could undo acknowledgements under the same stamps.
	c.Owner.TryBeat(ctx)
	return export, nil
}

// Page returns by name the first few cached subscriptions after a name, or all if after is nil.
func (c *cache) Page(after *string) (page []*Subscription, more bool) {
	if after == nil {
		return subscription.SortByName(c.All()), false
	}
	rest := subscription.SortByName(slices.DeleteFunc(c.All(), func(sub *Subscription) bool { return sub.Name <= *after }))
	bytes, ranges := 0, 0
	for i, sub := range rest {
		bytes, ranges = bytes+sub.KeyBytes()+sub.Shape.Editions.KeyBytes(), ranges+len(sub.Ranges)+rangesPerPart*len(sub.Parts)
		if i > 0 && (bytes > exportPageBytes || ranges > exportPageRanges) {
			return rest[:i], true
		}
	}
	return rest, false
}

// importClusterState restores what an export has beside its subscriptions.
func (c *Catalog) importClusterState(ctx context.Context, export *fairfeedv1.Export) error {
	if export.ScanCap != nil {
		if err := c.SetScanCap(ctx, *export.ScanCap, backend.RevisionIs(backend.SettingsKey, 0)); err != nil {
			return err
		}
	}
	if !export.GetOldClusterGone() { // Its holds then go once it has no name left.
		return nil
	}
	return c.Owner.EndOldCluster(ctx, export)
}
