package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Each name has one owner among a store's catalogs, and a stamp, which changes whenever an earlier record of the subscription
// would no longer be right for its copy. journal/one-owner.md has the reasons. A stamp takes three steps, and any process can finish them:
//
//  1. The head is written, with its stamp and the one that it replaces.
//  2. The name's claim is swapped, if it still has the latter.
//  3. A process tells its witness, and only then serves the head.

// verdict is what the ledger says of a head.
type verdict int

const (
	pending verdict = iota
	served
	// awaitsOwner is claimed, but another catalog's pullers may not have stopped, or some puller may know of a later claim.
	awaitsOwner
	// blocked has keys that another sink delivers to its place.
	blocked
	// needsEpoch is from before a restore, of the catalog or of the ledger.
	needsEpoch
	held
)

// judgement is the verdict on the head that has stamp and place.
type judgement struct {
	verdict
	reason string
	stamp  uint64
	place  string
	// claimed is the stamp that the name's claim had, and rollbackTS the ledger's.
	claimed, rollbackTS uint64
	// elsewhere is what other catalogs' sinks deliver to its place, if it has strays.
	elsewhere keys.Set
}

// judgements has them by name. wanted is the names that callers wait for, which are settled together.
type judgements struct {
	sync.RWMutex
	byName map[string]judgement
	wanted map[string]bool
}

// stamp is the epoch if an earlier release wrote that.
func (s *Subscription) stamp() uint64 { return max(s.head.Stamp, s.Epoch) }

func (c *Catalog) judgementOf(sub *Subscription) judgement {
	if sub.head.Held != "" {
		return judgement{verdict: held, reason: fmt.Sprintf("%s; to go on here, import a later export, or run: fairfeed subscription resume %s --claim", sub.head.Held, sub.Name)}
	}
	c.judged.RLock()
	defer c.judged.RUnlock()
	if j := c.judged.byName[sub.Name]; j.stamp == sub.stamp() && j.place == sub.place() {
		return j
	}
	return judgement{reason: "waiting for " + ledgerName}
}

// Withheld says why sub is not served, or returns "". If it is held, that lasts until somebody acts.
func (c *Catalog) Withheld(sub *Subscription) (reason string, isHeld bool) {
	j := c.judgementOf(sub)
	if j.verdict == pending && !c.health.ledgerSilent.Load() { // The first stream settles it.
		return "", false
	}
	return j.reason, j.verdict == held || j.verdict == blocked
}

// require fails unless sub is served, or has one of the other verdicts. It asks the ledger only if that is not
// known, and then about the latest head: an earlier one is outdated, so nothing is written or sent on its word.
func (c *Catalog) require(ctx context.Context, sub *Subscription, others ...verdict) (judgement, error) {
	for asked := false; ; asked = true {
		switch j := c.judgementOf(sub); {
		case j.verdict == served || slices.Contains(others, j.verdict):
			return j, nil
		case j.verdict == held || asked && j.verdict == blocked:
			return j, refused("subscription %q is held: %s", sub.Name, j.reason)
		case asked && j.verdict != pending:
			return j, unavailable("subscription %q is %s", sub.Name, j.reason)
		}
		if err := c.settle(ctx, sub.Name); err != nil {
			return judgement{}, err
		}
		name := sub.Name
		if sub = c.Cached(name); sub == nil {
			return judgement{}, notFound(name)
		}
	}
}

func (c *Catalog) checkServed(ctx context.Context, sub *Subscription) error {
	_, err := c.require(ctx, sub)
	return err
}

// restamp gives a new stamp to the head that is to replace previous. Its streams go back to replayFrom, unless that is 0.
func (c *Catalog) restamp(ctx context.Context, next *catalogv1.Head, previous *Subscription, replayFrom uint64) error {
	j, err := c.require(ctx, previous, awaitsOwner, blocked)
	if err = cmp.Or(err, c.awaitOriginal(ctx)); err != nil {
		return err
	}
	next.RestartFromTs = 0
	if j.claimed != j.stamp { // The ledger has yet to hear of that one's replay.
		replayFrom, next.RestartFromTs = earlier(replayFrom, previous.head.ReplayFromTs), previous.head.RestartFromTs
	}
	next.Stamp, next.PriorStamp, next.RollbackTs, next.ReplayFromTs = next.AcceptTs, j.claimed, j.rollbackTS, replayFrom
	if next.Stamp <= j.stamp {
		next.Stamp, err = c.Now(ctx)
	}
	return err
}

