package run

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

type action func(context.Context) error

// always makes an action of something that cannot fail.
func always(f func()) action { return func(context.Context) error { f(); return nil } }

// step is one action at one time. Steps in one lane run in order, so that a
// slow one holds up only those with the same target. The empty lane has no order.
type step struct {
	at    scenario.Seconds
	lane  string
	do    action
	event scenario.Event
}

// schedule is this machine's part of the timeline.
type schedule struct {
	steps []step
	// rejoined is whether the machine started after time 0, and so skips the events that it missed.
	rejoined bool
}

func (s *schedule) add(e scenario.Event, at scenario.Seconds, lane string, do action) {
	s.steps = append(s.steps, step{at, lane, do, e})
}

// addFault adds an event's action on the i-th of its n targets and, if it has for_s, the undoing.
func (s *schedule) addFault(e scenario.Event, i, n int, lane string, do, undo action) {
	at := e.At + e.Over*scenario.Seconds(i)/scenario.Seconds(n)
	s.add(e, at, lane, do)
	if e.For > 0 && undo != nil {
		s.add(e, at+e.For, lane, undo)
	}
}

// playSchedule returns when every step is done, or soon after ctx ends. A step that fails abandons the run.
func (m *machine) playSchedule(ctx context.Context) {
	steps := m.schedule.steps
	if now := scenario.Seconds(m.now()); m.schedule.rejoined {
		steps = slices.DeleteFunc(steps, func(s step) bool { return s.event.At < now })
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var running sync.WaitGroup
	defer running.Wait()
	lanes := map[string]chan struct{}{}
	for _, s := range steps {
		if !m.sleepUntil(ctx, s.at) {
			return
		}
		previous, done := lanes[s.lane], make(chan struct{})
		if s.lane != "" {
			lanes[s.lane] = done
		}
		running.Go(func() {
			defer close(done)
			if previous != nil {
				<-previous
			}
			if ctx.Err() != nil {
				return
			}
			if err := s.do(ctx); err != nil && ctx.Err() == nil {
				m.abort(fmt.Errorf("%s at %g s: %w", s.event, s.at, err))
			}
		})
	}
}
