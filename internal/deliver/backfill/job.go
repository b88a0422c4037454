// Package backfill reads from the store what the log cannot give: the rows of a
// snapshot, or old changes. Both go shard by shard, a page at a time. A page gets
// its memory and its share of the link first, and a scan slot last. So a slow
// consumer holds no slot, and every page is progress that is never lost.
//
// A Job finds the shards (route.go) and hands out their pages (job.go). Each page is
// one read (read.go) of a Source: a Snapshot or a History.
package backfill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// maxUnsentBytes is how far a job reads ahead of its consumer.
	maxUnsentBytes = 16 << 20
	// Pages that are ready together are handed over together, up to batchPages or the size of a batch from the log.
	batchPages = 128
	// pollInterval is how often a job looks at what raises no event: back-offs, silent nodes and its share of memory.
	pollInterval = 100 * time.Millisecond
)

// Store is the part of tikv.Store that jobs use.
type Store interface {
	Lookup(ctx context.Context, set keys.Set, limit int) (routes []tikv.Route, rest keys.Set, err error)
	ReadPage(ctx context.Context, request tikv.PageRequest) (tikv.Page, error)
	ResolveForRead(ctx context.Context, ts uint64, locks []*tikv.Lock, known tikv.Bypass) (_ tikv.Bypass, blocked bool, _ error)
	History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error
	Safepoint(ctx context.Context) (uint64, error)
	Now(ctx context.Context) (uint64, error)
}

// Pool is what the jobs of one puller share.
type Pool struct {
	Store Store
	Gate  *headroom.Gate
	Slots *slots.Broker
	Disk  *scratch.Disk
	Costs Costs

	jobs    atomic.Int64
	sharing sharedReads
}

// Jobs returns how many are running.
func (p *Pool) Jobs() int { return int(p.jobs.Load()) }

// share is the memory that each job may hold. One more is kept for the next to come.
func (p *Pool) share() int64 { return p.Gate.Memory() / (p.jobs.Load() + 1) }

// Request says what to read, and in whose turn.
type Request struct {
	Ranges keys.Set
	Source Source
	Lane   queue.Lane
	Rank   uint64
	// Clock says since when the job's nth shard has waited, and when it is due.
	Clock func(n int) (since, due time.Time)
}

// Page is encoded changes that bring the job's keys within Range up to TS.
type Page struct {
	keys.Step
	Changes []byte
}

// Job runs one request. Its own goroutine owns the tasks, and lends each to another for a read.
type Job struct {
	pool    *Pool
	request Request
	pages   chan []Page
	done    chan struct{}
	results chan *read
	workers sync.WaitGroup
	err     error

	routes router
	// unsent is the finished reads, of which the first len(batch) are on offer. handed is those that the receiver has.
	unsent, handed []*read
	batch          []Page
	// heldBytes is the memory of all its reads, and unsentBytes that of the finished ones.
	heldBytes, unsentBytes int64
	// meanBytes is what its recent reads took of the link.
	meanBytes int64

	status status
}

// NewJob returns a job that has not started.
func (p *Pool) NewJob(request Request) *Job {
	j := &Job{
		pool: p, request: request, meanBytes: minPageBytes,
		pages: make(chan []Page), done: make(chan struct{}, 1), results: make(chan *read, batchPages),
	}
	j.routes = router{job: j, fresh: request.Ranges}
	j.status.mu.frontier = request.Ranges.Span().Start
	j.status.mu.tasks, j.status.mu.reads = make(map[*task]string), make(map[*read]uint64)
	return j
}

// Start runs the job until it is finished, fails or ctx ends.
func (j *Job) Start(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	j.pool.jobs.Add(1)
	go func() {
		defer close(j.pages)
		defer j.pool.jobs.Add(-1)
		j.err = j.run(ctx)
		cancel()
		j.stop()
	}()
}

// Pages is closed once the job has ended and freed everything. Any one key's pages are in order.
// The receiver owns their bytes, and must call Done before it gets more.
func (j *Job) Pages() <-chan []Page { return j.pages }

// Done says that the pages last received are out of the puller's memory.
func (j *Job) Done() { j.done <- struct{}{} }

