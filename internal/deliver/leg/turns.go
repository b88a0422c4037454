package leg

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// The processors are crowded for crowdedFor after a goroutine has waited crowdedDelay for one.
	crowdedDelay = 10 * time.Millisecond
	crowdedFor   = 500 * time.Millisecond
	// processorsPerReplay leaves the rest to the feed, and to sending.
	processorsPerReplay = 4
)

// replayTurns keeps the legs that are behind from starving the feed. Go shares
// processors equally, so beside a hundred replays the goroutine that sorts the log
// would get too little. Watermarks would stall, and the replays grow ever longer.
type replayTurns struct {
	free         chan struct{}
	crowdedUntil atomic.Pointer[time.Time]
}

func newReplayTurns() *replayTurns {
	t := &replayTurns{free: make(chan struct{}, max(runtime.GOMAXPROCS(0)/processorsPerReplay, 1))}
	for range cap(t.free) {
		t.free <- struct{}{}
	}
	t.crowdedUntil.Store(new(time.Time))
	return t
}

// crowded reports whether a replay must wait for its turn. It times a trip through the run queue.
func (t *replayTurns) crowded() bool {
	began := time.Now()
	runtime.Gosched()
	now := time.Now()
	if now.Sub(began) > crowdedDelay {
		t.crowdedUntil.Store(new(now.Add(crowdedFor)))
	}
	return now.Before(*t.crowdedUntil.Load())
}
