package catalog

import (
	"cmp"
	"context"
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
)

// Find returns the subscription that spec has already created, or nil if the
// name is free. It fails with ALREADY_EXISTS if the name has other settings.
func (c *Catalog) Find(ctx context.Context, spec Spec) (*Subscription, error) {
	e, err := c.refreshIf(ctx, spec.Name, spec.conflict)
	return e.sub, unlessDeleted(err)
}

// Create adds a subscription whose parts are divided by census, under a verified GC
// hold. If an identical one exists, it returns that.
func (c *Catalog) Create(ctx context.Context, spec Spec, census admission.Census) (*Subscription, error) {
	return c.createDivided(ctx, spec, census.Divide(spec.Ranges, int(spec.Options.Parts)), census)
}

func (c *Catalog) createDivided(ctx context.Context, spec Spec, division admission.Division, census admission.Census) (*Subscription, error) {
	if spec.Options.Copy != copyUnsaid && spec.Options.Sink != "" {
		return nil, errSinksCopy
	}
	if err := c.requireFormatFor(ctx, RulesOf(spec.Options)); err != nil {
		return nil, err
	}
	if spec.Options.CopyByName {
		if err := c.RequireFormat(ctx); err != nil {
			return nil, err
		}
	}
	if !spec.Snapshot() {
		census = admission.Census{}
	}
	a := &acceptance{name: spec.Name, shape: newShape(spec.Ranges, division, census), head: &catalogv1.Head{
		Generation:        1,
		Spec:              spec.Options,
		AllowList:         spec.List,
		StartTs:           spec.Options.StartTs,
		Snapshot:          spec.Snapshot(),
		HasStrays:         spec.Snapshot() && spec.Options.Copy != copyUnsaid,
		Rolling:           spec.Rolling(),
		SkippedRows:       new(!startsWithRows(spec.Options)),
		NoEmptyValues:     spec.Snapshot() && spec.Options.Sink != "",
		ScanRowsPerSecond: spec.Options.ScanRowsPerSecond,
		Priority:          spec.Options.Priority,
		Sessions:          make([]uint64, spec.Options.Parts),
	}}
	if err := c.checkRoom(shapes{a.shape}, nil); err != nil {
		return nil, err
	}
	var err error
	if a.head.UnseenRows, err = unseenAtCreate(a.head); err != nil {
		return nil, err
	}
	giveKey(a.head)
	a.head.SinkPlace = placeFor(spec.Options.Sink, spec.SinkPlace)
	if err := c.succeed(ctx, a, spec); err != nil {
		return nil, err
	}
	if err := c.stage(ctx, a); err != nil {
		return nil, err
	}
	return c.publishOrFind(ctx, a, func() (*Subscription, error) { return c.Find(ctx, spec) })
}

// Delete removes a subscription. It works however full etcd is.
func (c *Catalog) Delete(ctx context.Context, name string) error {
	for {
		e, err := c.refreshEntry(ctx, name)
		if status.Code(err) == codes.DataLoss {
			if deleted, err := c.deleteDamaged(ctx, name); deleted || err != nil {
				return err
			}
			continue
		}
		if err != nil {
			return err
		}
		sub := e.sub
		now, err := c.Now(ctx)
		if err != nil {
			return err
		}
		if err := conditionOf(ctx).check(sub); err != nil {
			return err
		}
		if sub.numberedInTickOf(now) { // a successor of that name would number its sessions alike
			wait.Sleep(ctx, watchPoll)
			continue
		}
		if deleted, err := c.bury(ctx, name, tombstoneOf(e), revisionIs(headKey(name), sub.revision), append(retireOps(sub, 0, now), clientv3.OpDelete(headKey(name)))); err != nil {
			return err
		} else if deleted {
			_ = c.settle(ctx, name) // Or else the next heartbeat releases the claim.
			c.tryRelease(ctx, sub.head.AcceptTs)
			// The tombstone has them too, for a day.
			_ = c.withLedger(ctx, func(l *ledger) error { return c.writeTakeovers(ctx, []*Subscription{sub}) })
			return nil
		}
	}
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
	for {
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
		if next, err := c.swapHead(ctx, sub, head, nil); next != nil || err != nil {
			return next, err
		}
	}
}

// swapHead replaces sub's head, and runs ops. It returns nil if sub is outdated or a further condition fails.
func (c *Catalog) swapHead(ctx context.Context, sub *Subscription, head *catalogv1.Head, also []clientv3.Cmp, ops ...clientv3.Op) (*Subscription, error) {
	if err := conditionOf(ctx).checkRevision(sub); err != nil {
		return nil, err
	}
	if err := c.budget.admitHead(ctx); err != nil {
		return nil, err
	}
	key := headKey(sub.Name)
	resp, err := c.commit(ctx, append(also, revisionIs(key, sub.revision)), append(putHeadOps(sub.Name, head), ops...)...)
	if err != nil || !resp.Succeeded {
		return nil, err
	}
	next := newSubscription(sub.Name, head, sub.shape, resp.Header.Revision)
	conditionOf(ctx).noteOwnWrite(next)
	c.apply(update{revision: next.revision, name: sub.Name, sub: next})
	return c.cachedAs(next), nil
}