// settle brings the ledger and the catalog to agree on some names.
func (c *Catalog) settle(ctx context.Context, names ...string) error {
	c.judged.Lock()
	for _, name := range names {
		c.judged.wanted[name] = true
	}
	c.judged.Unlock()
	return c.withLedger(ctx, func(*ledger) error {
		c.judged.Lock()
		all := slices.AppendSeq(slices.Clone(names), maps.Keys(c.judged.wanted))
		clear(c.judged.wanted)
		c.judged.Unlock()
		return c.settleInTurn(ctx, all)
	})
}

func (c *Catalog) settleInTurn(ctx context.Context, names []string) error {
	slices.Sort(names)
	verdicts := make(map[string]judgement, len(names))
	for rest := slices.Compact(names); len(rest) > 0; {
		var (
			batch  ledgerBatch
			losers []*Subscription
			looked int
		)
		for ; looked < len(rest) && !batch.isFull(); looked++ {
			name := rest[looked]
			sub, err := c.subOrRelease(ctx, name, &batch)
			if err != nil {
				return err
			}
			if delete(verdicts, name); sub != nil {
				if verdicts[name] = c.judge(sub, &batch); verdicts[name].verdict == held && sub.head.Held == "" {
					losers = append(losers, sub)
				}
			}
		}
		err := forEach(ctx, losers, func(ctx context.Context, sub *Subscription) error { return c.hold(ctx, sub, verdicts[sub.Name].reason) })
		if err == nil && len(batch.ops) > 0 {
			err = c.ledger.commit(ctx, batch.when, batch.ops...)
		}
		if err != nil {
			return err
		}
		if len(batch.ops)+len(losers) == 0 { // Otherwise they are judged again.
			rest = rest[looked:]
		}
	}
	if err := c.tellWitness(ctx); err != nil {
		return err
	}
	c.judged.Lock()
	defer c.judged.Unlock()
	for _, name := range names {
		delete(c.judged.byName, name)
	}
	maps.Copy(c.judged.byName, verdicts)
	return nil
}

// subOrRelease returns a name's subscription. If that was deleted it returns nil, and releases the claim. The stamp stays, so an export can still match.
func (c *Catalog) subOrRelease(ctx context.Context, name string, batch *ledgerBatch) (*Subscription, error) {
	sub, claim := c.Cached(name), c.ledger.get(namesDir+name)
	if sub != nil || !claim.isLive() || claim.CatalogId != c.ID() || c.roll.Load().mayBeClone {
		return sub, nil
	}
	sub, err := c.Refresh(ctx, name)
	switch status.Code(err) {
	case codes.NotFound:
		batch.release(c.ledger.now, claim, c.ledger.get(placeDir(claim.Place)+name))
	case codes.DataLoss:
	default:
		return sub, err
	}
	return nil, nil
}

