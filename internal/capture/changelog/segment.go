package changelog

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// generations is how many sets of files share the disk limit. A set has a file for each of up to maxSlices slices.
	// Beyond that neighbours share one, and a second copy is then kept or lost with a slice that is reserved.
	generations, maxSlices = 64, 24
	// A full disk gives up its oldest file. Those that a reader awaits age slowest, then the spare copies of such, and then all others.
	awaitedAgeing, spareAgeing, unwantedAgeing = 4, 5, 16
	// expectFor is how long a call of Expect or Reserve holds.
	expectFor = 10 * time.Second
)

// segment is a file with the changes of one span of keys, from a run of blocks. Space is freed a segment at a time.
type segment struct {
	// file is nil if the changes were never written.
	file *scratch.File
	span keys.Range
	// generation is the sequence number of the first block of its set of files.
	generation uint64
	// end follows its last block, whose highTS it has. Both change under Log.mu.
	end, highTS uint64
	evicted     atomic.Bool
}

// SetSlices gives the ascending starts of the puller's slices. Each gets files of its own, so that the disk can keep one longer than another.
func (l *Log) SetSlices(starts []string) {
	var cuts []string
	for neighbours := range slices.Chunk(starts, max((len(starts)+maxSlices-1)/maxSlices, 1)) {
		cuts = append(cuts, neighbours[0])
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.sliceEnds = append(cuts[min(1, len(cuts)):], keys.Infinity)
}

// bySlice divides r at ends. Less than a chunk stays whole, or the index of such blocks would fill the memory long before they filled the disk.
func (r rows) bySlice(ends []string) iter.Seq2[keys.Range, [2]int] {
	if len(r.data) < chunkBytes {
		ends = ends[len(ends)-1:]
	}
	return func(yield func(keys.Range, [2]int) bool) {
		start, from := "", 0
		for _, end := range ends {
			to := r.search(from, end)
			if to > from && !yield(keys.Range{Start: start, End: end}, [2]int{from, to}) {
				return
			}
			start, from = end, to
		}
	}
}

// Expect pins the changes of span above ts for a while, if they are on disk. A reader that has another puller in mind makes them only a spare.
func (l *Log) Expect(span keys.Range, ts uint64, spare bool) {
	l.mu.RLock()
	onDisk := l.searchLocked(ts) < l.mu.spilled
	l.mu.RUnlock()
	if onDisk {
		time.AfterFunc(expectFor, l.pin(keys.Set{span}, ts, spare).Close)
	}
}

// reservation is the changes of a span above a timestamp.
type reservation keys.Step

// Reserve makes the changes of span above ts the last that a full disk drops, for a while.
func (l *Log) Reserve(span keys.Range, ts uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.mu.reserved, func(_ reservation, at time.Time) bool { return time.Since(at) > expectFor })
	l.mu.reserved[reservation{span, ts}] = time.Now()
}

// isReservedLocked reports whether a reservation has changes in span at or below highTS.
func (l *Log) isReservedLocked(span keys.Range, highTS uint64) bool {
	for r, at := range l.mu.reserved {
		if both := span.Intersect(r.Range); time.Since(at) <= expectFor && r.TS < highTS && !both.Empty() && l.beginsByLocked(keys.Set{both}, r.TS) {
			return true
		}
	}
	return false
}

// Endangers reports whether the changes above ts are on a disk that may soon have to drop some of what is reserved.
// That is once four fifths are reserved. A reader that is told sooner delays its own snapshot, often for nothing.
func (l *Log) Endangers(ts uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mu.tight && l.searchLocked(ts) < l.mu.spilled
}

// noteTight counts annexes as reserved, since they are made for readers that are behind.
func (s *spiller) noteTight() {
	bytes := s.Stats().DiskBytes
	s.mu.Lock()
	defer s.mu.Unlock()
	reserved := make(map[keys.Range]bool)
	for _, seg := range s.mu.segments {
		if _, known := reserved[seg.span]; !known {
			reserved[seg.span] = s.isReservedLocked(seg.span, math.MaxUint64)
		}
		if !reserved[seg.span] {
			bytes -= seg.file.Size()
		}
	}
	s.mu.tight = bytes > s.config.Disk.Limit()/5*4
}

// beginsByLocked reports whether the first changes of set above ts are still there. If they are not, none
// of the later ones is of use to a reader at ts: it must ask the store, which sends those too.
func (l *Log) beginsByLocked(set keys.Set, ts uint64) bool {
	return ts >= l.floorOfLocked(set) || slices.ContainsFunc(l.annexesLocked(set.Span()), func(a *Annex) bool { return ts >= a.start() })
}

