package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// Create, change, seek and import all reach etcd by one path:
//
//  1. plan takes a timestamp, and has the command make a draft of the next state. Nothing is written so far.
//  2. stage places a provisional GC hold for the draft, and uploads its shape if that is large.
//  3. publish swaps the head and the positions in one transaction, or else abandons what was staged.

// provisionalTTL is when the GC hold and the chunks of a puller that died in mid-acceptance are swept.
const provisionalTTL = 10 * time.Minute

var errTooSlow = fail.Unavailable("storing the subscription took more than %s; try again", provisionalTTL)

// acceptance is a command on its way into the catalog.
type acceptance struct {
	command command.Command
	// before is the state that it applies to, which is empty for a new name.
	before Standing
	// env has no timestamp until plan.
	env    command.Env
	permit ownership.Permit
	// tombstone is the revision of the name's tombstone, if the name is new and has one.
	tombstone int64

	draft *command.Draft
	// hold is its own until the cluster's covers it, so nothing that is done to another hold, however late, can lose
	// its history. If sharedHold is set, that stands in, and hold only marks the chunks.
	hold       provisionalHold
	sharedHold *provisionalHold
	// shape is the draft's, compressed, unless that has been uploaded in so many chunks.
	shape  []byte
	chunks uint32
}

// execute returns ErrConflict if the command must begin again from the present state, and nil if it changes nothing.
func (c *Catalog) execute(ctx context.Context, a *acceptance) (*Subscription, error) {
	if err := c.plan(ctx, a); err != nil || a.draft == nil {
		return nil, err
	}
	if named := conditionOf(ctx); named.dry != nil {
		safepoint, err := c.pd.Safepoint(ctx)
		if ts := a.draft.OldestTS(); err == nil && ts < safepoint {
			err = status.Error(codes.OutOfRange, fail.HistoryGone(ts, safepoint))
		}
		err = cmp.Or(err, c.Owner.Stamp(ctx, a.draft, a.permit))
		named.dry.Progress = a.draft.Positions
		return named.pretend(subscription.New(a.draft.Name, a.draft.Head, a.draft.Shape, 0)), err
	}
	if err := c.stage(ctx, a); err != nil {
		return nil, err
	}
	return c.publish(ctx, a)
}

func (c *Catalog) plan(ctx context.Context, a *acceptance) (err error) {
	if err := cmp.Or(c.Owner.AwaitOriginal(ctx), c.budget.admitHead(ctx)); err != nil {
		return err
	}
	if a.env.Now, err = c.Now(ctx); err != nil {
		return err
	}
	if a.env.LastShardID, err = c.lastShardID(ctx); err != nil {
		return err
	}
	a.env.MaxAge, a.env.Definitions = c.pd.Holds.MaxAge(), c.definitions()
	if a.draft, err = a.command.Plan(ctx, a.before, a.env); err != nil || a.draft == nil {
		return err
	}
	switch err := c.checkNoLossSince(ctx, a.draft); {
	case err != nil:
		return err
	case a.before.Subscription == nil:
		return c.checkRoom(shapes{a.draft.Shape}, nil)
	case !slices.Equal(a.draft.Shape.Ranges, a.before.Ranges):
		return c.checkRoom(shapes{a.draft.Shape}, shapes{a.before.Shape})
	}
	return nil
}

// stage leaves nothing to abandon after an error.
func (c *Catalog) stage(ctx context.Context, a *acceptance) (err error) {
	if a.draft.NeedsFormat {
		if err := c.Owner.RequireFormat(ctx); err != nil {
			return err
		}
	}
	ts := a.draft.OldestTS()
	if a.hold, err = c.markHold(ctx, a.env.Now); err != nil {
		return err
	}
	if a.sharedHold == nil {
		err = c.placeHold(ctx, &a.hold, ts)
	}
	// The store does not say itself whether a hold came in time.
	if oldest := cmp.Or(a.sharedHold, &a.hold).oldest; err == nil && ts < oldest && !a.draft.Head.Lost {
		err = status.Error(codes.OutOfRange, c.whyNotHeld(ctx, ts, oldest))
	}
	if err == nil {
		err = c.upload(ctx, a)
	}
	if err != nil {
		c.abandon(ctx, &a.hold)
	}
	return err
}

func (c *Catalog) upload(ctx context.Context, a *acceptance) (err error) {
	compressed := a.draft.Shape.Encode()
	if len(compressed) <= inlineShapeBytes {
		a.shape = compressed
		return nil
	}
	if err := c.budget.checkRoom(len(compressed)); err != nil {
		return err
	}
	c.shareOf(a.draft.Name).seeks.charge(len(compressed))
	for chunk := range slices.Chunk(compressed, subscription.ChunkBytes) {
		marked, err := c.etcd.Commit(ctx, backend.Conditions(a.hold.isUnswept()),
			clientv3.OpPut(backend.UploadKey(a.hold.id), ""), clientv3.OpPut(backend.ChunkKey(a.hold.id, int(a.chunks)), string(chunk)))
		if err != nil {
			return cmp.Or(fail.UnlessConflict(err), errTooSlow)
		}
		a.hold.marked, a.chunks = marked, a.chunks+1
	}
	return nil
}

