package backfill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// A page aims at one part in pagesPerShare of its job's memory, within bounds.
	pagesPerShare              = 8
	minPageBytes, maxPageBytes = 64 << 10, 2 << 20
	// maxGathering is how long a small page may wait for others.
	maxGathering = 40 * time.Millisecond
	// readPatience is how long a node may send nothing. It doubles each time that it runs out.
	readPatience = 30 * time.Second
	// changeOverheadBytes is about what encoding adds to a key and value.
	changeOverheadBytes = 24
)

// errSilent ends a call that has outlasted its task's patience.
var errSilent = errors.New("the node sent nothing")

// Source is what a job reads: a *Snapshot or a *History.
type Source interface {
	// maxPiledUp returns how many shards may wait for nodes that are slow or away while the job goes on past them.
	maxPiledUp() int
	// grace returns how long a call that is no longer wanted may take to finish.
	grace() time.Duration
	// firstPatience returns how long a node may send nothing to a task that has not yet stalled.
	firstPatience() time.Duration
	// adopt sees each shard as the job comes to it, in key order.
	adopt(t *task)
	// plan sets r.maxBytes for the next page of r's task, to more than mostBytes only if one row needs it.
	plan(r *read, mostBytes int)
	// followers returns how many other tasks may be read on r's slot after it, and what each is expected to take of the link.
	followers(r *read, mostBytes int) (most int, bytesEach int64)
	// perform sends each read of a run to its job's finished, with its result or its error. An error is final unless it is a setback.
	perform(ctx context.Context, run []*read)
	// advance returns what r's task is owed of a page of r's result, and moves the task past that.
	advance(r *read, page Page) Page
}

// setback is an error that says what a task must wait for before another try.
type setback string

func (s setback) Error() string { return "waiting for " + string(s) }

// GoneError means that the store has collected what a job needs.
type GoneError struct{ Needed, Safepoint uint64 }

func (e *GoneError) Error() string {
	return fmt.Sprintf("history at %d is gone; the oldest usable timestamp is %d", e.Needed, e.Safepoint)
}

// read is one call to a task's node, from its wait for memory until its pages are sent.
type read struct {
	job  *Job
	task *task
	// wanted is the keys that are read: the job's in the task's span, or for a snapshot the first run of those that it lacks.
	wanted   keys.Set
	keysOnly bool
	maxBytes int
	// messageBytes, for history, is the largest message that it may take from the node. No request bounds that.
	messageBytes int
	// It waits for its turn only while inLine lasts.
	turn   queue.Turn
	inLine context.Context
	// cost is what it asks of the gate, and paid what it has taken from there.
	cost, paid queue.Cost
	// oldest is the timestamp as of which the store must still have its keys. If it is rolling, a later one would do as well.
	oldest  uint64
	rolling bool

	// part is the keys that a snapshot takes of the page. If that is borrowed, another job has read it, and wanted was that job's.
	part     keys.Range
	borrowed bool

	result    *result
	linkBytes int64
	// slotTime is how long a snapshot's page took, once it had waited slotWait for its slot.
	slotWait, slotTime time.Duration
	err                error
	// taken counts the result's pages that the outbox has.
	taken int
}

// nextPage reports false after the last page.
func (r *read) nextPage() (_ Page, ok bool) {
	if r.taken == len(r.result.pages) {
		return Page{}, false
	}
	request := &r.job.request
	page := request.Source.advance(r, r.result.pages[r.taken])
	r.taken++
	r.task.span = request.Ranges.Clip(r.task.span).Span()
	return page, true
}

// discard ends a read whose pages will not be sent.
func (r *read) discard() {
	r.result.release()
	r.job.status.forget(r)
}

