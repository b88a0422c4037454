package postgres

import (
	"cmp"
	"context"
	"iter"
	"math"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A chunk of changes goes to the server at either limit.
const chunkRows, chunkBytes = 16 << 10, 3 << 20

// writer is a destination.Lazy. All that comes between two flushes goes into one transaction.
type writer struct {
	*postgres
	*session
	part destination.Part
	// found is every part's progress as of Open.
	found []progress

	// filling takes the rows of the next chunk while sending, if it is running, writes the last.
	filling *sorter.Piles
	rows    int
	sending contain.Group

	// The rest, and the session, belong to whatever runs in sending.
	inTransaction bool
	committed     destination.Checkpoint
	gaps          *gaps
	// loading says that a snapshot is under way. postponed, unless nil, is closed once the flushes that left the transaction open are committed.
	loading   bool
	postponed chan struct{}
	// nextSettling is when the waiting changes may be tried again, and lastReport when one was named.
	nextSettling, lastReport time.Time
	// shape is the table's, which the transaction's lock keeps from changing.
	shape *shape
}

// Open fences the part's former owners.
func (p *postgres) Open(ctx context.Context, env destination.Environment, part destination.Part) (destination.Writer, error) {
	opened, err := p.open(ctx, env, writerName(part.ID, part.Number, part.Session), part.Report)
	if err != nil {
		return nil, err
	}
	w := &writer{postgres: p, session: opened, part: part, filling: sorter.NewPiles(budget.New(math.MaxInt64), nil)}
	if err := w.watch(func() error { return w.claim(env.StoreID) }); err != nil {
		w.Close()
		return nil, err
	}
	w.committed = w.Last()
	return w, nil
}

// Identity is zero, because the progress table already says whose rows the table has.
func (w *writer) Identity() destination.Identity { return destination.Identity{} }

func (w *writer) IdleInterval() time.Duration { return 0 }

func (w *writer) Last() destination.Checkpoint { return w.found[w.part.Number].Checkpoint }

func (w *writer) Held() (destination.Holdings, error) { return holdings(w.found), nil }

func (w *writer) Write(changes iter.Seq[change.Change]) error {
	for c := range changes {
		size, _ := w.filling.Add(0, &c) // It has no limit of its own.
		if w.rows++; w.rows >= chunkRows || size >= chunkBytes {
			if err := w.sendChunk(); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendChunk waits until the server has finished the previous chunk, and hands it the next.
// That has each key's last change, in the order in which the server finds its index's pages still in cache.
func (w *writer) sendChunk() error {
	pile, changes := w.filling.Take(0), make([]*change.Change, 0, w.rows)
	if w.rows = 0; pile == nil {
		return w.start(func() error { return nil })
	}
	err := pile.ByKey(nil).Read(func(c *change.Change, last bool) error {
		if last {
			latest := change.Change{Key: c.Key, Value: c.Value, CommitTS: c.CommitTS, Op: c.Op}
			if latest.Value == nil { // That would be NULL.
				latest.Value = []byte{}
			}
			changes = append(changes, &latest)
		}
		return nil
	})
	return cmp.Or(err, w.start(func() error {
		defer pile.Release()
		return w.apply(changes)
	}))
}

// start waits for the previous work, and then runs work in the background, within the transaction.
func (w *writer) start(work func() error) error {
	if err := w.sending.Wait(); err != nil {
		return err
	}
	w.sending.Go(func() error {
		return w.watch(func() (err error) {
			if !w.inTransaction {
				if w.shape, err = w.table.begin(w.ctx, w.conn, w.part, w.committed, w.trouble.deadlocked || len(w.gaps.waiting) > 0); err != nil {
					return err
				}
				if w.inTransaction = true; w.trouble.traced && w.trouble.load != atOnce {
					err = w.table.checkAtOnce(w.ctx, w.conn)
				}
			}
			if err != nil {
				return err
			}
			return withholdValues(w.trouble.noteDeadlock(work()))
		})
	})
	return nil
}

// Begin and Clear need no versions, since the table takes each change once and in order.
func (w *writer) Begin(uint64) {}

func (w *writer) Clear(cleared keys.Share, _ uint64) error {
	if err := w.sendChunk(); err != nil {
		return err
	}
	return w.start(func() error { return w.clear(cleared) })
}

func (w *writer) Flush(checkpoint destination.Checkpoint) error {
	err := w.sendChunk()
	if err == nil {
		err = w.start(func() error { return w.commit(checkpoint) })
	}
	if err == nil {
		err = w.sending.Wait()
	}
	if err == nil {
		w.doubt.noteCommit(checkpoint.Watermark)
	}
	return err
}

func (w *writer) commit(checkpoint destination.Checkpoint) error {
	if w.postponesCommit(checkpoint) {
		return nil
	}
	w.inTransaction, w.committed = false, checkpoint
	err := w.sweep(checkpoint.Watermark)
	if err == nil {
		err = w.settle(checkpoint.Watermark)
	}
	if err == nil {
		checkpoint.Watermark, err = w.storeGaps(checkpoint, w.part.Scope())
	}
	if err != nil {
		return err
	}
	if err = w.table.commit(w.ctx, w.conn, w.part, checkpoint); err == nil {
		w.endLoad()
	}
	return w.trouble.afterCommit(err, w.committed.Watermark, len(w.gaps.waiting) > 0)
}

func (w *writer) Close() {
	w.fail(nil)
	_ = w.sending.Wait()
	w.session.Close()
}
