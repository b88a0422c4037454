package backfill

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/change"
	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/scratch"
	"github.com/fairfeed/fairfeed/internal/source"
	"github.com/fairfeed/fairfeed/internal/spare"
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

	from, to := first.oldest, uint64(0)
	sieves := make([]*sieve, len(readers))
	for i, r := range readers {
		from, to = min(from, r.task.oldest), max(to, r.task.newest)
		sieves[i] = &sieve{
			reader: r, wanted: r.job.request.Ranges.Clip(r.task.span),
			page: historyPage{disk: p.Disk, maxBytes: r.maxBytes / 2, end: r.task.span.End, newest: spare.Get(firstBufferBytes)},
		}
	}
	open := slices.Clone(sieves)
	err = p.Store.History(ctx, first.route, first.span, from, to, func() { stalled.Reset(first.patience()) }, func(row *source.Row) bool {
		open = slices.DeleteFunc(open, func(s *sieve) bool { return !s.take(row) })
		return len(open) > 0
	})
	for _, s := range sieves {
		s.result = s.page.finish(s.task.span.Start, s.task.newest)
	}
	return err
}

// sieve picks what one reader is owed from a catch-up.
type sieve struct {
	*reader
	wanted keys.Set
	page   historyPage
}

// take reports false once the page is whole.
func (s *sieve) take(row *source.Row) bool {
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
	// spill takes the later changes of a key that has too many for memory.
	spill *spill
	end   string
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
		if len(p.ordered) > 0 {
			// Such a key gets a page to itself.
			p.end, p.newest, p.starts = string(p.key), p.newest[:0], nil
			return false
		}
		if p.spill == nil {
			p.spill = new(spill)
		}
		later := p.turn(nil)
		p.spill.push(p.disk, later)
		spare.Put(later)
	}
	p.starts = append(p.starts, len(p.newest))
	p.newest = change.Append(spare.Grow(p.newest, len(c.Key)+len(c.Value)+len(c.PreviousValue)+changeOverheadBytes), c)
	return true
}

// turn moves the current key's changes to dst, oldest first.
func (p *historyPage) turn(dst []byte) []byte {
	end := len(p.newest)
	dst = spare.Grow(dst, end)
	for _, start := range slices.Backward(p.starts) {
		dst, end = append(dst, p.newest[start:end]...), start
	}
	p.newest, p.starts = p.newest[:0], p.starts[:0]
	return dst
}

func (p *historyPage) finish(start string, ts uint64) result {
	defer spare.Put(p.newest)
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

// spill is a stack of pages of one key, with the oldest changes on top. If the
// disk fails it keeps only what is older than the failure, and the rest is read again.
type spill struct {
	file    *scratch.File
	extents []scratch.Extent
	lossy   bool
	// whole is the progress made once every page is out.
	whole keys.Step
}

func (s *spill) push(disk *scratch.Disk, changes []byte) {
	var err error
	if s.file == nil {
		s.file, err = disk.Create()
	}
	var extent scratch.Extent
	if err == nil {
		extent, err = s.file.Append(changes)
	}
	if s.extents = append(s.extents, extent); err != nil {
		s.remove()
		s.lossy = true
	}
}

func (s *spill) remove() {
	if s == nil {
		return
	}
	if s.file != nil {
		s.file.Remove()
	}
	s.file, s.extents = nil, nil
}

// nextFromSpill replaces r's page by the next one, if there is one.
func (r *result) nextFromSpill() bool {
	s := r.spill
	if s == nil {
		return false
	}
	if last := len(s.extents) - 1; last >= 0 {
		changes, err := s.file.Read(nil, s.extents[last])
		if s.extents = s.extents[:last]; err == nil {
			r.page = partialPage(changes)
			return true
		}
		s.lossy = true
	}
	s.remove()
	if r.spill = nil; !s.lossy {
		r.page = Page{Step: s.whole}
	}
	return !s.lossy
}
