package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// provisionalTTL is when the GC hold and the chunks of a puller that died in mid-acceptance are swept.
const provisionalTTL = 10 * time.Minute

var errTooSlow = unavailable("storing the subscription took more than %s; try again", provisionalTTL)

// acceptance is a generation on its way into the catalog, by create, seek, change or
// import. The steps are stage, then publish or abandon.
//
// Each has a provisional GC hold of its own, until the cluster's covers it. So
// nothing that is done to another hold, however late, can lose its history.
type acceptance struct {
	// endedInLedger is what the ledger knows of an imported subscription's takeovers.
	endedInLedger []*pullerv1.EndedSessions
	name          string
	head          *catalogv1.Head
	shape         *shape
	// positions is set for every part, unless it is a create. replaces is what a change or a seek made them from.
	positions, replaces Progress
	// exported is what an import made them from.
	exported entry
	// alsoOwed is what neither of those shows: a seek's rows for the DDLs and the changes of rules that no stream will meet now, or an import's refill.
	alsoOwed keys.Set
	// previous is an earlier state of an import that the catalog has, or nil.
	previous *Subscription
	// prepare, if set, completes the head or the shape once the acceptance has its timestamp.
	prepare func(now uint64) error
	// upload is the revision of the marker by which the hold and the chunks are swept, unless a is published.
	upload int64
	// sharedHold, if set, stands in for a hold of its own.
	sharedHold *sharedHold
	// isAuthorized says that the head names the claim that it takes. Otherwise that is the previous head's.
	isAuthorized bool
	// place, if set, had room for its keys at that revision of the ledger.
	place          string
	ledgerRevision int64
	// tombstone is the revision of the name's tombstone, if the name is new and has one.
	tombstone int64
}

// stage takes a's timestamp, places its hold and uploads its shape. It fills in
// a missing id or start. After an error there is nothing to abandon.
func (c *Catalog) stage(ctx context.Context, a *acceptance) error {
	if err := cmp.Or(c.awaitOriginal(ctx), c.budget.admitHead(ctx)); err != nil {
		return err
	}
	now, err := c.Now(ctx)
	if err != nil {
		return err
	}
	head := a.head
	head.AcceptTs = now
	if head.Id == 0 {
		head.Id, head.CreateUnixMs = now, tso.Time(now).UnixMilli()
	}
	if head.StartTs == 0 {
		head.StartTs = now
	}
	if a.prepare != nil {
		if err := a.prepare(now); err != nil {
			return err
		}
	}
	needed := []uint64{head.StartTs}
	if a.positions != nil {
		needed = each(a.positions, func(p PartProgress) uint64 { return p.TS })
	}
	if latest := slices.Max(needed); latest > now {
		return inFuture(latest, now)
	}
	if err = c.placeHold(ctx, a, slices.Min(needed)); err == nil {
		err = c.upload(ctx, a)
	}
	if err != nil {
		c.abandon(ctx, a)
	}
	return err
}

func (c *Catalog) upload(ctx context.Context, a *acceptance) error {
	compressed := a.shape.encode()
	a.head.Shape, a.head.ShapeChunks = nil, 0
	if len(compressed) <= inlineShapeBytes {
		a.head.Shape = compressed
		return nil
	}
	if err := c.budget.checkRoom(len(compressed)); err != nil {
		return err
	}
	c.shareOf(a.name).seeks.charge(len(compressed))
	marker := uploadKey(a.head.AcceptTs)
	for chunk := range slices.Chunk(compressed, chunkBytes) {
		resp, err := c.commit(ctx, conditions(revisionIs(marker, a.upload)),
			clientv3.OpPut(marker, ""),
			clientv3.OpPut(chunkKey(a.head.AcceptTs, int(a.head.ShapeChunks)), string(chunk)))
		if err != nil {
			return err
		}
		if !resp.Succeeded {
			return errTooSlow
		}
		a.upload = resp.Header.Revision
		a.head.ShapeChunks++
	}
	return nil
}

// publish makes a current in place of previous, which is nil for a new name.
// It returns nil if the name has changed meanwhile. After an error a may have
// been published, so it must not be abandoned.
func (c *Catalog) publish(ctx context.Context, a *acceptance, previous *Subscription) (*Subscription, error) {
	if err := cmp.Or(conditionOf(ctx).check(previous), a.checkOwed(previous), c.stamp(ctx, a, previous)); err != nil {
		c.abandon(ctx, a)
		return nil, err
	}
	acceptTS := a.head.AcceptTs
	if noteEnded(a.head, previous); knowsMore(a.endedInLedger, a.head.Ended) {
		a.head.Ended = a.endedInLedger
	}
	ops := append(putHeadOps(a.name, a.head), clientv3.OpDelete(uploadKey(acceptTS)))
	when := conditions(revisionIs(uploadKey(acceptTS), a.upload))
	if hold := a.sharedHold; hold != nil {
		when = append(when, revisionIs(uploadKey(hold.head.AcceptTs), hold.upload))
	}
	if previous == nil {
		when = append(when, revisionIs(headKey(a.name), 0), revisionIs(tombstoneKey(a.name), a.tombstone))
	} else {
		when = append(when, revisionIs(headKey(a.name), previous.revision))
		ops = append(ops, retireOps(previous, len(a.positions), acceptTS)...)
	}
	for part, replaced := range a.replaces {
		when = append(when, revisionIs(partKey(a.name, part), replaced.revision))
	}
	updates := []update{{name: a.name}}
	sub := newSubscription(a.name, a.head, a.shape, 0)
	for part, progress := range a.positions {
		progress.advanceTS = acceptTS
		stored := progress.encode(acceptTS, sub.Parts[part])
		stored.Owed = a.shape.publishable(part, progress.Owed).Proto()
		ops = append(ops, putOp(partKey(a.name, part), stored))
		updates = append(updates, update{name: a.name, part: part, progress: stored})
	}
	resp, err := c.commit(ctx, when, ops...)
	if err != nil || !resp.Succeeded {
		return nil, err
	}
	sub.revision, updates[0].sub = resp.Header.Revision, sub
	for i := range updates {
		updates[i].revision = sub.revision
	}
	conditionOf(ctx).noteOwnWrite(sub)
	c.apply(updates...)
	if a.head.ImportTs != acceptTS { // An import settles all its names together.
		_ = c.settle(ctx, a.name) // Or else whoever is to serve it does.
	}
	if previous != nil {
		c.tryRelease(ctx, previous.head.AcceptTs)
	}
	return c.cachedAs(sub), nil
}

