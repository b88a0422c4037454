package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Find returns the subscription that spec has already created, or nil if the
// name is free. It fails with ALREADY_EXISTS if the name has other settings.
func (c *Catalog) Find(ctx context.Context, spec Spec) (*Subscription, error) {
	e, err := c.readIf(ctx, spec.Name, spec.conflict)
	return e.Subscription, unlessDeleted(err)
}

// Create adds a subscription whose parts are divided by census, under a verified GC
// hold. If an identical one exists, it returns that.
func (c *Catalog) Create(ctx context.Context, spec Spec, census admission.Census) (*Subscription, error) {
	return c.createDivided(ctx, spec, census.Divide(spec.Ranges, int(spec.Options.Parts)), census)
}

func (c *Catalog) createDivided(ctx context.Context, spec Spec, division admission.Division, census admission.Census) (*Subscription, error) {
	return Retry(ctx, func() (*Subscription, error) {
		a, err := c.prepareCreate(ctx, Creation{Spec: spec, Division: division, Census: census})
		if err != nil {
			return nil, err
		}
		sub, err := c.execute(ctx, a)
		if errors.Is(err, ErrConflict) {
			if sub, err = c.Find(ctx, spec); sub == nil && err == nil {
				err = ErrConflict
			}
		}
		return sub, err
	})
}

// prepareCreate asks for the name and the sink's keys, and finds what earlier subscriptions of the name have left.
func (c *Catalog) prepareCreate(ctx context.Context, create Creation) (a *acceptance, err error) {
	a = new(acceptance)
	spec, place := create.Spec, placeFor(create.Spec.Options.Sink, create.Spec.SinkPlace)
	if a.permit, err = c.askForName(ctx, &create); err != nil {
		return nil, err
	}
	var deleted *catalogv1.Tombstone
	if deleted, a.tombstone, err = c.readTombstone(ctx, spec.Name); err != nil {
		return nil, err
	}
	if create.HasPredecessor = create.HasPredecessor || a.tombstone != 0; deleted.SinkPlace == spec.SinkPlace {
		create.Uncleared = keys.SetFromProto(deleted.Uncleared).Subtract(c.followedAt(place, spec.SinkPlace, 0))
	}
	a.command = create
	return a, c.askForPlace(ctx, &a.permit, spec.Name, place, spec.Ranges.Union(create.Uncleared), spec.Claim)
}

// Change changes a subscription in place. Keys that it already has, or already lacks, are no error.
func (c *Catalog) Change(ctx context.Context, change Change, count CountShards) (*Subscription, error) {
	return Retry(ctx, func() (_ *Subscription, err error) {
		a := &acceptance{command: change, env: Env{Count: count}}
		if a.before, err = c.read(ctx, change.Name); err != nil {
			return nil, err
		}
		if _, err := c.require(ctx, a.before.Subscription, awaitsOwner, blocked); err != nil {
			return nil, err
		}
		sub, err := c.executeAt(ctx, a, a.before.place(), change.Add.Subtract(a.before.Ranges))
		if sub == nil && err == nil {
			return c.noteEmptyChange(ctx, a.before.Subscription)
		}
		return sub, c.unlessOvertaken(ctx, a.before, err)
	})
}

// Seek starts a new generation of sub at ts, or now if ts is 0. The census is
// for the snapshot, or if none is wanted for the keys of OwedAt.
func (c *Catalog) Seek(ctx context.Context, sub *Subscription, ts uint64, snapshot bool, census admission.Census) (*Subscription, error) {
	return c.seek(ctx, seek{checked: sub, ts: ts, snapshot: snapshot, census: census})
}

// SeekRolling is Seek with a rolling snapshot.
func (c *Catalog) SeekRolling(ctx context.Context, sub *Subscription, ts uint64, census admission.Census) (*Subscription, error) {
	return c.seek(ctx, seek{checked: sub, ts: ts, snapshot: true, rolling: true, census: census})
}

