package ownership

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A heartbeat is written to the catalog and then to the registry, so a catalog that is behind the registry's was restored.
// It also lists its process as running. A catalog that takes a claim waits until each listed process of the former owner has heeded that.

// The times of a heartbeat.
const (
	// A process looks at the registry every lookInterval. It beats if anything has changed, and otherwise every beatInterval.
	lookInterval = time.Second
	beatInterval = 5 * time.Second
	// A process serves for defaultGrace after it was listed, which is over a minute after its last look. Others count on ListedFor.
	defaultGrace = 68 * time.Second
	ListedFor    = 75 * time.Second

	everyRevision   = math.MaxInt64
	RestoredMessage = "etcd was restored from a backup, or replaced: restart the pullers"
)

var errUnlisted = fail.Unavailable("this puller has not reached " + RegistryName + " for a minute, so another cluster may own its subscriptions")

// pulse is a process's last heartbeat.
type pulse struct {
	at time.Time
	ts uint64
	// claims and heads are the revisions that it had seen, and holds and firstHeld what it told of.
	claims, heads int64
	holds         []uint64
	firstHeld     string
	// heeded is the revision of the registry up to which it has stopped serving what it has lost.
	heeded int64
	// unfinished says that some subscription waits, or that its consumers may not have stopped.
	unfinished bool
}

func (reg *registry) catalog(id uint64) record { return reg.get(catalogsDir + backend.Sortable(id)) }

// Heartbeat settles every name, gives the restored subscriptions their new epochs, and beats. Run calls it by itself.
func (o *Owner) Heartbeat(ctx context.Context) error {
	if err := o.lookAndMend(ctx, true); err != nil {
		return err
	}
	return o.Look(ctx)
}

// Look is Heartbeat, but writes only if there is news, or a heartbeat is due.
func (o *Owner) Look(ctx context.Context) error { return o.lookAndMend(ctx, false) }

func (o *Owner) lookAndMend(ctx context.Context, mustBeat bool) error {
	restored, err := o.look(ctx, mustBeat)
	if err != nil || len(restored) == 0 {
		return err
	}
	return o.catalog.Mend(ctx, restored)
}

// Run returns when ctx ends. It asks for one look at a time, so the slower etcd is, the less it asks.
func (o *Owner) Run(ctx context.Context) {
	for wait.Sleep(ctx, lookInterval) {
		err := o.Look(ctx)
		if !o.isSilent.Swap(err != nil) && err != nil && ctx.Err() == nil {
			o.config.Logger.Warn("cannot check who owns the subscriptions; retrying", "error", err)
		}
	}
}

// TryBeat waits briefly for a heartbeat, and works without the store.
func (o *Owner) TryBeat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lookInterval)
	defer cancel()
	_, _ = o.look(ctx, true)
}

// Unlist tells other catalogs that this process has stopped serving.
func (o *Owner) Unlist(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookInterval)
	defer cancel()
	o.servesUntil.Store(nil)
	_ = o.withRegistry(ctx, func(reg *registry) error { // Or else the listing lapses.
		defer reg.dropWatch()
		if own := reg.get(PullersDir + o.config.Self); own.GetCatalogId() == o.ID() {
			return reg.commit(ctx, backend.Conditions(own.unchanged()), own.release(reg.now))
		}
		return nil
	})
}

func (o *Owner) look(ctx context.Context, mustBeat bool) (restored []*subscription.Subscription, _ error) {
	began := time.Now()
	err := o.withRegistry(ctx, func(reg *registry) error {
		found, err := o.sightUnrestored(ctx)
		if err == nil {
			err = o.register(ctx, found)
		}
		if err != nil {
			return err
		}
		o.boundCollection(found)
		next := pulse{at: began, ts: reg.now, claims: reg.claimsRevision, heads: found.headRevision, holds: backend.TermsOf(found.hold), heeded: reg.revision}
		last, peers := reg.pulse, o.stepWait(true)
		next.unfinished = peers.isOpen()
		if mustBeat = mustBeat || last.unfinished || peers.ts > last.ts || reg.isAwaited() || time.Since(last.at) >= beatInterval ||
			next.claims != last.claims || next.heads != last.heads || !slices.Equal(next.holds, last.holds); mustBeat {
			if restored, err = o.settleAll(ctx, &next); err != nil {
				return err
			}
		}
		// Whoever took a claim before the last listing has been heeded now, and anybody later has seen that listing.
		o.servesUntil.Store(new(last.at.Add(o.config.Grace)))
		if !mustBeat {
			return o.saveLocalCopy(ctx)
		}
		if err := o.writeBeat(ctx, found, next); err != nil {
			return err
		}
		if err := o.noteTakeovers(ctx); err != nil {
			return err
		}
		return o.releaseAbandonedHolds(ctx)
	})
	return restored, err
}

