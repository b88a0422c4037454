package backfill

import (
	"bytes"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// historyPages cuts a catch-up into pages of minPageBytes, or of one larger row. It
// turns each key's changes round, as the store sends them newest first.
type historyPages struct {
	pool    *Pool
	request tikv.HistoryRequest
	// left is the keys that come after pages.
	pages []Page
	left  keys.Range
	// key is the one that is being read, and ordered the finished changes of the keys from left.Start up to it.
	// Its changes come newest first. The latest to arrive are in oldest, each beginning at an offset in starts,
	// and those that arrived before have filled the pages of newer.
	ordered, key, oldest []byte
	starts               []int
	newer                []Page

	// bytes counts the changes so far, and grownBytes the memory that it has added to maxBytes.
	bytes, maxBytes, grownBytes, largestRow int
	// keyBytes is the key's part of bytes, and skippedBytes counts its changes that nobody wants.
	keyBytes, skippedBytes int
	// upTo is as far as any reader wants a key, and previous the most that any wants of its changes.
	upTo     uint64
	previous change.Previous
	// postponed is the key that was left for reads of its own, if any.
	postponed string
}

// newHistoryPages may take the memory of all readers.
func newHistoryPages(request tikv.HistoryRequest, readers []*historyReader) *historyPages {
	p := &historyPages{request: request, left: request.Span}
	for _, r := range readers {
		p.pool, p.maxBytes, p.upTo = r.job.pool, p.maxBytes+r.maxBytes, max(p.upTo, r.task.history.newest)
		p.previous = max(p.previous, r.source.Previous)
	}
	return p
}

func (p *historyPages) endsBefore(key []byte) bool { return string(key) >= p.request.Span.End }

// turnTo comes before each change of a catch-up. It reports false if the pages end before its key.
func (p *historyPages) turnTo(key []byte) bool {
	if bytes.Equal(key, p.key) {
		return true
	}
	p.endKey()
	if p.left.Empty() || p.full() {
		p.left.End = min(p.left.End, string(key))
		return false
	}
	p.key, p.keyBytes, p.skippedBytes = append(p.key[:0], key...), 0, 0
	return true
}

// add reports false if the key has too many changes, and is left for reads of its own.
func (p *historyPages) add(c *change.Change) bool {
	size := change.Size(c)
	p.keyBytes, p.largestRow = p.keyBytes+size, max(p.largestRow, size)
	if len(p.oldest) > 0 && len(p.oldest)+size > minPageBytes {
		// A large value comes again as the next change's previous one, so there is room for two such rows.
		if p.full() && p.keyBytes > p.maxBytes+2*p.largestRow {
			p.postponeKey()
			return false
		}
		p.newer = append(p.newer, keyPage(p.turn(nil)))
	}
	p.bytes += size
	p.starts = append(p.starts, len(p.oldest))
	p.oldest = change.Append(bufpool.Grow(p.oldest, size), c)
	return true
}

// skip is add for a change of so many bytes that no reader wants.
func (p *historyPages) skip(bytes int) bool {
	if p.skippedBytes > maxPageBytes {
		p.postponeKey()
		return false
	}
	p.skippedBytes += bytes
	return true
}

// addInOrder takes the changes of a long key that come oldest first. endInOrder must follow.
func (p *historyPages) addInOrder(c *change.Change) {
	size := change.Size(c)
	if len(p.ordered) > 0 && len(p.ordered)+size > minPageBytes {
		p.pages, p.ordered = append(p.pages, keyPage(p.ordered)), nil
	}
	p.ordered = change.Append(bufpool.Grow(p.ordered, size), c)
}

// endInOrder says that those were all of its changes up to ts.
func (p *historyPages) endInOrder(ts uint64) {
	if ts < p.request.To {
		p.upTo = ts
	}
}

// full reports whether the pages must end. It first doubles its limit if memory is plentiful, since the catch-up may end with them.
func (p *historyPages) full() bool {
	for p.bytes >= p.maxBytes && 2*p.maxBytes <= maxPageBytes && p.pool.Gate.TryTakeMemory(int64(p.maxBytes)) {
		p.grownBytes, p.maxBytes = p.grownBytes+p.maxBytes, 2*p.maxBytes
	}
	return p.bytes >= p.maxBytes
}

// turn moves the changes in oldest to the end of dst, in the order of time.
func (p *historyPages) turn(dst []byte) []byte {
	if dst == nil && len(p.starts) == 1 { // it may be a large row
		dst, p.oldest, p.starts = p.oldest, nil, p.starts[:0]
		return dst
	}
	end := len(p.oldest)
	dst = bufpool.Grow(dst, end)
	for _, start := range slices.Backward(p.starts) {
		dst, end = append(dst, p.oldest[start:end]...), start
	}
	p.oldest, p.starts = p.oldest[:0], p.starts[:0]
	return dst
}

// endKey puts the key's changes after those of the keys before it.
func (p *historyPages) endKey() {
	if len(p.oldest) == 0 {
		return
	}
	whole := len(p.newer) == 0
	if !whole || len(p.ordered) > 0 && len(p.ordered)+len(p.oldest) > minPageBytes {
		p.endPage(string(p.key))
	}
	if whole {
		p.ordered = p.turn(p.ordered)
		return
	}
	slices.Reverse(p.newer)
	p.pages = append(append(p.pages, keyPage(p.turn(nil))), p.newer...)
	p.newer = nil
}

// postponeKey ends the read before a key with a long history. It adds an empty page of that key, which makes the task read the key alone next.
func (p *historyPages) postponeKey() {
	p.newer, p.oldest, p.starts, p.postponed = nil, p.oldest[:0], nil, string(p.key)
	p.endPage(string(p.key))
	p.left.End = p.left.Start
	p.pages = append(p.pages, Page{Step: keyStep(p.key, p.request.From)})
}

// endPage makes a page of ordered, which has the keys before end.
func (p *historyPages) endPage(end string) {
	if p.left.Start < end {
		done := keys.Step{Range: keys.Range{Start: p.left.Start, End: end}, TS: p.upTo}
		p.pages = append(p.pages, Page{Step: done, Changes: p.ordered})
		p.left.Start, p.ordered = end, nil
	}
}

func (p *historyPages) finish(readers []*historyReader) *result {
	p.endKey()
	p.endPage(p.left.End)
	bufpool.Put(p.oldest)
	defer p.pool.Gate.Settle(queue.Cost{Memory: -int64(p.grownBytes)})
	reads := make([]*read, len(readers))
	for i, r := range readers {
		reads[i] = r.read
	}
	return newResult(p.pages, reads...)
}

// keyPage is some changes of one key, in order.
func keyPage(changes []byte) Page {
	var last change.Change
	for last = range change.All(changes) {
	}
	return Page{Step: keyStep(last.Key, last.CommitTS), Changes: changes}
}

func keyStep(key []byte, ts uint64) keys.Step {
	return keys.Step{Range: keys.Range{Start: string(key), End: keys.Next(string(key))}, TS: ts}
}
