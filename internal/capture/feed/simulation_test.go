package feed

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

var seeds = flag.Uint64("seeds", 60, "how many histories to simulate")

// TestSimulation runs the feed against the model store while shards split, merge
// and move, routes go stale, nodes crash, and ranges are followed and dropped.
func TestSimulation(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, seed, func(s *simulation) {
				for range 4000 {
					s.step()
					if s.dice.IntN(4) == 0 {
						s.check()
					}
				}
			})
		})
	}
}

// TestSimulationOfTwoStreams has the keys of high subscriptions change all the while.
func TestSimulationOfTwoStreams(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, seed, func(s *simulation) {
				s.twoStreams = true
				for range 4000 {
					switch n := s.dice.IntN(400); {
					case n == 0:
						a, b := s.store.anyKey(), s.store.anyKey()
						s.SetHigh(set(min(a, b), max(a, b)+"\x00"))
					case n < 20:
						s.changeStreams()
					case n < 120:
						s.check()
					}
					s.step()
				}
				s.heal()
				for _, shard := range s.table.InState(keys.Set{keys.Everything}, live) {
					if shard.high != s.placement.high.Overlaps(shard.Span()) {
						t.Errorf("%v is on the wrong stream", shard.Span())
					}
				}
			})
		})
	}
}

// TestSimulationOfShedLocks keeps one key busy with pipelined transactions on a shard that is mostly live, and often sheds that.
func TestSimulationOfShedLocks(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, 6*seed+5, func(s *simulation) {
				for step := range 4000 {
					if step%500 == 0 {
						s.heal()
					}
					switch n, node := s.dice.IntN(100), s.store.anyNode(); {
					case n < 30:
						s.store.write(modelKey(0))
					case n < 85:
						s.store.publishResolved(node)
					case n < 98:
						limit := s.memoryLimit
						s.memoryLimit = 0
						s.shed()
						s.memoryLimit = limit
					default:
						s.step()
					}
					for node := uint64(1); node <= modelNodes && s.dice.IntN(8) > 0; node++ {
						s.exchange(node)
					}
					s.check()
				}
			})
		})
	}
}

// simulate plays a history and heals it. One seed in three has little memory, and one in two has pipelined transactions.
func simulate(t *testing.T, seed uint64, play func(*simulation)) {
	memoryBytes := int64(plentyOfMemory)
	if seed%3 == 2 {
		memoryBytes = 2000
	}
	withRig(t, memoryBytes, func(r *rig) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &simulation{rig: r, dice: random, store: newModel(random), logged: make(map[string][]uint64), shedding: make(map[string]uint64)}
		s.store.rewrites = seed%2 == 1
		play(s)
		s.heal()
		if shed := r.gaps("out_of_memory"); shed > 0 && memoryBytes == plentyOfMemory {
			t.Errorf("%d gaps with memory to spare", shed)
		}
		gaps := r.gaps("inverted_commits") + r.gaps("commit_without_prewrite") - s.shedCommits
		if memoryBytes == plentyOfMemory && !s.store.rewrites {
			gaps += r.gaps("ambiguous_prewrites")
		}
		if gaps > 0 {
			t.Errorf("%d gaps from a store that kept its order", gaps)
		}
	})
}

type simulation struct {
	*rig
	dice  *rand.Rand
	store *model
	// asked is the look-ups in flight.
	asked   []keys.Set
	logged  map[string][]uint64
	readers []*reader
	// shedding is the store's time when each key's shard was last seen to have shed its locks.
	shedding map[string]uint64
	// shedCommits counts the commits that found no prewrite for that reason.
	shedCommits int
	twoStreams  bool
}

// reader is a leg: it has every change of its ranges at or below ts.
type reader struct {
	*Watch
	ts uint64
}

