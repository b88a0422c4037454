package feed

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// hold passes rounds in which startTS holds left, and returns how often left was registered again.
func (r *rig) hold(rounds int, startTS uint64, locks ...tikv.Row) (registrations int) {
	for range rounds {
		r.resolve(startTS, left)
		r.round(right)
		for _, request := range r.requests(1) {
			if !request.Deregister {
				registrations++
				r.send(request.Route, append(locks, initialized)...)
				r.readSafepoint(0)
			}
		}
	}
	return registrations
}

func TestEveryOldTransactionOfAShardGoesToTheResolverBeforeItExpires(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		first, young := r.Now(), tso.Add(r.Now(), 1500*time.Millisecond)
		locks := []tikv.Row{prewrite("b", "1", first), prewrite("c", "1", first+1), prewrite("d", "1", young)}
		r.send(left, locks...)
		r.hold(2, first, locks...)
		if blocked := r.takeBlocked(); len(blocked) != 2 || blocked[young] != nil {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
	})
}

func TestShardFirstRegisteredBehindALockIsNotSetApartAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		r.start(left)
		lock := prewrite("b", "1", tso.Add(r.Now(), -2*regroupAfter))
		r.send(left, lock, initialized)
		r.readSafepoint(0)
		if early, later := r.hold(5, lock.StartTS, lock), r.hold(5, lock.StartTS, lock); early != 0 || later != 1 {
			r.t.Fatalf("registered %d times in five seconds, and %d in the next five", early, later)
		}
	})
}

func TestOldLockInACatchUpGoesToTheResolverAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		r.resolve(r.Now(), right)
		r.start(left)
		old := tso.Add(r.Now(), -resolveAfter)
		r.send(left, prewrite("b", "1", old), prewrite("c", "1", r.Now()), initialized)
		if blocked := r.takeBlocked(); len(blocked) != 1 || len(blocked[old]) != 1 {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
	})
}
