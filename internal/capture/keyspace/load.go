package keyspace

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Load is the followed entries and the traffic from Start up to the end of a leaf or a range.
type Load struct {
	Start            string
	Followed         int
	ChangesPerSecond float64
}

// SampleLoad turns the changes that were counted in the last period into rates.
func (t *Table[E]) SampleLoad(period time.Duration) {
	for _, c := range t.leaves {
		c.changesPerSecond, c.changes = float64(c.changes)/period.Seconds(), 0
	}
}

// Loads describes the followed parts of set, in key order.
func (t *Table[E]) Loads(set keys.Set) (loads []Load) {
	add := func(c *leaf[E], start string, from, to int) {
		load := Load{Start: start, ChangesPerSecond: c.changesPerSecond * float64(to-from) / float64(len(c.entries))}
		load.Followed = to - from
		for slot := from; slot < to && summarize(c).Since == Never; slot++ {
			if c.resolved(slot) == Never {
				load.Followed--
			}
		}
		if load.Followed > 0 {
			loads = append(loads, load)
		}
	}
	for c, ranges := range t.overlapping(set) {
		if ranges == nil {
			add(c, c.span.Start, 0, len(c.entries))
		}
		for _, r := range ranges {
			from, to := slots(c, r)
			add(c, max(r.Start, c.span.Start), from, to)
		}
	}
	return loads
}
