package node

import "container/list"

// slots is the first-in-first-out pool that snapshot pages and catch-ups share.
type slots struct {
	size, queueLimit int
	running          int
	waiting          list.List // of *ticket
	recorder         *recorder
}

// ticket is a claim on a slot.
type ticket struct {
	page bool
	// start is called, under the node's lock, when the slot is taken.
	start  func()
	queued *list.Element
	held   bool // from request to release
}

func (s *slots) count(t *ticket, n int) {
	if t.page {
		s.recorder.count(n, 0, 0)
	} else {
		s.recorder.count(0, n, 0)
	}
}

func (s *slots) full() bool { return s.running == s.size && s.waiting.Len() >= s.queueLimit }

func (s *slots) request(t *ticket) {
	s.count(t, 1)
	t.held, t.queued = true, s.waiting.PushBack(t)
}

// release ends a claim, whether it is running, waiting or already ended.
func (s *slots) release(t *ticket) {
	switch {
	case !t.held:
		return
	case t.queued != nil:
		s.waiting.Remove(t.queued)
	default:
		s.running--
	}
	s.count(t, -1)
	*t = ticket{}
}

// fill runs when the node's lock is released, so it never starts a ticket that was about to end.
func (s *slots) fill() {
	for s.running < s.size && s.waiting.Len() > 0 {
		t := s.waiting.Remove(s.waiting.Front()).(*ticket)
		t.queued = nil
		s.running++
		t.start()
	}
}