// Err says, after Pages is closed, why the job did not finish.
func (j *Job) Err() error { return j.err }

func (j *Job) run(ctx context.Context) error {
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	for j.routes.refill(ctx); !j.routes.finished() || len(j.handed) > 0; {
		j.dispatch(ctx)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case j.offer() <- j.batch:
			j.handOver(ctx)
		case <-j.done:
			j.free(j.handed)
			j.handed = j.handed[:0]
		case r := <-j.results:
			if err := j.collect(r); err != nil {
				return err
			}
		case <-poll.C:
			j.shrink()
			j.routes.poll(ctx)
		}
	}
	return nil
}

// dispatch starts reads while the job has memory for them. Its first always has.
func (j *Job) dispatch(ctx context.Context) {
	share := j.pool.share()
	for j.heldBytes < share && j.unsentBytes < min(share/4, maxUnsentBytes) {
		t := j.routes.next()
		if t == nil {
			return
		}
		r := &read{job: j, task: t}
		j.request.Source.plan(r, int(max(share/pagesPerShare, minPageBytes)))
		r.cost = queue.Cost{Bytes: min(j.meanBytes, int64(r.maxBytes)), Memory: int64(r.maxBytes)}
		j.heldBytes += r.cost.Memory
		j.workers.Go(func() { r.perform(ctx) })
	}
}

func (j *Job) collect(r *read) error {
	j.routes.returned(r.task)
	j.heldBytes += r.paid.Memory - r.cost.Memory
	j.unsentBytes += r.paid.Memory
	if r.err == nil {
		j.meanBytes += (r.paid.Bytes - j.meanBytes) / 8
		j.unsent = append(j.unsent, r)
		return nil
	}
	j.free([]*read{r})
	if setback, ok := errors.AsType[setback](r.err); ok {
		j.routes.retry(r.task, string(setback))
		return nil
	}
	return r.err
}

// offer returns the channel on which to send the batch, or nil. A batch stops after a page from a spill, whose place the next one takes.
func (j *Job) offer() chan<- []Page {
	if len(j.handed) > 0 || len(j.unsent) == 0 {
		return nil
	}
	j.batch = nil
	for bytes, n := 0, 0; n < min(len(j.unsent), batchPages) && bytes < changelog.BatchBytes && (n == 0 || j.unsent[n-1].spill == nil); n++ {
		j.batch = append(j.batch, j.unsent[n].page)
		bytes += len(j.unsent[n].page.Changes)
	}
	return j.pages
}

// handOver follows the delivery of a batch. Only now is the rest of each shard asked for, which keeps pages in order.
func (j *Job) handOver(ctx context.Context) {
	for range j.batch {
		r := j.unsent[0]
		if r.nextFromSpill() {
			j.handed = append(j.handed, new(read))
			continue
		}
		j.unsent, j.handed = j.unsent[1:], append(j.handed, r)
		j.routes.advance(r.task, r.page.Step)
		r.page.Changes = nil
	}
	j.routes.refill(ctx)
}

// shrink gives up pages that were read ahead when memory had fewer takers, once it is short. A stalled consumer would keep them for ever.
func (j *Job) shrink() {
	_, short := j.pool.Gate.Shortage()
	for short && j.unsentBytes > j.pool.share()/2 && len(j.unsent) > 1 {
		last := len(j.unsent) - 1
		j.routes.enqueue(j.unsent[last].task)
		j.free(j.unsent[last:])
		j.unsent = slices.Delete(j.unsent, last, last+1)
	}
}

// free ends reads that the job has collected.
func (j *Job) free(reads []*read) {
	j.status.forget(reads)
	j.release(reads)
}

func (j *Job) release(reads []*read) {
	var bytes int64
	for _, r := range reads {
		bytes += r.paid.Memory
		r.spill.remove()
	}
	j.heldBytes -= bytes
	j.unsentBytes -= bytes
	j.pool.Gate.Settle(queue.Cost{Memory: -bytes})
}

func (j *Job) stop() {
	go func() {
		j.workers.Wait()
		close(j.results)
	}()
	j.free(j.unsent)
	j.release(j.handed) // their receiver may yet send them, so OldestTS still counts them
	for r := range j.results {
		j.free([]*read{r})
	}
}
