package backfill

import (
	"context"
	"errors"
	"fmt"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// readPatience is how long a node may send nothing. It doubles with each failure.
	readPatience = 15 * time.Second
	// A node does not say when it has stopped a cancelled read. So an unwanted read
	// gets cancelGrace to finish, and if it does not, keeps its slot as long again.
	cancelGrace = 200 * time.Millisecond
	// A snapshot page is bounded, so it gets longer: on a busy link a cancellation can be late too.
	pageGrace = 5 * time.Second
	// changeOverheadBytes is about what encoding adds to a key and value.
	changeOverheadBytes = 24
)

// ErrRowTooLarge is permanent: no page could hold the row.
var ErrRowTooLarge = fmt.Errorf("a row is larger than the limit of %d MiB", MaxRowBytes>>20)

// result is what became of one slot: a page, or one of the three other outcomes.
type result struct {
	task *task
	page Page
	// spill, if not nil, holds more pages of the same key.
	spill *spill
	bytes int64

	noRoom bool
	// trouble is what the task must wait for before another try.
	trouble string
	fatal   error
}

// reader is a task that is being read, with the memory set aside for its page.
type reader struct {
	job               *Job
	task              *task
	maxRows, maxBytes int
	result            result
}

// start runs on the scheduler's goroutine. Without room, it gives the slot straight back.
func (j *Job) start(ctx context.Context, t *task, ticket *slots.Ticket) {
	j.pool.queued.remove(t)
	first := j.admit(t)
	if first == nil {
		ticket.Release()
		return
	}
	readers := append([]*reader{first}, j.pool.queued.board(t)...)
	go func() {
		j.read(ctx, ticket, readers)
		for _, r := range readers[1:] {
			go r.finish() // each waits for its own job
		}
		first.finish()
	}()
}

// admit takes t out of the queue. It returns a reader that must be finished, or nil if t is withdrawn or has no room.
func (j *Job) admit(t *task) *reader {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.dequeueLocked(t) {
		return nil
	}
	rows, bytes := j.mu.sizes.limits(t)
	if !j.hasRoomLocked(int64(bytes)) {
		if j.mu.unsentBytes == 0 {
			j.mu.trouble = "memory that other scans hold"
		}
		j.workers.Go(func() { j.report(result{task: t, noRoom: true}) })
		return nil
	}
	if j.class == queue.Page && j.mu.sizes.rowBytes == 0 {
		// A page that does not fit wastes its slot, so a blind guess is as large as memory allows.
		bytes = max(bytes, int(min((j.pool.Memory.Free()/4-j.mu.heldBytes)/4, maxPageBytes)))
	}
	j.holdLocked(int64(bytes))
	j.mu.status.Reading++
	j.workers.Add(1)
	return &reader{job: j, task: t, maxRows: rows, maxBytes: bytes}
}

func (r *reader) finish() {
	j := r.job
	defer j.workers.Done()
	r.result.task, r.result.bytes = r.task, int64(cap(r.result.page.Changes))
	j.mu.Lock()
	j.holdLocked(r.result.bytes - int64(r.maxBytes))
	j.mu.unsentBytes += r.result.bytes
	j.mu.status.Reading--
	j.mu.Unlock()
	j.report(r.result)
}

func (j *Job) report(r result) {
	select {
	case j.results <- r:
	case <-j.ended:
		r.spill.remove()
	}
}

