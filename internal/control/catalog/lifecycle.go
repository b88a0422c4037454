package catalog

import (
	"cmp"
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Find returns the subscription that spec has already created, or nil if the
// name is free. It fails with ALREADY_EXISTS if the name has other settings.
func (c *Catalog) Find(ctx context.Context, spec Spec) (*Subscription, error) {
	e, err := c.ReadIf(ctx, spec.Name, spec.Conflict)
	return e.Subscription, fail.UnlessDeleted(err)
}

// Create adds a subscription whose parts are divided by census, under a verified GC
// hold. If an identical one exists, it returns that.
func (c *Catalog) Create(ctx context.Context, spec Spec, census admission.Census) (*Subscription, error) {
	return c.createDivided(ctx, spec, census.Divide(spec.Ranges, int(spec.Options.Parts)), census)
}

func (c *Catalog) createDivided(ctx context.Context, spec Spec, division admission.Division, census admission.Census) (*Subscription, error) {
	return backend.Retry(ctx, func() (*Subscription, error) {
		a, err := c.prepareCreate(ctx, command.Creation{Spec: spec, Division: division, Census: census})
		if err != nil {
			return nil, err
		}
		sub, err := c.execute(ctx, a)
		if errors.Is(err, fail.ErrConflict) {
			if sub, err = c.Find(ctx, spec); sub == nil && err == nil {
				err = fail.ErrConflict
			}
		}
		return sub, err
	})
}

// prepareCreate asks for the name and the sink's keys, and finds what earlier subscriptions of the name have left.
func (c *Catalog) prepareCreate(ctx context.Context, create command.Creation) (a *acceptance, err error) {
	a = new(acceptance)
	spec, place := create.Spec, subscription.PlaceFor(create.Spec.Options.Sink, create.Spec.SinkPlace)
	if a.permit, err = c.Owner.AskForName(ctx, &create); err != nil {
		return nil, err
	}
	var deleted *catalogv1.Tombstone
	if deleted, a.tombstone, err = c.readTombstone(ctx, spec.Name); err != nil {
		return nil, err
	}
	if create.HasPredecessor = create.HasPredecessor || a.tombstone != 0; deleted.SinkPlace == spec.SinkPlace {
		create.Uncleared = keys.SetFromProto(deleted.Uncleared).Subtract(c.Owner.FollowedAt(place, spec.SinkPlace, 0))
	}
	a.command = create
	return a, c.Owner.AskForPlace(ctx, &a.permit, spec.Name, place, spec.Ranges.Union(create.Uncleared), spec.Claim)
}

// Change changes a subscription in place. Keys that it already has, or already lacks, are no error.
func (c *Catalog) Change(ctx context.Context, change Change, count CountShards) (*Subscription, error) {
	return backend.Retry(ctx, func() (_ *Subscription, err error) {
		a := &acceptance{command: change, env: command.Env{Count: count}}
		if a.before, err = c.read(ctx, change.Name); err != nil {
			return nil, err
		}
		if err := c.Owner.CheckOwned(ctx, a.before.Subscription, ownership.Blocked); err != nil {
			return nil, err
		}
		if err := c.judgeAdded(ctx, a.before, change); err != nil {
			return nil, err
		}
		sub, err := c.executeAt(ctx, a, a.before.Place(), change.Add.Subtract(a.before.Ranges))
		if sub == nil && err == nil {
			return c.noteEmptyChange(ctx, a.before.Subscription)
		}
		return sub, c.unlessOvertaken(ctx, a.before, err)
	})
}

// Seek starts a new generation of sub at ts, or now if ts is 0. The census is
// for the snapshot, or if none is wanted for the keys of OwedAt.
func (c *Catalog) Seek(ctx context.Context, sub *Subscription, ts uint64, snapshot bool, census admission.Census) (*Subscription, error) {
	return c.seek(ctx, command.Seek{Checked: sub, Ts: ts, Snapshot: snapshot, Census: census})
}

// SeekRolling is Seek with a rolling snapshot.
func (c *Catalog) SeekRolling(ctx context.Context, sub *Subscription, ts uint64, census admission.Census) (*Subscription, error) {
	return c.seek(ctx, command.Seek{Checked: sub, Ts: ts, Snapshot: true, Rolling: true, Census: census})
}

// MoveSink gives a subscription another destination, and in the same write starts a new generation at the acknowledged
// position. So the destination gets the whole of a generation, with its snapshot if it has one, and else the rows that are still owed.
func (c *Catalog) MoveSink(ctx context.Context, checked *Subscription, move Move, snapshot, rolling bool, census admission.Census) (*Subscription, error) {
	move.Place, move.EveryRow = subscription.PlaceFor(move.URI, move.Place), move.EveryRow || checked.IsReplicaAt(move.URI)
	return c.seek(ctx, command.Seek{Checked: checked, Move: &move, Snapshot: snapshot, Rolling: rolling, Census: census})
}

// Move is a sink's new destination.
type Move = command.Move

func (c *Catalog) seek(ctx context.Context, s command.Seek) (*Subscription, error) {
	s.List = s.Checked.NewList
	if s.Checked.Head.Held != "" && s.Checked.Failure != "" && s.Snapshot && !IsDryRun(ctx) { // Nothing but a later export could save its copy.
		if err := c.mendAll(ctx, []*Subscription{s.Checked}, mending{count: uncounted, asked: true}); err != nil {
			return nil, err
		}
		ctx, s.Checked = unconditional(ctx), c.Standing(s.Checked).Subscription
	}
	return backend.Retry(ctx, func() (_ *Subscription, err error) {
		a := &acceptance{command: s}
		if a.before, err = c.read(ctx, s.Checked.Name); err != nil {
			return nil, err
		}
		if s.Move == nil {
			return c.executeAt(ctx, a, "", nil)
		}
		sub, err := c.executeAt(ctx, a, s.Move.Place, a.before.Ranges.Union(a.before.OwedClears().Clear))
		return sub, c.unlessOvertaken(ctx, a.before, err)
	})
}

// executeAt executes a change or a seek that takes some keys at a topic or a receiver, unless that is "".
func (c *Catalog) executeAt(ctx context.Context, a *acceptance, place string, taken keys.Set) (_ *Subscription, err error) {
	if err := c.Owner.AskForPlace(ctx, &a.permit, a.before.Name, place, taken, false); err != nil {
		return nil, err
	}
	if a.env.Safepoint, err = c.pd.Safepoint(ctx); err != nil {
		return nil, err
	}
	return c.execute(ctx, a)
}

// unlessOvertaken is for a command that goes on from the positions of before. The cluster's GC hold follows
// acknowledgements, so it may have left those behind, which is a conflict and no loss of history.
func (c *Catalog) unlessOvertaken(ctx context.Context, before Standing, err error) error {
	if status.Code(err) == codes.OutOfRange {
		if current, unread := c.read(ctx, before.Name); unread == nil && current.Progress.Slowest().TS > before.Progress.Slowest().TS {
			return fail.ErrConflict
		}
	}
	return err
}

// Delete removes a subscription. It works however full etcd is.
func (c *Catalog) Delete(ctx context.Context, name string) error {
	sub, err := backend.Retry(ctx, func() (*Subscription, error) {
		e, err := c.read(ctx, name)
		if status.Code(err) == codes.DataLoss {
			return nil, c.deleteDamaged(ctx, name)
		} else if err != nil {
			return nil, err
		}
		now, err := c.Now(ctx)
		for err == nil && e.NumberedInTickOf(now) { // a successor of that name would number its sessions alike
			wait.Sleep(ctx, watchPoll)
			now, err = c.Now(ctx)
		}
		if err := cmp.Or(err, conditionOf(ctx).check(e.Subscription)); err != nil {
			return nil, err
		}
		ops := append(retireOps(e.Subscription, 0, now), clientv3.OpDelete(backend.HeadKey(name)))
		return e.Subscription, c.bury(ctx, name, subscription.TombstoneOf(e), backend.RevisionIs(backend.HeadKey(name), e.Revision()), ops)
	})
	if err != nil || sub == nil {
		return err
	}
	c.Owner.NoteDelete(ctx, sub)
	c.pd.TryRelease(ctx, sub.Epoch)
	return nil
}

// Update sets whichever of the pause, the scan rate, the priority and the copy a request has. CheckPriority must have passed it. Open streams go on.
func (c *Catalog) Update(ctx context.Context, request *fairfeedv1.UpdateSubscriptionRequest) (*Subscription, error) {
	var resumedTS uint64
	sub, err := c.Modify(ctx, request.GetName(), func(sub *Subscription, head *catalogv1.Head) (err error) {
		if resumedTS = 0; request.Paused != nil && !*request.Paused {
			if err = c.Owner.CheckOwned(ctx, sub, ownership.NeedsEpoch); err == nil {
				resumedTS, err = c.Now(ctx)
			}
			if err != nil {
				return err
			}
		}
		if request.Copy != subscription.CopyUnsaid && head.Spec.Sink != "" {
			return subscription.ErrSinksCopy
		}
		head.Paused, head.ScanRowsPerSecond = *cmp.Or(request.Paused, &head.Paused), *cmp.Or(request.ScanRowsPerSecond, &head.ScanRowsPerSecond)
		head.Priority = *cmp.Or(request.Priority, &head.Priority)
		subscription.NoteUpdate(head, subscription.SettingsIn(request)...) // One that changes nothing must still void those that it has overtaken.
		subscription.SetTerms(head, head.Spec.Sink, cmp.Or(request.Copy, head.Spec.Copy))
		return subscription.CheckCopy(request.Copy)
	})
	if err == nil && request.Copy != subscription.CopyUnsaid {
		_ = c.Owner.Settle(ctx, sub.Name) // Or else whoever is to serve it tells the ledger.
	}
	if err == nil && resumedTS != 0 && !IsDryRun(ctx) {
		for part := range sub.Parts {
			c.NoteReturn(sub, uint32(part), resumedTS)
		}
	}
	return sub, err
}

// Modify applies edit to a copy of name's current head, and stores it if it differs.
func (c *Catalog) Modify(ctx context.Context, name string, edit func(*Subscription, *catalogv1.Head) error) (*Subscription, error) {
	return backend.Retry(ctx, func() (*Subscription, error) {
		sub, err := c.Refresh(ctx, name)
		if err != nil {
			return nil, err
		}
		if dry := conditionOf(ctx).dry; dry != nil {
			sub = cmp.Or(dry.Subscription, sub)
		}
		head := proto.CloneOf(sub.Head)
		if err := edit(sub, head); err != nil {
			return nil, err
		}
		if proto.Equal(head, sub.Head) {
			return sub, nil
		}
		return c.swapHead(ctx, sub, head, nil)
	})
}

// swapHead replaces sub's head, and runs ops. It returns ErrConflict if sub is outdated or a further condition fails.
func (c *Catalog) swapHead(ctx context.Context, sub *Subscription, head *catalogv1.Head, also []clientv3.Cmp, ops ...clientv3.Op) (*Subscription, error) {
	if err := conditionOf(ctx).checkRevision(sub); err != nil {
		return nil, err
	}
	if IsDryRun(ctx) {
		return conditionOf(ctx).pretend(subscription.New(sub.Name, head, sub.Shape, 0)), nil
	}
	if err := c.budget.admitHead(ctx); err != nil {
		return nil, err
	}
	revision, err := c.etcd.Commit(ctx, append(also, backend.RevisionIs(backend.HeadKey(sub.Name), sub.Revision())), append(backend.PutHeadOps(sub.Name, head), ops...)...)
	if err != nil {
		return nil, err
	}
	next := subscription.New(sub.Name, head, sub.Shape, revision)
	conditionOf(ctx).noteOwnWrite(next)
	c.apply(update{revision: revision, name: sub.Name, sub: next})
	return c.cachedAs(next), nil
}

// OwedAt returns the keys that a generation of sub which begins at ts, or now if ts is 0, scans although it asks for no snapshot.
// It lacks those that only the definitions of tables show.
func (c *Catalog) OwedAt(sub *Subscription, ts uint64) keys.Set {
	owed := c.withProgress(sub).AllOwedRows()
	if ts != 0 {
		owed = owed.Union(sub.Shape.Editions.RescannedAfter(ts).Intersect(sub.Ranges))
	}
	return owed
}