// settleAll returns the subscriptions that can have their new epochs now.
func (o *Owner) settleAll(ctx context.Context, next *pulse) (restored []*subscription.Subscription, _ error) {
	reg := o.registry
	o.judged.RLock()
	names := slices.DeleteFunc(append(subscription.NamesOf(o.catalog.All()), reg.namesOf(o.ID())...), func(name string) bool { _, known := o.judged.byName[name]; return known })
	names = slices.AppendSeq(names, maps.Keys(o.judged.byName))
	o.judged.RUnlock()
	if err := o.settleInTurn(ctx, names); err != nil {
		return nil, err
	}
	originalIsGone := o.runningOriginal() == ""
	for _, sub := range o.catalog.All() {
		verdict := o.judgementOf(sub).verdict
		if verdict == Suspended || verdict == Blocked {
			next.firstHeld = min(cmp.Or(next.firstHeld, sub.Name), sub.Name)
		}
		switch {
		case verdict == Served || verdict == Suspended && (reg.pulse.at.IsZero() || time.Since(sub.Learned) >= o.config.LeaseTerm):
			continue
		case verdict == Suspended:
			next.heeded = reg.pulse.heeded
		case verdict == NeedsEpoch && !o.wait.Load().mayBeClone && (originalIsGone || sub.Epoch >= o.meta.RestoredTs):
			restored = append(restored, sub)
		}
		next.unfinished = true
	}
	return subscription.SortByName(restored), nil
}

func (o *Owner) writeBeat(ctx context.Context, found sighting, next pulse) error {
	reg, peers := o.registry, o.wait.Load()
	var ops []clientv3.Op
	if checked := reg.get(checkedKey); !peers.isOpen() && checked.GetTerm() != reg.term {
		ops = append(ops, checked.put(&catalogv1.Claim{Stamp: reg.now, Term: reg.term}))
	}
	if o.config.Self != "" {
		if err := reg.renewLease(ctx); err != nil {
			return err
		}
		listing := &catalogv1.Claim{CatalogId: o.ID(), Stamp: reg.now, Heeded: next.heeded, RollCallTs: peers.ts, Lease: int64(reg.lease)}
		listing.KnowsNothing, listing.Blank = peers.lacks(memoryStale), peers.lacks(memoryBlank)
		ops = append(ops, reg.get(PullersDir+o.config.Self).put(listing))
	}
	for address, r := range reg.dirs[PullersDir] { // A rollback would bring a lapsed listing back.
		if r.isLive() && address != o.config.Self && reg.hasLapsed(r) && !peers.isOpen() && len(ops) < backend.BatchWrites {
			ops = append(ops, clientv3.OpTxn(backend.Conditions(r.unchanged()), []clientv3.Op{r.release(reg.now)}, nil))
		}
	}
	if !peers.mayBeClone && found.beat < backend.Sortable(reg.now) && o.catalog.CheckQuota() == nil {
		// A catalog that is too full for this cannot change either.
		if resp, err := o.etcd.Txn(ctx, backend.Conditions(backend.RevisionIs(backend.BeatKey, found.beatRevision)), clientv3.OpPut(backend.BeatKey, backend.Sortable(reg.now))); err != nil {
			o.config.Logger.Warn("cannot write a heartbeat to etcd; a restore to this time would be harder to notice", "error", err)
		} else if resp.Succeeded {
			own := reg.catalog(o.ID())
			beat := &catalogv1.Claim{
				CatalogId: o.ID(), Stamp: reg.now, Holds: next.holds, FirstHeld: next.firstHeld, Safepoint: max(own.GetSafepoint(), o.pd.LastSafepoint.Load()),
			}
			beat.AssumedSafepoint, beat.Term = reg.assumedSafepoint.Load(), reg.term
			beat.HoldTs, beat.HoldExpireTs = found.hold.GetTs(), max(gchold.HeededUntil(found.hold), reg.now)
			ops = append(ops, clientv3.OpTxn(backend.Conditions(own.unchanged()), []clientv3.Op{own.put(beat)}, nil))
		}
	}
	if err := reg.commit(ctx, nil, ops...); err != nil {
		return err
	}
	reg.pulse = next
	return o.saveLocalCopy(ctx)
}

