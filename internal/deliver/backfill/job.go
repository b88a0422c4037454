// Package backfill reads from the store what the log cannot give: the rows of a
// snapshot, or old changes. Both go shard by shard, a page at a time. A page gets
// its memory and its share of the link first, and a scan slot last. So a slow
// consumer keeps no slot, and every page is progress that is never lost.
//
// A Job's router finds the shards, and keeps a task for each on the node that leads it. The job
// starts a read of its Source, a Snapshot or a History, for one task after another. Short reads of history go in runs that share a slot. The
// results wait in its outbox for the receiver, and what is left of each task goes back to the router.
// A snapshot's job also has a scan, through which it gives pages to other snapshots, and gets theirs.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// pollInterval is how often a job looks at what raises no event: back-offs, silent nodes and its share of memory.
const pollInterval = 100 * time.Millisecond

// Other zones take over a zone's slots once its pullers have had no page for scanningFor, but from a few last nodes.
// Pullers' shares of a snapshot always differ, and a shorter tail is not worth the bytes. See journal/zone-bytes.md.
const scanningFor, fewNodesParts = 5 * time.Second, 8

// Store is the part of tikv.Store that jobs use.
type Store interface {
	Lookup(ctx context.Context, set keys.Set, limit int) (routes []tikv.Route, rest keys.Set, err error)
	ReadPage(ctx context.Context, request tikv.PageRequest) (tikv.Page, error)
	ResolveForRead(ctx context.Context, ts uint64, locks []*tikv.Lock, known tikv.Bypass) (_ tikv.Bypass, blocked bool, _ error)
	History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error
	KeyHistory(ctx context.Context, request tikv.HistoryRequest, cursor *tikv.KeyCursor, maxBytes int, visit func(*tikv.Row)) (upTo uint64, _ error)
	GetVersions(ctx context.Context, request tikv.HistoryRequest, versions []tikv.Version, visit func(*tikv.Row)) error
	SafepointWithin(ctx context.Context, patience time.Duration) (uint64, error)
}

// Pool is what the jobs of one puller share.
type Pool struct {
	Store Store
	Gate  *headroom.Gate
	Slots *slots.Broker
	Disk  *scratch.Disk
	// Long, if set, reports whether the changes above ts in the shard of key are likely to be many.
	Long  func(key string, ts uint64) bool
	Costs Costs
	// Registered, if set, reports whether the feed has a live registration of a route's shard.
	Registered func(tikv.Route) bool
	// LookupNear, if set, is Store.Lookup with followers in the puller's zone in place of leaders in others.
	// slotsFull says that the job's pages wait for slots.
	LookupNear func(ctx context.Context, set keys.Set, limit int, slotsFull bool) (routes []tikv.Route, rest keys.Set, err error)

	// slotWaits counts the reads that have their memory, and wait for a slot.
	jobs, slotWaits atomic.Int64
	// competing counts the jobs that divide the memory, and newcomers those among them of the class Page, by priority.
	competing atomic.Int64
	newcomers [queue.Priorities]atomic.Int64
	// unbounded counts the reads of history that take any message.
	unbounded atomic.Int64
	// lastMeanBytes is the latest meanBytes of any job, from which the next one starts.
	lastMeanBytes atomic.Int64
	// lastPage is when a job that reads widely last had one.
	lastPage atomic.Pointer[time.Time]
	// readsByNode has the allReads of each.
	readsByNode sync.Map
	sharing     sharedReads
	scans       scans
}

// Jobs returns how many are running.
func (p *Pool) Jobs() int { return int(p.jobs.Load()) }

// Scanning reports whether a job that reads widely has had a page within scanningFor.
func (p *Pool) Scanning() bool {
	last := p.lastPage.Load()
	return last != nil && time.Since(*last) < scanningFor
}

