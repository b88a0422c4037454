package feed

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// neighboursLag plays 20 rounds in each of which lock holds left, and then returns how far right is behind.
// The node resolves right only as far as left while they share a group, and a third shard up to the present.
func (r *rig) neighboursLag(lock func() tikv.Row, end func(tikv.Row) tikv.Row) time.Duration {
	far := route(3, 1, 1, "s", "z")
	r.startLive(left, right, far)
	r.pass(time.Minute)
	for range 20 {
		r.pass(time.Second)
		held := lock()
		r.send(left, held)
		r.resolve(held.StartTS, left)
		if r.groups[right.Shard] == r.groups[left.Shard] {
			r.resolve(held.StartTS, right)
		} else {
			r.resolve(r.Now(), right)
		}
		r.resolve(r.Now(), far)
		var open []tikv.Row
		if end != nil {
			r.send(left, end(held))
		} else {
			open = append(open, held)
		}
		r.watchdogTurn()
		r.routerTurn(tikv.MaxLookup)
		r.groupsOf(open...)
	}
	return tso.Sub(r.Now(), r.Resolved(keys.Set{right.Range}))
}

func TestOldTransactionsWithBriefLocksHoldNoOtherShard(t *testing.T) {
	const age, promised = 20 * time.Second, 5 * time.Second
	withRig(t, plentyOfMemory, func(r *rig) {
		lasting := prewrite("b", "1", tso.Add(r.Now(), time.Minute-age))
		if lag := r.neighboursLag(func() tikv.Row { return lasting }, nil); lag > promised {
			r.t.Fatalf("beside one lock that lasts, another shard is %s behind", lag)
		}
	})
	withRig(t, plentyOfMemory, func(r *rig) {
		rollsBack := func(lock tikv.Row) tikv.Row { return rollback("b", lock.StartTS) }
		if lag := r.neighboursLag(func() tikv.Row { return prewrite("b", "1", tso.Add(r.Now(), -age)) }, rollsBack); lag > promised {
			r.t.Fatalf("beside transactions that roll back, another shard is %s behind", lag)
		}
	})
	withRig(t, plentyOfMemory, func(r *rig) {
		commits := func(lock tikv.Row) tikv.Row { return commit("b", lock.StartTS, r.Now()+1) }
		if lag := r.neighboursLag(func() tikv.Row { return prewrite("b", "1", tso.Add(r.Now(), -age)) }, commits); lag > promised {
			r.t.Fatalf("a shard with no transaction is %s behind", lag)
		}
		if moves := testutil.ToFloat64(r.metrics.retries.WithLabelValues("long_transaction")); moves != 1 {
			r.t.Fatalf("shards were moved %v times", moves)
		}
		r.reject(left, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: 1})
		r.routerTurn(tikv.MaxLookup)
		if group, registered := r.groupsOf()[left.Shard]; !registered || group == sharedGroup {
			r.t.Fatalf("after an error it is in group %d", group)
		}
	})
}

func TestTransactionsThatAnOutageDelayedMoveNoShard(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		for range 3 {
			r.round(left, right)
			began := r.Now()
			r.pass(5 * time.Second)
			for _, key := range []string{"b", "c"} {
				r.send(left, prewrite(key, "1", began), commit(key, began, r.Now()))
				r.pass(regroupAfter / 4)
				r.watchdogTurn()
			}
		}
		r.wantRegistrations(1)
	})
}

// A hand-over compares these two timestamps: see cluster.TestASuccessorIsAbreastThoughALateLockHoldsItFurtherBack.
func TestALateLockLeavesAnOwnerAndItsSuccessorEquallyFar(t *testing.T) {
	followed := keys.Set{left.Range}
	var (
		lock  tikv.Row
		owner uint64
	)
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		lock = prewrite("b", "1", r.Now())
		for range 5 {
			r.round(left)
		}
		r.send(left, lock)
		r.resolve(lock.StartTS, left)
		owner = r.Resolved(followed)
	})
	withRig(t, plentyOfMemory, func(r *rig) {
		r.pass(10 * time.Second)
		r.directory = []tikv.Route{left}
		r.Follow(followed, owner)
		r.routerTurn(tikv.MaxLookup)
		r.groupsOf(lock)
		r.resolve(lock.StartTS, left)
		if resolved, caughtUp := r.Resolved(followed), r.CaughtUp(followed); resolved != lock.StartTS || caughtUp < owner {
			r.t.Fatalf("the owner is at %d, and the successor is resolved to %d and caught up to %d", owner, resolved, caughtUp)
		}
	})
}