func (reg *registry) namesOf(catalog uint64) (names []string) {
	for name, claim := range reg.dirs[NamesDir] {
		if claim.isLive() && claim.CatalogId == catalog {
			names = append(names, name)
		}
	}
	return names
}

// A process that is cut off stops serving by the time that has elapsed, and PD's clock can step ahead of that.
// So its listing has a lease too, which etcd counts in elapsed time. The lease alone would not do, since a restore can lose it.

func (reg *registry) isOld(listing record) bool {
	return tso.Sub(reg.now, listing.GetStamp()) >= ListedFor
}

// hasLapsed reports whether a listed process has surely stopped serving.
func (reg *registry) hasLapsed(listing record) bool {
	return reg.isOld(listing) && (listing.Lease == 0 || reg.expired[listing.Lease])
}

func (reg *registry) hasExpired(ctx context.Context, id clientv3.LeaseID) (bool, error) {
	return backend.Call(ctx, RegistryName, func(ctx context.Context) (bool, error) {
		lease, err := reg.etcd.Client.TimeToLive(ctx, id)
		return err == nil && lease.TTL < 0, err
	})
}

func (reg *registry) renewLease(ctx context.Context) error {
	renewed, err := backend.Call(ctx, RegistryName, func(ctx context.Context) (bool, error) {
		if _, err := reg.etcd.Client.KeepAliveOnce(ctx, reg.lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return true, err
		}
		return false, nil
	})
	if !renewed {
		reg.lease, err = reg.etcd.Grant(ctx, ListedFor)
	}
	return err
}

// findExpired asks etcd about the leases of the old listings.
func (reg *registry) findExpired(ctx context.Context) error {
	expired := map[int64]bool{}
	for _, listing := range reg.dirs[PullersDir] {
		if !listing.isLive() || !reg.isOld(listing) {
			continue
		}
		if expired[listing.Lease] = reg.hasLapsed(listing); expired[listing.Lease] {
			continue
		}
		isOver, err := reg.hasExpired(ctx, clientv3.LeaseID(listing.Lease))
		if err != nil {
			return err
		}
		expired[listing.Lease] = isOver
	}
	reg.expired = expired
	return nil
}

// running returns the address of a listed process of those catalogs that has yet to heed a revision, or "".
func (reg *registry) running(revision int64, catalogs ...uint64) (address string) {
	if len(catalogs) == 0 {
		return ""
	}
	for listed, r := range reg.dirs[PullersDir] {
		if r.isLive() && r.Heeded < revision && slices.Contains(catalogs, r.CatalogId) && !reg.hasLapsed(r) {
			address = min(cmp.Or(address, listed), listed)
		}
	}
	return address
}

// speaksFor reports whether this is that catalog, or its backup and the original has not run since.
func (o *Owner) speaksFor(id uint64) bool {
	return id == o.ID() || slices.Contains(o.meta.FormerIds, id) && o.registry.catalog(id).GetStamp() < o.meta.RestoredTs
}

// originalWentOn reports whether this catalog is the backup of one that has run since.
func (o *Owner) originalWentOn() bool {
	formers := o.meta.FormerIds
	return len(formers) > 0 && !o.speaksFor(formers[len(formers)-1])
}

// runningOriginal returns a listed process of a catalog whose place this one may take, or "".
func (o *Owner) runningOriginal() string {
	return o.registry.running(everyRevision, slices.DeleteFunc(slices.Clone(o.meta.FormerIds), func(id uint64) bool { return !o.speaksFor(id) })...)
}

// CheckListed fails unless this process is sure to be listed. It takes no lock, since a leg calls it for each message.
func (o *Owner) CheckListed() error {
	if until := o.servesUntil.Load(); until == nil || time.Until(*until) <= 0 {
		return errUnlisted
	}
	return nil
}
