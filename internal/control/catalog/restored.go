package catalog

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// A backup of etcd is an export, and so is a subscription that has gone on elsewhere. Each goes on by being imported over
// itself, which is called a mend. That happens unasked only where the ledger knows of no later state.

// Claim lets held subscriptions go on here, whoever owns them, and returns them. No names stand for all.
func (c *Catalog) Claim(ctx context.Context, names []string, count CountShards) (claimed []*Subscription, _ error) {
	err := backend.ForEach(ctx, names, func(ctx context.Context, name string) error { _, err := c.Refresh(ctx, name); return err })
	if err == nil && len(names) == 0 {
		err = c.Sync(ctx)
		names = subscription.NamesOf(c.All())
	}
	if err == nil {
		err = c.Owner.Settle(ctx, names...)
	}
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if sub := c.Cached(name); sub != nil && c.Owner.VerdictOf(sub) >= ownership.Blocked {
			claimed = append(claimed, sub)
		}
	}
	err = c.mendAll(ctx, claimed, mending{count: count, asked: true, force: true})
	return convert.Each(claimed, func(sub *Subscription) *Subscription { return c.Standing(sub).Subscription }), err
}

// MendForPosition is for a consumer that is about to take over sub. A position of a later epoch shows that the ledger has missed one.
func (c *Catalog) MendForPosition(ctx context.Context, sub *Subscription, token []byte) error {
	issued, _, err := position.Decode(token)
	if err != nil || issued.SubscriptionId != sub.ID || issued.Epoch <= sub.Epoch || sub.Head.Spec.Sink != "" {
		return err
	}
	if err := cmp.Or(c.CheckPast(ctx, issued.Epoch), c.Owner.Settle(ctx, sub.Name), c.Owner.CheckServed(ctx, sub)); err != nil {
		return err
	}
	return c.mendAll(ctx, []*Subscription{sub}, mending{count: uncounted, asked: true, doubted: true})
}

// Mend gives subscriptions from before a restore their new epochs, or suspends them. It is for the Owner.
func (c *Catalog) Mend(ctx context.Context, subs []*Subscription) error {
	return c.mendAll(ctx, subs, mending{count: uncounted})
}

type mending struct {
	count CountShards
	// asked lets one whose history is gone fail, so that it can be sought, and returns a refusal. Otherwise those are held.
	asked bool
	// force is as in authorize. doubted lets no stamp prove anything.
	force, doubted bool
}

// mendAll leaves out those that have a new stamp by now. One that cannot be mended does not stop the others.
func (c *Catalog) mendAll(ctx context.Context, subs []*Subscription, how mending) error {
	var all []*restoring
	for _, sub := range subs {
		if e := c.Lookup(sub.Name); e.Subscription != nil && e.Stamp() == sub.Stamp() {
			in, err := exports.MendOf(e, how.asked, how.doubted)
			if err != nil {
				return err
			}
			all = append(all, &restoring{Import: in, acceptance: acceptance{before: e}})
		}
	}
	if err := c.review(ctx, all, how.force); err != nil {
		return err
	}
	hold, err := c.shareHold(ctx, oldestPositions(all))
	if err != nil {
		return err
	}
	defer c.endSharedHold(ctx, hold, true)
	err = backend.ForEach(ctx, all, func(ctx context.Context, r *restoring) error {
		if r.acceptance.sharedHold = hold; r.refusal == nil {
			r.refusal = c.restore(ctx, []*restoring{r}, how.count)
		}
		if code := status.Code(r.refusal); how.asked || ctx.Err() != nil || slices.Contains([]codes.Code{codes.OK, codes.Unavailable, codes.NotFound}, code) {
			return nil
		}
		return c.Suspend(ctx, r.acceptance.before.Subscription, "it cannot go on by itself after a restore: "+status.Convert(r.refusal).Message())
	})
	err = cmp.Or(err, c.Owner.Settle(ctx, subscription.NamesOf(subs)...))
	for _, in := range all {
		if how.asked || status.Code(in.refusal) == codes.Unavailable {
			err = cmp.Or(err, in.refusal)
		}
	}
	return err
}

// uncounted is for scans that nobody has asked for. They only lack a forecast.
func uncounted(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }
