package feed

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

// joinAfterRound registers right on a node that has resolved left up to 200.
func (r *rig) joinAfterRound() {
	r.startLive(left)
	r.resolve(200, left)
	r.start(right)
}

func TestCaughtUpShardTakesItsNodesTimestamp(t *testing.T) {
	for name, test := range map[string]struct {
		catchUp []tikv.Row
		want    uint64
	}{
		"no lock":          {[]tikv.Row{committed("n", "1", 150)}, 200},
		"an older lock":    {[]tikv.Row{prewrite("n", "1", 160)}, 160},
		"a later lock":     {[]tikv.Row{prewrite("n", "1", 210)}, 200},
		"a committed lock": {[]tikv.Row{commit("n", 160, 170), prewrite("n", "1", 160)}, 200},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.joinAfterRound()
				r.send(right, append(test.catchUp, initialized)...)
				r.wantCoverage(right.Range, 100, 0)
				r.readSafepoint(0)
				r.publishOnce()
				r.wantCoverage(right.Range, 100, test.want)
			})
		})
	}
}

// The node may have lost the shard since it read the catch-up, and not know.
func TestLaterRoundThatOmitsAShardDoesNotResolveIt(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.joinAfterRound()
		r.resolve(300, left)
		r.send(right, initialized)
		r.resolve(400, left)
		r.readSafepoint(0)
		r.publishOnce()
		r.wantCoverage(right.Range, 100, 200)
	})
}

func TestRoundDuringAHistoryCheckCountsOnceItIsOver(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.joinAfterRound()
		r.send(right, initialized)
		r.resolve(300, right)
		r.wantCoverage(right.Range, 100, 0)
		r.readSafepoint(0)
		r.publishOnce()
		r.wantCoverage(right.Range, 100, 300)
	})
}

func TestShardThatShedItsLocksWaitsToBeListed(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.joinAfterRound()
		r.send(right, prewrite("n", "1", 160), prewrite("o", "1", 180), initialized)
		r.readSafepoint(0)
		r.publishOnce()
		r.wantCoverage(right.Range, 100, 0)
	})
}
