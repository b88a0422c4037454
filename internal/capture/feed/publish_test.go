package feed

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Watches come and go among blocks of one key each, so some are in the tree and some are newer.
func TestAWatchIsWokenByExactlyTheBlocksThatConcernIt(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		random := rand.New(rand.NewPCG(1, 0))
		key := func(n int) string { return fmt.Sprintf("b%03d", n) }
		// owed is the blocks with a watch's changes that its reader has yet to pass.
		type reader struct {
			watch  *Watch
			passed uint64
			owed   []uint64
		}
		open := func() *reader {
			from := random.IntN(200)
			return &reader{watch: r.Watch(set(key(from), key(from+1+random.IntN(1<<random.IntN(7)))), 100, change.NoPrevious), passed: r.output.blocks}
		}
		var readers []*reader
		for range 100 {
			readers = append(readers, open())
		}
		for ts := uint64(110); ts < 700; ts += 2 {
			replaced := random.IntN(len(readers))
			readers[replaced].watch.Close()
			readers[replaced] = open()
			block, written := r.output.blocks, key(random.IntN(200))
			r.send(left, prewrite(written, "1", ts), commit(written, ts, ts+1))
			for _, reader := range readers {
				w, woken := reader.watch, false
				select {
				case <-w.News():
					woken = true
				default:
				}
				concerned := w.span.Contains(written)
				if concerned {
					reader.owed = append(reader.owed, block)
				}
				want := map[int]uint64{0: block + 1, 1: slices.Min(append(slices.Clone(reader.owed), block))}[len(reader.owed)]
				if got := w.Skip(reader.passed); woken != concerned && w.Mark().Blocks != block+1 || got != max(want, reader.passed) {
					t.Fatalf("after %s, the watch of %s is woken: %t, and skips from %d to %d with blocks %v owed", written, w.span, woken, reader.passed, got, reader.owed)
				}
				if random.IntN(20) == 0 {
					reader.passed, reader.owed = block+1, nil
				}
			}
		}
	})
}

func (r *rig) stampFor(ranges keys.Set) uint64 {
	cursor := r.log.NewCursor()
	_ = cursor.Add(ranges, 0)
	defer cursor.Close()
	batch, _ := cursor.Read()
	return batch.Resolved
}

// The merge makes the puller follow keys of which the stamps knew nothing.
func TestStampIsTakenBackWhenAMergeBringsKeysIn(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		first, last := route(1, 1, 1, "a", "c"), route(3, 1, 1, "m", "p")
		r.SetSlices([]keys.Range{span("", "m"), span("m", "")})
		r.startLive(first, last)
		r.resolve(500, first)
		r.resolve(200, last)
		r.send(last, committed("n", "1", 300))
		for range ticksPerStamp {
			r.publishOnce()
		}
		if stamp := r.stampFor(set("a", "c")); stamp != 500 {
			t.Fatalf("the first slice is stamped %d", stamp)
		}
		r.directory = []tikv.Route{first, route(3, 2, 1, "c", "p")}
		r.reject(last, outdated())
		r.reroute()
		r.wantCoverage(span("c", "m"), 200, 0)
		if stamp := r.stampFor(set("c", "m")); stamp > 200 {
			t.Fatalf("keys that are followed from 200 are stamped %d", stamp)
		}
	})
}

func TestNoKeysAreNeverResolved(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.SetSlices([]keys.Range{span("", "m"), span("m", "")})
		r.startLive(left)
		watch := r.Watch(nil, 100, change.NoPrevious)
		r.send(left, committed("b", "1", 150))
		r.resolve(200, left)
		for range ticksPerStamp {
			r.publishOnce()
		}
		_, covered := r.coverage(nil)
		if got := []uint64{watch.Mark().TS, covered, r.Checkpoint(nil), r.stampFor(nil), r.stampFor(set("m", ""))}; slices.Max(got) != 0 {
			t.Fatalf("the mark, the coverage, the checkpoint and the stamps are %v", got)
		}
	})
}

func TestGapWakesAWatchOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		watch := r.Watch(keys.Set{left.Range}, 100, change.NoPrevious)
		r.send(left, commit("b", 110, 120))
		<-watch.News()
		r.send(right, committed("n", "1", 130))
		if len(watch.News()) > 0 || watch.gapTS.Load() != 120 {
			t.Fatalf("another range's block woke a watch with a gap up to %d", watch.gapTS.Load())
		}
	})
}

func TestOnlyAWatchThatIsHeldBackGetsAFrontier(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		held, free := r.Watch(keys.NewSet(left.Range, right.Range), 100, change.NoPrevious), r.Watch(keys.Set{right.Range}, 100, change.NoPrevious)
		far := tso.Add(120, 2*ResolvedSpread)
		r.resolve(120, left)
		r.resolve(far, right)
		r.output.ticks = ticksPerFrontier - 1
		r.publishOnce()
		frontier := held.TakeFrontier()
		if frontier == nil || frontier.Resolved.Min(keys.Set{left.Range}) != 120 || frontier.Resolved.Min(keys.Set{right.Range}) != far {
			t.Errorf("the watch on both shards has the frontier %v", frontier)
		}
		if frontier := free.TakeFrontier(); frontier != nil {
			t.Errorf("the watch on the fresh shard has the frontier %v", frontier)
		}
	})
}

func TestKeysThatWereDroppedDoNotKeepOthersFromStartingEarlier(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.send(left, committed("b", "1", 150))
		r.Retain(nil)
		r.Follow(keys.Set{right.Range}, 120)
		r.wantCoverage(right.Range, 120, 0)
	})
}

func TestIdleWatchesRestBetweenMarksButNotBeforeAChange(t *testing.T) {
	const rounds = 50
	for watches, want := range map[int][2]int{2: {rounds, rounds}, 2000: {2, 4}} {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.startLive(left)
			var watch *Watch
			for range watches {
				watch = r.Watch(keys.Set{left.Range}, 100, change.NoPrevious)
			}
			woken := func() (times int) {
				for ; len(watch.News()) > 0; times++ {
					<-watch.News()
				}
				return times
			}
			times := 0
			for ts := range uint64(rounds) {
				r.pass(time.Second / rounds)
				r.resolve(201+ts, left)
				times += woken()
			}
			if times < want[0] || times > want[1] || watch.Mark().TS != 200+rounds {
				t.Fatalf("one of %d watches was woken %d times in a second, and is at %d", watches, times, watch.Mark().TS)
			}
			r.pass(maxRest)
			if r.publishOnce(); (woken() == 1) != (times < rounds) {
				t.Fatalf("one of %d watches must be woken for its last mark, and only once", watches)
			}
			if r.send(left, committed("b", "1", 300)); woken() == 0 {
				t.Fatal("a change waited for the end of a rest")
			}
		})
	}
}

func TestALongCatchUpIsLoggedInBlocksOfBoundedSize(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		r.requests(1)
		const rows, rowBytes = 400, 100 << 10
		var catchUp []tikv.Row
		for i := range uint64(rows) {
			catchUp = append(catchUp, committed(fmt.Sprint("b", i/(rows/2)), strings.Repeat("v", rowBytes), 101+i))
		}
		early, late := r.Watch(set("b0", "b1"), 100, change.NoPrevious), r.Watch(set("b1", "b2"), 100, change.NoPrevious)
		var largest int
		r.onLogged = func(encoded ...[]byte) { largest = max(largest, len(slices.Concat(encoded...))) }
		r.send(left, append(catchUp, initialized)...)
		logged := r.published()
		if len(logged) != rows || !slices.IsSortedFunc(logged, func(a, b change.Change) int { return cmp.Compare(a.CommitTS, b.CommitTS) }) {
			t.Errorf("the log has %d of %d changes, or has them out of order", len(logged), rows)
		}
		if largest > maxOutputBytes || r.output.blocks != 3 || r.cursor.Passed() != 3 {
			t.Errorf("it counts %d blocks of the log's %d, and the largest has %d bytes", r.output.blocks, r.cursor.Passed(), largest)
		}
		if got := []uint64{early.Skip(0), early.Skip(2), late.Skip(0), late.Skip(2)}; !slices.Equal(got, []uint64{0, 3, 0, 2}) {
			t.Errorf("the watches skip to %v", got)
		}
	})
}
