package feed

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// round lets a resolved interval pass, at the end of which routes are listed.
func (r *rig) round(routes ...tikv.Route) {
	r.t.Helper()
	r.pass(time.Second)
	r.resolve(r.Now(), routes...)
	r.watchdogTurn()
}

func TestSilentShardIsRegisteredAgain(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		for range silentRounds - 2 {
			r.round(left)
		}
		r.reroute()
		r.wantRegistrations(1)

		for range 4 {
			r.send(right, committed("n", "rows prove nothing", r.Now()))
			r.round(left)
		}
		if slowest := r.Slowest(set("a", "q"), 1)[0]; slowest.ShardId != right.Shard || !strings.Contains(slowest.WaitingFor, "silent") {
			r.t.Fatalf("the slowest shard is %v", slowest)
		}
		r.reroute()
		r.wantRegistrations(1, "2 from 100")
	})
}

// The end of a scan overtakes the live queue, and so the rounds that wait in it.
func TestRoundsOlderThanARegistrationAreNotItsSilence(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		behind := r.Now()
		r.pass(10 * time.Second)
		r.startLive(right)
		for n := range uint64(2 * silentRounds) {
			r.resolve(behind+n, left)
			r.watchdogTurn()
		}
		if counts := r.Count(set("a", "q")); counts.Live != 2 {
			r.t.Fatalf("the shards are {%v}", counts)
		}
	})
}

// The node's own queue may be long, and a new registration goes to its back.
func TestStalledCatchUpGivesBackItsSlotWithGrowingPatience(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		patience := 0
		for range 3 {
			r.wantRegistrations(1, "1 from 100")
			sweeps := 0
			for ; r.Count(set("a", "m")).CatchingUp == 1 && sweeps < 10_000; sweeps++ {
				r.watchdogTurn()
			}
			if sent := r.requests(1); len(sent) != 1 || !sent[0].Deregister || sweeps <= patience {
				r.t.Fatalf("sent %+v after %d sweeps, and after %d the last time", sent, sweeps, patience)
			}
			patience = sweeps
			r.audit()
			r.reroute()
		}
	})
}

func TestQuietCatchUpIsJudgedByItsNodesOthers(t *testing.T) {
	for name, test := range map[string]struct {
		othersTake, streamIsBehind time.Duration
		// restarts is how often it is registered again in 50 s.
		restarts int
	}{
		"they are quick":       {10 * time.Millisecond, 0, 1},
		"they are slow":        {22 * time.Second, 0, 0},
		"its stream is behind": {10 * time.Millisecond, time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.start(right)
				r.pass(test.othersTake)
				r.initializeAll()
				r.directory = []tikv.Route{left, right}
				r.Follow(keys.Set{left.Range}, 100)
				r.routerTurn(tikv.MaxLookup)
				r.wantRegistrations(1, "1 from 100")
				restarts := 0
				for began := time.Now(); time.Since(began) < 50*time.Second; {
					r.pass(ticksPerSweep * tickInterval)
					r.resolve(tso.Add(r.Now(), -test.streamIsBehind), right)
					r.watchdogTurn()
					r.routerTurn(tikv.MaxLookup)
					for _, request := range r.requests(1) {
						if request.Route == left && request.Deregister {
							restarts++
							if time.Since(began) > 6*time.Second {
								t.Errorf("it was given up after %s", time.Since(began))
							}
						}
					}
				}
				if restarts != test.restarts {
					t.Errorf("it was given up %d times, want %d", restarts, test.restarts)
				}
			})
		})
	}
}

