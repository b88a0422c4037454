package backfill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = time.Second
	// A count visits all of a job's shards, and grows while the feed finds their routes.
	recountAfter = 200 * time.Millisecond
	extendAfter  = 2 * time.Second
)

// task is the unread part of one shard.
type task struct {
	job   *Job
	span  keys.Range
	route tikv.Route
	// oldest is the snapshot's timestamp, or the one above which history is owed.
	oldest uint64
	// newest is the timestamp that its pages bring it to.
	newest uint64
	// since and due survive retries and splits.
	since, due time.Time
	ticket     *slots.Ticket
	failures   int
	retryAt    time.Time
	slotTime   time.Duration
	// queued means that the ticket awaits a slot. Whoever clears it, under the job's mutex, must release the ticket.
	queued bool

	// These adapt its next page to what the last one met.
	minBytes, maxRows int
	bypass            tikv.Bypass
	// partial is how far the history of one of its keys is delivered, if that takes several pages.
	partial keys.Step
	// long says that its last page of history ended before a key that has too much for one.
	long bool
}

// advance notes that done is delivered.
func (t *task) advance(done keys.Step) {
	t.failures, t.since = 0, time.Now()
	if done.TS < t.newest || done.Start > t.span.Start {
		t.partial = done
	} else {
		t.span.Start = done.End
	}
}

// window returns how many tasks the job may have in hand. History leaves no holes in
// a position, so it goes on past the tasks that pile up for nodes which are slow or away.
func (j *Job) window() int {
	window := min(max(j.tasksPerNode*len(j.nodes), minTasks), maxTasks)
	if j.request.History != nil {
		window += min(j.piledUp, maxPiledUp)
	}
	return window
}

func (j *Job) enlist(t *task) {
	j.tasks[t] = struct{}{}
	if j.nodes[t.route.Node]++; j.nodes[t.route.Node] > pileFrom*j.tasksPerNode {
		j.piledUp++
	}
}

func (j *Job) delist(t *task) {
	if _, listed := j.tasks[t]; !listed {
		return
	}
	delete(j.tasks, t)
	if j.nodes[t.route.Node]--; j.nodes[t.route.Node] >= pileFrom*j.tasksPerNode {
		j.piledUp--
	}
}

// plan finds routes for the retries that are due, and for new shards up to the window.
func (j *Job) plan(ctx context.Context) {
	now := time.Now()
	var due []*task
	var ranges keys.Set
	j.retries = slices.DeleteFunc(j.retries, func(t *task) bool {
		if t.retryAt.After(now) {
			return false
		}
		due, ranges = append(due, t), append(ranges, j.request.Ranges.Clip(t.span)...)
		return true
	})
	if len(due) > 0 {
		routes, _, _ := j.pool.Store.Lookup(ctx, keys.NewSet(ranges...), tikv.MaxLookup)
		for _, t := range due {
			j.divide(ctx, t, routes)
		}
	}

	room := j.window() - len(j.tasks) - len(j.retries)
	if room <= 0 || len(j.fresh) == 0 {
		return
	}
	routes, rest, err := j.pool.Store.Lookup(ctx, j.fresh, room)
	if err != nil {
		j.setTrouble("the placement server")
		return
	}
	batch := &task{job: j, span: j.fresh.Span(), newest: j.extend(), since: now}
	if j.fresh = rest; len(rest) > 0 {
		batch.span.End = rest[0].Start
	}
	j.divide(ctx, batch, routes)
	j.mu.Lock()
	j.mu.status.NextKey = batch.span.End
	j.mu.Unlock()
}

// extend returns what the next shards are read up to. It ascends with the keys, so their progress has few steps.
func (j *Job) extend() uint64 {
	if h := j.request.History; h != nil && h.Resolved != nil && time.Since(j.extended) > extendAfter {
		j.newest, j.extended = max(j.newest, h.Resolved()), time.Now()
	}
	return j.newest
}

