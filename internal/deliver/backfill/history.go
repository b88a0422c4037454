package backfill

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// A page of history grows as it is read, up to maxHistoryBytes of memory, since ending it early
	// wastes what the store has sent on. It leaves room for historyPagesAtOnce like it: one slot is slow.
	maxHistoryBytes    = 2 << 20
	historyPagesAtOnce = 32
	// firstBufferBytes holds most shards' history.
	firstBufferBytes = 8 << 10
)

// oldestNeeded returns the timestamp as of which the store must still have t's span.
func (j *Job) oldestNeeded(t *task) uint64 {
	h := j.request.History
	if h == nil {
		return j.request.TS
	}
	return max(h.From, h.Ahead.Clip(t.span).Min(j.request.Ranges.Clip(t.span)))
}

// readHistory makes each reader a page from one catch-up, which the store does not page:
// a page stops at the first key after its limit, and the next registers again from there.
func (p *Pool) readHistory(ctx context.Context, readers []*reader) error {
	leave, err := p.yield.enter(ctx, p.Slots.UrgentRegistrations)
	if err != nil {
		return err
	}
	defer leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := readers[0].task
	stalled := time.AfterFunc(first.patience(), cancel)
	defer stalled.Stop()

	request := historyRequest(readers)
	request.Heard = func() { stalled.Reset(first.patience()) }
	sieves := make([]*sieve, len(readers))
	for i, r := range readers {
		sieves[i] = &sieve{
			reader: r, wanted: r.job.request.Ranges.Clip(r.task.span),
			page: historyPage{disk: p.Disk, maxBytes: r.maxBytes / 2, long: first.long, end: request.Span.End, newest: bufpool.Get(firstBufferBytes)},
		}
	}
	open := slices.Clone(sieves)
	err = p.Store.History(ctx, request, func(row *tikv.Row) bool {
		open = slices.DeleteFunc(open, func(s *sieve) bool { return !s.take(row) })
		return len(open) > 0
	})
	for _, s := range sieves {
		s.result = s.page.finish(s.task.span.Start, s.task.newest)
		if err == nil {
			s.task.long = s.page.beforeLongKey || s.page.spill != nil && s.page.spill.lossy
		}
	}
	return err
}

// historyRequest covers what the readers are owed. A key that is partly delivered is finished on its own, from there.
func historyRequest(readers []*reader) tikv.HistoryRequest {
	first := readers[0].task
	request := tikv.HistoryRequest{Route: first.route, Span: first.span, From: first.oldest, To: first.newest, Long: first.long}
	for _, r := range readers[1:] {
		request.From, request.To = min(request.From, r.task.oldest), max(request.To, r.task.newest)
	}
	if len(readers) == 1 && first.partial.TS != 0 && first.partial.Start == first.span.Start {
		request.Span, request.From = first.partial.Range, max(first.oldest, first.partial.TS)
	}
	return request
}

// sieve picks what one reader is owed from a catch-up.
type sieve struct {
	*reader
	wanted keys.Set
	page   historyPage
}

// take reports false once the page is whole.
func (s *sieve) take(row *tikv.Row) bool {
	t, request := s.task, &s.job.request
	delivered := row.CommitTS <= max(t.oldest, request.History.Ahead.At(row.Key)) || row.CommitTS <= t.partial.TS && string(row.Key) == t.partial.Start
	if delivered || row.CommitTS > t.newest || !s.wanted.Contains(string(row.Key)) {
		return true
	}
	if s.page.full() && s.page.spill == nil {
		s.grow()
	}
	c := row.Change(request.History.PreviousValues)
	return s.page.add(&c)
}

// grow doubles the page's memory, if there is plenty.
func (s *sieve) grow() {
	j := s.job
	if int64(2*s.maxBytes) > min(maxHistoryBytes, j.pool.Memory.Free()/historyPagesAtOnce) {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.holdLocked(int64(s.maxBytes))
	s.maxBytes, s.page.maxBytes = 2*s.maxBytes, s.maxBytes
}

// historyPage turns each key's changes round, as the store sends them newest first.
type historyPage struct {
	disk     *scratch.Disk
	maxBytes int
	// ordered is the changes of the keys before key; newest is key's so far, which begin at starts.
	ordered []byte
	key     []byte
	newest  []byte
	starts  []int
	// If the page is long, spill takes the later changes of a first key that has
	// too many for memory. Otherwise the page ends before such a key.
	long, beforeLongKey bool
	spill               *spill
	end                 string
}

func (p *historyPage) full() bool { return len(p.ordered)+len(p.newest) >= p.maxBytes }

// add reports false if c belongs to the next page.
func (p *historyPage) add(c *change.Change) bool {
	if !bytes.Equal(c.Key, p.key) {
		if p.spill != nil || p.full() {
			p.end = string(c.Key)
			return false
		}
		p.ordered, p.key = p.turn(p.ordered), append(p.key[:0], c.Key...)
	}
	if len(p.newest) >= p.maxBytes {
		if len(p.ordered) > 0 || !p.long {
			p.end, p.beforeLongKey, p.newest, p.starts = string(p.key), true, p.newest[:0], nil
			return false
		}
		if p.spill == nil {
			p.spill = new(spill)
		}
		later := p.turn(nil)
		p.spill.push(p.disk, later)
		bufpool.Put(later)
	}
	p.starts = append(p.starts, len(p.newest))
	p.newest = change.Append(bufpool.Grow(p.newest, len(c.Key)+len(c.Value)+len(c.PreviousValue)+changeOverheadBytes), c)
	return true
}

// turn moves the current key's changes to dst, oldest first.
func (p *historyPage) turn(dst []byte) []byte {
	end := len(p.newest)
	dst = bufpool.Grow(dst, end)
	for _, start := range slices.Backward(p.starts) {
		dst, end = append(dst, p.newest[start:end]...), start
	}
	p.newest, p.starts = p.newest[:0], p.starts[:0]
	return dst
}

func (p *historyPage) finish(start string, ts uint64) result {
	defer bufpool.Put(p.newest)
	whole := keys.Step{Range: keys.Range{Start: start, End: p.end}, TS: ts}
	if p.spill == nil {
		return result{page: Page{Step: whole, Changes: p.turn(p.ordered)}}
	}
	p.spill.whole = whole
	return result{page: partialPage(p.turn(nil)), spill: p.spill}
}

// partialPage is some changes of one key.
func partialPage(changes []byte) Page {
	key := string(change.Key(changes))
	page := Page{Step: keys.Step{Range: keys.Range{Start: key, End: keys.Next(key)}}, Changes: changes}
	for c := range change.All(changes) {
		page.TS = c.CommitTS
	}
	return page
}
