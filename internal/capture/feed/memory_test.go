package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const scarceMemory = 64 << 10

// flood sends rows that take sixteen times the feed's memory.
func (r *rig) flood(row func(key, value string) tikv.Row) {
	r.t.Helper()
	for n := range 16 * scarceMemory >> 10 {
		r.send(left, row(fmt.Sprint("b", n), strings.Repeat("v", 1<<10)))
		if r.memoryBytes > scarceMemory {
			r.t.Fatalf("%d bytes are held after %d rows", r.memoryBytes, n)
		}
	}
}

func TestHugeTransactionIsLeftToTheStore(t *testing.T) {
	for outcome, test := range map[string]struct {
		finish func(key, value string) tikv.Row
		since  uint64
	}{
		"committed":   {func(key, _ string) tikv.Row { return commit(key, 110, 130) }, 130},
		"rolled back": {func(key, _ string) tikv.Row { return rollback(key, 110) }, 100},
	} {
		t.Run(outcome, func(t *testing.T) {
			withRig(t, scarceMemory, func(r *rig) {
				r.startLive(left, right)
				r.send(right, prewrite("n", "bystander", 105))
				r.flood(func(key, value string) tikv.Row { return prewrite(key, value, 110) })
				r.send(right, commit("n", 105, 120))
				r.resolve(125, right)
				r.wantLogged("PUT n=bystander@120")
				r.wantCoverage(right.Range, 100, 125)

				r.flood(test.finish)
				r.resolve(140, left)
				r.send(left, committed("c", "after", 150))
				r.wantLogged("PUT c=after@150")
				r.wantCoverage(left.Range, test.since, 140)
			})
		})
	}
}

// A transaction that locks a key after the shard was resolved past its start holds nothing back, so the shard resumes beside it.
func TestHeartbeatIsNotTakenForTheValueOfAShedLock(t *testing.T) {
	withRig(t, scarceMemory, func(r *rig) {
		r.startLive(left)
		r.resolve(120, left)
		r.flood(func(key, value string) tikv.Row { return prewrite(key, value, 110) })
		r.resolve(120, left)
		r.send(left, prewrite("b0", "", 110), commit("b0", 110, 130))
		r.wantLogged()
		r.wantCoverage(left.Range, 130, 120)
	})
}

func TestHugeCatchUpFinishesWithAGap(t *testing.T) {
	withRig(t, scarceMemory, func(r *rig) {
		r.start(left)
		r.flood(func(key, value string) tikv.Row { return committed(key, value, 130) })
		r.send(left, prewrite("c", "open", 135), initialized)
		r.readSafepoint(0)
		r.resolve(135, left)
		r.send(left, commit("c", 135, 140))
		r.wantLogged("PUT c=open@140")
		r.wantCoverage(left.Range, 130, 135)
		r.wantRegistrations(1)
	})
}

func TestAShedCatchUpThatGoesOnBeginsAgainAtThePresent(t *testing.T) {
	withRig(t, scarceMemory, func(r *rig) {
		r.start(left)
		var endedTS []uint64
		for range 2 { // The second is left to finish.
			r.flood(func(key, value string) tikv.Row { return committed(key, value, 130) })
			r.requests(1)
			r.pass(time.Second)
			r.send(left, committed("c", "more", 130))
			endedTS = append(endedTS, r.Now())
			r.reroute()
		}
		r.send(left, initialized)
		r.readSafepoint(0)
		r.resolve(r.Now(), left)
		missing, upTo := r.Missing(keys.Set{left.Range}, change.NoPrevious, keys.Progress{TS: 130})
		if len(missing) == 0 || upTo < endedTS[0] || upTo >= endedTS[1] || r.Resolved(missing) < upTo || !r.LongHistory("c", 130) {
			t.Errorf("the log lacks %v up to %v ago", missing, tso.Sub(r.Now(), upTo))
		}
	})
}

func TestResolvedTimestampsTakeNoMemory(t *testing.T) {
	withRig(t, scarceMemory, func(r *rig) {
		r.startLive(left, right)
		batch := tikv.Batch{Resolved: tikv.Resolved{Group: r.groups[left.Shard], TS: 100, Shards: []uint64{left.Shard, right.Shard}}}
		allocations := testing.AllocsPerRun(1000, func() {
			batch.Resolved.TS++
			_ = r.nodes[1].apply(&batch)
			r.nodes[1].lock() // which publishes
			r.nodes[1].unlock()
		})
		r.wantCoverage(span("a", "q"), 100, batch.Resolved.TS)
		if allocations != 0 {
			r.t.Fatalf("a round allocates %v times", allocations)
		}
	})
}

// Each is shed before the last has ended, so the shard never stops shedding.
func TestHugeTransactionsThatOverlapDoNotStopTheirShard(t *testing.T) {
	withRig(t, scarceMemory, func(r *rig) {
		r.startLive(left)
		begin := func(ts uint64) {
			r.flood(func(key, value string) tikv.Row { return prewrite(fmt.Sprint(key, "/", ts), value, ts) })
		}
		begin(110)
		for ts := uint64(110); ts < 200; ts += 10 {
			begin(ts + 10)
			r.flood(func(key, _ string) tikv.Row { return commit(fmt.Sprint(key, "/", ts), ts, ts+15) })
			r.resolve(ts+10, left)
			r.wantCoverage(left.Range, ts+15, ts+10)
		}
		r.wantLogged()
	})
}

func TestADeadLockAmongThoseThatWereShedGoesToTheResolver(t *testing.T) {
	withRig(t, scarceMemory, func(r *rig) {
		r.startLive(left, right)
		dead := prewrite("a1", "1", r.Now())
		r.send(left, dead)
		r.flood(func(key, value string) tikv.Row { return prewrite(key, value, r.Now()+1) })
		for range 5 {
			r.resolve(dead.StartTS, left)
			r.round(right)
			r.groupsOf(dead)
			r.flood(func(key, value string) tikv.Row { return prewrite(key, value, r.Now()) })
		}
		if len(r.blocked[dead.StartTS]) != 1 || r.groups[left.Shard] == sharedGroup {
			t.Fatalf("for transaction %d, the resolver is given %v, and the shard is in group %d", dead.StartTS, r.blocked, r.groups[left.Shard])
		}
	})
}
