package feed

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// BenchmarkRounds times a quiet shard's share of a round, up to the watches' marks. A tenth of the nodes send theirs in each tick.
func BenchmarkRounds(b *testing.B) {
	const nodes = 60
	for _, shards := range []int{333_000, 3_300_000} {
		for _, shuffled := range []bool{false, true} { // TiKV lists them in no order of their keys.
			b.Run(fmt.Sprintf("shards=%d/shuffled=%t", shards, shuffled), func(b *testing.B) {
				f, lists := liveFeed(nodes, shards)
				dice := rand.New(rand.NewPCG(1, 2))
				for i := 0; shuffled && i < nodes; i++ {
					dice.Shuffle(len(lists[i]), func(j, k int) { lists[i][j], lists[i][k] = lists[i][k], lists[i][j] })
				}
				ts := f.Now()
				round := func() {
					for i, n := range f.nodeList {
						ts++
						for from, size := 0, 8; from < len(lists[i]); from, size = from+size, 4*size {
							_ = n.apply(&tikv.Batch{Resolved: tikv.Resolved{Group: sharedGroup, TS: ts, Shards: lists[i][from:min(from+size, len(lists[i]))]}})
						}
						if (i+1)%(nodes/10) == 0 {
							f.output.nextMarks = time.Time{}
							f.gather(new(release))
						}
					}
				}
				for round(); b.Loop(); {
					round()
				}
				if got := f.table.LowestResolved(set("t", "u")); got != ts-nodes+1 {
					b.Fatalf("resolved to %d, want %d", got, ts-nodes+1)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*shards), "ns/shard")
			})
		}
	}
}

// liveFeed returns a feed of whose keys half are watched five times, and the ids of each node's shards.
func liveFeed(nodes, shards int) (*Feed, [][]uint64) {
	f := New(Config{Log: changelog.New(changelog.Config{MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)}), MemoryBytes: plentyOfMemory, Now: tso.FromTime(time.Now()), Logger: slog.New(slog.DiscardHandler)})
	f.stop()
	for id := range nodes {
		f.nodeLocked(uint64(id + 1))
	}
	key := func(i int) string { return fmt.Sprintf("t%08d", i) }
	lists, dice := make([][]uint64, nodes), rand.New(rand.NewPCG(1, 1))
	f.Follow(set(key(0), key(shards)), 0)
	for i := range shards {
		at, id := dice.IntN(nodes), uint64(4*i+1)
		s := f.adoptLocked(route(id, 2, uint64(at+1), key(i), key(i+1)))
		s.SetState(live)
		s.attempt, s.initialized, s.group, lists[at] = nil, true, sharedGroup, append(lists[at], id)
		f.nodeList[at].shards.add(id, s)
	}
	for i := range 100 {
		f.Watch(set(key(i%20*shards/40), key((i%20+1)*shards/40)), 0, change.NoPrevious)
	}
	return f, lists
}

// BenchmarkChange times a change from its prewrite to the log, with its share of the rounds, the watchdog and the frontier.
// Each turn of the loop is a second of the store's time, with 200,000 changes. Late nodes are up to three seconds apart.
func BenchmarkChange(b *testing.B) {
	const nodes, shards, ticks, changesPerMessage = 40, 200_000, int(time.Second / PublishInterval), 100
	for _, lag := range []time.Duration{0, 30 * time.Second} {
		b.Run(fmt.Sprint("lag=", lag), func(b *testing.B) {
			f, lists := liveFeed(nodes, shards)
			dice, value, e := rand.New(rand.NewPCG(1, 3)), make([]byte, 150), new(release)
			prewrites, commits := make([]tikv.Event, changesPerMessage), make([]tikv.Event, changesPerMessage)
			for i := range prewrites {
				prewrites[i].Rows, commits[i].Rows = []tikv.Row{{Key: make([]byte, 0, 16)}}, make([]tikv.Row, 1)
			}
			tick := func(tick int) {
				f.now.Store(tso.Add(f.Now(), PublishInterval))
				for i, n := range f.nodeList {
					ts := tso.Add(f.Now(), -lag-lag/10*time.Duration(i)/nodes)
					for j := range prewrites {
						id := lists[i][dice.IntN(len(lists[i]))]
						key := strconv.AppendUint(append(prewrites[j].Rows[0].Key[:0], 't'), 1e10+id/4*100+uint64(j), 10)
						key = append(key[:1], key[2:]...)
						prewrites[j].Group, prewrites[j].Shard, commits[j].Group, commits[j].Shard = sharedGroup, id, sharedGroup, id
						prewrites[j].Rows[0] = tikv.Row{Kind: tikv.Prewrite, Key: key, Value: value, StartTS: ts - 1}
						commits[j].Rows[0] = tikv.Row{Kind: tikv.Commit, Key: key, StartTS: ts - 1, CommitTS: ts}
					}
					_, _ = n.apply(&tikv.Batch{Events: prewrites}), n.apply(&tikv.Batch{Events: commits})
					if tick == i {
						_ = n.apply(&tikv.Batch{Resolved: tikv.Resolved{Group: sharedGroup, TS: ts, Shards: lists[i]}})
					}
					if tick%(ticks/ticksPerSecond) == 0 {
						n.check(true, (tick+i)%ticksPerSweep == 0)
					}
				}
				f.output.nextMarks = time.Time{}
				f.gather(e)
				f.deliver(e)
			}
			for _, n := range f.nodeList {
				n.conn = idleStream{}
			}
			f.slots = slots.New(slots.Config{Self: "self"})
			for b.Loop() {
				for i := range ticks {
					tick(i)
				}
			}
			if logged := testutil.ToFloat64(f.metrics.changes); logged != float64(b.N*ticks*nodes*changesPerMessage) {
				b.Fatalf("%v changes were logged", logged)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*ticks*nodes*changesPerMessage), "ns/change")
		})
	}
}