// read uses one slot, and gives each reader its result. Only history has more than one reader.
func (j *Job) read(ctx context.Context, ticket *slots.Ticket, readers []*reader) {
	grace := cancelGrace
	if j.request.History == nil {
		grace = pageGrace
	}
	ctx, cancel := withGrace(ctx, grace)
	defer cancel()
	first, t, began := readers[0], readers[0].task, time.Now()
	release := func() {
		if ctx.Err() != nil {
			time.AfterFunc(grace, ticket.Release)
			return
		}
		ticket.Release()
		t.slotTime += time.Since(began)
	}
	var err error
	if j.request.History == nil {
		first.result, err = j.readSnapshot(ctx, t, first.maxRows, first.maxBytes, release)
	} else {
		err = j.pool.readHistory(ctx, readers)
		release()
		if open, ok := errors.AsType[*tikv.OpenTransactionError](err); ok && t.failures > 1 {
			_, _ = j.pool.Store.ResolveLocks(ctx, t.route, open.StartTS) // it may be dead; the next try shows
		}
	}
	if err != nil {
		fail(readers, fmt.Sprintf("shard %d on node %d (%v)", t.route.Shard, t.route.Node, err))
		return
	}

	// The store does not say when it has collected what was asked for.
	safepoint, err := j.safepoint(ctx)
	if err != nil {
		fail(readers, "the placement server")
		return
	}
	for _, r := range readers {
		if safepoint > r.task.oldest {
			r.result.fatal = &GoneError{Needed: r.task.oldest, Safepoint: safepoint}
		}
	}
}

// safepoint outwaits an outage of the placement server, so that the page need not be read again.
func (j *Job) safepoint(ctx context.Context) (uint64, error) {
	for {
		safepoint, err := j.pool.Store.Safepoint(ctx)
		if err == nil {
			return safepoint, nil
		}
		if j.setTrouble("the placement server"); !wait.Sleep(ctx, firstBackoff) {
			return 0, err
		}
	}
}

func fail(readers []*reader, trouble string) {
	for _, r := range readers {
		r.result.spill.remove()
		r.result = result{trouble: trouble}
	}
}

// withGrace returns a context that ends grace after parent.
func withGrace(parent context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(grace, cancel) })
	return ctx, func() { stop(); cancel() }
}

func (t *task) patience() time.Duration { return readPatience << min(t.failures, 4) }

// readSnapshot calls release as soon as the node has answered.
func (j *Job) readSnapshot(ctx context.Context, t *task, maxRows, maxBytes int, release func()) (result, error) {
	ctx, cancel := context.WithTimeout(ctx, t.patience())
	defer cancel()
	page, err := j.pool.Store.ReadPage(ctx, tikv.PageRequest{
		Route: t.route, Span: t.span, TS: j.request.TS, MaxRows: maxRows, MaxBytes: maxBytes, Bypass: t.bypass,
	})
	release()
	defer page.Recycle()
	switch {
	case errors.Is(err, tikv.ErrPageTooLarge):
		if !t.makeRoom(maxRows, maxBytes) {
			return result{fatal: fmt.Errorf("%w, at or after key %q", ErrRowTooLarge, t.span.Start)}, nil
		}
		// Later shards will not repeat the mistake, so it is no part of their cost.
		page.End, t.slotTime = t.span.Start, 0
	case err != nil:
		return result{}, err
	case len(page.Locks) > 0:
		var blocked bool
		if t.bypass, blocked, err = j.pool.Store.ResolveForRead(ctx, j.request.TS, page.Locks, t.bypass); err != nil {
			return result{}, err
		}
		if blocked && page.End == t.span.Start {
			return result{trouble: fmt.Sprintf("transaction %d, open in shard %d", page.Locks[0].LockVersion, t.route.Shard)}, nil
		}
	}
	done := keys.Step{Range: keys.Range{Start: t.span.Start, End: page.End}, TS: j.request.TS}
	return result{page: Page{Step: done, Changes: j.encodeRows(t, page.Rows)}}, nil
}

func (j *Job) encodeRows(t *task, rows []*tikv.Pair) []byte {
	if len(rows) == 0 {
		return nil
	}
	size := 0
	for _, row := range rows {
		size += len(row.Key) + len(row.Value) + changeOverheadBytes
	}
	t.minBytes, t.maxRows = 0, 0
	j.mu.Lock()
	j.mu.sizes.observe(len(rows), size)
	j.mu.Unlock()

	encoded := bufpool.Get(size)
	wanted := j.request.Ranges.Clip(t.span)
	for _, row := range rows {
		if len(wanted) == 1 || wanted.Contains(string(row.Key)) {
			encoded = change.Append(encoded, &change.Change{Key: row.Key, Value: row.Value, CommitTS: j.request.TS, Op: fairfeedv1.Change_SNAPSHOT})
		}
	}
	return encoded
}
