package catalog

import (
	"cmp"
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A process's own disk may not show that etcd went back, where a peer's does. So when it starts, and after each election in
// etcd, which any restore needs, it calls the roll: the others get time to look at the ledger before it believes what is there.
// journal/roll-call.md has the reasons for the waits.

const (
	// shortRollCall is enough for a running process to reconnect and look.
	shortRollCall = 3 * lookInterval
	rollCallPoll  = lookInterval / 4
)

type rollCall struct {
	// ts is when it began.
	ts     uint64
	isOpen bool
	// isLong says that it awaits a witness. PD's clock can step, so that ends only once lease has run out too.
	isLong, hasRunOut bool
	lease             clientv3.LeaseID
	// wasAway says that the process has just started, or has not been listed for a while.
	wasAway bool
	// knowsNothing says that it has no recent memory of the ledger either, and isBlank that it has none at all.
	knowsNothing, isBlank bool
	// ledgerTerm and catalogTerm are those of the two etcds' leaders. elected says that the latter's has changed.
	ledgerTerm, catalogTerm uint64
	elected                 bool
	// awaited is a listed process that has yet to answer, or "".
	awaited string
	// stopsAll says that nothing is served meanwhile. Otherwise only takeovers wait.
	stopsAll bool
	// mayBeClone says that a process of the same catalog is awaited. If that has another etcd, its heartbeat will show this
	// one to be a copy. So nothing is claimed, released or beaten for the catalog until then.
	mayBeClone bool
}

// callRoll comes after each read of the ledger. Only a look may end it, since that checks the catalog against the answers.
func (c *Catalog) callRoll(mayEnd bool) {
	l, roll, catalogTerm := c.ledger, *c.roll.Load(), c.etcd.Term()
	if elected := roll.catalogTerm != 0 && roll.catalogTerm != catalogTerm; elected || roll.ledgerTerm != l.term {
		lapsed := tso.Sub(l.now, l.pulse.ts) >= listedFor
		// What it has noted while it awaited a witness is no memory, should it restart.
		own := l.get(pullersDir + c.config.Self)
		isBlank := l.witness.count == 0 || own.GetBlank()
		remembers := !isBlank && !own.GetKnowsNothing() && tso.Sub(l.now, own.GetStamp()) < listedFor
		wasAway, knowsNothing := lapsed || roll.isOpen && roll.wasAway, lapsed && !remembers || roll.stopsAll && roll.knowsNothing
		roll = rollCall{
			ts: l.now, isOpen: true, wasAway: wasAway, knowsNothing: knowsNothing, isBlank: isBlank || roll.stopsAll && roll.isBlank,
			ledgerTerm: l.term, elected: elected, mayBeClone: roll.mayBeClone,
		}
	}
	roll.catalogTerm, roll.awaited = catalogTerm, ""
	roll.mayBeClone = roll.mayBeClone && !mayEnd
	checked := l.get(checkedKey)
	mayBeRestored := checked.Claim != nil && checked.Term != l.term
	// A restored ledger does not know who has run since its backup: one that had stopped then, or one that it never listed.
	needsWitness := mayBeRestored && roll.knowsNothing
	for address, r := range l.dirs[pullersDir] {
		// A listing with no roll call was put back by a witness, and is not its process's own word.
		if roll.isOpen && (r.isLive() || needsWitness && r.Claim != nil) && address != c.config.Self && (r.Stamp < roll.ts || r.RollCallTs == 0) {
			roll.awaited = min(cmp.Or(roll.awaited, address), address)
			roll.mayBeClone = roll.mayBeClone || r.isLive() && roll.wasAway && r.CatalogId == c.meta.GetCatalogId()
		}
	}
	var patience time.Duration
	switch {
	case needsWitness && (roll.awaited != "" || roll.isBlank):
		patience = listedFor
	case roll.awaited != "" || mayBeRestored || roll.elected:
		patience = shortRollCall
	}
	roll.isLong = patience == listedFor
	roll.isOpen = roll.isOpen && (!mayEnd || tso.Sub(l.now, roll.ts) < patience || roll.isLong && !roll.hasRunOut)
	roll.stopsAll, roll.mayBeClone = roll.isOpen && mayBeRestored && roll.wasAway, roll.isOpen && roll.mayBeClone
	c.roll.Store(&roll)
}

// timeRollCall has etcd count the time of a long one.
func (c *Catalog) timeRollCall(ctx context.Context) (err error) {
	switch roll := *c.roll.Load(); {
	case !roll.isOpen || !roll.isLong:
	case roll.lease == 0:
		roll.lease, err = c.ledger.etcd.Grant(ctx, listedFor)
		c.roll.Store(&roll)
	default:
		roll.hasRunOut, err = c.ledger.hasExpired(ctx, roll.lease)
		c.roll.Store(&roll)
	}
	return err
}

// delays is false for one that was created since, whose record no restore can have taken back.
func (r *rollCall) delays(sub *Subscription) bool { return r.isOpen && sub.ID < r.ts }

func (r *rollCall) String() string {
	switch {
	case !r.stopsAll || !r.knowsNothing || r.awaited == "" && !r.isBlank:
		return fmt.Sprintf("waiting up to %s for other pullers to confirm that etcd was not restored", shortRollCall)
	case r.awaited == "":
		return fmt.Sprintf("waiting up to %s for a puller that has kept its --data-dir to confirm that PD's etcd was not restored", listedFor)
	}
	return fmt.Sprintf("waiting until puller %s has confirmed that PD's etcd was not restored, or is silent for %s", r.awaited, listedFor)
}

// isAsked reports whether some process has called the roll since this one's last heartbeat.
func (l *ledger) isAsked() bool {
	for _, r := range l.dirs[pullersDir] {
		if r.GetRollCallTs() > l.pulse.ts {
			return true
		}
	}
	return false
}

// awaitRollCall comes before a takeover of sub, which has just been read from etcd. A new consumer believes that record, whatever its copy has had since.
func (c *Catalog) awaitRollCall(ctx context.Context, sub *Subscription) error {
	return c.lookUntil(ctx, func(roll *rollCall) bool {
		return roll.catalogTerm == c.etcd.Term() && !roll.delays(sub) || c.judgementOf(sub).verdict >= needsEpoch
	})
}

// awaitOriginal comes before a new stamp.
func (c *Catalog) awaitOriginal(ctx context.Context) error {
	return c.lookUntil(ctx, func(roll *rollCall) bool { return !roll.mayBeClone })
}

// lookUntil keeps a request waiting for as long as a short roll call can take.
func (c *Catalog) lookUntil(ctx context.Context, isOver func(*rollCall) bool) error {
	for began := time.Now(); !isOver(c.roll.Load()); {
		// Thousands may be waiting, and one look does for all.
		if slot := time.Now().Truncate(rollCallPoll).UnixNano(); c.lookedAt.Swap(slot) != slot || isStepped(ctx) {
			if _, err := c.look(ctx, false); err != nil || isOver(c.roll.Load()) {
				return err
			}
		}
		if isStepped(ctx) || time.Since(began) > 2*shortRollCall || !wait.Sleep(ctx, rollCallPoll) {
			return unavailable("this puller is %s", c.roll.Load())
		}
	}
	return nil
}
