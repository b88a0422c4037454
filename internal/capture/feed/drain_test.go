package feed

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestAStreamThatDrainsAfterAPauseTakesNoSlotOfItsNode(t *testing.T) {
	const step = 200 * time.Millisecond
	busy, split := route(1, 1, 1, "a", "m"), route(2, 1, 1, "m", "q")
	for name, test := range map[string]struct {
		// In each step after the pause, the stream brings so much of the store's time.
		pause, brings time.Duration
		onlyRounds    bool
		read          bool
		wantWait      time.Duration
	}{
		"a stream that gains":        {pause: 12 * time.Second, brings: step + time.Second, wantWait: 12 * step},
		"one of a quiet node":        {pause: 12 * time.Second, brings: step + time.Second, onlyRounds: true, wantWait: 12 * step},
		"a stream that stays behind": {pause: 12 * time.Second, brings: step, wantWait: drainPatience},
		"a shard that is read":       {pause: 12 * time.Second, brings: step + time.Second, read: true},
		"a brief pause":              {pause: time.Second, brings: step},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(busy, split)
				if test.read {
					defer r.Watch(keys.Set{split.Range}, 100, change.NoPrevious).Close()
				}
				ts := tso.Add(r.Now(), -test.brings)
				bring := func() {
					if ts = tso.Add(ts, test.brings); test.onlyRounds {
						r.resolve(ts, busy)
					} else {
						r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: sharedGroup, Shard: busy.Shard, Rows: []tikv.Row{committed("b", "v", ts)}}}})
					}
				}
				bring()
				r.pass(test.pause + test.brings)
				bring()
				r.reject(split, outdated(route(2, 2, 1, "m", "p"), route(3, 2, 1, "p", "q")))
				var waited time.Duration
				for r.passRouting(step); len(r.sent[1]) < 2 && waited < time.Minute; r.passRouting(step) {
					bring()
					waited += step
				}
				if (waited - test.wantWait).Abs() > step {
					t.Fatalf("the halves were registered after %v, want %v", waited, test.wantWait)
				}
			})
		})
	}
}