func TestLongTransactionIsSetApartOnceAndReported(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := r.Now()
		lock := prewrite("b", "1", startTS)
		r.send(left, lock)
		registrations := 0
		for range 30 {
			r.resolve(startTS, left)
			r.round(right)
			for _, request := range r.requests(1) {
				if !request.Deregister {
					registrations++
					r.send(request.Route, lock, initialized)
					r.readSafepoint(0)
				}
			}
		}
		if registrations != 1 || r.groups[left.Shard] == r.groups[right.Shard] {
			r.t.Fatalf("%d registrations left the shards in groups %v", registrations, r.groups)
		}
		if blocked := r.blocked; len(blocked) != 1 || len(blocked[startTS]) != 1 {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
		if slowest := r.Slowest(set("a", "q"), 1)[0]; !strings.Contains(slowest.WaitingFor, "transaction") {
			r.t.Fatalf("the slowest shard is %v", slowest)
		}
	})
}

// The shard was resolved a little past the transaction's start before the lock came.
func TestDeadTransactionThatStopsAWholeStreamGoesToTheResolver(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := r.Now()
		lock := prewrite("b", "1", startTS)
		r.send(left, lock)
		for range 30 {
			r.resolve(startTS+1, left, right)
			r.round()
			for _, request := range r.requests(1) {
				if !request.Deregister {
					r.send(request.Route, lock, initialized)
					r.readSafepoint(0)
				}
			}
		}
		if blocked := r.blocked; len(blocked[startTS]) != 1 {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
	})
}

// TiKV hides the prewrites of bulk loads, and lets their locks hold the shard all the same.
func TestShardHeldByUnseenLocksGoesToTheResolver(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := r.Now()
		for range 60 {
			r.resolve(startTS, left)
			r.round(right)
		}
		if blocked := r.blocked; len(blocked) != 1 || len(blocked[startTS]) != 1 {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
	})
}

func TestWholeStreamHeldByUnseenLocksGoesToTheResolver(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := r.Now()
		for range 60 {
			r.resolve(startTS, left, right)
			r.round()
		}
		if blocked := r.blocked; len(blocked[startTS]) != 2 {
			r.t.Fatalf("the lock resolver is given %v", blocked)
		}
	})
}

// A slow start leaves its last shards far behind when they go live, and each could cost a scan for locks.
func TestLateStarterIsNotTakenForAHiddenLock(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.startLive(right)
		r.pass(2 * hiddenLockAfter)
		r.reject(right, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: right.Node})
		r.reroute()
		r.initializeAll()
		r.round(left)
		if len(r.blocked) > 0 {
			r.t.Fatalf("it looks for the locks of %v", r.blocked)
		}
		for began := time.Now(); time.Since(began) <= locks.Lifetime; {
			r.resolve(100, right)
			r.round(left)
		}
		if len(r.blocked) != 1 {
			r.t.Errorf("it looks for the locks of %v", r.blocked)
		}
	})
}

// lateClock answers with the time at which it was asked, a second later.
type lateClock struct{ Store }

func (lateClock) Now(context.Context) (uint64, error) {
	defer time.Sleep(time.Second)
	return tso.FromTime(time.Now()), nil
}

func TestALateAnswerDoesNotSetTheFeedsClockBack(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second/2)
		defer cancel()
		r.store = lateClock{r.store}
		r.readClock(ctx)
		if behind := time.Since(tso.Time(r.estimatedNow())); behind != 0 {
			t.Errorf("the estimate is %v behind", behind)
		}
	})
}

// After its clock is set back, the placement server's timestamps rise only in their logical part.
func TestLockGoesToTheResolverWhileTheStoresClockStandsStill(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := tso.Add(r.Now(), time.Hour)
		r.now.Store(startTS)
		r.send(left, prewrite("b", "1", startTS))
		var earlier clockReading
		for second := range 10 {
			if second < int(locks.Lifetime/time.Second) && len(r.blocked) > 0 {
				r.t.Fatalf("after %d s the resolver is given %v", second, r.blocked)
			}
			r.pass(time.Second)
			earlier = r.compareClocks(earlier, clockReading{r.now.Add(1), time.Now()})
			r.resolve(startTS, left)
			r.resolve(r.Now(), right)
			r.watchdogTurn()
		}
		if len(r.blocked[startTS]) != 1 {
			r.t.Fatalf("the lock resolver is given %v", r.blocked)
		}
	})
}
