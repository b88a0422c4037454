package leg

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// inOneLeg is a conduct that fails if its stream needs a second leg, as it does after a page that its overlay cannot vouch for.
// It keeps taking the overlay's room away. With the model's few keys, that would otherwise never have to forget any.
func inOneLeg(behave conduct) conduct {
	var first atomic.Pointer[leg]
	return func(l *leg, message *pullerv1.ReadResponse) error {
		if first.CompareAndSwap(nil, l); first.Load() != l {
			return fmt.Errorf("it needed another leg at %d", l.request.Leg.ProgressTs)
		}
		if o := l.overlay; o != nil {
			o.mu.Lock()
			o.shrinkLocked(0)
			o.mu.Unlock()
		}
		return behave(l, message)
	}
}

// The first page is read ten seconds of changes after the exact snapshot's timestamp.
func TestARollingSnapshotRemembersEnoughToTakeAnExactOnesPages(t *testing.T) {
	for seed := range uint64(3) {
		runCrowd(t, seed, 1<<30, func(c *crowd) {
			pool, start := c.service.config.Backfill, now()
			pool.Store = lateStore{pool.Store, time.Now().Add(10 * time.Second)}
			exact := c.open("exact", &reader{ts: start, unscanned: subscribed}, healthy)
			rolling := c.open("rolling", &reader{ts: start, unscanned: subscribed, rolling: true}, inOneLeg(healthy))
			time.Sleep(time.Minute)
			exact.wantLive(c.t)
			rolling.wantLive(c.t)
			if pool.SharedPages() != uint64(len(subscribedLetters)) {
				c.t.Errorf("seed %d: they shared %d pages", seed, pool.SharedPages())
			}
		})
	}
}

// The streams start at different times and timestamps, and their consumers dawdle, so that their progress differs.
func TestSharedRowsNeverFollowANewerChange(t *testing.T) {
	var shared uint64
	for seed := range uint64(30) {
		runCrowd(t, seed, 1<<30, func(c *crowd) {
			var starts []uint64
			for i := range 8 {
				starts = append(starts, now())
				pause := time.Duration(c.random.IntN(2)*c.random.IntN(150)) * time.Millisecond
				r := &reader{ts: starts[c.random.IntN(len(starts))], unscanned: subscribed, rolling: c.random.IntN(4) > 0}
				c.open(fmt.Sprintf("stream %d of seed %d", i, seed), r, inOneLeg(func(*leg, *pullerv1.ReadResponse) error {
					time.Sleep(pause)
					return nil
				}))
				time.Sleep(time.Duration(c.random.IntN(600)) * time.Millisecond)
			}
			time.Sleep(20 * time.Second)
			for _, stream := range c.streams {
				stream.wantLive(c.t)
			}
			shared += c.service.config.Backfill.SharedPages()
		})
	}
	if shared == 0 {
		t.Error("no page was shared")
	}
}
