package catalog

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

// A heartbeat is written to the catalog and then to the ledger, so a catalog that is behind the ledger's was restored.
// It also lists its process as running. A catalog that takes a claim waits until each listed process of the former owner has heeded that.

const (
	// A process looks at the ledger every lookInterval. It beats if anything has changed, and otherwise every beatInterval.
	lookInterval = time.Second
	beatInterval = 5 * time.Second
	// A process serves for defaultLedgerGrace after it was listed, which is over a minute after its last look. Others count on listedFor.
	defaultLedgerGrace = 68 * time.Second
	listedFor          = 75 * time.Second

	everyRevision   = math.MaxInt64
	restoredMessage = "etcd was restored from a backup, or replaced: restart the pullers"
)

var errUnlisted = unavailable("this puller has not reached " + ledgerName + " for a minute, so another cluster may own its subscriptions")

// pulse is a process's last heartbeat.
type pulse struct {
	at time.Time
	ts uint64
	// claims and heads are the revisions that it had seen, and holds and firstHeld what it told of.
	claims, heads int64
	holds         []uint64
	firstHeld     string
	// heeded is the revision of the ledger up to which it has stopped serving what it has lost.
	heeded int64
	// unfinished says that some subscription waits, or that its consumers may not have stopped.
	unfinished bool
}

func (l *ledger) catalog(id uint64) record { return l.get(catalogsDir + sortable(id)) }

// running returns the address of a listed process of those catalogs that has yet to heed a revision, or "".
func (l *ledger) running(revision int64, catalogs ...uint64) (address string) {
	if len(catalogs) == 0 {
		return ""
	}
	for listed, r := range l.dirs[pullersDir] {
		if r.isLive() && r.Heeded < revision && slices.Contains(catalogs, r.CatalogId) && !l.hasLapsed(r) {
			address = min(cmp.Or(address, listed), listed)
		}
	}
	return address
}

// speaksFor reports whether this is that catalog, or its backup and the original has not run since.
func (c *Catalog) speaksFor(id uint64) bool {
	return id == c.ID() || slices.Contains(c.meta.FormerIds, id) && c.ledger.catalog(id).GetStamp() < c.meta.RestoredTs
}

// originalWentOn reports whether this catalog is the backup of one that has run since.
func (c *Catalog) originalWentOn() bool {
	formers := c.meta.FormerIds
	return len(formers) > 0 && !c.speaksFor(formers[len(formers)-1])
}

// runningOriginal returns a listed process of a catalog whose place this one may take, or "".
func (c *Catalog) runningOriginal() string {
	return c.ledger.running(everyRevision, slices.DeleteFunc(slices.Clone(c.meta.FormerIds), func(id uint64) bool { return !c.speaksFor(id) })...)
}

// CheckLedger fails unless this process is sure to be listed. It takes no lock, since a leg calls it for each message.
func (c *Catalog) CheckLedger() error {
	if until := c.servesUntil.Load(); until == nil || time.Until(*until) <= 0 {
		return errUnlisted
	}
	return nil
}

// Heartbeat settles every name, gives the restored subscriptions their new epochs, and beats. Run calls it by itself.
func (c *Catalog) Heartbeat(ctx context.Context) error {
	if err := c.lookAndMend(ctx, true); err != nil {
		return err
	}
	return c.lookAndMend(ctx, false)
}

func (c *Catalog) lookAndMend(ctx context.Context, mustBeat bool) error {
	restored, err := c.look(ctx, mustBeat)
	if err != nil || len(restored) == 0 {
		return err
	}
	return c.mendAll(ctx, restored, mending{count: uncounted})
}

func (c *Catalog) keepBeating(ctx context.Context) {
	for wait.Sleep(ctx, lookInterval) {
		err := c.lookAndMend(ctx, false)
		if !c.health.ledgerSilent.Swap(err != nil) && err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot check who owns the subscriptions; retrying", "error", err)
		}
	}
}

func (c *Catalog) unlist(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookInterval)
	defer cancel()
	c.servesUntil.Store(nil)
	_ = c.withLedger(ctx, func(l *ledger) error { // Or else the listing lapses.
		defer l.dropWatch()
		if own := l.get(pullersDir + c.config.Self); own.GetCatalogId() == c.ID() {
			return l.commit(ctx, conditions(own.unchanged()), own.release(l.now))
		}
		return nil
	})
}

func (c *Catalog) look(ctx context.Context, mustBeat bool) (restored []*Subscription, _ error) {
	began := time.Now()
	err := c.withLedger(ctx, func(l *ledger) error {
		found, err := c.sightUnrestored(ctx)
		if err == nil {
			err = c.register(ctx, found)
		}
		if err != nil {
			return err
		}
		c.boundCollection(found)
		next := pulse{at: began, ts: l.now, claims: l.claimsRevision, heads: found.headRevision, holds: termsOf(found.hold), heeded: l.revision}
		c.callRoll(true)
		last, roll := l.pulse, c.roll.Load()
		next.unfinished = roll.isOpen
		if mustBeat = mustBeat || last.unfinished || roll.ts > last.ts || l.isAsked() || time.Since(last.at) >= beatInterval ||
			next.claims != last.claims || next.heads != last.heads || !slices.Equal(next.holds, last.holds); mustBeat {
			if restored, err = c.settleAll(ctx, &next); err != nil {
				return err
			}
		}
		// Whoever took a claim before the last listing has been heeded now, and anybody later has seen that listing.
		c.servesUntil.Store(new(last.at.Add(c.ledgerGrace)))
		if !mustBeat {
			return c.tellWitness(ctx)
		}
		if err := c.writeBeat(ctx, found, next); err != nil {
			return err
		}
		if err := c.noteTakeovers(ctx); err != nil {
			return err
		}
		return c.releaseAbandonedHolds(ctx)
	})
	return restored, err
}

