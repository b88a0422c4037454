package catalog

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A process's own disk may not show that etcd went back, where a peer's does. So when it starts, and after each election in
// etcd, which any restore needs, it calls the roll: the others get time to look at the ledger before it believes what is there.
// journal/roll-call.md has the reasons for the waits.

// shortRollCall is enough for a running process to reconnect and look.
const shortRollCall = 3 * lookInterval

type rollCall struct {
	// ts is when it began.
	ts     uint64
	isOpen bool
	// wasAway says that the process has just started, or has not been listed for a while.
	wasAway bool
	// ledgerTerm and catalogTerm are those of the two etcds' leaders. elected says that the latter's has changed.
	ledgerTerm, catalogTerm uint64
	elected                 bool
	// awaited is a listed process that has yet to answer, or "".
	awaited string
	// stopsAll says that nothing is served meanwhile. Otherwise only takeovers wait.
	stopsAll bool
}

// callRoll comes after each read of the ledger.
func (c *Catalog) callRoll() {
	l, roll, catalogTerm := c.ledger, *c.roll.Load(), c.term.Load()
	if elected := roll.catalogTerm != 0 && roll.catalogTerm != catalogTerm; elected || roll.ledgerTerm != l.term {
		wasAway := roll.isOpen && roll.wasAway || tso.Sub(l.now, l.pulse.ts) >= listedFor
		roll = rollCall{ts: l.now, isOpen: true, wasAway: wasAway, ledgerTerm: l.term, elected: elected}
	}
	roll.catalogTerm, roll.awaited = catalogTerm, ""
	for address, r := range l.dirs[pullersDir] {
		// A listing with no roll call was put back by a witness, and is not its process's own word.
		if roll.isOpen && r.isLive() && address != c.self && (r.Stamp < roll.ts || r.RollCallTs == 0) {
			roll.awaited = min(cmp.Or(roll.awaited, address), address)
		}
	}
	checked := l.get(checkedKey)
	mayBeRestored := checked.Claim != nil && checked.Term != l.term
	var patience time.Duration
	switch {
	case roll.awaited != "" && mayBeRestored && roll.wasAway:
		patience = listedFor
	case roll.awaited != "" || mayBeRestored || roll.elected:
		patience = shortRollCall
	}
	roll.isOpen = roll.isOpen && tso.Sub(l.now, roll.ts) < patience
	roll.stopsAll = roll.isOpen && mayBeRestored && roll.wasAway
	c.roll.Store(&roll)
}

// delays is false for one that was created since, whose record no restore can have taken back.
func (r *rollCall) delays(sub *Subscription) bool { return r.isOpen && sub.ID < r.ts }

func (r *rollCall) String() string {
	if r.awaited == "" || !r.stopsAll {
		return fmt.Sprintf("waiting up to %s for other pullers to confirm that etcd was not restored", shortRollCall)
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
	isOver := func() bool {
		roll := c.roll.Load()
		return roll.catalogTerm == c.term.Load() && !roll.delays(sub)
	}
	for began := time.Now(); !isOver(); {
		if err := c.settle(ctx, sub.Name); err != nil {
			return err
		}
		if _, err := c.require(ctx, sub, awaitsOwner); err != nil || isOver() {
			return err
		}
		if isStepped(ctx) || time.Since(began) > 2*shortRollCall || !wait.Sleep(ctx, lookInterval/10) {
			return status.Errorf(codes.Unavailable, "subscription %q is %s", sub.Name, c.roll.Load())
		}
	}
	return nil
}
