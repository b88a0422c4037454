package ownership

import (
	"cmp"
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A process's own disk may not show that etcd went back, where a peer's does. So when it starts, and after each election
// in etcd, which any restore needs, it waits for its peers to read the registry before it believes what is there.
//
//	The registry was checked in this term    A listed peer is silent    The wait
//	yes                                      no                         none
//	yes                                      yes                        short: a snapshot can bring a term back
//	no                                       no                         short, for peers that joined after the backup
//	no                                       yes                        long if this process's memory is stale, or else short
//
// A process whose memory is blank waits long for any peer, listed or not, unless the registry was checked.

const (
	// ShortPeerWait is enough for a running process to reconnect and look. The long one is ListedFor.
	ShortPeerWait = 3 * lookInterval
	peerWaitPoll  = lookInterval / 4
)

// waitPhase says what a wait for peers delays.
type waitPhase int

const (
	waitIsOver waitPhase = iota
	delaysTakeovers
	// delaysStreams is for a process that was away when the registry may have been restored. It had no stream anyway.
	delaysStreams
)

// memory is how much a process knew of the registry when its wait began. Each is worse than the last.
type memory int

const (
	// memoryCurrent is that of a process that has been listed all the while.
	memoryCurrent memory = iota
	// memoryRecent is that of one that has just started, with a local copy that is younger than a listing.
	memoryRecent
	memoryStale
	// memoryBlank is that of one with no local copy.
	memoryBlank
)

// peerWait is a process's last wait for its peers.
type peerWait struct {
	phase  waitPhase
	memory memory
	// ts is when it began.
	ts uint64
	// registryTerm and catalogTerm are those of the two etcds' leaders. elected says that the latter's change began it.
	registryTerm, catalogTerm uint64
	elected                   bool
	// awaited is a listed process that has yet to answer, or "".
	awaited string
	// mayBeClone says that a process of the same catalog is awaited. If that has another etcd, its heartbeat will show this
	// one to be a copy. So nothing is claimed, released or beaten for the catalog until then. It implies isOpen.
	mayBeClone bool
	// patience is how long it lasts, as things stand. PD's clock can step, so a long one also has etcd time a lease.
	patience time.Duration
	lease    clientv3.LeaseID
}

// peerView is what a process knows after a read of the registry.
type peerView struct {
	now, registryTerm, catalogTerm uint64
	// mayBeRestored says that no wait has ended in this term of the registry's etcd.
	mayBeRestored bool
	memory        memory
	// listings has every process's by address, with self's own. catalog is self's.
	listings map[string]record
	self     string
	catalog  uint64
	// leaseHasExpired is of the wait's lease.
	leaseHasExpired bool
	// mayEnd says that the catalog has been checked against the peers' answers.
	mayEnd bool
}

// next returns the wait as it stands after a view. It is the only transition, and reads no clock.
func (w peerWait) next(v peerView) peerWait {
	if elected := w.catalogTerm != 0 && w.catalogTerm != v.catalogTerm; elected || w.registryTerm != v.registryTerm {
		// What a process has read during a wait is no memory for the next.
		carried := [...]memory{waitIsOver: memoryCurrent, delaysTakeovers: min(w.memory, memoryRecent), delaysStreams: w.memory}[w.phase]
		w = peerWait{
			phase: delaysTakeovers, memory: max(v.memory, carried), ts: v.now,
			registryTerm: v.registryTerm, elected: elected, mayBeClone: w.mayBeClone,
		}
		v.leaseHasExpired = false
	}
	if w.catalogTerm = v.catalogTerm; !w.isOpen() {
		return w
	}
	// A restored registry does not know who has run since its backup: one that had stopped then, or one that it never listed.
	needsCopy := v.mayBeRestored && w.memory >= memoryStale
	w.awaited, w.mayBeClone = "", w.mayBeClone && !v.mayEnd
	for address, r := range v.listings {
		// A listing with no wait was put back from a local copy, and is not its process's own word.
		if (r.isLive() || needsCopy && r.Claim != nil) && address != v.self && (r.Stamp < w.ts || r.RollCallTs == 0) {
			w.awaited = min(cmp.Or(w.awaited, address), address)
			w.mayBeClone = w.mayBeClone || r.isLive() && w.memory != memoryCurrent && r.CatalogId == v.catalog
		}
	}
	switch {
	case needsCopy && (w.awaited != "" || w.memory == memoryBlank):
		w.patience = ListedFor
	case w.awaited != "" || v.mayBeRestored || w.elected:
		w.patience = ShortPeerWait
	default:
		w.patience = 0
	}
	switch {
	case v.mayEnd && tso.Sub(v.now, w.ts) >= w.patience && (!w.isLong() || v.leaseHasExpired):
		w.phase, w.awaited, w.mayBeClone = waitIsOver, "", false
	case v.mayBeRestored && w.memory != memoryCurrent:
		w.phase = delaysStreams
	default:
		w.phase = delaysTakeovers
	}
	return w
}

func (w *peerWait) isOpen() bool { return w.phase != waitIsOver }
func (w *peerWait) isLong() bool { return w.isOpen() && w.patience == ListedFor }

// delays is false for a subscription that was created since, whose record no restore can have taken back.
func (w *peerWait) delays(sub *subscription.Subscription) bool { return w.isOpen() && sub.ID < w.ts }

// lacks reports whether the process serves nothing for want of a memory that is better than m.
func (w *peerWait) lacks(m memory) bool { return w.phase == delaysStreams && w.memory >= m }

func (w *peerWait) String() string {
	switch {
	case !w.isLong():
		return fmt.Sprintf("waiting up to %s for other pullers to confirm that etcd was not restored", ShortPeerWait)
	case w.awaited == "":
		return fmt.Sprintf("waiting up to %s for a puller that has kept its --data-dir to confirm that PD's etcd was not restored", ListedFor)
	}
	return fmt.Sprintf("waiting until puller %s has confirmed that PD's etcd was not restored, or is silent for %s", w.awaited, ListedFor)
}

// stepWait comes after each read of the registry. Only a look may end the wait.
func (o *Owner) stepWait(mayEnd bool) *peerWait {
	reg := o.registry
	checked, own := reg.get(checkedKey), reg.get(PullersDir+o.config.Self)
	view := peerView{
		now: reg.now, registryTerm: reg.term, catalogTerm: o.etcd.Term(), mayBeRestored: checked.Claim != nil && checked.Term != reg.term,
		listings: reg.dirs[PullersDir], self: o.config.Self, catalog: o.meta.GetCatalogId(), mayEnd: mayEnd,
	}
	// Its own listing says whether an earlier run was still waiting, so that a restart does not end that.
	switch {
	case tso.Sub(reg.now, reg.pulse.ts) < ListedFor:
	case reg.local.count == 0 || own.GetBlank():
		view.memory = memoryBlank
	case own.GetKnowsNothing() || reg.isOld(own):
		view.memory = memoryStale
	default:
		view.memory = memoryRecent
	}
	last := o.wait.Load()
	view.leaseHasExpired = last.lease != 0 && last.lease == reg.expiredWait
	o.wait.Store(new(last.next(view)))
	return o.wait.Load()
}

// timeWait has etcd count the time of a long one.
func (o *Owner) timeWait(ctx context.Context, w peerWait) (err error) {
	if !w.isLong() {
		return nil
	}
	if w.lease == 0 {
		w.lease, err = o.registry.etcd.Grant(ctx, ListedFor)
		o.wait.Store(&w)
		return err
	}
	isOver, err := o.registry.hasExpired(ctx, w.lease)
	if isOver {
		o.registry.expiredWait = w.lease
	}
	return err
}

// isAwaited reports whether some process has begun to wait for its peers since this one's last heartbeat.
func (reg *registry) isAwaited() bool {
	for _, r := range reg.dirs[PullersDir] {
		if r.GetRollCallTs() > reg.pulse.ts {
			return true
		}
	}
	return false
}

// AdmitTakeover comes before a takeover of sub, which has just been read from etcd.
// A new consumer believes that record, whatever its copy has had since.
func (o *Owner) AdmitTakeover(ctx context.Context, sub *subscription.Subscription) error {
	err := o.lookUntil(ctx, func(w *peerWait) bool {
		return w.catalogTerm == o.etcd.Term() && !w.delays(sub) || o.VerdictOf(sub) >= NeedsEpoch
	})
	return cmp.Or(err, o.CheckServed(ctx, sub), o.CheckListed())
}

// AwaitOriginal comes before a new stamp.
func (o *Owner) AwaitOriginal(ctx context.Context) error {
	return o.lookUntil(ctx, func(w *peerWait) bool { return !w.mayBeClone })
}

// lookUntil keeps a request waiting for as long as a short wait for peers can take.
func (o *Owner) lookUntil(ctx context.Context, isOver func(*peerWait) bool) error {
	for began := time.Now(); !isOver(o.wait.Load()); {
		// Thousands may be waiting, and one look does for all.
		if slot := time.Now().Truncate(peerWaitPoll).UnixNano(); o.lookedAt.Swap(slot) != slot || backend.IsStepped(ctx) {
			if _, err := o.look(ctx, false); err != nil || isOver(o.wait.Load()) {
				return err
			}
		}
		if backend.IsStepped(ctx) || time.Since(began) > 2*ShortPeerWait || !wait.Sleep(ctx, peerWaitPoll) {
			return fail.Unavailable("this puller is %s", o.wait.Load())
		}
	}
	return nil
}
