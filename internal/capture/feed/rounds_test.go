package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestRecoveredShardThatMissesARoundIsRegisteredAgain(t *testing.T) {
	const interval = time.Second
	for name, test := range map[string]struct {
		catchUp, behind, lockAfter time.Duration
		roundComesAfter, listed    bool
		again                      bool
	}{
		"the round comes during its catch-up":  {catchUp: interval / 10, again: true},
		"the round's list is older than it":    {catchUp: interval / 10, roundComesAfter: true, again: true},
		"the round lists it":                   {catchUp: interval / 10, roundComesAfter: true, listed: true},
		"its catch-up is slow":                 {catchUp: interval / 2},
		"the stream is behind":                 {catchUp: interval / 10, behind: 2 * interval},
		"a lock would hold it anyway":          {catchUp: interval / 10, lockAfter: time.Millisecond},
		"it would come too soon behind a lock": {catchUp: interval / 100, lockAfter: interval / 10},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(left, right)
				first := r.Now()
				second := tso.Add(first, interval)
				r.pass(test.behind)
				r.resolve(first, left, right)
				r.reject(right, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: right.Node})
				r.routerTurn(tikv.MaxLookup)
				registration := fmt.Sprintf("%d from %d", right.Shard, first)
				r.wantRegistrations(right.Node, registration)

				r.pass(test.catchUp)
				if !test.roundComesAfter {
					r.resolve(second, left)
				}
				if test.lockAfter > 0 {
					r.send(right, prewrite("n", "1", tso.Add(first, test.lockAfter)))
				}
				r.send(right, initialized)
				r.readSafepoint(0)
				if test.roundComesAfter {
					r.resolve(second, left)
				}
				if test.listed {
					r.resolve(second, right)
				}
				r.pass(PublishInterval)
				r.publishOnce()
				if !test.again {
					r.wantRegistrations(right.Node)
					return
				}
				r.wantCoverage(right.Range, 100, first)
				r.wantRegistrations(right.Node, registration)
				r.send(right, initialized)
				r.readSafepoint(0)
				r.pass(PublishInterval)
				r.publishOnce()
				r.wantCoverage(right.Range, 100, second)
				r.wantRegistrations(right.Node)
			})
		})
	}
}

func TestANewTableThatMissesARoundIsRegisteredAgainThoughItAwaitsTheSafepoint(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.LogPreviousValues(change.DeletedRows)
		r.startLive(left)
		first := r.Now()
		r.resolve(first, left)
		r.directory = append(r.directory, right)
		r.FollowNewTable(keys.Set{right.Range}, first-1)
		r.routerTurn(tikv.MaxLookup)
		r.wantRegistrations(right.Node, fmt.Sprintf("%d from %d", right.Shard, first-1))

		r.pass(time.Second / 10)
		r.resolve(tso.Add(first, time.Second), left)
		r.send(right, committed("n", "inserted", first), initialized)
		r.pass(PublishInterval)
		r.publishOnce()
		r.readSafepoint(0)
		for range 2 {
			r.pass(PublishInterval)
			r.publishOnce()
		}
		r.wantRegistrations(right.Node, fmt.Sprintf("%d from %d", right.Shard, first))
	})
}