// judge adds the swap of a pending head to batch. The head may be older than the ledger, so whatever is written of it must be conditional.
func (c *Catalog) judge(sub *Subscription, batch *ledgerBatch) judgement {
	l, head := c.ledger, sub.head
	claim := l.get(namesDir + sub.Name)
	j := judgement{stamp: sub.stamp(), place: sub.place(), claimed: claim.GetStamp(), rollbackTS: l.rollbackTS()}
	// A claim that is behind the head is free if it was released. One that is level with it is not: that was this subscription's end.
	isOurs := j.claimed <= j.stamp && claim.isLive() && c.speaksFor(claim.CatalogId) || j.claimed < j.stamp && !claim.isLive()
	isNext, rollbackTS := j.claimed == head.PriorStamp, head.RollbackTs
	if head.Stamp < sub.Epoch { // An earlier release wrote it.
		if isNext, rollbackTS = isOurs, j.rollbackTS; j.claimed == j.stamp {
			rollbackTS = claim.RollbackTs
		}
	}
	isRestored := sub.Epoch < c.meta.RestoredTs || rollbackTS != j.rollbackTS
	isClaimed := isOurs && j.claimed == j.stamp && claim.CatalogId == c.ID()
	switch {
	case head.Held != "":
		j.verdict = held
	case j.claimed == 0 && c.wasServedElsewhere(sub):
		j.verdict, j.reason = held, "it has gone on in another cluster"
	case !isRestored && isClaimed && claim.Place == j.place:
		j.verdict, j.elsewhere = served, c.followedElsewhere(sub)
		if running := l.running(claim.revision, claim.FormerCatalogs...); running != "" {
			j.verdict, j.reason = awaitsOwner, waitingFor(running)
		} else if roll := c.roll.Load(); roll.stopsAll && roll.delays(sub) {
			j.verdict, j.reason = awaitsOwner, roll.String()
		}
	case !isRestored && (isClaimed || isNext):
		j.verdict, j.reason = c.swap(sub, claim, batch)
	case isOurs && sub.Epoch < c.meta.RestoredTs && c.originalWentOn():
		j.verdict, j.reason = held, "etcd was restored from a backup of a cluster that has gone on"
	case isOurs:
		j.verdict, j.reason = needsEpoch, waitingFor(c.runningOriginal())
	default:
		j.verdict, j.reason = held, c.whyNotOurs(claim)
	}
	return j
}

func waitingFor(puller string) string {
	if puller == "" {
		return "waiting for a new epoch"
	}
	return fmt.Sprintf("waiting until puller %s, of the cluster that had it, has stopped serving it or is silent for %s", puller, listedFor)
}

func (c *Catalog) whyNotOurs(claim record) string {
	switch {
	case !claim.isLive():
		return "it was deleted, in another cluster or after a backup of etcd, or another cluster's sink has taken over its keys"
	case c.speaksFor(claim.CatalogId):
		return "etcd was restored from a backup that lacks its last change"
	}
	return "another cluster of this store has claimed its name"
}

