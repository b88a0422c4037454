package keyspace

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A leaf counts each entry's changes apart once it has had hotChanges in a period. An entry is hot with one part in hotShare of those.
const hotChanges, hotShare = 2000, 64

// Load is the followed entries and the traffic from Start up to the end of a leaf, a range or a hot entry.
type Load struct {
	Start                            string
	Followed                         int
	ChangesPerSecond, BytesPerSecond float64
}

// traffic is what a leaf has had in one period.
type traffic[E any] struct {
	changes, bytes int
	// byEntry divides the last apart of those changes.
	byEntry map[*Place[E]]int
	apart   int
}

// CountChanges adds to the load of its leaf.
func (p *Place[E]) CountChanges(changes, bytes int) {
	t := &p.leaf.counting
	if t.changes, t.bytes = t.changes+changes, t.bytes+bytes; t.changes <= hotChanges {
		return
	}
	if t.byEntry == nil {
		t.byEntry = make(map[*Place[E]]int)
	}
	t.byEntry[p] += changes
	t.apart += changes
}

// SampleLoad ends a period, from which Loads then takes its rates.
func (t *Table[E]) SampleLoad(period time.Duration) {
	t.loadPeriod = period
	for _, c := range t.leaves {
		c.counted, c.counting = c.counting, traffic[E]{}
	}
}

// Loads describes the followed parts of set, in key order. A hot entry has one of its own, so that a few adjacent ones can be shared out.
func (t *Table[E]) Loads(set keys.Set) (loads []Load) {
	seconds := max(t.loadPeriod.Seconds(), 1e-3)
	add := func(c *leaf[E], start string, from, to int, share float64) {
		load := Load{start, to - from, share * float64(c.counted.changes) / seconds, share * float64(c.counted.bytes) / seconds}
		for slot := from; slot < to && summarize(c).Since == Never; slot++ {
			if c.resolved(slot) == Never {
				load.Followed--
			}
		}
		if load.Followed > 0 {
			loads = append(loads, load)
		}
	}
	divide := func(c *leaf[E], start string, from, to int) {
		if c.counted.apart < hotChanges {
			add(c, start, from, to, float64(to-from)/float64(len(c.entries)))
			return
		}
		hot := func(slot int) bool { return c.counted.byEntry[c.entries[slot].place()]*hotShare >= c.counted.apart }
		for changes, slot := 0, from; slot < to; slot++ {
			if changes += c.counted.byEntry[c.entries[slot].place()]; slot+1 == to || hot(slot) || hot(slot+1) {
				add(c, max(start, c.entries[from].Span().Start), from, slot+1, float64(changes)/float64(c.counted.apart))
				changes, from = 0, slot+1
			}
		}
	}
	for c, ranges := range t.overlapping(set) {
		if ranges == nil {
			divide(c, c.span.Start, 0, len(c.entries))
		}
		for _, r := range ranges {
			from, to := slots(c, r)
			divide(c, max(r.Start, c.span.Start), from, to)
		}
	}
	return loads
}
