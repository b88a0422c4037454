package backfill

import (
	"bytes"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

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

func (p *historyPage) finish(start string, ts uint64) (Page, *spill) {
	defer bufpool.Put(p.newest)
	whole := keys.Step{Range: keys.Range{Start: start, End: p.end}, TS: ts}
	if p.spill == nil {
		return Page{Step: whole, Changes: p.turn(p.ordered)}, nil
	}
	p.spill.whole = whole
	return partialPage(p.turn(nil)), p.spill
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
