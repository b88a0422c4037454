package feed

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// hold passes rounds in which startTS holds left, and returns how often left was registered again.
func (r *rig) hold(rounds int, startTS uint64, locks ...tikv.Row) (registrations int) {
	for range rounds {
		r.resolve(startTS, left)
		r.round(right)
		r.routerTurn(tikv.MaxLookup)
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

func TestEveryOldTransactionOfAShardGoesToTheResolver(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		first, young := r.Now(), tso.Add(r.Now(), 1500*time.Millisecond)
		locks := []tikv.Row{prewrite("b", "1", first), prewrite("c", "1", first+1), prewrite("d", "1", young)}
		r.send(left, locks...)
		r.hold(3, first, locks...)
		if blocked := r.blocked; len(blocked) != 2 || blocked[young] != nil {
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

func TestShardFirstRegisteredBehindALockSoonStopsHoldingItsGroupBack(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		r.start(left)
		lock := prewrite("b", "1", tso.Add(r.Now(), -2*regroupAfter))
		r.send(left, lock, initialized)
		r.readSafepoint(0)
		for range 2 {
			r.resolve(lock.StartTS, left)
			r.round(right)
		}
		if sent := r.requests(1); len(sent) != 1 || !sent[0].Deregister {
			t.Fatalf("after two seconds it has sent %+v", sent)
		}
	})
}

// groupsOf answers the registrations that wait at node 1, each with the locks in its range, and returns their groups by shard.
func (r *rig) groupsOf(locks ...tikv.Row) map[uint64]uint64 {
	groups := make(map[uint64]uint64)
	for _, request := range r.requests(1) {
		if !request.Deregister {
			groups[request.Route.Shard] = request.Group
			own := slices.DeleteFunc(slices.Clone(locks), func(l tikv.Row) bool { return !request.Route.Range.Contains(string(l.Key)) })
			r.send(request.Route, append(own, initialized)...)
		}
	}
	r.readSafepoint(0)
	return groups
}

func TestHalvesOfAHeldShardStayApartUntilOneProvesFree(t *testing.T) {
	free, held := route(3, 2, 1, "a", "f"), route(left.Shard, 2, 1, "f", "m")
	for _, roundsHeld := range []int{0, 3} { // The split may come before the shard has been set apart.
		withRig(t, plentyOfMemory, func(r *rig) {
			r.startLive(left, right)
			lock := prewrite("g", "1", r.Now())
			r.send(left, lock)
			r.hold(roundsHeld, lock.StartTS, lock)
			r.pass(regroupAfter)
			r.reject(left, outdated(free, held))
			r.routerTurn(tikv.MaxLookup)
			if groups := r.groupsOf(lock); groups[free.Shard] != lock.StartTS || groups[held.Shard] != lock.StartTS {
				t.Fatalf("the halves are registered in the groups %v, and their transaction is %d", groups, lock.StartTS)
			}
			moved := make(map[uint64]uint64)
			for range 6 {
				r.resolve(lock.StartTS, free, held)
				r.round(right)
				maps.Copy(moved, r.groupsOf(lock))
			}
			if !maps.Equal(moved, map[uint64]uint64{free.Shard: sharedGroup}) {
				t.Fatalf("they then move to the groups %v", moved)
			}
		})
	}
}

func TestShardThatWasSetApartDoesNotGoBackAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		lock := prewrite("b", "1", r.Now())
		r.send(left, lock)
		if registrations := r.hold(2, lock.StartTS, lock); registrations != 1 {
			t.Fatalf("registered %d times", registrations)
		}
		r.send(left, rollback("b", lock.StartTS))
		if early, later := r.hold(4, lock.StartTS), r.hold(3, lock.StartTS); early != 0 || later != 1 {
			t.Fatalf("registered %d times in four seconds, and %d in the next three", early, later)
		}
	})
}

func TestRegistrationBehindALockCountsWhileThePlacementServerIsAway(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		lock := prewrite("b", "1", r.Now())
		r.nowReadAt.Store(new(time.Now()))
		time.Sleep(2 * reregisterAfter) // The feed's clock stands still.
		r.start(left)
		r.groupsOf(lock)
		r.nowReadAt.Store(nil)
		if registrations := r.hold(4, lock.StartTS, lock); registrations != 0 {
			t.Fatalf("registered %d times in four seconds", registrations)
		}
	})
}

func TestSilenceRepeatsNoRegistrationBehindALock(t *testing.T) {
	behindLock := func(r *rig) {
		r.start(left, right)
		r.groupsOf(prewrite("b", "1", tso.Add(r.Now(), -2*regroupAfter)))
	}
	withRig(t, plentyOfMemory, func(r *rig) {
		behindLock(r)
		for range 5 * ticksPerSecond {
			r.pass(tickInterval)
			r.resolve(r.Now(), right)
			r.watchdogTurn()
			r.routerTurn(tikv.MaxLookup)
		}
		r.wantRegistrations(1)
		r.round(right)
		r.reroute()
		r.wantRegistrations(1, "1 from 100")
	})
	withRig(t, plentyOfMemory, func(r *rig) {
		behindLock(r)
		for r.nodes[1].state != nodeDoubted {
			r.nodes[1].check(true, false)
		}
		r.wantRegistrations(1, "2 from 100")
	})
}

