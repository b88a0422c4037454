package cluster

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

// Drain gives up this puller's slices for good, and waits until others hold them and are fresh. That takes as long
// as the store needs, so it calls advanced whenever they get nearer. It returns at once if no other puller is serving.
// Run must be running.
func (m *Member) Drain(ctx context.Context, advanced func()) error {
	m.draining.Store(true)
	m.recordChanged.Raise()
	self := []string{m.cfg.Self}
	check := time.NewTicker(m.cfg.timing.settle)
	defer check.Stop()
	// Only a new low counts, so shards that come and go cannot keep it for ever.
	fewest := uint64(math.MaxUint64)
	for {
		changed, view := m.Changed(), m.View()
		serving := view.Serving()
		if len(layout.Except(serving, self)) == 0 {
			return nil
		}
		if !slices.Contains(serving, m.cfg.Self) && len(view.Owned(m.cfg.Self))+len(view.Inherited(m.cfg.Self)) == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-check.C:
			if left := m.leftToHandOver(ctx, view); left < fewest {
				if fewest < math.MaxUint64 { // The first count shows no progress.
					advanced()
				}
				fewest = left
			}
		case <-ctx.Done():
			return fmt.Errorf("wait for other pullers to take over: %w", context.Cause(ctx))
		}
	}
}

// leftToHandOver counts this puller's slices, and their shards that no other puller has yet.
func (m *Member) leftToHandOver(ctx context.Context, view *View) (left uint64) {
	var own layout.Layout
	for _, s := range view.Layout.GetSlices() {
		if s.Pullers[0] == m.cfg.Self {
			own = append(own, layout.Slice{Start: string(s.Range.GetStart()), Pullers: s.Pullers})
		}
	}
	survey := takeSurvey(ctx, m.cfg, own.Pullers())
	if _, answered := survey[m.cfg.Self]; !answered {
		return math.MaxUint64
	}
	for _, s := range own {
		all, taken := survey[m.cfg.Self].sliceAt(s.Start).GetShards().GetTotal(), uint64(0)
		for _, heir := range s.Pullers[1:] {
			taken = max(taken, survey[heir].sliceAt(s.Start).GetShards().GetLive())
		}
		left += 1 + all - min(taken, all)
	}
	return left
}
