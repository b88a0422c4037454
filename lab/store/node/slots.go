package node

import (
	"container/list"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// slots is the first-in-first-out pool that snapshot pages and catch-ups share.
type slots struct {
	config   *scenario.Store
	recorder *recorder
	running  int
	waiting  list.List // of *ticket
	pool     readPool
	// waitingSetup adds up the setup times of the waiting tickets.
	waitingSetup time.Duration

	// The node is crowded while it has more than crowdedAbove tasks, running or waiting.
	crowdedAbove int
	// arrived is whether a ticket has come since the last fill.
	arrived bool
	// newest is the last crowd, or an empty one before the first.
	newest *crowd
}

// ticket is a claim on a slot.
type ticket struct {
	page bool
	// start is called, under the node's lock, when the slot is taken.
	start func()
	// readBytes grows as the task reads, without the node's lock.
	readBytes atomic.Int64

	queued  *list.Element
	held    bool // from request to release
	started time.Time
	// The ticket waited in the crowds after lastBefore, up to and including lastIn.
	lastBefore, lastIn *crowd
}

// crowd is the work that waited at one moment at which the node was crowded.
// Its setup time is known at once. Each of its tasks adds its bytes when it has read them.
type crowd struct {
	bucket uint64
	setup  time.Duration
	bytes  int64
	next   *crowd
}

func newSlots(s *scenario.Scenario, recorder *recorder) *slots {
	return &slots{config: &s.Store, recorder: recorder, crowdedAbove: s.CrowdedAbove(), newest: &crowd{}, pool: readPool{threads: s.Store.ReadThreads()}}
}

func (s *slots) count(t *ticket, n int) {
	if t.page {
		s.recorder.count(n, 0, 0)
	} else {
		s.recorder.count(0, n, 0)
	}
}

func (s *slots) setup(t *ticket) time.Duration {
	if t.page {
		return s.config.InitialSetup.Duration()
	}
	return s.config.CatchupSetup.Duration()
}

func (s *slots) full() bool {
	return s.running == s.config.ScanSlotsPerNode && s.waiting.Len() >= s.config.ScanQueueLimit
}

func (s *slots) request(t *ticket) {
	s.count(t, 1)
	t.held, t.queued, t.lastBefore = true, s.waiting.PushBack(t), s.newest
	s.waitingSetup += s.setup(t)
	s.arrived = true
}

func (s *slots) dequeue(t *ticket) {
	s.waiting.Remove(t.queued)
	s.waitingSetup -= s.setup(t)
	t.queued, t.lastIn = nil, s.newest
}

// release ends a claim, whether it is running, waiting or already ended.
func (s *slots) release(t *ticket) {
	switch {
	case !t.held:
		return
	case t.queued != nil:
		s.dequeue(t)
	default:
		s.running--
		if t.page {
			s.pool.leave()
		}
		s.recorder.slotKept(t.page, time.Since(t.started))
	}
	s.count(t, -1)
	for c, bytes := t.lastBefore, t.readBytes.Load(); c != t.lastIn && bytes > 0; {
		c = c.next
		c.bytes += bytes
		s.record(c)
	}
	t.held, t.start, t.lastBefore, t.lastIn = false, nil, nil, nil
}

// fill runs when the node's lock is released, so it never starts a ticket that was about to end.
func (s *slots) fill() {
	for s.running < s.config.ScanSlotsPerNode && s.waiting.Len() > 0 {
		t := s.waiting.Front().Value.(*ticket)
		if t.page && !s.pool.enter(&s.recorder.Usage) {
			break
		}
		s.dequeue(t)
		s.running++
		t.started = time.Now()
		t.start()
	}
	// Only an arrival adds to what waits, so these moments include every peak.
	if s.arrived && s.running+s.waiting.Len() > s.crowdedAbove {
		c := &crowd{bucket: s.recorder.load.At, setup: s.waitingSetup}
		s.newest.next, s.newest = c, c
		s.record(c)
	}
	s.arrived = false
}

func (s *slots) record(c *crowd) {
	s.recorder.backlog(c.bucket, s.config.NodeTime(c.setup, float64(c.bytes)))
}
