package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// neighboursLag plays 20 rounds in each of which lock holds left, and then returns how far right is behind.
// The node resolves right only as far as left while they share a group, and a third shard up to the present.
func (r *rig) neighboursLag(lock func() tikv.Row, commits bool) time.Duration {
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
		if commits {
			r.send(left, commit(string(held.Key), held.StartTS, r.Now()+1))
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
		if lag := r.neighboursLag(func() tikv.Row { return lasting }, false); lag > promised {
			r.t.Fatalf("beside one lock that lasts, another shard is %s behind", lag)
		}
	})
	withRig(t, plentyOfMemory, func(r *rig) {
		var wrong error
		if lag := r.neighboursLag(func() tikv.Row { return prewrite("b", "1", tso.Add(r.Now(), -age)) }, true); lag > promised {
			wrong = fmt.Errorf("a shard with no transaction is %s behind", lag)
		}
		testtool.KnownIssue(t, "old-transactions-hold-other-shards", wrong)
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
		var wrong error
		switch successor := r.Resolved(followed); {
		case successor == 0:
			r.t.Fatal("the successor is not resolved at all")
		case successor < owner:
			wrong = fmt.Errorf("the successor has all that the owner has, and reports %s less", tso.Sub(owner, successor))
		}
		testtool.KnownIssue(t, "hand-over-waits-for-late-lock", wrong)
	})
}