// publishOver publishes a in place of e's subscription, as long as that fits. Acknowledgements and takeovers go on meanwhile, and none may
// be undone, so complete makes a's head and positions from each state. It returns nil if the request must begin again: another has
// come first, perhaps with a later timestamp, so that the epoch would fall. Or more is owed than was staged.
func (c *Catalog) publishOver(ctx context.Context, a *acceptance, e entry, fits, complete func(entry) error) (*Subscription, error) {
	err := complete(e)
	for err == nil {
		last := e
		a.replaces = e.progress
		if sub, err := c.publish(ctx, a, e.sub); sub != nil || err != nil {
			return sub, err
		}
		if e, err = c.refreshEntry(ctx, a.name); err == nil {
			err = fits(e)
		}
		if err != nil || !e.sub.sameAcceptance(last.sub) || e.wentBackFrom(last) || e.sub.Lost != last.sub.Lost {
			break
		}
		if err = complete(e); e.sub.revision == last.sub.revision && slices.EqualFunc(e.progress, last.progress, sameRevision) {
			err = errTooSlow
		}
	}
	c.abandon(ctx, a)
	return nil, err
}

func (c *Catalog) stamp(ctx context.Context, a *acceptance, previous *Subscription) error {
	head, from := a.head, a.head.StartTs
	if a.positions != nil {
		from = a.positions.Slowest().TS
	}
	if a.place != "" {
		head.SinkPlace, head.LedgerRevision = a.place, a.ledgerRevision
	}
	if a.isAuthorized {
		head.Stamp, head.ReplayFromTs = head.AcceptTs, from
		return nil
	}
	keepsPositions := head.Generation == previous.Generation && a.shape.editions.division == previous.Division
	if keepsPositions {
		from = 0
	}
	replayFrom := from
	if !slices.ContainsFunc(a.replaces, func(p PartProgress) bool { return p.TS > from }) {
		replayFrom = 0
	}
	err := c.restamp(ctx, head, previous, replayFrom)
	head.RestartFromTs = earlier(head.RestartFromTs, from)
	return err
}

// abandon undoes stage. What it cannot undo is swept.
func (c *Catalog) abandon(ctx context.Context, a *acceptance) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if a.upload == 0 {
		return
	}
	acceptTS := a.head.AcceptTs
	c.tryRelease(ctx, acceptTS)
	if err := c.dropUpload(ctx, acceptTS, retireHoldOp(acceptTS, acceptTS)); err != nil {
		c.logger.Warn("cannot delete unused ranges yet", "subscription", a.name, "error", err)
	}
}

// dropUpload deletes chunks and runs ops, unless a head has claimed them.
func (c *Catalog) dropUpload(ctx context.Context, acceptTS uint64, ops ...clientv3.Op) error {
	marker := uploadKey(acceptTS)
	_, err := c.commit(ctx, conditions(clientv3.Compare(clientv3.ModRevision(marker), ">", 0)),
		append(ops, clientv3.OpDelete(marker), clientv3.OpDelete(chunksPrefix(acceptTS), clientv3.WithPrefix()))...)
	return err
}

// retireOps deletes sub's chunks and all but its first positions, and records that its hold must go.
func retireOps(sub *Subscription, positionsKept int, now uint64) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpDelete(chunksPrefix(sub.head.AcceptTs), clientv3.WithPrefix()), retireHoldOp(sub.head.AcceptTs, now)}
	for part := positionsKept; part < len(sub.Parts); part++ {
		ops = append(ops, clientv3.OpDelete(partKey(sub.Name, part)))
	}
	return ops
}

func retireHoldOp(id, now uint64) clientv3.Op {
	return clientv3.OpPut(retiredPrefix+sortable(now)+"/"+sortable(id), "")
}

// cachedAs returns the cache's own value for sub's revision, if it still has one.
func (c *Catalog) cachedAs(sub *Subscription) *Subscription {
	if cached := c.Cached(sub.Name); cached != nil && cached.revision == sub.revision {
		return cached
	}
	return sub
}
