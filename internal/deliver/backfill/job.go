// Package backfill reads from the store what the log cannot give: the rows as
// of a snapshot, or old changes. Both go shard by shard, a page per scan slot,
// and a page is asked for only when there is room for it. So a slow consumer
// holds no slot, and every page is progress that is never lost. Jobs that wait
// for the same shard's history share one read of it.
package backfill

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// A job keeps about this many tasks per slot, within bounds: enough to keep
	// every node busy, few enough that a position has few holes.
	tasksPerSlot       = 8
	minTasks, maxTasks = 64, 4096
	// A node's tasks pile up from pileFrom times its share on.
	pileFrom, maxPiledUp = 2, 4 * maxTasks
	// maxUnsentBytes is how far a job reads ahead of its consumer.
	maxUnsentBytes = 32 << 20
	// Pages that are ready together are handed over together, up to either of these.
	batchPages, batchBytes = 128, 512 << 10
	retryPoll              = 50 * time.Millisecond
)

// Store is the part of tikv.Store that jobs use.
type Store interface {
	Lookup(ctx context.Context, set keys.Set, limit int) (routes []tikv.Route, rest keys.Set, err error)
	ReadPage(ctx context.Context, request tikv.PageRequest) (tikv.Page, error)
	ResolveForRead(ctx context.Context, ts uint64, locks []*tikv.Lock, known tikv.Bypass) (_ tikv.Bypass, blocked bool, _ error)
	History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error
	ResolveLocks(ctx context.Context, route tikv.Route, ts uint64) (alive time.Duration, _ error)
	Safepoint(ctx context.Context) (uint64, error)
	Now(ctx context.Context) (uint64, error)
}

// Pool is what the jobs of one puller share.
type Pool struct {
	Store  Store
	Slots  *slots.Broker
	Memory *budget.Bytes
	Disk   *scratch.Disk
	Costs  Costs

	queued        queuedHistory
	yield         yield
	oneByOneUntil atomic.Pointer[time.Time]
}

// Request says what to read.
type Request struct {
	Ranges keys.Set
	// TS is the snapshot's timestamp, or the last one of the history.
	TS uint64
	// History, if not nil, asks for old changes instead of a snapshot.
	History *History
	// Owner takes turns with others at the scheduler.
	Owner uint64
	// A snapshot's shards fall due over Window, which begins after Delay, and history's after it. Shards estimates their number.
	Delay, Window time.Duration
	Shards        func() int
}

// History is the changes above From, or above Ahead where that is later.
type History struct {
	From           uint64
	Ahead          keys.Timeline
	PreviousValues bool
	// Resolved, if set, says how far the store has resolved the ranges by now. Later pages go on to
	// there: the store sends those changes anyway, and the log may have lost them when the job ends.
	Resolved func() uint64
}

// Page is encoded changes that bring the job's keys within Range up to TS. They are the receiver's alone.
type Page struct {
	keys.Step
	Changes []byte
}

// GoneError means that the store has collected what a job needs.
type GoneError struct{ Needed, Safepoint uint64 }

func (e *GoneError) Error() string {
	return fmt.Sprintf("history at %d is gone; the oldest usable timestamp is %d", e.Needed, e.Safepoint)
}

// Status is a job's progress.
type Status struct {
	ShardsDone, Queued, Reading int
	// NextKey is where the shards that are not queued yet begin.
	NextKey    string
	WaitingFor string
}

// Job runs one request. Its own goroutine owns the tasks; each task that has a slot borrows one more.
type Job struct {
	pool    *Pool
	request Request
	class   queue.Class
	began   time.Time
	pages   chan []Page
	results chan result
	ended   <-chan struct{}
	workers sync.WaitGroup
	err     error

	fresh   keys.Set
	retries []*task
	tasks   map[*task]struct{}
	// nodes counts the tasks on each node that has had any, and piledUp those far beyond tasksPerNode.
	nodes                 map[uint64]int
	tasksPerNode, piledUp int
	// planned is how many shards have a due time, of about shards when they were counted.
	planned, shards int
	counted         time.Time
	rerouted        time.Time
	// newest is what new tasks read up to, as of extended.
	newest   uint64
	extended time.Time
	// waiting lists the tasks that were given a slot when there was no room.
	waiting []*task
	unsent  []*result
	// batch is the first pages of unsent.
	batch      []Page
	batchBytes int

	mu struct {
		sync.Mutex
		// heldBytes is the job's share of the pool's memory, and unsentBytes the part that is read.
		heldBytes, unsentBytes int64
		sizes                  sizer
		status                 Status
		trouble                string
	}
}

