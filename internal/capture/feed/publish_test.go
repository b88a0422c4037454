package feed

import (
	"strings"
	"testing"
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

		r.send(left, prewrite("c", strings.Repeat("v", smallBlockBytes), 130), commit("c", 130, 135))
		if r.output.blocks != 2 {
			t.Error("a large block was held back")
		}
	})
}