// Request says what to read, and in whose turn.
type Request struct {
	Ranges keys.Set
	Source Source
	Lane   queue.Lane
	Rank   uint64
	// Priority, if set, gives that of Lane, which may change while the job runs.
	Priority func() queue.Priority
	// Clock says since when the job's nth shard has waited, and when it is due.
	Clock func(n int) (since, due time.Time)
	// Waited is how long a replay had waited when this job of it was made.
	Waited time.Duration
	// Recall, if set, is called again and again while others need the memory of a batch that the receiver is slow to finish.
	// A receiver that waits for a consumer must then end the job and drop the batch. Recall must not block.
	Recall func()
}

// memory returns the cost of so many bytes that are held for the request.
func (r *Request) memory(bytes int64) queue.Cost {
	return queue.Cost{Memory: bytes, Repair: r.Lane.Class == queue.History}
}

// Job runs one request. Its own goroutine owns the tasks, and lends each to another for a read.
type Job struct {
	pool    *Pool
	request Request
	routes  router
	outbox  outbox
	status  status
	lists   versionLists
	// queuedBehind counts the other snapshots of its lane, if it is the first there.
	queuedBehind int64
	// scan is nil unless it reads a snapshot.
	scan *scan
	err  error
	// began is when it was made, and ownPriority what its lane then had.
	began       time.Time
	ownPriority queue.Priority

	// A reader performs one run of reads after another, since growing a new goroutine's stack costs as much as decoding a page.
	readers           sync.WaitGroup
	started, finished chan []*read
	// lenient is the context of its calls to nodes, which ends its source's grace after the job does.
	lenient context.Context
	// reservedBytes is the memory of its unfinished reads, and meanBytes what its recent ones took of the link.
	reservedBytes, meanBytes int64
	demand                   demand
	outranked                bool
	competing                atomic.Bool
}

// NewJob returns a job that has not started.
func (p *Pool) NewJob(request Request) *Job {
	j := &Job{pool: p, request: request, started: make(chan []*read), finished: make(chan []*read), began: time.Now(), ownPriority: request.Lane.Priority}
	j.meanBytes = min(cmp.Or(p.lastMeanBytes.Load(), minPageBytes), minPageBytes)
	if snapshot, ok := request.Source.(*Snapshot); ok {
		j.scan = newScan(j, snapshot)
	}
	j.routes = router{pool: p, share: j.share, request: &j.request, status: &j.status, demand: &j.demand, scan: j.scan, fresh: request.Ranges}
	j.outbox = outbox{pool: p, share: j.share, request: &j.request, routes: &j.routes, status: &j.status, pages: make(chan []Page), done: make(chan struct{}, 1)}
	j.status.mu.frontier = request.Ranges.Span().Start
	j.status.mu.tasks, j.status.mu.reads = make(map[*task]string), make(map[*read]uint64)
	return j
}

// Start runs the job until it is finished, fails or ctx ends.
func (j *Job) Start(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	lenient, abandon := context.WithCancel(context.WithoutCancel(ctx))
	j.lenient, j.routes.life = lenient, ctx
	context.AfterFunc(ctx, func() { time.AfterFunc(j.request.Source.grace(), abandon) })
	j.pool.jobs.Add(1)
	j.compete(true)
	go func() {
		defer close(j.outbox.pages)
		defer j.pool.jobs.Add(-1)
		defer j.compete(false)
		j.err = j.run(ctx)
		cancel()
		j.stop()
	}()
}

// Pages is closed once the job has ended and freed everything. Any one key's pages are in order.
// The receiver may keep their bytes, and must call Done before it gets more.
func (j *Job) Pages() <-chan []Page { return j.outbox.pages }

// Done says that the pages last received are out of the puller's memory.
func (j *Job) Done() { j.outbox.done <- struct{}{} }

// Err says, after Pages is closed, why the job did not finish.
func (j *Job) Err() error { return j.err }