// MoveSink gives a subscription another destination, and in the same write starts a new generation at the acknowledged
// position. So the destination gets the whole of a generation, with its snapshot if it has one, and else the rows that are still owed.
func (c *Catalog) MoveSink(ctx context.Context, checked *Subscription, uri, place string, snapshot, rolling bool, census admission.Census) (*Subscription, error) {
	move := &Move{URI: uri, Place: placeFor(uri, place), EveryRow: checked.isReplicaAt(uri)}
	return c.seek(ctx, seek{checked: checked, move: move, snapshot: snapshot, rolling: rolling, census: census})
}

// MoveSinkWithRows is MoveSink with an exact snapshot of every key, for readers who follow the move with the copies that they have.
func (c *Catalog) MoveSinkWithRows(ctx context.Context, checked *Subscription, uri, place string, census admission.Census) (*Subscription, error) {
	move := &Move{URI: uri, Place: placeFor(uri, place), EveryRow: true}
	return c.seek(ctx, seek{checked: checked, move: move, snapshot: true, census: census})
}

func (c *Catalog) seek(ctx context.Context, s seek) (*Subscription, error) {
	s.list = s.checked.newList
	if s.checked.head.Held != "" && s.checked.Failure != "" && s.snapshot { // Nothing but a later export could save its copy.
		if err := c.mendAll(ctx, []*Subscription{s.checked}, mending{count: uncounted, asked: true}); err != nil {
			return nil, err
		}
		ctx, s.checked = unconditional(ctx), c.Standing(s.checked).Subscription
	}
	return Retry(ctx, func() (_ *Subscription, err error) {
		a := &acceptance{command: s}
		if a.before, err = c.read(ctx, s.checked.Name); err != nil {
			return nil, err
		}
		if s.move == nil {
			return c.executeAt(ctx, a, "", nil)
		}
		sub, err := c.executeAt(ctx, a, s.move.Place, a.before.Ranges.Union(a.before.owedClears().clear))
		return sub, c.unlessOvertaken(ctx, a.before, err)
	})
}

// executeAt executes a change or a seek that takes some keys at a topic or a receiver, unless that is "".
func (c *Catalog) executeAt(ctx context.Context, a *acceptance, place string, taken keys.Set) (_ *Subscription, err error) {
	if err := c.askForPlace(ctx, &a.permit, a.before.Name, place, taken, false); err != nil {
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
			return ErrConflict
		}
	}
	return err
}

// Delete removes a subscription. It works however full etcd is.
func (c *Catalog) Delete(ctx context.Context, name string) error {
	sub, err := Retry(ctx, func() (*Subscription, error) {
		e, err := c.read(ctx, name)
		if status.Code(err) == codes.DataLoss {
			return nil, c.deleteDamaged(ctx, name)
		} else if err != nil {
			return nil, err
		}
		now, err := c.Now(ctx)
		for err == nil && e.numberedInTickOf(now) { // a successor of that name would number its sessions alike
			wait.Sleep(ctx, watchPoll)
			now, err = c.Now(ctx)
		}
		if err := cmp.Or(err, conditionOf(ctx).check(e.Subscription)); err != nil {
			return nil, err
		}
		ops := append(retireOps(e.Subscription, 0, now), clientv3.OpDelete(headKey(name)))
		return e.Subscription, c.bury(ctx, name, tombstoneOf(e), revisionIs(headKey(name), e.revision), ops)
	})
	if err != nil || sub == nil {
		return err
	}
	c.noteDelete(ctx, sub)
	c.pd.TryRelease(ctx, sub.Epoch)
	return nil
}

// OtherSessionError means that a part's consumer is not the one that a takeover named.
type OtherSessionError struct{ Current uint64 }

func (e *OtherSessionError) Error() string {
	return fmt.Sprintf("the current session is %d", e.Current)
}

