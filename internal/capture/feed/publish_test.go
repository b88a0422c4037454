package feed

import (
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestManyWatchesGetFewerBlocksUnlessTheyAreLarge(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		r.send(left, initialized)
		r.readSafepoint(0)
		r.publishOnce()
		var w *Watch
		for range 2 * watchesPerTick {
			w = r.Watch(set("a", "m"), 100, false)
		}
		r.send(left, prewrite("b", "1", 110), commit("b", 110, 115))
		r.resolve(120, left)
		// Each message came with a tick.
		if r.output.blocks != 0 || w.Mark().TS != 0 {
			t.Fatalf("two ticks made %d blocks, and the mark %+v", r.output.blocks, w.Mark())
		}
		if r.publishOnce(); w.Mark() != (Mark{Blocks: 1, TS: 120}) {
			t.Fatalf("the third tick made the mark %+v", w.Mark())
		}
		r.wantLogged("PUT b=1@115")

		r.send(left, prewrite("c", strings.Repeat("v", largeBlockBytes), 130), commit("c", 130, 135))
		if r.output.blocks != 2 {
			t.Error("a large block was held back")
		}
	})
}

func (r *rig) stampFor(ranges keys.Set) uint64 {
	cursor, _ := r.log.Seek(ranges, 0)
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
		watch := r.Watch(nil, 100, false)
		r.send(left, committed("b", "1", 150))
		r.resolve(200, left)
		for range ticksPerStamp {
			r.publishOnce()
		}
		_, covered := r.Coverage(nil, false)
		if got := []uint64{watch.Mark().TS, covered, r.Checkpoint(nil), r.stampFor(nil), r.stampFor(set("m", ""))}; slices.Max(got) != 0 {
			t.Fatalf("the mark, the coverage, the checkpoint and the stamps are %v", got)
		}
	})
}

func TestGapWakesAWatchOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		watch := r.Watch(keys.Set{left.Range}, 100, false)
		r.send(left, commit("b", 110, 120))
		<-watch.News()
		r.send(right, committed("n", "1", 130))
		if len(watch.News()) > 0 || watch.GapTS() != 120 {
			t.Fatalf("another range's block woke a watch with a gap up to %d", watch.GapTS())
		}
	})
}