func (s *simulation) step() {
	m, key, node := s.store, s.store.anyKey(), s.store.anyNode()
	if s.twoStreams {
		node |= highStream * s.dice.Uint64N(2)
	}
	switch n := s.dice.IntN(1000); {
	case n < 200:
		m.write(key)
	case n < 700:
		s.exchange(node)
	case n < 730:
		m.publishResolved(node)
	case n < 860:
		s.routerStep()
	case n < 900:
		s.pass(time.Duration(s.dice.IntN(200)) * time.Millisecond)
		s.now.Store(m.timestamp())
	case n < 930:
		s.readSafepoint(0)
	case n < 950:
		s.report(key)
	case n < 958:
		m.split(key)
	case n < 966:
		m.merge(key)
	case n < 974:
		m.moveLeader(key, node&^highStream)
	case n < 984:
		s.watchdogTurn()
	case n < 990:
		s.toggle(node)
	default:
		s.changeInterest()
	}
}

// exchange moves one message to or from a node, and reports whether there was one.
func (s *simulation) exchange(node uint64) bool {
	st := s.store.stream(node)
	st.inbox = append(st.inbox, s.requests(node)...)
	if len(st.inbox) > 0 {
		s.store.serve(node)
		return true
	}
	batch, ok := s.store.next(node)
	if !ok {
		return false
	}
	s.noteShedding()
	before := s.gaps("commit_without_prewrite")
	if err := s.nodes[node].apply(&batch); err != nil {
		s.t.Fatal(err)
	}
	if s.gaps("commit_without_prewrite") > before && s.lockWasShed(batch.Events[0].Rows[0]) {
		s.shedCommits++
	}
	return true
}

func (s *simulation) noteShedding() {
	for _, shard := range s.table.Find(keys.Set{keys.Everything}, nil) {
		for n := 0; n < modelKeys && shard.rows.Shedding(); n++ {
			if shard.Span().Contains(modelKey(n)) {
				s.shedding[modelKey(n)] = s.store.clock
			}
		}
	}
}

// lockWasShed reports whether a commit's own shard was shedding while its lock was open. A lock that
// comes late holds back no resolved timestamp, so its shard can resume before the commit arrives.
func (s *simulation) lockWasShed(commit tikv.Row) bool {
	key := string(commit.Key)
	lockedAt, late := s.store.lateLocks[lockID{key, commit.StartTS}]
	return late && lockedAt <= s.shedding[key]
}

// routerStep begins or ends a look-up, so that other events fall in between.
func (s *simulation) routerStep() {
	if len(s.asked) == 0 {
		recoveries, starts, _ := s.takeDue(time.Now())
		s.asked = []keys.Set{recoveries, starts}
		return
	}
	s.answer(s.asked[0], 1+s.dice.IntN(6))
	s.asked = s.asked[1:]
}

// report tells the placement server of one shard. Those that it replaces leave holes.
func (s *simulation) report(key string) {
	fresh := s.store.shards[s.store.shardOf(key)]
	s.directory = slices.DeleteFunc(s.directory, func(r tikv.Route) bool { return !r.Range.Intersect(fresh.Range).Empty() })
	before := slices.DeleteFunc(slices.Clone(s.directory), func(r tikv.Route) bool { return r.Range.Start > key })
	s.directory = slices.Insert(s.directory, len(before), fresh)
}

// toggle restores a node's broken stream, or now and then breaks it.
func (s *simulation) toggle(node uint64) {
	switch n := s.nodes[node]; {
	case n == nil:
	case n.state == nodeDown:
		n.markUp(idleStream{}, func(error) {})
	case s.dice.IntN(3) == 0:
		s.crash(node)
		*s.store.stream(node) = modelStream{}
	}
}

func (s *simulation) changeInterest() {
	a, b := s.store.anyKey(), s.store.anyKey()
	ranges := set(min(a, b), keys.Next(max(a, b)))
	past := s.Now() - s.dice.Uint64N(2000<<18)
	switch s.dice.IntN(5) {
	case 0:
		s.Follow(ranges, past)
	case 1:
		s.Retain(ranges)
	case 2:
		r := &reader{Watch: s.Watch(ranges, past, change.NoPrevious), ts: past}
		r.fetchMissing()
		s.readers = append(s.readers, r)
	default:
		if len(s.readers) > 0 {
			s.readers[0].Close()
			s.readers = s.readers[1:]
		}
	}
}

