package backfill

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// A catch-up waits up to maxPause for its readers to ask for their next page, and ends with the
	// first page after maxFlow. Others may want its slot. See journal/reading-history-once.md.
	maxPause, maxFlow = 100 * time.Millisecond, time.Second
	// A catch-up that has flowed for cutFlow may have the rest of its keys divided among more slots, in parts no shorter than that.
	cutFlow = maxFlow / 4
)

// historyCall is one catch-up, or one read of a long key. It makes one result at a time for all of its readers.
type historyCall struct {
	pool *Pool
	run  *historyRun
	// messageBytes is the largest message for which its first reader has memory.
	messageBytes int
	request      tikv.HistoryRequest
	// readers wait for pages. There are none once a pause has run out.
	readers []*historyReader
	shared  bool
	pages   *historyPages
	// flowing is when the first row came, and linkBytes what all have taken.
	flowing   time.Time
	linkBytes int64
	// firstKey is that row's, until the call has offered its tasks a cut.
	firstKey string
}

// newHistoryCall covers what the readers are owed in the first one's span.
func newHistoryCall(readers []*historyReader) *historyCall {
	first := readers[0]
	span, long := first.span()
	c := &historyCall{pool: first.job.pool, run: first.run, messageBytes: first.messageBytes, readers: readers, shared: len(readers) > 1}
	c.request = tikv.HistoryRequest{
		Route: first.task.route, Span: span, Long: long, From: math.MaxUint64, Messages: &tikv.MessageLimit{MaxBytes: first.messageBytes},
	}
	for _, r := range readers {
		// A catch-up brings the changes above what is wanted anyway, and those too show that a key is long.
		from, to := r.oldest, r.task.history.resolved
		if partial, alsoLong := r.task.longKey(); long && alsoLong {
			from = max(from, partial.TS, r.source.Ahead.At([]byte(span.Start)))
		}
		if c.request.Long {
			to = r.source.upTo(r.task)
		}
		c.request.From, c.request.To = min(c.request.From, from), max(c.request.To, to)
	}
	c.pages = newHistoryPages(c.request, readers)
	return c
}

func (c *historyCall) read(ctx context.Context, stream *tikv.HistoryRun, heard func()) error {
	c.request.Run, c.request.Heard, c.request.Anchored = stream, heard, c.pool.Registered != nil && !c.pool.Registered(c.request.Route)
	if c.request.Long {
		return c.readVersions(ctx)
	}
	return c.catchUp(ctx)
}

// readVersions reads a long key, oldest first.
func (c *historyCall) readVersions(ctx context.Context) (err error) {
	first, maxBytes := c.readers[0], min(c.pages.maxBytes, maxPageBytes)
	visit := func(row *tikv.Row) {
		first.linkBytes += int64(2*len(row.Key) + len(row.Value) + 2*changeOverheadBytes)
		if c.owes(row) {
			c.pages.addInOrder(new(c.change(row)))
		}
	}
	var upTo uint64
	if first.task.history.versionsHidden {
		list := first.job.lists.of(c.request.Span.Start, c.pool)
		upTo, err = list.read(ctx, c.request, maxBytes, visit)
		first.linkBytes, list.linkBytes = first.linkBytes+list.linkBytes, 0
	} else {
		upTo, err = c.pool.Store.KeyHistory(ctx, c.request, first.task.history.cursor, maxBytes, visit)
	}
	c.pages.endInOrder(upTo)
	return err
}

func (c *historyCall) catchUp(ctx context.Context) error {
	if c.pool.unbounded.Add(1) > unboundedReads {
		c.pool.unbounded.Add(-1)
	} else {
		defer c.pool.unbounded.Add(-1)
		c.request.Messages.MaxBytes = tikv.MaxHistoryMessageBytes
	}
	stopped := false
	err := c.pool.Store.History(ctx, c.request, func(row *tikv.Row) bool {
		if c.flowing.IsZero() {
			c.flowing, c.firstKey = time.Now(), string(row.Key)
		}
		bytes := row.Size() + 2*changeOverheadBytes
		c.readers[0].linkBytes += int64(bytes)
		c.linkBytes += int64(bytes)
		switch {
		case c.pages.endsBefore(row.Key):
			stopped = true
		case !c.pages.turnTo(row.Key) && !c.pauseAt(string(row.Key)):
			stopped = true
		case c.owes(row):
			change := c.change(row)
			stopped = !c.pages.add(&change)
		default:
			stopped = !c.pages.skip(bytes)
		}
		return !stopped
	})
	if key := c.pages.postponed; key != "" { // Keys like it are read one after another, each in many calls.
		c.offerCut(keys.Range{Start: c.pages.request.Span.Start, End: key})
	}
	return err
}

