package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// recoverAfter has left registered again, after it has been resolved and then heard nothing for so long.
func (r *rig) recoverAfter(away time.Duration) (resolved uint64) {
	resolved = r.Now()
	r.resolve(resolved, left)
	r.pass(away)
	r.reject(left, tikv.ShardError{Reason: tikv.NotLeader})
	r.reroute()
	return resolved
}

func TestOnlyAStaleCopyThatNobodyReadsBeginsAfresh(t *testing.T) {
	all := keys.Set{left.Range}
	for name, c := range map[string]struct {
		owned, awaited     keys.Set
		read, held, afresh bool
		away               time.Duration
		class              queue.Class
	}{
		"owned":                 {owned: all, away: time.Minute, class: queue.Recovery},
		"read":                  {read: true, away: time.Minute, class: queue.Recovery},
		"being handed back":     {awaited: all, away: time.Minute, afresh: true, class: queue.Start},
		"another's by now":      {away: time.Minute, afresh: true, class: queue.Standby},
		"away for an election":  {away: 20 * time.Second, class: queue.Standby},
		"held by a transaction": {held: true, away: time.Minute, class: queue.Standby},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(left)
				r.SetDuties(c.owned, c.awaited)
				if c.read {
					defer r.Watch(all, 100, change.NoPrevious).Close()
				}
				r.table.At(left.Range.Start).behindLock = c.held
				resolved := r.recoverAfter(c.away)
				from, since := resolved, uint64(100)
				if c.afresh {
					from = tso.Add(r.Now(), -standbyHistory)
					since = from
				}
				r.wantRegistrations(1, fmt.Sprint("1 from ", from))
				r.wantCoverage(left.Range, since, resolved)
				if class, _ := r.urgency(r.table.At(left.Range.Start)); class != c.class {
					r.t.Errorf("its class is %v, want %v", class, c.class)
				}
			})
		})
	}
}

func TestAReaderThatComesAsAStaleCopyBeginsAfreshHearsOfTheGap(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.SetDuties(nil, nil)
		resolved := r.recoverAfter(time.Minute)
		watch := r.Watch(keys.Set{left.Range}, resolved, change.NoPrevious)
		missing, _ := r.Missing(keys.Set{left.Range}, change.NoPrevious, keys.Progress{TS: resolved})
		r.publishNodes()
		if len(missing) == 0 && watch.TakeGap() != tso.Add(r.Now(), -standbyHistory) {
			r.t.Error("the reader takes the log for whole")
		}
	})
}

func TestOnlyRegistrationsThatNoFailureHasCausedArePaced(t *testing.T) {
	all := keys.Set{keys.Everything}
	for name, c := range map[string]struct {
		owned, awaited keys.Set
		later          time.Duration
		paced          bool
	}{
		"a start":                       {owned: all, paced: true},
		"a hand-over":                   {awaited: all, paced: true},
		"a takeover":                    {},
		"a start long after a takeover": {later: 2 * inheritFor, paced: true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.SetDuties(c.owned, c.awaited)
				r.SetDuties(all, nil)
				r.pass(c.later)
				var routes []tikv.Route
				for i := range uint64(900) {
					routes = append(routes, route(i+1, 1, 1, fmt.Sprintf("a%03d", i), fmt.Sprintf("a%03d", i+1)))
				}
				r.start(routes...)
				r.initializeAll()
				if queued := r.Count(all).Queued; queued > 0 != c.paced {
					r.t.Errorf("%d registrations wait", queued)
				}
			})
		})
	}
}