// Start begins a job, which runs until it is finished, fails or ctx ends.
func (p *Pool) Start(ctx context.Context, request Request) *Job {
	ctx, cancel := context.WithCancel(ctx)
	j := &Job{
		ended: ctx.Done(), pool: p, request: request, class: queue.Page, began: time.Now(), newest: request.TS, extended: time.Now(),
		pages: make(chan []Page), results: make(chan result, minTasks), fresh: request.Ranges,
		tasks: make(map[*task]struct{}), nodes: make(map[uint64]int), tasksPerNode: tasksPerSlot * p.Slots.Cap(),
	}
	if request.History != nil {
		j.class = queue.History
	}
	j.rank()
	j.mu.status.NextKey = request.Ranges.Span().Start
	go func() {
		defer close(j.pages)
		j.err = j.run(ctx)
		j.noteEnd()
		cancel()
		j.stop()
	}()
	return j
}

// Pages is closed once the job has ended and freed everything. Any one key's pages are in order.
// An empty batch says, once, that a snapshot leaves slots idle which one of other keys could use.
func (j *Job) Pages() <-chan []Page { return j.pages }

// Err says, after Pages is closed, why the job did not finish.
func (j *Job) Err() error { return j.err }

// Status may be called at any time.
func (j *Job) Status() Status {
	j.mu.Lock()
	defer j.mu.Unlock()
	status := j.mu.status
	switch {
	case j.mu.unsentBytes > maxUnsentBytes:
		status.WaitingFor = "its consumer"
	case j.mu.trouble != "":
		status.WaitingFor = j.mu.trouble
	case status.Reading > 0:
		status.WaitingFor = "the store to read its pages"
	default:
		status.WaitingFor = "scan slots"
	}
	return status
}

func (j *Job) run(ctx context.Context) error {
	poll := time.NewTicker(retryPoll)
	defer poll.Stop()
	var idle, toldIdle bool
	for j.plan(ctx); len(j.tasks)+len(j.retries)+len(j.fresh) > 0; {
		var out chan<- []Page
		if j.fillBatch(); len(j.batch) > 0 || idle {
			out = j.pages
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case out <- j.batch:
			idle, toldIdle = false, toldIdle || len(j.batch) == 0
			for range j.batch {
				j.sent(ctx)
			}
			j.batch, j.batchBytes = nil, 0
		case r := <-j.results:
			if err := j.collect(&r); err != nil {
				return err
			}
		case <-poll.C:
			j.reroute(ctx)
			j.plan(ctx)
			j.resubmit(ctx)
			idle = !toldIdle && j.leavesSlotsIdle()
		}
	}
	return nil
}

// fillBatch stops after a page from a spill, whose place the next one takes.
func (j *Job) fillBatch() {
	for n := len(j.batch); n < min(len(j.unsent), batchPages) && j.batchBytes < batchBytes && (n == 0 || j.unsent[n-1].spill == nil); n++ {
		page := j.unsent[n].page
		j.batch, j.batchBytes = append(j.batch, page), j.batchBytes+len(page.Changes)
	}
}

func (j *Job) collect(r *result) error {
	switch t := r.task; {
	case r.fatal != nil:
		r.spill.remove()
		return r.fatal
	case r.noRoom:
		j.waiting = append(j.waiting, t)
	case r.trouble != "":
		j.retry(t, r.trouble)
	default:
		j.unsent = append(j.unsent, r)
	}
	return nil
}

// sent follows the delivery of a page. Only now is the rest of its shard asked for, which keeps pages in order.
func (j *Job) sent(ctx context.Context) {
	r := j.unsent[0]
	if r.nextFromSpill() {
		return
	}
	j.unsent = slices.Delete(j.unsent, 0, 1)
	t := r.task
	t.advance(r.page.Step)
	t.span = j.request.Ranges.Clip(t.span).Span()
	j.mu.Lock()
	j.holdLocked(-r.bytes)
	j.mu.unsentBytes -= r.bytes
	j.mu.trouble = ""
	if t.span.Empty() {
		j.mu.status.ShardsDone++
	}
	j.mu.Unlock()

	if t.span.Empty() {
		j.delist(t)
		j.pool.Costs.record(t, j.class)
	} else {
		j.submit(ctx, t)
	}
	j.resubmit(ctx)
	if len(j.tasks) <= j.window()*3/4 {
		j.plan(ctx)
	}
}

func (j *Job) stop() {
	for t := range j.tasks {
		j.withdraw(t)
	}
	j.workers.Wait()
	for len(j.results) > 0 {
		(<-j.results).spill.remove()
	}
	for _, r := range j.unsent {
		r.spill.remove()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.holdLocked(-j.mu.heldBytes)
}

func (j *Job) holdLocked(bytes int64) {
	j.mu.heldBytes += bytes
	j.pool.Memory.Add(bytes)
}