// pay waits for the puller's gate, for as long as r.inLine lasts.
func (r *read) pay(cost queue.Cost) error {
	j, t, asked := r.job, r.task, time.Now()
	defer j.status.count(atGate)()
	err := j.pool.Gate.Wait(r.inLine, headroom.Request{Lane: r.turn.Lane, Rank: r.turn.Rank, Due: t.due, Cost: cost})
	if err == nil {
		r.paid, t.since = cost, t.since.Add(time.Since(asked)) // that wait is announced apart
	}
	return err
}

// acquire pays, and then waits for a slot on the task's node.
func (r *read) acquire(owner uint64) (*slots.Ticket, error) {
	if err := r.pay(r.cost); err != nil {
		return nil, err
	}
	j, t := r.job, r.task
	defer j.status.count(atNode)()
	j.pool.slotWaits.Add(1)
	defer j.pool.slotWaits.Add(-1)
	defer func(asked time.Time) { r.slotWait = time.Since(asked) }(time.Now())
	return j.pool.Slots.Acquire(r.inLine, slots.Task{
		Node: t.route.Node, Class: r.turn.Class, Priority: r.turn.Priority, Owner: owner, Rank: r.turn.Rank, Since: t.since, Due: t.due,
	})
}

// inSlot makes a call to the task's node, and frees the slot. A node does not say when it has stopped a cancelled read,
// so cancelling could break the cap. A call that is no longer wanted therefore gets grace to finish. If it
// does not, it is cancelled, and its slot is held for that long again.
//
// A call is also cancelled if the node sends nothing for the task's patience, or after its leader has left; heard renews that. A deadline
// would travel as a header that differs on every call, and cost a hundredth of a puller's CPU to compress.
func (r *read) inSlot(ticket *slots.Ticket, call func(_ context.Context, heard func()) error) error {
	defer r.job.status.count(reading)()
	ctx, cancel := context.WithCancelCause(r.job.lenient)
	defer cancel(nil)
	patience := readPatience << min(r.task.stalls, 4)
	if r.task.stalls == 0 {
		patience = r.job.request.Source.firstPatience()
	}
	stalled := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer stalled.Stop()
	leader := watchLeader(ctx, r.job.pool, r.task, func() { cancel(nil) })

	err := call(ctx, func() { stalled.Reset(patience); leader.heard() })
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = fmt.Errorf("%w for %s", errSilent, patience)
	}
	r.task.deserted = leader.stop() && err != nil
	switch refusal, _ := errors.AsType[*tikv.ShardError](err); {
	case r.job.lenient.Err() != nil || r.task.deserted:
		time.AfterFunc(r.job.request.Source.grace(), ticket.Release)
	case refusal != nil && refusal.Reason == tikv.Busy:
		ticket.Refused()
	case err == nil:
		ticket.Served()
	default:
		ticket.Release()
	}
	return err
}

// setback notes that a call for t has failed.
func (t *task) setback(err error) setback {
	if errors.Is(err, errSilent) {
		t.stalls++
	}
	return setback(fmt.Sprintf("shard %d on node %d (%v)", t.route.Shard, t.route.Node, err))
}

// checkSafepoint follows every read, since the store does not say when it has collected what
// was asked for. It outwaits an outage of the placement server, so that the page need not be read again.
func (r *read) checkSafepoint(ctx context.Context) error {
	// A small page holds little memory, and its slot is busy with the next for about as long as it took. Pages that are checked together are sent together too.
	var patience time.Duration
	if r.linkBytes <= minPageBytes {
		patience = min(r.slotTime/2, maxGathering)
	}
	for {
		safepoint, err := r.job.pool.Store.SafepointWithin(ctx, patience)
		switch {
		case err != nil:
		case safepoint <= r.oldest:
			return nil
		case r.rolling: // its stream may yet get past the safepoint by the log. If not, the read of its changes says so
			r.job.RaiseFloor(safepoint)
			return setback("its changes to pass the GC safepoint")
		default:
			return &GoneError{Needed: r.oldest, Safepoint: safepoint}
		}
		r.job.status.setTrouble("the placement server")
		if !wait.Sleep(ctx, backoff.First) {
			return ctx.Err()
		}
	}
}
