package backfill

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// firstBufferBytes holds most shards' history.
	firstBufferBytes = 8 << 10
	// extendAfter is how often later shards are given a later end. Each makes a step in the job's progress.
	extendAfter = 2 * time.Second
	// A catch-up has no bound, so one that is no longer wanted is soon cancelled.
	historyGrace = 200 * time.Millisecond
)

// History is the Source of the changes above From, or above Ahead where that is later. It serves one job.
type History struct {
	From           uint64
	Ahead          keys.Timeline
	PreviousValues bool
	// Resolved says how far the store has resolved the job's ranges by now, which is as far as a shard is read:
	// the store sends those changes anyway, and the log may have lost them when the job ends.
	Resolved func() uint64
	// Ceiling, if set, may fall while the job runs. Pages need not have the changes above it, whatever they claim.
	Ceiling *atomic.Uint64

	newest   uint64
	extended time.Time
}

// historyState is how far a task is to be read, and has been.
type historyState struct {
	newest uint64
	// partial is how far one of its keys is delivered, if that takes several pages.
	partial keys.Step
	// long says that its last page ended before a key that has too much for one.
	long bool
}

func (*History) maxPiledUp() int { return 4 * maxTasks }

func (h *History) adopt(t *task) {
	if time.Since(h.extended) > extendAfter {
		h.newest, h.extended = max(h.newest, h.Resolved()), time.Now()
	}
	t.history.newest = h.newest
}

func (h *History) plan(r *read, mostBytes int) {
	t := r.task
	r.oldest = max(h.From, h.Ahead.Clip(t.span).Min(r.job.request.Ranges.Clip(t.span)))
	r.maxBytes = min(max(4*int(r.job.meanBytes), minPageBytes), mostBytes, maxPageBytes)
}

func (*History) needs(r *read) uint64 { return r.oldest }

func (*History) advance(t *task, done keys.Step) {
	if done.TS < t.history.newest || done.Start > t.span.Start {
		t.history.partial = done
	} else {
		t.span.Start = done.End
	}
}

// read waits for a slot, or for another job's read of the same shard to take it along.
func (h *History) read(ctx context.Context, r *read) error {
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	sharing := &r.job.pool.sharing
	own := &historyReader{read: r, source: h, stopWaiting: stopWaiting, served: make(chan error, 1)}
	sharing.add(own)
	ticket, err := r.acquire(waiting)
	switch taken := !sharing.remove(own); {
	case taken && err == nil:
		ticket.Release()
	case taken:
	case err != nil:
		return err
	default:
		readTogether(ctx, ticket, append([]*historyReader{own}, sharing.takeAlong(own)...))
	}
	err = <-own.served
	r.paid.Memory += own.grownBytes
	return err
}

// readTogether makes each reader a page from one catch-up, which the store does not page:
// a page stops at the first key after its limit, and the next registers again from there.
func readTogether(ctx context.Context, ticket *slots.Ticket, readers []*historyReader) {
	first := readers[0]
	request := historyRequest(readers)
	for _, r := range readers {
		r.begin(request)
	}
	err := first.inSlot(ctx, ticket, historyGrace, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stalled := time.AfterFunc(first.task.patience(), cancel)
		defer stalled.Stop()
		request.Heard = func() { stalled.Reset(first.task.patience()) }
		open := slices.Clone(readers)
		return first.job.pool.Store.History(ctx, request, func(row *tikv.Row) bool {
			first.linkBytes += int64(len(row.Key) + len(row.Value) + len(row.OldValue) + 2*changeOverheadBytes)
			open = slices.DeleteFunc(open, func(r *historyReader) bool { return !r.take(row) })
			return len(open) > 0
		})
	})
	for _, r := range readers {
		r.served <- r.finish(err)
	}
}

// historyRequest covers what the readers are owed. A key that is partly delivered is finished on its own, from there.
func historyRequest(readers []*historyReader) tikv.HistoryRequest {
	t, state := readers[0].task, &readers[0].task.history
	request := tikv.HistoryRequest{Route: t.route, Span: t.span, From: readers[0].oldest, To: state.newest, Long: state.long}
	for _, r := range readers[1:] {
		request.From, request.To = min(request.From, r.oldest), max(request.To, r.task.history.newest)
	}
	if len(readers) == 1 && state.partial.TS != 0 && state.partial.Start == t.span.Start {
		request.Span, request.From = state.partial.Range, max(request.From, state.partial.TS)
	}
	return request
}

// historyReader picks what one read is owed from a catch-up.
type historyReader struct {
	*read
	source      *History
	stopWaiting func()
	// served gets the outcome. Until then, the fields below belong to whoever has the slot.
	served chan error

	wanted     keys.Set
	building   historyPage
	grownBytes int64
}

func (r *historyReader) begin(request tikv.HistoryRequest) {
	r.wanted = r.job.request.Ranges.Clip(r.task.span)
	r.building = historyPage{
		disk: r.job.pool.Disk, maxBytes: r.maxBytes / 2, long: request.Long, end: request.Span.End, newest: bufpool.Get(firstBufferBytes),
	}
}

// take reports false once the page is whole.
func (r *historyReader) take(row *tikv.Row) bool {
	state := &r.task.history
	delivered := row.CommitTS <= max(r.oldest, r.source.Ahead.At(row.Key)) || row.CommitTS <= state.partial.TS && string(row.Key) == state.partial.Start
	if delivered || row.CommitTS > state.newest || !r.wanted.Contains(string(row.Key)) {
		return true
	}
	if ceiling := r.source.Ceiling; ceiling != nil && row.CommitTS > ceiling.Load() {
		return true
	}
	if r.building.full() && r.building.spill == nil {
		r.grow()
	}
	c := row.Change(r.source.PreviousValues)
	return r.building.add(&c)
}

// grow doubles the page's memory if there is some, since ending it early wastes what the store has sent on.
func (r *historyReader) grow() {
	more := 2 * int64(r.building.maxBytes)
	if 2*more <= maxPageBytes && r.job.pool.Gate.TryTakeMemory(more) {
		r.grownBytes += more
		r.building.maxBytes *= 2
	}
}

func (r *historyReader) finish(err error) error {
	page, spill := r.building.finish(r.task.span.Start, r.task.history.newest)
	if err != nil {
		spill.remove()
		return r.task.setback(err)
	}
	r.page, r.spill = page, spill
	r.task.history.long = r.building.beforeLongKey || spill != nil && spill.lossy
	return nil
}
