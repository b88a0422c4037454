package backfill

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// extendAfter is how often a job raises the timestamp up to which it reads the shards that it has yet to begin.
	// It is not done for each shard, since every different timestamp is another step in the stream's progress by range.
	extendAfter = 2 * time.Second
	// historyGrace is how long a catch-up that is no longer wanted may go on. It is short, since a catch-up can be of any length.
	historyGrace = 200 * time.Millisecond
	// historyPatience is short of readPatience, since a node can lose a catch-up without a word, and the stream must be fresh within 30 s of that.
	historyPatience = 15 * time.Second
	// A node's message of up to smallMessageBytes needs no memory of the gate's. gRPC holds a larger one messageCopies times.
	smallMessageBytes, messageCopies = 256 << 10, 2
	// So many of a puller's reads take any message. Few nodes never have more under way, and are spared the refusals.
	unboundedReads = 2
	// A read asks for at most one part in messageParts of the gate's memory for its messages, or it might never have room.
	messageParts = 4
)

// errOutgrown ends a read that has met a larger message than it had memory for. Its task asks for more.
var errOutgrown = errors.New("it needs more memory")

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
	// messageBytes would hold the messages of its recent reads.
	messageBytes atomic.Int64
}

// historyState is how far a task is to be read, and has been.
type historyState struct {
	newest uint64
	// partial is how far one of its keys is delivered, if that takes several pages.
	partial keys.Step
	// messageBytes would hold those of its last read.
	messageBytes int
}

// longKey returns the progress of t's first key, if a read has ended in its midst.
func (t *task) longKey() (_ keys.Step, ok bool) {
	return t.history.partial, t.history.partial.Contains(t.span.Start)
}

func (*History) maxPiledUp() int { return 4 * maxTasks }

func (*History) grace() time.Duration { return historyGrace }

func (*History) firstPatience() time.Duration { return historyPatience }

func (h *History) adopt(t *task) {
	if time.Since(h.extended) > extendAfter {
		h.newest, h.extended = max(h.newest, h.Resolved()), time.Now()
	}
	t.history.newest = h.newest
}

func (h *History) plan(r *read, mostBytes int) {
	r.oldest = max(h.From, h.Ahead.Clip(r.task.span).Min(r.wanted))
	r.maxBytes = min(max(4*int(r.job.meanBytes), minPageBytes), mostBytes, maxPageBytes)
	r.messageBytes = max(r.task.history.messageBytes, int(h.messageBytes.Load()), smallMessageBytes)
}

// messageMemory returns what r asks of the gate beside its pages.
func (r *read) messageMemory() int64 {
	return min(messageCopies*int64(max(r.messageBytes-smallMessageBytes, 0)), r.job.pool.Gate.Memory()/messageParts)
}

// learn follows a read of t. A node puts together what has piled up, so its messages vary.
func (h *History) learn(t *task, largestBytes int) {
	t.history.messageBytes = min(largestBytes*3/2, tikv.MaxHistoryMessageBytes)
	h.messageBytes.Store(max(int64(t.history.messageBytes), h.messageBytes.Load()*3/4))
}

// owes reports whether r's task has yet to deliver a key's change at ts.
func (h *History) owes(r *read, key []byte, ts uint64) bool {
	state := &r.task.history
	delivered := ts <= max(r.oldest, h.Ahead.At(key)) || ts <= state.partial.TS && string(key) == state.partial.Start
	return !delivered && ts <= state.newest && (h.Ceiling == nil || ts <= h.Ceiling.Load()) && r.wanted.Contains(string(key))
}

func (h *History) advance(r *read, page Page) Page {
	t := r.task
	page.Range, page.TS = page.Intersect(t.span), min(page.TS, t.history.newest)
	if page.Empty() {
		return Page{}
	}
	if page.shared {
		page.Changes = change.Filter(page.Changes, func(c *change.Change) bool { return h.owes(r, c.Key, c.CommitTS) })
	}
	switch partial, long := t.longKey(); {
	case page.TS == t.history.newest:
		t.span.Start = page.End
	case !long || page.TS > partial.TS:
		t.history.partial = page.Step
	}
	return page
}