func TestShardThatMayBeBehindALockIsNotDroppedUntilItCouldBeRegisteredAgain(t *testing.T) {
	for _, caughtUp := range []bool{false, true} {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.startLive(right)
			r.start(left)
			if caughtUp {
				r.groupsOf(prewrite("b", "1", tso.Add(r.Now(), -2*regroupAfter)))
			}
			for _, want := range []uint64{1, 0} {
				r.Retain(nil)
				if followed := r.Count(set("a", "z")).Total; followed != want {
					t.Fatalf("caught up %t: %d shards are followed, want %d", caughtUp, followed, want)
				}
				r.pass(reregisterAfter)
			}
		})
	}
}

func TestAnErrorRepeatsARegistrationBehindALockOnlyOnANewRoute(t *testing.T) {
	for _, moves := range []bool{false, true} {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.start(left)
			r.groupsOf(prewrite("b", "1", tso.Add(r.Now(), -2*regroupAfter)))
			r.reject(left, tikv.ShardError{Reason: tikv.ShardNotFound})
			if moves {
				r.directory[0].Node = 2
			}
			for _, want := range []bool{moves, !moves} { // after three seconds, and after six
				r.reroute()
				if registered := len(r.requests(1))+len(r.requests(2)) > 0; registered != want {
					t.Fatalf("moves %t: registered is %t", moves, registered)
				}
			}
		})
	}
}

func TestShardThatIsLockedJustAfterAnErrorIsSetApartAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.send(left, prewrite("c", "brief", r.Now()))
		r.reject(left, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: 1})
		r.routerTurn(tikv.MaxLookup)
		if group := r.groupsOf()[left.Shard]; group != sharedGroup {
			t.Fatalf("a brief lock put it in group %d", group)
		}
		lock := prewrite("b", "1", r.Now())
		r.send(left, lock)
		if registrations := r.hold(2, lock.StartTS, lock); registrations != 1 {
			t.Fatalf("registered %d times in two seconds", registrations)
		}
	})
}

func TestOldLockInACatchUpGoesToTheResolverAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		r.resolve(r.Now(), right)
		r.start(left)
		old := tso.Add(r.Now(), -locks.Lifetime)
		r.send(left, prewrite("b", "1", old), prewrite("c", "1", r.Now()), initialized)
		if blocked := r.blocked; len(blocked) != 1 || len(blocked[old]) != 1 {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
	})
}

// An interactive transaction prewrites long after its start, and commits a moment later.
func TestLockIsAsOldAsItsPrewrite(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := r.Now()
		r.pass(time.Minute)
		r.resolve(r.Now(), right)
		r.send(left, prewrite("b", "1", startTS))
		for range 3 {
			r.pass(regroupAfter / 4)
			r.resolve(startTS, left)
			r.resolve(r.Now(), right)
			r.watchdogTurn()
		}
		if sent := r.requests(1); len(sent) > 0 || len(r.blocked) > 0 {
			t.Fatalf("a brief lock led to the requests %+v, and the resolver is given %v", sent, r.blocked)
		}
	})
}

// Each flush of a pipelined transaction replaces the key's lock, and TiKV does not say which is the later.
func TestKeyWrittenTwiceInOneTransaction(t *testing.T) {
	first, second, deletion, end := prewrite("b", "first", 110), prewrite("b", "second", 110), erase(prewrite("b", "", 110)), commit("b", 110, 120)
	short, heartbeat := end, prewrite("b", "", 110)
	short.Value = second.Value
	for name, test := range map[string]struct {
		rows []tikv.Row
		want []string // or else a gap
	}{
		"put, delete":                      {[]tikv.Row{initialized, first, deletion, erase(end)}, []string{"DELETE b=@120"}},
		"delete, put":                      {[]tikv.Row{initialized, deletion, second, end}, []string{"PUT b=second@120"}},
		"put, put":                         {[]tikv.Row{initialized, first, second, end}, []string{"PUT b=second@120"}},
		"a delete overtakes the scan":      {[]tikv.Row{deletion, first, initialized, erase(end)}, []string{"DELETE b=@120"}},
		"a short put overtakes the scan":   {[]tikv.Row{second, first, initialized, short}, []string{"PUT b=second@120"}},
		"a long put overtakes the scan":    {[]tikv.Row{second, first, initialized, end}, nil},
		"a put overtakes a scanned delete": {[]tikv.Row{second, deletion, end, initialized}, nil},
		"a later put settles it":           {[]tikv.Row{deletion, first, initialized, second, end}, []string{"PUT b=second@120"}},
		"a heartbeat settles nothing":      {[]tikv.Row{second, deletion, initialized, heartbeat, end}, nil},
		"an empty put, or a heartbeat":     {[]tikv.Row{initialized, first, heartbeat, end}, nil},
		"a heartbeat overtakes the scan":   {[]tikv.Row{heartbeat, first, initialized, end}, nil},
		"an empty put overtakes the scan":  {[]tikv.Row{first, heartbeat, initialized, end}, nil},
		"an empty put alone":               {[]tikv.Row{heartbeat, initialized, heartbeat, end}, []string{"PUT b=@120"}},
		"a put after a heartbeat":          {[]tikv.Row{initialized, first, heartbeat, second, end}, []string{"PUT b=second@120"}},
		"the same put twice":               {[]tikv.Row{second, second, initialized, end}, []string{"PUT b=second@120"}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.start(left)
				watch := r.Watch(set("a", "m"), 100, change.NoPrevious)
				r.send(left, test.rows...)
				r.wantLogged(test.want...)
				if gap := watch.gapTS.Load() == 120; gap != (test.want == nil) {
					t.Fatalf("the watch has a gap up to %d", watch.gapTS.Load())
				}
			})
		})
	}
}
