package changelog

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// generations is how many sets of files share the disk limit. A set has a file for each of up to maxSlices slices.
	generations, maxSlices = 64, 12
	// A full disk keeps what a reader is waiting for awaitedLonger times as long as what one might ask for. See journal/log-by-slice.md.
	awaitedLonger = 4
	// expectFor is how long a call of Expect holds.
	expectFor = 10 * time.Second
)

// segment is a file with the changes of one span of keys, from a run of blocks. Space is freed a segment at a time.
type segment struct {
	file *scratch.File
	span keys.Range
	// generation is the sequence number of the first block of its set of files.
	generation uint64
	// end follows its last block, whose highTS it has. Both change under Log.mu.
	end, highTS uint64
	expected    atomic.Pointer[time.Time]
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

// Expect says that a reader may soon come for the changes of ranges above ts. A full disk then treats them as if they were pinned.
func (l *Log) Expect(ranges keys.Set, ts uint64) {
	now := time.Now()
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, seg := range l.mu.segments {
		if seg.highTS > ts && ranges.Overlaps(seg.span) {
			seg.expected.Store(&now)
		}
	}
}

func (l *Log) awaitedLocked(seg *segment) bool {
	if at := seg.expected.Load(); at != nil && time.Since(*at) < expectFor {
		return true
	}
	for c := range l.mu.cursors {
		if from, wants := c.wantsLocked(); wants && from < seg.end && c.all.Overlaps(seg.span) {
			return true
		}
	}
	return false
}

// leastWantedLocked returns the segment to give up next. There must be one.
func (l *Log) leastWantedLocked() (least *segment) {
	var greatestAge uint64
	seen := make(map[keys.Range]bool)
	for _, seg := range l.mu.segments {
		if seen[seg.span] {
			continue
		}
		seen[seg.span] = true
		age := l.mu.first + uint64(len(l.mu.blocks)) - seg.generation
		if !l.awaitedLocked(seg) {
			age *= awaitedLonger
		}
		if age > greatestAge {
			least, greatestAge = seg, age
		}
	}
	return least
}

// evict gives up one segment, which raises the floor of its keys.
func (l *Log) evict(reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seg := l.leastWantedLocked()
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
		seg.file.Remove()
	}
}
