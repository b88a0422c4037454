package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// holdAt plays a node that has no lock, and yet resolves left no further than ts. It returns how long left stayed registered.
func (r *rig) holdAt(ts uint64) time.Duration {
	r.initializeAll()
	began := time.Now()
	for s := r.table.At(left.Range.Start); s.attempt == nil || !s.attempt.staleLock; {
		if time.Since(began) > time.Minute {
			r.t.Fatal("the shard is still registered")
		}
		r.initializeAll()
		r.resolve(ts, left)
		r.round(right)
		for startTS := range r.blocked {
			r.noteNoLocks(left, startTS)
			delete(r.blocked, startTS)
		}
	}
	return time.Since(began)
}

// pollUntilRegistered returns how long that took.
func (r *rig) pollUntilRegistered() time.Duration {
	began := time.Now()
	for !slices.ContainsFunc(r.sent[1], func(q tikv.Request) bool { return !q.Deregister }) {
		r.round(right)
		r.routerTurn(tikv.MaxLookup)
	}
	return time.Since(began)
}

func TestAShardThatIsHeldByNoLockIsPolledForLongerEachTime(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.store, r.life = &polledStore{Store: r.store, lockTS: never}, r.t.Context()
		startTS := r.Now()
		r.send(left, prewrite("b", "1", startTS))
		for _, stay := range []time.Duration{firstStay, 2 * firstStay} {
			if held := r.holdAt(startTS); held > 6*time.Second {
				r.t.Errorf("it was held for %v", held)
			}
			if sent := r.requests(1); !sent[len(sent)-1].Deregister {
				r.t.Fatalf("the requests are %+v", sent)
			}
			r.publishOnce()
			status := r.Slowest(keys.Set{left.Range}, 1)[0]
			if tso.Sub(r.Now(), status.ResolvedTs) > time.Second || !strings.Contains(status.WaitingFor, staleLockRemedy) {
				r.t.Errorf("the shard is %v", status)
			}
			if polled := r.pollUntilRegistered(); polled < stay || polled > stay+maxPollPeriod+time.Second {
				r.t.Errorf("it was polled for %v, want %v", polled, stay)
			}
		}
	})
}

// Another client keeps the shard registered, so its node still counts the lock when the puller returns.
func TestAShardThatReturnsToItsStaleLockLeavesAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.store, r.life = &polledStore{Store: r.store, lockTS: never}, r.t.Context()
		startTS := r.Now()
		r.send(left, prewrite("b", "1", startTS))
		r.holdAt(startTS)
		r.requests(1)
		r.pollUntilRegistered()
		r.holdAt(startTS)
		var wrong error
		if lag := tso.Sub(r.Now(), r.table.At(left.Range.Start).checkpoint()); lag >= locks.Lifetime {
			wrong = fmt.Errorf("it fell %v behind again", lag)
		}
		testtool.KnownIssue(r.t, "silent-rollback-holds-watermark", wrong)
	})
}

func TestALockThatHasEndedBeforeTheScanLeavesItsShardRegistered(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		startTS := r.Now()
		for len(r.blocked) == 0 {
			r.resolve(startTS, left)
			r.round(right)
		}
		r.noteNoLocks(left, startTS)
		r.watchdogTurn()
		for range 10 {
			r.round(left, right)
		}
		if sent := r.requests(1); len(sent) > 0 {
			r.t.Errorf("the requests are %+v", sent)
		}
	})
}

// The key was locked again soon after its silent rollback, so the node has forgotten the first lock.
func TestALockThatItsNodeHasPassedIsForgotten(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.send(left, prewrite("b", "1", r.Now()))
		for range 10 {
			r.round(left)
			r.pass(time.Second / 2)
		}
		if open := r.nodes[1].locks.Len(); open > 0 {
			r.t.Errorf("%d locks are kept", open)
		}
	})
}
