package admission

import (
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	maxSections = 32
	// shardsPerSection keeps a small subscription to one question for the placement server.
	shardsPerSection = 8
	// UnsizedBytes is the most that the store's size of a shard leaves out. Every shard weighs that much more, so small ones count.
	UnsizedBytes = 2 << 20
	// unfinishedShare is the most that a snapshot can show while any key is owed.
	unfinishedShare = 0.999
	// estimateError is how many times its estimate a shard may hold before the estimate counts as wrong.
	estimateError = 1.2
)

// Runs divides the shards of set, whose census c is, into those that each Section is to describe.
func (c Census) Runs(set keys.Set) []Run {
	starts := thin(c.Marks, max(shardsPerSection, (c.Shards+maxSections-1)/maxSections))
	runs := make([]Run, len(starts))
	for i, start := range starts {
		end := Mark{Key: set.Span().End, Before: c.Shards}
		if i+1 < len(starts) {
			end = starts[i+1]
		}
		runs[i] = Run{keys.Range{Start: start.Key, End: end.Key}, end.Before - start.Before}
	}
	return runs
}

// Sample returns the keys of about limit shards from the middle of run, or all of run's if it has no more.
func (c Census) Sample(run Run, limit uint64) keys.Range {
	if run.Shards <= limit {
		return run.Range
	}
	markAt := func(shard uint64) int {
		return sort.Search(len(c.Marks), func(i int) bool { return c.Marks[i].Before > shard }) - 1
	}
	first := markAt(c.before(run.Start) + (run.Shards-limit)/2)
	sample := keys.Range{Start: c.Marks[first].Key, End: run.End}
	if end := max(markAt(c.Marks[first].Before+limit), first+1); end < len(c.Marks) {
		sample.End = min(sample.End, c.Marks[end].Key)
	}
	return sample
}

// Amount is an estimate of some of a snapshot.
type Amount struct{ Shards, Rows, Bytes float64 }

// plus returns a with so many times other added.
func (a Amount) plus(times float64, other Amount) Amount {
	return Amount{a.Shards + times*other.Shards, a.Rows + times*other.Rows, a.Bytes + times*other.Bytes}
}

func (a Amount) weight() float64 { return a.Bytes + UnsizedBytes*a.Shards }

// Total returns the size of the whole snapshot. Its rows and bytes are 0 if they are unknown.
func (c Census) Total() Amount { return c.amount(0, c.Shards) }

// amount returns the size of the shards numbered from up to to.
func (c Census) amount(from, to uint64) Amount {
	sum := Amount{Shards: float64(to - from)}
	var first uint64
	for _, section := range c.Sections {
		if low, high := max(from, first), min(to, first+section.Shards); low < high {
			sum = sum.plus(float64(high-low)/float64(section.Shards), Amount{Rows: float64(section.Rows), Bytes: float64(section.Bytes)})
		}
		first += section.Shards
	}
	return sum
}

// Progress is how far a snapshot has come.
type Progress struct {
	// Share is the part of the work that is done, by bytes and shards. RowShare is that of the rows, or Share if the store counts none.
	Share, RowShare float64
	// ShardsDone counts those of which no key is owed.
	ShardsDone uint64
	Left       Amount
	// Underestimated says that most of the shards that are left are begun, and that the
	// rows so far are well past the store's estimate. Share and Left then mean nothing.
	Underestimated bool
}

// Progress places a snapshot that has delivered so many rows, and still owes some keys. The
// keys bound it, between the shards that are finished and those that are begun, and the rows
// place it within those bounds. All three only rise, so the shares do too.
func (c Census) Progress(owed keys.Set, rows uint64) Progress {
	total := c.Total()
	if total.Shards == 0 {
		return Progress{}
	}
	var unbegun, unfinished Amount
	var counted uint64
	for _, span := range owed {
		from, to := c.before(span.Start), c.before(span.End)
		unbegun = unbegun.plus(1, c.amount(from, to))
		unfinished = unfinished.plus(1, c.amount(max(c.lastMarkAt(span.Start), counted), to))
		counted = to
	}
	least, most := 1-unfinished.weight()/total.weight(), 1-unbegun.weight()/total.weight()
	p := Progress{Share: least, ShardsDone: c.Shards - uint64(unfinished.Shards), Left: unfinished}
	if total.Rows > 0 && least < most {
		p.Share = min(max(least, float64(rows)/total.Rows), most)
		p.Left = unfinished.plus((p.Share-least)/(most-least), unbegun.plus(-1, unfinished))
	}
	p.Share = min(max(p.Share, 0), unfinishedShare)
	p.RowShare, p.Left.Rows = p.Share, min(max(total.Rows-float64(rows), unbegun.Rows), unfinished.Rows)
	if total.Rows > 0 {
		p.RowShare = min(float64(rows)/(float64(rows)+max(p.Left.Rows, 1)), unfinishedShare)
	}
	begunRows, inHand := total.Rows-unbegun.Rows, unfinished.Shards-unbegun.Shards
	p.Underestimated = float64(rows) > estimateError*begunRows && inHand > unbegun.Shards
	return p
}

// lastMarkAt returns the number of shards before the last mark at or before key.
func (c Census) lastMarkAt(key string) uint64 {
	after := sort.Search(len(c.Marks), func(i int) bool { return c.Marks[i].Key > key })
	if after == 0 {
		return 0
	}
	return c.Marks[after-1].Before
}
