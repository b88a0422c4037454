package catalog

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
)

const (
	// batchBytes keeps the wait for the budget after one batch short.
	batchBytes = 32 << 10
	// delayPerByte sends a large position back in the queue, so that each part gets a like share of the budget's bytes.
	delayPerByte = time.Millisecond
)

var errStopping = fail.Unavailable("this puller is stopping")

// write is a conditional put of a position. It may share an etcd transaction with others.
type write struct {
	when   []clientv3.Cmp
	key    string
	update update
	yields bool
	// awaited says that the part may send nothing more until this is stored, as a sink of tables does at each DDL.
	awaited bool
}

// progressWrite stores next, unless sub or the position that next was made from has changed.
func progressWrite(sub *Subscription, part int, next PartProgress) *write {
	key := backend.PartKey(sub.Name, part)
	return &write{
		when: backend.Conditions(backend.RevisionIs(backend.HeadKey(sub.Name), sub.Revision()), backend.RevisionIs(key, next.Revision)),
		key:  key, update: update{name: sub.Name, part: part, progress: next.Encode(sub.Head.AcceptTs, sub.Parts[part])},
		awaited: sub.IsSink() && len(sub.Tables) > 0,
	}
}

func (w *write) cost() int { return writeCost(w.update.name, w.update.progress) }

// queuedWrite is one part's place in the queue. A later write takes it over, so waiting costs etcd nothing more.
type queuedWrite struct {
	write *write
	due   time.Time

	// stored and err are set before done is closed.
	done   chan struct{}
	stored bool
	err    error
}

// writeQueue holds the positions that wait to be written.
type writeQueue struct {
	arrived wait.Signal

	mu    sync.Mutex
	byKey map[string]*queuedWrite
	// order has the earliest due first.
	order []*queuedWrite
}

func newWriteQueue() *writeQueue {
	return &writeQueue{arrived: wait.NewSignal(), byKey: map[string]*queuedWrite{}}
}

// put queues w, in place of any write to its key unless it yields.
func (q *writeQueue) put(w *write) *queuedWrite {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.byKey[w.key]
	if t == nil {
		t = &queuedWrite{write: w, due: time.Now().Add(time.Duration(w.cost()) * delayPerByte), done: make(chan struct{})}
		place := sort.Search(len(q.order), func(i int) bool { return q.order[i].due.After(t.due) })
		q.byKey[w.key], q.order = t, slices.Insert(q.order, place, t)
		q.arrived.Raise()
	} else if !w.yields {
		t.write = w
	}
	return t
}

// takeBatch removes the writes of one transaction.
func (q *writeQueue) takeBatch() (batch []*queuedWrite) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for size := 0; len(q.order) > 0 && len(batch) < backend.BatchWrites && size < batchBytes; q.order = q.order[1:] {
		t := q.order[0]
		delete(q.byKey, t.write.key)
		batch, size = append(batch, t), size+t.write.cost()
	}
	if len(q.order) > 0 {
		q.arrived.Raise()
	}
	return batch
}

func (q *writeQueue) failAll(err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.order {
		t.err = err
		close(t.done)
	}
	q.order = nil
	clear(q.byKey)
}

// groupCommit returns ErrConflict if w's conditions failed, or a later write took its place.
func (c *Catalog) groupCommit(ctx context.Context, w *write) error {
	queue := c.writes
	if w.awaited {
		queue = c.awaitedWrites
	}
	t := queue.put(w)
	select {
	case <-t.done:
		if t.stored && t.write == w {
			return nil
		}
		return cmp.Or(t.err, fail.ErrConflict)
	case <-ctx.Done():
		return status.Error(status.FromContextError(ctx.Err()).Code(),
			"the position is not durable yet: it is waiting for etcd, or for the cluster's write budget")
	}
}

func (c *Catalog) commitWrites(ctx context.Context) {
	var awaited sync.WaitGroup
	defer awaited.Wait()
	awaited.Go(func() { c.commitQueue(ctx, c.awaitedWrites, true) })
	c.commitQueue(ctx, c.writes, false)
}

// commitQueue puts whatever queued up during one transaction into the next,
// so a lone write waits for nothing and a crowd shares one fsync.
func (c *Catalog) commitQueue(ctx context.Context, queue *writeQueue, awaited bool) {
	defer queue.failAll(errStopping)
	for queue.arrived.Wait(ctx) {
		err := c.budget.admitPositions(ctx, awaited)
		if err == nil {
			err = c.commitBatch(ctx, queue.takeBatch())
		}
		if err != nil && ctx.Err() == nil {
			queue.failAll(err)
		}
	}
}

func (c *Catalog) commitBatch(ctx context.Context, batch []*queuedWrite) error {
	if len(batch) == 0 {
		return nil
	}
	resp, err := c.etcd.Txn(ctx, nil, convert.Each(batch, func(t *queuedWrite) clientv3.Op {
		return clientv3.OpTxn(t.write.when, []clientv3.Op{backend.PutOp(t.write.key, t.write.update.progress)}, nil)
	})...)
	if err != nil && ctx.Err() != nil {
		err = errStopping
	}
	for i, t := range batch {
		t.err, t.stored = err, err == nil && resp.Responses[i].GetResponseTxn().Succeeded
		if t.stored {
			stored := t.write.update
			stored.revision = resp.Header.Revision
			c.apply(stored)
		}
		close(t.done)
	}
	return err
}