// swap adds the writes that give sub its claims to batch, and returns pending, unless its place rules that out.
func (c *Catalog) swap(sub *Subscription, prior record, batch *ledgerBatch) (verdict, string) {
	l, uncleared := c.ledger, c.withProgress(sub).owedClears().clear
	touched := sub.Ranges.Union(uncleared)
	next := &catalogv1.Claim{
		CatalogId: c.ID(), Stamp: sub.stamp(), SubscriptionId: sub.ID, RollbackTs: l.rollbackTS(), Place: sub.place(),
		Keys: covering(touched).Proto(), Outlined: keyBytes(touched) > maxFormerBytes, EverFollowed: covering(touched.Union(sub.shape.editions.everCleared())).Proto(),
		RowsStamp: prior.GetRowsStamp(), Replays: prior.GetReplays(), Restarts: prior.GetRestarts(),
		LossStamp: max(prior.GetLossStamp(), sub.head.LossStamp), Lost: sub.Lost,
	}
	rulesTook, rulesBrought := sub.rulesSince(prior.GetStamp())
	if sub.WantsRows() || rulesBrought {
		next.RowsStamp = next.Stamp
	}
	if len(sub.Tables) > 0 {
		next.RulesDigest = digest(nil, sub.Rules(), 0)
	}
	if prior.GetSubscriptionId() != sub.ID || sub.ImportTS() > prior.GetStamp() { // Keys and tables that it has dropped may go as strays.
		uncleared = uncleared.Union(keys.SetFromProto(prior.GetKeys()).Subtract(covering(touched)))
		rulesTook = rulesTook || prior.Claim != nil && !bytes.Equal(prior.RulesDigest, next.RulesDigest)
	}
	if rulesTook {
		uncleared = uncleared.Union(keys.Set{row.AllTables})
	}
	replay := &catalogv1.Replay{Stamp: next.Stamp, FromTs: sub.head.ReplayFromTs, Cleared: covering(uncleared).Proto()}
	if sub.head.Stamp < sub.Epoch { // An earlier release may have begun one.
		replay.FromTs = c.Progress(sub).Slowest().TS
	}
	if replay.FromTs != 0 || len(uncleared) > 0 {
		next.Replays = fewReplays(append(slices.Clone(next.Replays), replay))
	}
	if from := sub.head.RestartFromTs; from != 0 {
		next.Restarts = fewReplays(append(slices.Clone(next.Restarts), &catalogv1.Replay{Stamp: next.Stamp, FromTs: from}))
	}
	formers := l.mayStillServe(prior)
	if next.Place != "" {
		displaced, verdict, reason := c.judgePlace(sub, touched)
		if verdict != pending || !batch.takePlace(l, next.Place, displaced) {
			return verdict, reason
		}
		for _, other := range c.neighbours(sub.Name, next.Place) {
			if len(other.keys.Intersect(touched)) > 0 {
				formers = append(formers, l.mayStillServe(other.record)...)
			} else if other.touchedAfter(0, touched) { // The sink that it has replaced may have had them.
				formers = append(formers, slices.DeleteFunc(l.mayStillServe(other.record), func(id uint64) bool { return id == other.CatalogId })...)
			}
		}
	}
	slices.Sort(formers)
	next.FormerCatalogs = slices.DeleteFunc(slices.Compact(formers), func(id uint64) bool { return id == c.ID() })
	if batch.add(prior, prior.put(next)); next.Place != "" {
		at := l.get(placeDir(next.Place) + sub.Name)
		batch.add(at, at.put(next))
	}
	if prior.GetPlace() != next.Place {
		batch.release(l.now, l.get(placeDir(prior.GetPlace())+sub.Name))
	}
	return pending, ""
}

// mayStillServe returns the catalogs that may be serving a claim's copy.
func (l *ledger) mayStillServe(claim record) []uint64 {
	return slices.DeleteFunc(append(slices.Clone(claim.GetFormerCatalogs()), claim.GetCatalogId()), func(id uint64) bool {
		return (!claim.isLive() || id != claim.CatalogId) && l.running(claim.revision, id) == ""
	})
}

// hold stops sub, and fences its consumers. If sub is outdated, it only brings the cache up to date.
func (c *Catalog) hold(ctx context.Context, sub *Subscription, reason string) error {
	now, err := c.Now(ctx) // A backup does not know what was numbered after it.
	if err != nil {
		return err
	}
	head := proto.CloneOf(sub.head)
	head.Held = reason
	for part, session := range head.Sessions {
		head.Sessions[part] = nextSession(session, now)
	}
	if _, err = c.swapHead(unbudgeted(unconditional(ctx)), sub, head, nil); errors.Is(err, ErrConflict) {
		_, err = c.Refresh(ctx, sub.Name)
		if err = unlessDeleted(err); err == nil && c.Cached(sub.Name) == sub {
			err = c.stopForRestore()
		}
	}
	return err
}

// ledgerBatch is one transaction of the ledger, which fails if any of its records has changed.
type ledgerBatch struct {
	when  []clientv3.Cmp
	ops   []clientv3.Op
	bytes int
	// places has those that it takes keys at. If it displaces a sink there, it does nothing else.
	places    []string
	displaces bool
}

func (b *ledgerBatch) add(r record, op clientv3.Op) {
	b.when, b.ops, b.bytes = append(b.when, r.unchanged()), append(b.ops, op), b.bytes+len(op.ValueBytes())
}

func (b *ledgerBatch) release(now uint64, records ...record) {
	for _, r := range records {
		if r.isLive() {
			b.add(r, r.release(now))
		}
	}
}

func (b *ledgerBatch) isFull() bool {
	return b.displaces || len(b.when) >= batchWrites-10 || b.bytes >= chunkBytes/2
}
