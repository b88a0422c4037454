package leg

import (
	"context"
	"sync"
	"time"
)

const (
	// A leg has slipped if it has not been at the end of the log for slipLag. After
	// slipMemory it is more likely to have a slow consumer, which must hold up nobody else.
	slipLag    = 500 * time.Millisecond
	slipMemory = 20 * time.Second
	// The verdict needs so many subscriptions, rests on a sample of them, and stands for a while.
	minWitnesses, maxWitnesses = 4, 64
	verdictLasts               = 100 * time.Millisecond
	// giveWayFor is the most that one message of a backfill waits.
	giveWayFor = 300 * time.Millisecond
)

// congestion notices when the puller cannot send all that it has, as after taking over another's
// slices. TCP would share the link equally between a new subscription's backfill and the live streams.
type congestion struct {
	mu      sync.Mutex
	judged  time.Time
	verdict bool
}

// congested reports whether half of the subscriptions that were up to date have slipped together.
func (s *Service) congested() bool {
	c := &s.congestion
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.judged) < verdictLasts {
		return c.verdict
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var asked, witnesses, slipped int
	for _, legs := range s.legs {
		var longest time.Duration
		var counts bool
		for l := range legs {
			if behind, moving := l.progress.behindFor(); moving && behind < slipMemory {
				longest, counts = max(longest, behind), true
			}
		}
		if counts {
			witnesses++
		}
		if longest > slipLag {
			slipped++
		}
		if asked++; asked == maxWitnesses {
			break
		}
	}
	c.judged, c.verdict = time.Now(), slipped >= minWitnesses && 2*slipped >= witnesses
	return c.verdict
}

// giveWay holds back one message of a snapshot, or of the replay after it, while live streams are slipping.
func (l *leg) giveWay(ctx context.Context) error {
	if !l.service.congested() {
		return nil
	}
	defer l.progress.hinder("the puller's live streams to catch up")()
	for until := time.Now().Add(giveWayFor); l.service.congested() && time.Now().Before(until); {
		if err := l.pause(ctx, verdictLasts); err != nil {
			return err
		}
	}
	return nil
}