// divide replaces parent by a task for each shard in its span, and retries the holes.
func (j *Job) divide(ctx context.Context, parent *task, routes []tikv.Route) {
	child := func(span keys.Range) *task {
		t := *parent
		if t.span = j.request.Ranges.Clip(span.Intersect(parent.span)).Span(); t.span.Empty() {
			return nil
		}
		if t.due.IsZero() {
			t.due = j.nextDue()
		}
		return &t
	}
	hole := func(span keys.Range) {
		if t := child(span); t != nil {
			j.retry(t, "a route to "+t.span.String())
		}
	}

	covered := parent.span.Start
	for _, route := range routes[sort.Search(len(routes), func(i int) bool { return routes[i].Range.End > covered }):] {
		if route.Range.Start >= parent.span.End {
			break
		}
		if route.Node == 0 {
			continue
		}
		hole(keys.Range{Start: covered, End: route.Range.Start})
		covered = route.Range.End
		if t := child(route.Range); t != nil {
			t.route = route
			j.enlist(t)
			j.submit(ctx, t)
		}
	}
	hole(keys.Range{Start: covered, End: parent.span.End})
}

// nextDue spreads a snapshot's shards over the window. A history read's all fall
// due together, so that laggards are served one by one, small and old ones first:
// by turns they could all take longer than the log lasts, and none would rejoin it.
func (j *Job) nextDue() time.Time {
	if time.Since(j.counted) > recountAfter {
		j.shards, j.counted = j.request.Shards(), time.Now()
	}
	window, shards := j.request.Window, j.shards
	if j.request.History != nil {
		return j.began.Add(window + min(time.Duration(shards)*time.Millisecond, window))
	}
	j.planned++
	return j.began.Add(j.request.Delay + time.Duration(float64(window)*float64(j.planned)/float64(max(shards, j.planned))))
}

// retry looks t up again after a jittered back-off.
func (j *Job) retry(t *task, waitingFor string) {
	pause := min(firstBackoff<<min(t.failures, 8), maxBackoff)
	t.failures++
	t.retryAt = time.Now().Add(pause + rand.N(pause/4))
	j.delist(t)
	j.retries = append(j.retries, t)
	j.setTrouble(waitingFor)
}

func (j *Job) setTrouble(waitingFor string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.mu.trouble = waitingFor
}

func (j *Job) submit(ctx context.Context, t *task) {
	j.mu.Lock()
	j.mu.status.Queued++
	t.queued = true
	j.mu.Unlock()
	t.oldest = j.oldestNeeded(t)
	j.pool.queued.add(t, func() *slots.Ticket {
		return j.pool.Slots.Submit(slots.Task{
			Node: t.route.Node, Class: j.class, Owner: j.request.Owner, Since: t.since, Due: t.due,
			Start: func(ticket *slots.Ticket) { j.start(ctx, t, ticket) },
		})
	})
}

// resubmit queues as many of the tasks that found no room as there now is room for.
func (j *Job) resubmit(ctx context.Context) {
	j.mu.Lock()
	var need int64
	n := 0
	// With the consumer's room nearly used up, most would only give their slots straight back.
	for ; n < len(j.waiting) && j.mu.unsentBytes < maxUnsentBytes/2; n++ {
		_, bytes := j.mu.sizes.limits(j.waiting[n])
		if need += int64(bytes); !j.hasRoomLocked(need) || n > 0 && need > j.pool.Memory.Free()/2 {
			break
		}
	}
	j.mu.Unlock()
	for _, t := range j.waiting[:n] {
		// Time spent waiting for the consumer is not the scheduler's debt.
		waited := time.Since(t.since)
		t.since, t.due = t.since.Add(waited), t.due.Add(waited)
		j.submit(ctx, t)
	}
	j.waiting = j.waiting[n:]
}

// hasRoomLocked lets a job hold at most as much as it leaves free, so that
// stalled consumers cannot take everything, and lets every job have one page.
func (j *Job) hasRoomLocked(bytes int64) bool {
	free := j.pool.Memory.Free()
	switch {
	case j.mu.unsentBytes > maxUnsentBytes:
		return false
	case j.mu.heldBytes == 0:
		return true
	}
	return j.mu.heldBytes+bytes <= free-bytes
}
