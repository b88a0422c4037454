package ownership

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Each name has one owner among a store's catalogs, and a stamp, which changes whenever an earlier record of the subscription
// would no longer be right for its copy. journal/one-owner.md has the reasons. A stamp takes three steps, and any process can finish them:
//
//  1. The head is written, with its stamp and the one that it replaces.
//  2. The name's claim is swapped, if it still has the latter.
//  3. A process saves its local copy, and only then serves the head.

// verdict is what the registry says of a head.
type verdict int

const (
	pending verdict = iota
	// Served is owned by this catalog.
	Served
	// awaitsOwner is claimed, but another catalog's pullers may not have stopped, or some puller may know of a later claim.
	awaitsOwner
	// Blocked has keys that another sink delivers to its place.
	Blocked
	// NeedsEpoch is from before a restore, of the catalog or of the registry.
	NeedsEpoch
	// Suspended belongs to another catalog, or to a later state of this one. The manual calls it held.
	Suspended
)

// judgement is the verdict on the head that has stamp and place, and terms of that time.
type judgement struct {
	verdict
	reason string
	stamp  uint64
	place  string
	terms  int64
	// claimed is the stamp that the name's claim had, and rollbackTS the registry's.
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

func (o *Owner) judgementOf(sub *subscription.Subscription) judgement {
	if sub.Head.Held != "" {
		return judgement{verdict: Suspended, reason: fmt.Sprintf("%s; to go on here, import a later export, or run: fairfeed subscription resume %s --claim", sub.Head.Held, sub.Name)}
	}
	o.judged.RLock()
	defer o.judged.RUnlock()
	if j := o.judged.byName[sub.Name]; j.stamp == sub.Stamp() && j.place == sub.Place() && j.terms == subscription.TermsTime(sub.Head) {
		return j
	}
	return judgement{reason: "waiting for " + RegistryName}
}

// VerdictOf returns what the registry has last said of sub.
func (o *Owner) VerdictOf(sub *subscription.Subscription) verdict { return o.judgementOf(sub).verdict }

// Withheld says why sub is not served, or returns "". If it is held, that lasts until somebody acts.
func (o *Owner) Withheld(sub *subscription.Subscription) (reason string, isHeld bool) {
	j := o.judgementOf(sub)
	if j.verdict == pending && !o.isSilent.Load() { // The first stream settles it.
		return "", false
	}
	return j.reason, j.verdict == Suspended || j.verdict == Blocked
}

// require fails unless sub is served, or has one of the other verdicts. It asks the registry only if that is not
// known, and then about the latest head: an earlier one is outdated, so nothing is written or sent on its word.
func (o *Owner) require(ctx context.Context, sub *subscription.Subscription, others ...verdict) (judgement, error) {
	for asked := false; ; asked = true {
		switch j := o.judgementOf(sub); {
		case j.verdict == Served || slices.Contains(others, j.verdict):
			return j, nil
		case j.verdict == Suspended || asked && j.verdict == Blocked:
			return j, fail.Refused("subscription %q is held: %s", sub.Name, j.reason)
		case asked && j.verdict != pending:
			return j, fail.Unavailable("subscription %q is %s", sub.Name, j.reason)
		}
		if err := o.Settle(ctx, sub.Name); err != nil {
			return judgement{}, err
		}
		name := sub.Name
		if sub = o.catalog.Cached(name); sub == nil {
			return judgement{}, fail.NotFound(name)
		}
	}
}

// CheckServed fails unless this catalog owns sub, and may serve it now.
func (o *Owner) CheckServed(ctx context.Context, sub *subscription.Subscription) error {
	_, err := o.require(ctx, sub)
	return err
}

// CheckOwned also passes for a subscription that waits for its former owner, or has the other verdict.
func (o *Owner) CheckOwned(ctx context.Context, sub *subscription.Subscription, other verdict) error {
	_, err := o.require(ctx, sub, awaitsOwner, other)
	return err
}

// Restamp gives a new stamp to the head that is to replace previous. Its streams go back to replayFrom, unless that is 0.
func (o *Owner) Restamp(ctx context.Context, next *catalogv1.Head, previous *subscription.Subscription, replayFrom uint64) error {
	j, err := o.require(ctx, previous, awaitsOwner, Blocked)
	if err = cmp.Or(err, o.AwaitOriginal(ctx)); err != nil {
		return err
	}
	next.RestartFromTs = 0
	if j.claimed != j.stamp { // The registry has yet to hear of that one's replay.
		replayFrom, next.RestartFromTs = subscription.Earlier(replayFrom, previous.Head.ReplayFromTs), previous.Head.RestartFromTs
	}
	next.Stamp, next.PriorStamp, next.RollbackTs, next.ReplayFromTs = next.AcceptTs, j.claimed, j.rollbackTS, replayFrom
	if next.Stamp <= j.stamp {
		next.Stamp, err = o.pd.Now(ctx)
	}
	return err
}

// Settle brings the registry and the catalog to agree on some names.
func (o *Owner) Settle(ctx context.Context, names ...string) error {
	o.judged.Lock()
	for _, name := range names {
		o.judged.wanted[name] = true
	}
	o.judged.Unlock()
	return o.withRegistry(ctx, func(*registry) error {
		o.judged.Lock()
		all := slices.AppendSeq(slices.Clone(names), maps.Keys(o.judged.wanted))
		clear(o.judged.wanted)
		o.judged.Unlock()
		return o.settleInTurn(ctx, all)
	})
}

func (o *Owner) settleInTurn(ctx context.Context, names []string) error {
	slices.Sort(names)
	verdicts := make(map[string]judgement, len(names))
	for rest := slices.Compact(names); len(rest) > 0; {
		var (
			batch  writeBatch
			losers []*subscription.Subscription
			looked int
		)
		for ; looked < len(rest) && !batch.isFull(); looked++ {
			name := rest[looked]
			sub, err := o.subOrRelease(ctx, name, &batch)
			if err != nil {
				return err
			}
			if delete(verdicts, name); sub == nil {
				continue
			}
			j := o.judge(sub, &batch)
			// A head may name records that the mirror has yet to hear of, so only a later read can speak against it.
			if j.verdict >= Blocked && sub.Head.Held == "" && sub.Learned.After(o.registry.readAt) {
				term := o.registry.term
				if err := o.readRegistry(ctx); err != nil {
					return err
				} else if o.registry.term != term { // After a restore, all that this turn has seen is void.
					return backend.Unreachable(ctx, RegistryName, errRegistryMoved)
				}
				j = o.judge(sub, &batch)
			}
			if verdicts[name] = j; j.verdict == Suspended && sub.Head.Held == "" {
				losers = append(losers, sub)
			}
		}
		err := backend.ForEach(ctx, losers, func(ctx context.Context, sub *subscription.Subscription) error {
			return o.catalog.Suspend(ctx, sub, verdicts[sub.Name].reason)
		})
		if err == nil && len(batch.ops) > 0 {
			err = o.registry.commit(ctx, batch.when, batch.ops...)
		}
		if err != nil {
			return err
		}
		if len(batch.ops)+len(losers) == 0 { // Otherwise they are judged again.
			rest = rest[looked:]
		}
	}
	if err := o.saveLocalCopy(ctx); err != nil {
		return err
	}
	o.judged.Lock()
	defer o.judged.Unlock()
	for _, name := range names {
		delete(o.judged.byName, name)
	}
	maps.Copy(o.judged.byName, verdicts)
	return nil
}

// subOrRelease returns a name's subscription. If that was deleted it returns nil, and releases the claim. The stamp stays, so an export can still match.
func (o *Owner) subOrRelease(ctx context.Context, name string, batch *writeBatch) (*subscription.Subscription, error) {
	sub, claim := o.catalog.Cached(name), o.registry.get(NamesDir+name)
	if sub != nil || !claim.isLive() || claim.CatalogId != o.ID() || o.wait.Load().mayBeClone {
		return sub, nil
	}
	sub, err := o.catalog.Refresh(ctx, name)
	switch status.Code(err) {
	case codes.NotFound:
		batch.release(o.registry.now, claim, o.registry.get(placeDir(claim.Place)+name))
	case codes.DataLoss:
	default:
		return sub, err
	}
	return nil, nil
}

// judge adds the swap of a pending head to batch. The head may be older than the registry, so whatever is written of it must be conditional.
func (o *Owner) judge(sub *subscription.Subscription, batch *writeBatch) judgement {
	reg, head := o.registry, sub.Head
	claim := reg.get(NamesDir + sub.Name)
	j := judgement{stamp: sub.Stamp(), place: sub.Place(), terms: subscription.TermsTime(head), claimed: claim.GetStamp(), rollbackTS: reg.rollbackTS()}
	// A claim that is behind the head is free if it was released. One that is level with it is not: that was this subscription's end.
	isOurs := j.claimed <= j.stamp && claim.isLive() && o.speaksFor(claim.CatalogId) || j.claimed < j.stamp && !claim.isLive()
	isNext, rollbackTS := j.claimed == head.PriorStamp, head.RollbackTs
	if head.Stamp < sub.Epoch { // An earlier release wrote it.
		if isNext, rollbackTS = isOurs, j.rollbackTS; j.claimed == j.stamp {
			rollbackTS = claim.RollbackTs
		}
	}
	isRestored := sub.Epoch < o.meta.RestoredTs || rollbackTS != j.rollbackTS
	isClaimed := isOurs && j.claimed == j.stamp && claim.CatalogId == o.ID()
	if isRestored && claim.isLive() && o.speaksFor(claim.CatalogId) && claim.AskedStamp != 0 && claim.AskedStamp <= j.stamp {
		isOurs = true // The backup lacks no command.
	}
	terms, hasNewTerms := subscription.WithTermsOf(head, claim.GetTerms())
	switch {
	case head.Held != "":
		j.verdict = Suspended
	case j.claimed == 0 && o.wasServedElsewhere(sub):
		j.verdict, j.reason = Suspended, "it has gone on in another cluster"
	case !isRestored && isClaimed && subscription.LaterTerms(head, claim.Terms) != nil: // The backup was too young to be noticed.
		j.verdict, j.reason = Suspended, o.whyNotOurs(claim)
	case !isRestored && isClaimed && claim.Place == j.place && hasNewTerms:
		next := proto.CloneOf(claim.Claim)
		next.Terms = terms
		batch.add(claim, claim.put(next))
	case !isRestored && isClaimed && claim.Place == j.place:
		j.verdict, j.elsewhere = Served, o.followedElsewhere(sub)
		if running := reg.running(claim.revision, claim.FormerCatalogs...); running != "" {
			j.verdict, j.reason = awaitsOwner, waitingFor(running)
		} else if peers := o.wait.Load(); peers.phase == delaysStreams && peers.delays(sub) {
			j.verdict, j.reason = awaitsOwner, peers.String()
		}
	case !isRestored && (isClaimed || isNext):
		j.verdict, j.reason = o.swap(sub, claim, batch)
	case isOurs && sub.Epoch < o.meta.RestoredTs && o.originalWentOn():
		j.verdict, j.reason = Suspended, "etcd was restored from a backup of a cluster that has gone on"
	case isOurs:
		j.verdict, j.reason = NeedsEpoch, waitingFor(o.runningOriginal())
	default:
		j.verdict, j.reason = Suspended, o.whyNotOurs(claim)
	}
	if j.verdict == Suspended && j.reason != "" && subscription.HasMovedSince(head, sub.Epoch, claim.Claim) {
		j.reason += ", and its sink has moved since, so a claim would take it back to the destination that it has here"
	}
	return j
}

func waitingFor(puller string) string {
	if puller == "" {
		return "waiting for a new epoch"
	}
	return fmt.Sprintf("waiting until puller %s, of the cluster that had it, has stopped serving it or is silent for %s", puller, ListedFor)
}

func (o *Owner) whyNotOurs(claim record) string {
	switch {
	case !claim.isLive():
		return "it was deleted, in another cluster or after a backup of etcd, or another cluster's sink has taken over its keys"
	case o.speaksFor(claim.CatalogId):
		return "etcd was restored from a backup that lacks its last change"
	}
	return "another cluster of this store has claimed its name"
}

// swap adds the writes that give sub its claims to batch, and returns pending, unless its place rules that out.
func (o *Owner) swap(sub *subscription.Subscription, prior record, batch *writeBatch) (verdict, string) {
	reg, uncleared := o.registry, o.withProgress(sub).OwedClears().Clear
	touched := sub.Ranges.Union(uncleared)
	next := &catalogv1.Claim{
		CatalogId: o.ID(), Stamp: sub.Stamp(), SubscriptionId: sub.ID, RollbackTs: reg.rollbackTS(), Place: sub.Place(),
		Keys: subscription.Covering(touched).Proto(), Outlined: subscription.KeyBytes(touched) > subscription.MaxFormerBytes, EverFollowed: subscription.Covering(touched.Union(sub.Shape.Editions.EverCleared())).Proto(),
		RowsStamp: prior.GetRowsStamp(), Replays: prior.GetReplays(), Restarts: prior.GetRestarts(),
		LossStamp: max(prior.GetLossStamp(), sub.Head.LossStamp), Lost: sub.Lost, WithheldEpoch: max(prior.GetWithheldEpoch(), sub.Head.WithheldEpoch),
	}
	if next.Terms, _ = subscription.WithTermsOf(sub.Head, prior.GetTerms()); sub.AskedStamp() != next.Stamp {
		next.AskedStamp = sub.AskedStamp()
	}
	rulesTook, rulesBrought := sub.RulesSince(prior.GetStamp())
	if sub.WantsRows() || rulesBrought {
		next.RowsStamp = next.Stamp
	}
	if len(sub.Tables) > 0 {
		next.RulesDigest = subscription.Digest(nil, sub.Rules(), 0)
	}
	if prior.GetSubscriptionId() != sub.ID || sub.ImportTS() > prior.GetStamp() { // Keys and tables that it has dropped may go as strays.
		uncleared = uncleared.Union(keys.SetFromProto(prior.GetKeys()).Subtract(subscription.Covering(touched)))
		hasOtherRules := prior.Claim != nil && !bytes.Equal(prior.RulesDigest, next.RulesDigest)
		if rulesTook = rulesTook || hasOtherRules; hasOtherRules && sub.ImportTS() == 0 && sub.Rules().WithholdRows() { // It was created anew, perhaps narrower.
			next.WithheldEpoch = max(next.WithheldEpoch, sub.ID)
		}
	}
	if rulesTook {
		uncleared = uncleared.Union(keys.Set{row.AllTables})
	}
	replay := &catalogv1.Replay{Stamp: next.Stamp, FromTs: sub.Head.ReplayFromTs, Cleared: subscription.Covering(uncleared).Proto()}
	if sub.Head.Stamp < sub.Epoch { // An earlier release may have begun one.
		replay.FromTs = o.catalog.Progress(sub).Slowest().TS
	}
	if replay.FromTs != 0 || len(uncleared) > 0 {
		next.Replays = fewReplays(append(slices.Clone(next.Replays), replay))
	}
	if from := sub.Head.RestartFromTs; from != 0 {
		next.Restarts = fewReplays(append(slices.Clone(next.Restarts), &catalogv1.Replay{Stamp: next.Stamp, FromTs: from}))
	}
	formers := reg.mayStillServe(prior)
	if next.Place != "" {
		displaced, verdict, reason := o.judgePlace(sub, touched)
		if verdict != pending || !batch.takePlace(reg, next.Place, displaced) {
			return verdict, reason
		}
		for _, other := range o.neighbours(sub.Name, next.Place) {
			if len(other.keys.Intersect(touched)) > 0 {
				formers = append(formers, reg.mayStillServe(other.record)...)
			} else if other.touchedAfter(0, touched) { // The sink that it has replaced may have had them.
				formers = append(formers, slices.DeleteFunc(reg.mayStillServe(other.record), func(id uint64) bool { return id == other.CatalogId })...)
			}
		}
	}
	slices.Sort(formers)
	next.FormerCatalogs = slices.DeleteFunc(slices.Compact(formers), func(id uint64) bool { return id == o.ID() })
	if batch.add(prior, prior.put(next)); next.Place != "" {
		at := reg.get(placeDir(next.Place) + sub.Name)
		batch.add(at, at.put(next))
	}
	if prior.GetPlace() != next.Place {
		batch.release(reg.now, reg.get(placeDir(prior.GetPlace())+sub.Name))
	}
	return pending, ""
}

// mayStillServe returns the catalogs that may be serving a claim's copy.
func (reg *registry) mayStillServe(claim record) []uint64 {
	return slices.DeleteFunc(append(slices.Clone(claim.GetFormerCatalogs()), claim.GetCatalogId()), func(id uint64) bool {
		return (!claim.isLive() || id != claim.CatalogId) && reg.running(claim.revision, id) == ""
	})
}

// AwaitsMend reports whether sub is from before a restore, and has yet to be given a new epoch or be suspended.
func (o *Owner) AwaitsMend(sub *subscription.Subscription) bool {
	v := o.judgementOf(sub).verdict
	return v == NeedsEpoch || v == pending && sub.Epoch < o.meta.RestoredTs
}