func (c *historyCall) change(row *tikv.Row) change.Change {
	made := row.Change(true)
	made.Keep(c.pages.previous)
	return made
}

func (c *historyCall) owes(row *tikv.Row) bool {
	return slices.ContainsFunc(c.readers, func(r *historyReader) bool { return r.source.owes(r.read, row.Key, row.CommitTS) })
}

// serve gives the readers their result, or the error, with the run's next flush. It must not touch them afterwards.
func (c *historyCall) serve(err error) {
	if len(c.readers) == 0 {
		return
	}
	result, messages := c.pages.finish(c.readers), c.request.Messages
	outgrown, expectedBytes := errors.Is(err, tikv.ErrMessageTooLarge), messages.LargestBytes
	if outgrown { // The first large message is seldom the largest.
		expectedBytes *= 2
	}
	for _, r := range c.readers {
		r.result, r.task.deserted, r.task.history.shared = result, c.run.opener.task.deserted, c.shared
		r.source.usual.noteCompany(c.shared)
		if bounded := messages.MaxBytes == c.messageBytes; !c.request.Long && (bounded || messages.LargestBytes <= r.messageBytes) {
			r.source.learn(r.task, expectedBytes)
		}
		switch {
		case err == nil:
		case outgrown:
			r.err = errPlanAgain
		case c.request.Long && errors.Is(err, tikv.ErrVersionsHidden):
			r.task.history.versionsHidden, r.err = true, errPlanAgain
		default:
			r.err = r.task.setback(err)
		}
	}
	c.run.served, c.readers = append(c.run.served, c.readers...), nil
}

// offerCut lets more slots read what follows the keys that were read. One slot may read a hot shard no faster than it is written.
// Readers that are cut alike go on sharing.
func (c *historyCall) offerCut(read keys.Range) {
	for i := 0; i < len(c.readers) && !c.request.Route.Fragile(); i++ {
		c.readers[i].task.cutAfter = read
	}
}

// pauseAt serves the keys before key, and reports whether any reader has then come back for more. The store
// does not page a catch-up, so one that ends wastes the megabytes on their way, and the next must be set up again.
func (c *historyCall) pauseAt(key string) bool {
	if flowed := time.Since(c.flowing); flowed > cutFlow && c.firstKey != "" && c.run.opener.slotWait < flowed {
		c.offerCut(keys.Range{Start: c.firstKey, End: key})
		c.firstKey = ""
	}
	if time.Since(c.flowing) > maxFlow {
		return false
	}
	p, expected := &pause{key: key, back: make(chan *historyReader), over: make(chan struct{})}, 0
	defer close(p.over)
	rest := keys.Range{Start: key, End: c.pages.request.Span.End}
	for _, r := range c.readers {
		if r.wanted.Overlaps(rest) {
			r.task.history.pause, expected = p, expected+1
		}
	}
	c.serve(nil)
	c.run.dismiss(errPlanAgain)
	c.run.flush()
	for timeout := time.After(maxPause); len(c.readers) < expected; {
		select {
		case r := <-p.back:
			c.readers = append(c.readers, r)
		case <-timeout:
			expected = 0
		}
	}
	request := c.request
	request.Span = keys.Range{Start: key, End: key}
	for _, r := range c.readers { // Their tasks may have been cut meanwhile.
		request.Span.End = max(request.Span.End, min(r.task.span.End, rest.End))
	}
	c.pages = newHistoryPages(request, c.readers)
	return len(c.readers) > 0 && c.pages.turnTo([]byte(key))
}

// pause is a catch-up that waits at key until over is closed. Its methods take nil for none.
type pause struct {
	key  string
	back chan *historyReader
	over chan struct{}
}

func (p *pause) lasts() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.over:
		return false
	default:
		return true
	}
}

// awaits reports whether the catch-up can go on with t. It cannot if some of t's pages were dropped.
func (p *pause) awaits(t *task) bool { return p.lasts() && t.span.Start >= p.key }

// resume pays only for r's share of the link, since the catch-up has kept its memory.
func (p *pause) resume(r *historyReader) {
	if err := r.pay(queue.Cost{Bytes: r.cost.Bytes}); err != nil {
		r.fail(err)
		return
	}
	select {
	case p.back <- r:
	case <-p.over:
		r.job.pool.Gate.Settle(queue.Cost{Bytes: -r.paid.Bytes})
		r.fail(errPlanAgain)
	}
}