// read waits for a slot, or for another job's read of the same shard to take it along.
func (h *History) read(_ context.Context, r *read) error {
	sharing := &r.job.pool.sharing
	own := &historyReader{read: r, source: h, served: make(chan error, 1)}
	r.inLine, own.stopWaiting = context.WithCancel(r.inLine)
	defer own.stopWaiting()
	sharing.add(own)
	ticket, err := r.acquire()
	switch taken := !sharing.remove(own); {
	case taken && err == nil:
		ticket.Release()
	case taken:
	case err != nil:
		return err
	default:
		readTogether(ticket, append([]*historyReader{own}, sharing.takeAlong(own)...))
	}
	return <-own.served
}

// historyReader is a read of history that waits to be served, by its own slot or another's.
type historyReader struct {
	*read
	source      *History
	stopWaiting func()
	// served gets the outcome. Until then, the read's result belongs to whoever has the slot.
	served chan error
}

// span is the keys that r would read. A key that is partly delivered is finished on its own.
func (r *historyReader) span() (_ keys.Range, long bool) {
	if partial, long := r.task.longKey(); long {
		return partial.Range, true
	}
	return r.task.span, false
}

// readTogether makes one result for all readers from one catch-up, which the store does not
// page: a result stops at the first key after its limit, and the next registers again from there.
func readTogether(ticket *slots.Ticket, readers []*historyReader) {
	first := readers[0]
	request, maxBytes := historyRequest(readers)
	pages := newHistoryPages(first.job.pool, request, maxBytes)
	pool, full := first.job.pool, false
	request.Anchored = pool.Registered != nil && !pool.Registered(request.Route)
	bounded := pool.unbounded.Add(1) > unboundedReads
	if bounded {
		pool.unbounded.Add(-1)
	} else {
		defer pool.unbounded.Add(-1)
		request.Messages.MaxBytes = tikv.MaxHistoryMessageBytes
	}
	err := first.inSlot(ticket, func(ctx context.Context, heard func()) error {
		request.Heard = heard
		return pool.Store.History(ctx, request, func(row *tikv.Row) bool {
			first.linkBytes += int64(len(row.Key) + len(row.Value) + len(row.OldValue) + 2*changeOverheadBytes)
			if !slices.ContainsFunc(readers, func(r *historyReader) bool { return r.source.owes(r.read, row.Key, row.CommitTS) }) {
				return true
			}
			c := row.Change(first.source.PreviousValues)
			full = !pages.add(&c)
			return !full
		})
	})
	result := pages.finish(readers)
	for _, r := range readers {
		r.result = result
		if bounded || request.Messages.LargestBytes <= r.messageBytes {
			r.source.learn(r.task, request.Messages.LargestBytes)
		}
		switch outgrown := errors.Is(err, tikv.ErrMessageTooLarge); {
		case err == nil || outgrown && full:
			r.served <- nil
		case outgrown:
			r.served <- errOutgrown
		default:
			r.served <- r.task.setback(err)
		}
	}
}

// historyRequest covers what the readers are owed in the first one's span. Their result may take the memory of them all.
func historyRequest(readers []*historyReader) (request tikv.HistoryRequest, maxBytes int) {
	request = tikv.HistoryRequest{Route: readers[0].task.route, From: math.MaxUint64, Messages: &tikv.MessageLimit{MaxBytes: readers[0].messageBytes}}
	request.Span, request.Long = readers[0].span()
	for _, r := range readers {
		from := r.oldest
		if partial, long := r.task.longKey(); long && request.Long {
			from = max(from, partial.TS)
		}
		request.From, request.To, maxBytes = min(request.From, from), max(request.To, r.task.history.newest), maxBytes+r.maxBytes
	}
	return request, maxBytes
}
