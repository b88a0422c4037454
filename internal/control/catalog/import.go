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
)

// restoring is one subscription of an import, on its way into the catalog.
type restoring struct {
	*imported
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
	parsed, err := parseExport(export, c.pd.Store.ClusterID())
	if err == nil && slices.ContainsFunc(parsed, func(in *imported) bool { return in.exported.Rules().needsFormat() }) {
		err = c.RequireFormat(ctx)
	}
	if err != nil {
		return nil, err
	}
	all := each(parsed, func(in *imported) *restoring { return &restoring{imported: in} })
	names := each(parsed, func(in *imported) string { return in.exported.Name })
	if err := c.settle(ctx, names...); err != nil {
		return nil, err
	}
	if err := forEach(ctx, all, c.findImported); err != nil {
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
	if err := cmp.Or(forEach(ctx, all, c.importSettings), c.settle(ctx, names...), c.importClusterState(ctx, export)); err != nil {
		return nil, err
	}
	return each(all, func(r *restoring) *Subscription { return r.result }), nil
}

// findImported sets r's result if the catalog has the subscription, and otherwise tells r what it replaces or follows.
func (c *Catalog) findImported(ctx context.Context, r *restoring) error {
	name := r.exported.Name
	e, err := c.read(ctx, name)
	switch {
	case status.Code(err) == codes.NotFound && !r.isMend:
		var deleted *catalogv1.Tombstone
		deleted, r.acceptance.tombstone, err = c.readTombstone(ctx, name)
		r.follow(deleted, r.acceptance.tombstone != 0)
	case err != nil:
	case r.isMend && e.stamp() != r.stamp: // Another puller was first.
		r.result = e.Subscription
	case e.ID != r.exported.ID:
		return status.Errorf(codes.AlreadyExists, "the name %q is in use by another subscription; delete that one to import this", name)
	case r.isMend || c.judgementOf(e.Subscription).verdict >= needsEpoch || r.supersedes(e.Subscription):
		r.acceptance.before = e
		r.replace(e)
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
	answers, err := c.askForImports(ctx, each(all, func(r *restoring) Standing { return r.exported }), force)
	for i, answer := range answers {
		all[i].acceptance.permit, all[i].refusal = answer.Permit, answer.Refusal
		all[i].recall(answer.History, safepoint)
	}
	return err
}

func oldestPositions(all []*restoring) []uint64 {
	return each(all, func(r *restoring) uint64 { return r.positions.Slowest().TS })
}

// restore publishes nothing until the history of all is held.
func (c *Catalog) restore(ctx context.Context, missing []*restoring, count CountShards) error {
	var loaded, replaced shapes
	for _, r := range missing {
		if loaded = append(loaded, r.exported.shape); r.acceptance.before.Subscription != nil {
			replaced = append(replaced, r.acceptance.before.shape)
		}
	}
	if err := c.checkRoom(loaded, replaced); err != nil {
		return err
	}
	hold, err := c.shareHold(ctx, oldestPositions(missing))
	if err != nil {
		return err
	}
	err = forEach(ctx, missing, func(ctx context.Context, r *restoring) (err error) {
		a := &r.acceptance
		a.command, a.env.Count, a.sharedHold = r.imported, count, cmp.Or(a.sharedHold, hold)
		if err = c.plan(ctx, a); err == nil {
			err = c.stage(ctx, a)
		}
		r.isStaged = err == nil
		return about(r.exported.Name, err)
	})
	defer c.endSharedHold(ctx, hold, err == nil)
	if err == nil {
		err = forEach(ctx, missing, c.publishImported)
	}
	// A store that is down would hold this up for long, and then the holds expire anyway.
	cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	_ = forEach(cleanup, missing, func(ctx context.Context, r *restoring) error {
		if r.isStaged {
			c.abandon(ctx, &r.acceptance.hold)
		}
		return nil
	})
	return err
}

func (c *Catalog) publishImported(ctx context.Context, r *restoring) (err error) {
	r.isStaged = false
	if r.result, err = c.publish(ctx, &r.acceptance); !errors.Is(err, ErrConflict) {
		return err
	}
	if err = c.findImported(ctx, r); err == nil && r.result == nil {
		return unavailable("subscription %q was changed meanwhile; try again", r.exported.Name)
	}
	return err
}

// importSettings is for one that is left in place. Its positions stay, since they are those that its copy has.
func (c *Catalog) importSettings(ctx context.Context, r *restoring) (err error) {
	if len(r.laterSettings(r.result)) == 0 {
		return nil
	}
	r.result, err = c.modify(ctx, r.exported.Name, func(sub *Subscription, head *catalogv1.Head) error {
		r.updateSettings(sub, head)
		return nil
	})
	return err
}