func (r *reader) fetchMissing() {
	r.TakeGap()
	_, upTo := r.feed.Missing(r.ranges, change.NoPrevious, keys.Progress{TS: r.ts})
	r.ts = max(r.ts, upTo)
}

// check publishes, and holds the log and the readers to the promises.
func (s *simulation) check() {
	for _, c := range s.published() {
		key := string(c.Key)
		if earlier := s.logged[key]; len(earlier) > 0 && earlier[len(earlier)-1] >= c.CommitTS {
			s.t.Fatalf("%s@%d was logged after %v", key, c.CommitTS, earlier)
		}
		if !slices.ContainsFunc(s.store.versions[key], func(v tikv.Row) bool {
			return v.CommitTS == c.CommitTS && bytes.Equal(v.Value, c.Value) && v.Delete == (c.Op == fairfeedv1.Change_DELETE)
		}) {
			s.t.Fatalf("%s %s=%s@%d was never committed", c.Op, key, c.Value, c.CommitTS)
		}
		s.logged[key] = append(s.logged[key], c.CommitTS)
	}
	for _, r := range s.readers {
		if mark := r.Mark(); r.gapTS.Load() > r.ts {
			r.fetchMissing()
		} else if mark.TS > r.ts && mark.Blocks <= s.cursor.Passed() {
			s.wantComplete(r.ranges, r.ts, mark.TS)
			r.ts = mark.TS
		}
	}
	key := s.store.anyKey()
	since, resolved := s.coverage(set(key, keys.Next(key)))
	s.wantComplete(set(key, keys.Next(key)), since, resolved)
	if len(s.asked) == 0 {
		s.audit()
	}
}

func (s *simulation) wantComplete(ranges keys.Set, from, to uint64) {
	for key, versions := range s.store.versions {
		if !ranges.Contains(key) {
			continue
		}
		for _, v := range append(slices.Clip(versions), s.store.locks[key]) {
			if _, found := slices.BinarySearch(s.logged[key], v.CommitTS); !found && from < v.CommitTS && v.CommitTS <= to {
				s.t.Fatalf("the log is said to be complete from %d to %d, but lacks %s@%d", from, to, key, v.CommitTS)
			}
		}
	}
}

// heal ends the faults and the writes. Every key must then catch up, and all memory be free.
func (s *simulation) heal() {
	m, all := s.store, set("", "q")
	for len(s.asked) > 0 {
		s.routerStep()
	}
	s.directory = slices.Clone(m.shards)
	for n := range modelKeys {
		for key := modelKey(n); m.locks[key].StartTS != 0; {
			m.write(key)
		}
	}
	end := m.timestamp()
	s.now.Store(end)
	s.Follow(all, end)
	for range 10 {
		s.reroute()
		s.readSafepoint(0)
		s.changeStreams()
		for i := range uint64(2 * modelNodes) {
			node := 1 + i%modelNodes + i/modelNodes*highStream
			if n := s.nodes[node]; n != nil {
				n.markUp(idleStream{}, func(error) {})
			}
			for m.publishResolved(node); s.exchange(node); {
				s.check()
			}
		}
	}
	s.check()
	since, resolved := s.coverage(all)
	s.wantComplete(all, since, resolved)
	for _, r := range s.readers {
		if r.Mark().TS <= end {
			s.t.Fatalf("a watch of %v is still marked %d, before %d", r.ranges, r.Mark().TS, end)
		}
	}
	if counts := s.Count(all); resolved <= end || counts.Live != uint64(len(m.shards)) || s.memoryBytes != 0 {
		s.t.Fatalf("resolved %d of %d, with %d bytes held and shards {%v} of %d", resolved, end, s.memoryBytes, counts, len(m.shards))
	}
}
