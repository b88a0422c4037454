package catalog

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

type conditionKey struct{}

// condition is the state that a request has named. Either may be nil.
type condition struct {
	epoch, revision *uint64
	// dry is set in a dry run, and has what that would have stored so far, if anything.
	dry *Standing
}

// DryRun has a create, a change or an update return the state that it would store under the result, and store nothing.
func DryRun(ctx context.Context) context.Context {
	named := *conditionOf(ctx)
	named.dry = new(Standing)
	return context.WithValue(ctx, conditionKey{}, &named)
}

// IsDryRun reports whether ctx comes from DryRun.
func IsDryRun(ctx context.Context) bool { return conditionOf(ctx).dry != nil }

// DryOwedRows returns the keys whose rows a subscription would be owed after the create or the move that ctx has run dry.
func DryOwedRows(ctx context.Context) keys.Set {
	dry := *conditionOf(ctx).dry
	if dry.Progress == nil {
		dry.Progress = subscription.StartOf(dry.Subscription)
	}
	return dry.AllOwedRows()
}

// pretend stands in for a dry run's write.
func (c *condition) pretend(sub *Subscription) *Subscription {
	c.dry.Subscription = sub
	c.noteOwnWrite(sub)
	return sub
}

// If fails unless name has that epoch and that revision of its settings, or they are nil. Under the context that it returns, a write fails too
// if the revision has moved by then, and a seek, change or delete if the epoch has. So a request that was held up undoes nothing
// that came after it. An update may write several times under the context, which is valid with an error too.
func (c *Catalog) If(ctx context.Context, name string, epoch, revision *uint64) (context.Context, error) {
	if epoch == nil && revision == nil {
		return ctx, nil
	}
	ctx = context.WithValue(ctx, conditionKey{}, &condition{epoch, revision, conditionOf(ctx).dry})
	_, err := c.ReadIf(ctx, name, conditionOf(ctx).check)
	return ctx, err
}

func conditionOf(ctx context.Context) *condition {
	named, _ := ctx.Value(conditionKey{}).(*condition)
	return cmp.Or(named, new(condition))
}

// check is for a write that is conditional on the revision of replaced, which may be nil.
func (c *condition) check(replaced *Subscription) error {
	err := c.checkRevision(replaced)
	if err == nil && c.epoch != nil && replaced != nil && replaced.NamedEpoch() != *c.epoch {
		return position.IfEpoch.Failed(*c.epoch, replaced.NamedEpoch())
	}
	return err
}

// noteEmptyChange voids the requests that such a change has overtaken, and disturbs no stream.
func (c *Catalog) noteEmptyChange(ctx context.Context, sub *Subscription) (_ *Subscription, err error) {
	head := proto.CloneOf(sub.Head)
	head.EmptyChangeTs, err = c.Now(ctx)
	if err := cmp.Or(conditionOf(ctx).check(sub), err); err != nil {
		return nil, err
	}
	return c.swapHead(ctx, sub, head, nil)
}

func (c *condition) checkRevision(replaced *Subscription) error {
	if c.revision != nil && replaced != nil && replaced.SettingsRevision() != *c.revision {
		return position.IfRevision.Failed(*c.revision, replaced.SettingsRevision())
	}
	return nil
}

// noteOwnWrite lets the request that has written sub go on from there.
func (c *condition) noteOwnWrite(sub *Subscription) {
	if c.revision != nil {
		c.revision = new(sub.SettingsRevision())
	}
}

// unconditional is for writes that a request's conditions do not concern.
func unconditional(ctx context.Context) context.Context {
	return context.WithValue(ctx, conditionKey{}, nil)
}