func (j *Job) run(ctx context.Context) error {
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	hurry := time.NewTicker(hurryInterval)
	defer hurry.Stop()
	var shared <-chan struct{}
	if j.scan != nil {
		shared = j.scan.arrived
		j.joinScans()
	}
	j.routes.lookAhead(ctx)
	for {
		if j.scan != nil {
			j.collectShared()
		}
		offer := j.outbox.offer()
		if j.routes.finished() && j.outbox.empty() {
			return nil
		}
		j.compete(!j.outbox.stalled())
		j.dispatch(ctx)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case offer <- j.outbox.batch:
			j.outbox.handed = true
			j.routes.lookAhead(ctx)
		case <-j.outbox.done:
			j.outbox.endBatch()
		case reads := <-j.finished:
			var err error
			for _, r := range reads {
				err = cmp.Or(err, j.collect(r))
			}
			if err != nil {
				return err
			}
		case <-shared:
		case <-poll.C:
			j.followPriority()
			j.countQueuedBehind()
			j.outbox.shrink()
			j.routes.poll(ctx)
		case <-hurry.C:
			j.routes.hurry()
		}
	}
}

// dispatch starts reads while the job is within its share of memory, which the last may pass.
// A paused catch-up has its memory already. While one waits for the receiver, another would only make it wait longer.
func (j *Job) dispatch(ctx context.Context) {
	share := j.share()
	defer j.noteBounds(share)
	for j.outbox.hasRoom() {
		t := j.routes.nextPaused()
		if t == nil && j.reservedBytes+j.outbox.bytes < share && !j.outbox.delaysCatchUp() {
			t = j.routes.next()
		}
		if t == nil {
			return
		}
		run := j.planRun(t, j.demand.pageBytes(j.pool.amongAll(share)))
		select {
		case j.started <- run:
		default:
			j.readers.Go(func() {
				for ; run != nil; run = <-j.started {
					j.request.Source.perform(ctx, run)
				}
			})
		}
	}
}

// planRun returns a read of t, and of the tasks that are to follow it on its slot.
func (j *Job) planRun(t *task, mostBytes int) []*read {
	plan := func(t *task) *read {
		r := &read{job: j, task: t, wanted: j.request.Ranges.Clip(t.span), turn: j.turn(t), inLine: t.node.inLine, result: new(result)}
		j.request.Source.plan(r, mostBytes)
		return r
	}
	first := plan(t)
	first.cost = j.request.memory(int64(first.maxBytes) + first.messageMemory())
	first.cost.Bytes = min(j.meanBytes, int64(first.maxBytes))
	j.reservedBytes += first.cost.Memory
	most, bytesEach := j.request.Source.followers(first, mostBytes)
	run := []*read{first}
	for _, t := range j.routes.lendFollowers(t, most) {
		r := plan(t)
		r.cost = j.request.memory(followerMemory(bytesEach))
		r.cost.Bytes = bytesEach
		j.reservedBytes += r.cost.Memory
		run = append(run, r)
	}
	return run
}

// collect takes a finished read, and returns its error if that ends the job.
func (j *Job) collect(r *read) error {
	j.routes.returned(r.task)
	j.reservedBytes -= r.cost.Memory
	if r.err == nil {
		j.meanBytes += (r.linkBytes - j.meanBytes) / 8
		j.pool.lastMeanBytes.Store(j.meanBytes)
		r.task.shard.slotTime += r.slotTime
		j.demand.learn(r, len(j.routes.nodes)*j.pool.Slots.Cap())
		j.outbox.add(r)
		return nil
	}
	r.discard()
	if errors.Is(r.err, errReadByAnother) {
		j.routes.follow(r.task)
		return nil
	}
	if errors.Is(r.err, errRecalled) || errors.Is(r.err, errPlanAgain) {
		j.routes.enqueue(r.task)
		return nil
	}
	if errors.Is(r.err, errFollowerLags) {
		j.routes.turnToLeader(r.task)
		return nil
	}
	if setback, ok := errors.AsType[setback](r.err); ok {
		j.routes.retry(r.task, string(setback))
		return nil
	}
	return r.err
}

func (j *Job) stop() {
	if j.scan != nil {
		for _, r := range j.scan.leave() {
			r.discard()
		}
	}
	close(j.started)
	go func() {
		j.readers.Wait()
		close(j.finished)
	}()
	j.outbox.close()
	for reads := range j.finished {
		for _, r := range reads {
			j.routes.returned(r.task)
			r.discard()
		}
	}
	j.lists.dropAll()
}