// settleAll returns the subscriptions that can have their new epochs now.
func (c *Catalog) settleAll(ctx context.Context, next *pulse) (restored []*Subscription, _ error) {
	l := c.ledger
	c.judged.RLock()
	names := slices.DeleteFunc(append(namesOf(c.All()), l.namesOf(c.ID())...), func(name string) bool { _, known := c.judged.byName[name]; return known })
	names = slices.AppendSeq(names, maps.Keys(c.judged.byName))
	c.judged.RUnlock()
	if err := c.settleInTurn(ctx, names); err != nil {
		return nil, err
	}
	originalIsGone := c.runningOriginal() == ""
	for _, sub := range c.All() {
		verdict := c.judgementOf(sub).verdict
		if verdict == held || verdict == blocked {
			next.firstHeld = min(cmp.Or(next.firstHeld, sub.Name), sub.Name)
		}
		switch {
		case verdict == served || verdict == held && (l.pulse.at.IsZero() || time.Since(sub.Learned) >= c.config.LeaseTerm):
			continue
		case verdict == held:
			next.heeded = l.pulse.heeded
		case verdict == needsEpoch && !c.roll.Load().mayBeClone && (originalIsGone || sub.Epoch >= c.meta.RestoredTs):
			restored = append(restored, sub)
		}
		next.unfinished = true
	}
	return SortByName(restored), nil
}

func (c *Catalog) writeBeat(ctx context.Context, found sighting, next pulse) error {
	l, roll := c.ledger, c.roll.Load()
	var ops []clientv3.Op
	if checked := l.get(checkedKey); !roll.isOpen && checked.GetTerm() != l.term {
		ops = append(ops, checked.put(&catalogv1.Claim{Stamp: l.now, Term: l.term}))
	}
	if c.config.Self != "" {
		if err := l.renewLease(ctx); err != nil {
			return err
		}
		listing := &catalogv1.Claim{CatalogId: c.ID(), Stamp: l.now, Heeded: next.heeded, RollCallTs: roll.ts, Lease: int64(l.lease)}
		listing.KnowsNothing, listing.Blank = roll.stopsAll && roll.knowsNothing, roll.stopsAll && roll.isBlank
		ops = append(ops, l.get(pullersDir+c.config.Self).put(listing))
	}
	for address, r := range l.dirs[pullersDir] { // A rollback would bring a lapsed listing back.
		if r.isLive() && address != c.config.Self && l.hasLapsed(r) && !roll.isOpen && len(ops) < batchWrites {
			ops = append(ops, clientv3.OpTxn(conditions(r.unchanged()), []clientv3.Op{r.release(l.now)}, nil))
		}
	}
	if !roll.mayBeClone && found.beat < sortable(l.now) && c.budget.checkRoom(0) == nil {
		// A catalog that is too full for this cannot change either.
		if resp, err := c.etcd.Txn(ctx, conditions(revisionIs(beatKey, found.beatRevision)), clientv3.OpPut(beatKey, sortable(l.now))); err != nil {
			c.config.Logger.Warn("cannot write a heartbeat to etcd; a restore to this time would be harder to notice", "error", err)
		} else if resp.Succeeded {
			own := l.catalog(c.ID())
			beat := &catalogv1.Claim{
				CatalogId: c.ID(), Stamp: l.now, Holds: next.holds, FirstHeld: next.firstHeld, Safepoint: max(own.GetSafepoint(), c.pd.LastSafepoint.Load()),
			}
			beat.AssumedSafepoint, beat.Term = l.assumedSafepoint.Load(), l.term
			beat.HoldTs, beat.HoldExpireTs = found.hold.GetTs(), max(gchold.HeededUntil(found.hold), l.now)
			ops = append(ops, clientv3.OpTxn(conditions(own.unchanged()), []clientv3.Op{own.put(beat)}, nil))
		}
	}
	if err := l.commit(ctx, nil, ops...); err != nil {
		return err
	}
	l.pulse = next
	return c.tellWitness(ctx)
}

// releaseAbandonedHolds ends those of each catalog that is not running, and has no subscription left.
func (c *Catalog) releaseAbandonedHolds(ctx context.Context) error {
	l := c.ledger
	for _, other := range slices.Collect(maps.Values(l.dirs[catalogsDir])) {
		if !other.isLive() || other.CatalogId == c.ID() || l.running(everyRevision, other.CatalogId) != "" || len(c.holdersIn(other)) > 0 {
			continue
		}
		holds := other.Holds
		if slices.Contains(c.meta.FormerIds, other.CatalogId) {
			holds = slices.Concat(holds, holdsOfRestores(c.meta))
		}
		if len(holds) > 0 {
			if err := c.handToKeeper(ctx, holds); err != nil {
				return err
			}
		}
		var batch ledgerBatch
		batch.release(l.now, other, l.announced(other.CatalogId))
		if err := l.commit(ctx, batch.when, batch.ops...); err != nil {
			return err
		}
	}
	return nil
}

// holdersIn returns names for which another catalog keeps history. This one has those of a catalog whose place it has taken.
func (c *Catalog) holdersIn(catalog record) []string {
	names := c.ledger.namesOf(catalog.CatalogId)
	if catalog.FirstHeld != "" && !c.speaksFor(catalog.CatalogId) && !slices.Contains(names, catalog.FirstHeld) {
		names = append(names, catalog.FirstHeld)
	}
	return names
}

func (l *ledger) namesOf(catalog uint64) (names []string) {
	for name, claim := range l.dirs[namesDir] {
		if claim.isLive() && claim.CatalogId == catalog {
			names = append(names, name)
		}
	}
	return names
}
