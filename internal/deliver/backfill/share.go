package backfill

import (
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// queuedHistory finds the tasks that can share a slot. What puts one subscription
// behind the log, such as a restart, usually puts the others on those keys there too.
//
// Jobs go in key order, and one that is served refills its queue. So the job that
// has the slots takes along every other whose queue it passes, from there on.
type queuedHistory struct {
	mu     sync.Mutex
	bySpan map[keys.Range][]*task
}

// shareable has the unfed keys retried alone: a transaction that one task
// must wait for fails the whole read, and there could always be one.
func (t *task) shareable() bool {
	return t.job.request.History != nil && (t.failures == 0 || !tikv.Unfed.Overlaps(t.span))
}

// add gives t its ticket. The ticket cannot start before t is listed.
func (q *queuedHistory) add(t *task, submit func() *slots.Ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.ticket = submit(); !t.shareable() {
		return
	}
	if q.bySpan == nil {
		q.bySpan = make(map[keys.Range][]*task)
	}
	q.bySpan[t.span] = append(q.bySpan[t.span], t)
}

func (q *queuedHistory) remove(t *task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.takeLocked(t.span, func(other *task) bool { return other == t })
}

// board admits the tasks that can ride on first's slot, and cancels their own
// tickets. It runs on the scheduler's goroutine, so none of those is starting.
func (q *queuedHistory) board(first *task) (riders []*reader) {
	if !first.shareable() {
		return nil
	}
	// A rider may at most double what first has to wait for.
	floor := first.oldest - min(first.newest-first.oldest, first.oldest)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.takeLocked(first.span, func(t *task) bool {
		if t.route != first.route || t.oldest < floor {
			return false
		}
		t.ticket.Release()
		if r := t.job.admit(t); r != nil {
			riders = append(riders, r)
		}
		return true
	})
	return riders
}

func (q *queuedHistory) takeLocked(span keys.Range, take func(*task) bool) {
	if rest := slices.DeleteFunc(q.bySpan[span], take); len(rest) > 0 {
		q.bySpan[span] = rest
	} else {
		delete(q.bySpan, span)
	}
}
