package leg

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestBackfillGivesWayOnlyWhileManyLiveStreamsHaveJustSlipped(t *testing.T) {
	for name, c := range map[string]struct {
		fresh, slipped int
		ago            time.Duration
		stopped, want  bool
	}{
		"half have slipped":        {fresh: 5, slipped: 5, ago: time.Second, want: true},
		"but only a moment ago":    {fresh: 5, slipped: 5, ago: slipLag / 2},
		"their consumers are slow": {fresh: 5, slipped: 5, ago: slipMemory},
		"or have stopped":          {fresh: 5, slipped: 5, ago: time.Second, stopped: true},
		"most are fresh":           {fresh: 6, slipped: 5, ago: time.Second},
		"too few to tell":          {slipped: minWitnesses - 1, ago: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service := newService(nil, nil)
				for i := range c.fresh + c.slipped {
					l := new(leg)
					if l.progress.reachEnd(); i < c.slipped {
						l.progress.leaveEnd()
					}
					if c.stopped {
						l.progress.beginSend()
					}
					service.legs[fmt.Sprint(i)] = map[*leg]struct{}{l: {}}
				}
				time.Sleep(c.ago)
				if got := service.congested(); got != c.want {
					t.Errorf("congested is %v", got)
				}
			})
		})
	}
}