// TakeOver fences a part's consumer, which must be session unless that is nil. The
// result holds the caller's own new session, even if yet another has taken over since.
func (c *Catalog) TakeOver(ctx context.Context, name string, part uint32, session *uint64) (*Subscription, error) {
	sub, err := c.TakeOverSink(ctx, name, part, func(sub *Subscription) error {
		if session != nil && *session != sub.Parts[part].Session {
			return &OtherSessionError{Current: sub.Parts[part].Session}
		}
		return sub.AdmitConsumer()
	})
	if err == nil && sub.Parts[part].Session > nextSession(0, sub.ID) {
		c.recordTakeover(ctx, sub)
	}
	return sub, err
}

// TakeOverSink is TakeOver for a process that runs the sink. It changes nothing if check, which sees the current subscription, fails.
func (c *Catalog) TakeOverSink(ctx context.Context, name string, part uint32, check func(*Subscription) error) (*Subscription, error) {
	return c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		if err := sub.checkPart(part); err != nil {
			return err
		}
		if err := cmp.Or(c.awaitRollCall(ctx, sub), c.checkServed(ctx, sub), c.CheckLedger(), check(sub)); err != nil {
			return err
		}
		head.Sessions[part] = nextSession(head.Sessions[part], sub.ID)
		head.OpenUnixMs = cmp.Or(head.OpenUnixMs, time.Now().UnixMilli())
		return c.admitTakeover(sub)
	})
}

// Update sets whichever of the pause, the scan rate, the priority and the copy a request has. CheckPriority must have passed it. Open streams go on.
func (c *Catalog) Update(ctx context.Context, request *fairfeedv1.UpdateSubscriptionRequest) (*Subscription, error) {
	var resumedTS uint64
	sub, err := c.modify(ctx, request.GetName(), func(sub *Subscription, head *catalogv1.Head) (err error) {
		if resumedTS = 0; request.Paused != nil && !*request.Paused {
			if _, err = c.require(ctx, sub, awaitsOwner, needsEpoch); err == nil {
				resumedTS, err = c.Now(ctx)
			}
			if err != nil {
				return err
			}
		}
		if request.Copy != copyUnsaid && head.Spec.Sink != "" {
			return errSinksCopy
		}
		head.Paused, head.ScanRowsPerSecond = *cmp.Or(request.Paused, &head.Paused), *cmp.Or(request.ScanRowsPerSecond, &head.ScanRowsPerSecond)
		head.Priority, head.Spec.Copy = *cmp.Or(request.Priority, &head.Priority), cmp.Or(request.Copy, head.Spec.Copy)
		noteUpdate(head, settingsIn(request)...) // One that changes nothing must still void those that it has overtaken.
		return checkCopy(request.Copy)
	})
	if err == nil && resumedTS != 0 {
		for part := range sub.Parts {
			c.NoteReturn(sub, uint32(part), resumedTS)
		}
	}
	return sub, err
}

// modify applies edit to a copy of name's current head, and stores it if it differs.
func (c *Catalog) modify(ctx context.Context, name string, edit func(*Subscription, *catalogv1.Head) error) (*Subscription, error) {
	return Retry(ctx, func() (*Subscription, error) {
		sub, err := c.Refresh(ctx, name)
		if err != nil {
			return nil, err
		}
		head := proto.CloneOf(sub.head)
		if err := edit(sub, head); err != nil {
			return nil, err
		}
		if proto.Equal(head, sub.head) {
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
	if err := c.budget.admitHead(ctx); err != nil {
		return nil, err
	}
	revision, err := c.etcd.Commit(ctx, append(also, revisionIs(headKey(sub.Name), sub.revision)), append(putHeadOps(sub.Name, head), ops...)...)
	if err != nil {
		return nil, err
	}
	next := newSubscription(sub.Name, head, sub.shape, revision)
	conditionOf(ctx).noteOwnWrite(next)
	c.apply(update{revision: revision, name: sub.Name, sub: next})
	return c.cachedAs(next), nil
}