// need says how much some changes are wanted.
type need int

const (
	// No cursor has the keys of unread changes, as in a second copy, and all that have those of passed ones are beyond them.
	unread need = iota
	passed
	spared
	awaited
)

var ageing = map[need]uint64{unread: unwantedAgeing, passed: unwantedAgeing, spared: spareAgeing, awaited: awaitedAgeing}

// needLocked is for the changes of span in the blocks before end.
func (l *Log) needLocked(span keys.Range, end uint64) (most need) {
	floor := l.floorOfLocked(keys.Set{span})
	for c := range l.mu.cursors {
		switch from, wants := c.wantsLocked(); {
		case !wants || !c.all.Overlaps(span):
		case from >= end, c.pin && c.Above < floor && !l.beginsByLocked(c.all.Clip(span), c.Above):
			most = max(most, passed)
		case c.spare:
			most = spared
		default:
			return awaited
		}
	}
	return most
}

// leastWantedLocked returns the segment to give up next, or nil. Of equally old ones it takes the largest, so that the fewest slices go.
func (l *Log) leastWantedLocked(reserved bool) (least *segment) {
	var greatestAge uint64
	seen := make(map[keys.Range]bool)
	for _, seg := range l.mu.segments {
		if seen[seg.span] {
			continue
		}
		if seen[seg.span] = true; l.isReservedLocked(seg.span, seg.highTS) != reserved {
			continue
		}
		age := (l.mu.first + uint64(len(l.mu.blocks)) - seg.generation) * ageing[l.needLocked(seg.span, seg.end)]
		if least == nil || age > greatestAge || age == greatestAge && seg.file.Size() > least.file.Size() {
			least, greatestAge = seg, age
		}
	}
	return least
}

// evict gives up one segment or one annex, and what is reserved last.
func (l *Log) evict(reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, reserved := range []bool{false, true} {
		if seg := l.leastWantedLocked(reserved); seg != nil {
			l.evictLocked(seg, reason)
			return
		}
		for _, a := range l.annexesLocked(keys.Everything) {
			if l.isReservedLocked(a.span, a.joins) == reserved {
				a.Abandon()
				return
			}
		}
	}
}

// evictLocked raises the floor of the segment's keys.
func (l *Log) evictLocked(seg *segment, reason string) {
	seg.evicted.Store(true)
	l.dropped.WithLabelValues(reason).Add(float64(seg.file.Size()))
	l.mu.floors.Raise(seg.span, seg.highTS)
	gone := 0
	for gone < l.mu.spilled && !l.mu.blocks[gone].partlyKept() {
		gone++
	}
	l.dropLocked(gone)
	l.mu.floors.Forget(l.mu.floor)
}

func (b *block) partlyKept() bool {
	for i := range b.chunks {
		if !b.chunks[i].segment.evicted.Load() {
			return true
		}
	}
	return false
}

// segmentFor returns the latest generation's for span.
func (s *spiller) segmentFor(span keys.Range) (*segment, error) {
	for _, seg := range slices.Backward(s.mu.segments) {
		if seg.generation == s.generation && seg.span == span {
			return seg, nil
		}
	}
	file, err := s.config.Disk.Create()
	if err != nil {
		return nil, err
	}
	seg := &segment{file: file, span: span, generation: s.generation}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.segments = append(s.mu.segments, seg)
	return seg, nil
}

// freeSegments removes the files that were evicted, or whose blocks have all fallen off.
func (s *spiller) freeSegments() {
	var freed []*segment
	s.mu.Lock()
	s.mu.DiskBytes = 0
	s.mu.segments = slices.DeleteFunc(s.mu.segments, func(seg *segment) bool {
		if seg.evicted.Load() || seg.end <= s.mu.first {
			freed = append(freed, seg)
			return true
		}
		s.mu.DiskBytes += seg.file.Size()
		return false
	})
	s.mu.Unlock()
	for _, seg := range freed {
		s.remove(seg.file)
	}
	s.tidyAnnexes()
}

// remove takes one file at a time, since a call that waited for many others would count as hung.
func (s *spiller) remove(file *scratch.File) {
	earlier, removed := s.removed, make(chan struct{})
	s.removed = removed
	file.GiveUp()
	s.removingBytes.Add(file.Size())
	go func() {
		defer close(removed)
		if earlier != nil {
			<-earlier
		}
		file.Remove()
		s.removingBytes.Add(-file.Size())
	}()
}

// awaitRemovals reports whether any file has been removed since the last call.
func (s *spiller) awaitRemovals() bool {
	removed := s.removed
	if s.removed = nil; removed != nil {
		<-removed
	}
	return removed != nil
}