// publish makes a's draft current. Acknowledgements and takeovers go on meanwhile, and none may be undone, so after
// each the draft is rebased. If etcd does not answer, the draft may have been published, and is left to the sweep.
func (c *Catalog) publish(ctx context.Context, a *acceptance) (*Subscription, error) {
	var refusal, unanswered error
	sub, err := backend.Retry(ctx, func() (*Subscription, error) {
		if refusal = cmp.Or(conditionOf(ctx).check(a.draft.Replaces.Subscription), c.Owner.Stamp(ctx, a.draft, a.permit)); refusal != nil {
			return nil, nil
		}
		sub, err := c.swapState(ctx, a)
		if !errors.Is(err, fail.ErrConflict) {
			unanswered = err
			return sub, err
		}
		if refusal = c.rebase(ctx, a.draft); refusal != nil {
			return nil, nil
		}
		return nil, fail.ErrConflict
	})
	if sub == nil && unanswered == nil {
		c.abandon(ctx, &a.hold)
	}
	return sub, cmp.Or(refusal, err)
}

func (c *Catalog) rebase(ctx context.Context, d *command.Draft) error {
	last := d.Replaces
	current, err := c.read(ctx, d.Name)
	if err := fail.UnlessDeleted(err); err != nil {
		return err
	}
	if err = d.Rebase(current); err == nil && current.Revision() == last.Revision() && slices.EqualFunc(d.Replaces.Progress, last.Progress, sameRevision) {
		return errTooSlow // Only the sweep can have failed the write.
	}
	return err
}

func sameRevision(a, b PartProgress) bool { return a.Revision == b.Revision }

// swapState is the one write by which a command takes effect.
func (c *Catalog) swapState(ctx context.Context, a *acceptance) (*Subscription, error) {
	d, previous := a.draft, a.draft.Replaces.Subscription
	name, acceptTS := d.Name, d.Head.AcceptTs
	d.Head.Shape, d.Head.ShapeChunks = a.shape, a.chunks
	ops := append(backend.PutHeadOps(name, d.Head), clientv3.OpDelete(backend.UploadKey(acceptTS)))
	when := backend.Conditions(a.hold.isUnswept())
	if a.sharedHold != nil {
		when = append(when, a.sharedHold.isUnswept())
	}
	if previous == nil {
		when = append(when, backend.RevisionIs(backend.HeadKey(name), 0), backend.RevisionIs(backend.TombstoneKey(name), a.tombstone))
	} else {
		when = append(when, backend.RevisionIs(backend.HeadKey(name), previous.Revision()))
		ops = append(ops, retireOps(previous, len(d.Positions), acceptTS)...)
	}
	for part, replaced := range d.Replaces.Progress {
		when = append(when, backend.RevisionIs(backend.PartKey(name, part), replaced.Revision))
	}
	updates := []update{{name: name}}
	for part, progress := range d.Positions {
		progress.AdvanceTS = acceptTS
		stored := progress.Encode(acceptTS, d.Shape.Parts[part])
		stored.Owed = d.Shape.Publishable(part, progress.Owed).Proto()
		ops = append(ops, backend.PutOp(backend.PartKey(name, part), stored))
		updates = append(updates, update{name: name, part: part, progress: stored})
	}
	revision, err := c.etcd.Commit(ctx, when, ops...)
	if err != nil {
		return nil, err
	}
	sub := subscription.New(name, d.Head, d.Shape, revision)
	updates[0].sub = sub
	for i := range updates {
		updates[i].revision = revision
	}
	conditionOf(ctx).noteOwnWrite(sub)
	c.apply(updates...)
	if d.Head.ImportTs != acceptTS { // An import settles all its names together.
		_ = c.Owner.Settle(ctx, name) // Or else whoever is to serve it does.
	}
	if previous != nil {
		c.pd.TryRelease(ctx, previous.Epoch)
	}
	return c.cachedAs(sub), nil
}

// retireOps deletes sub's chunks and all but its first positions, and records that its hold must go.
func retireOps(sub *Subscription, positionsKept int, now uint64) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpDelete(backend.ChunksPrefix(sub.Epoch), clientv3.WithPrefix()), backend.RetireHoldOp(sub.Epoch, now)}
	for part := positionsKept; part < len(sub.Parts); part++ {
		ops = append(ops, clientv3.OpDelete(backend.PartKey(sub.Name, part)))
	}
	return ops
}

// cachedAs returns the cache's own value for sub's revision, if it still has one.
func (c *Catalog) cachedAs(sub *Subscription) *Subscription {
	if cached := c.Cached(sub.Name); cached != nil && cached.Revision() == sub.Revision() {
		return cached
	}
	return sub
}
