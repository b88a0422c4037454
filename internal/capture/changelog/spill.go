package changelog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	trimInterval = 250 * time.Millisecond
	// diskCheckInterval is how soon a broken disk is noticed while nothing needs it.
	diskCheckInterval = 10 * time.Second
	// chunkBytes is the least that a cursor reads of a block on disk.
	chunkBytes = 32 << 10
	// One part in spareParts of the disk is left free, so that its other users can grow while the log gives way.
	spareParts = 16
	// Twice overdueBytes is well below what makes the kernel hold up every writer, which is a tenth of the memory or more.
	overdueBytes = 1 << 30
)

// spiller is the only one to change the list of segments, and so reads it without the mutex.
type spiller struct {
	*Log
	// generation is that of the files that are being written, which have generationBytes.
	generation      uint64
	generationBytes int64
	// Removing a file can wait for the device, so the spiller goes on meanwhile. removed is closed once all are gone, or is nil.
	removed       chan struct{}
	removingBytes atomic.Int64
}

// Run drops the blocks that nobody wants, and moves old ones to disk, until ctx
// ends. With every consumer up to date, it writes no changes.
func (l *Log) Run(ctx context.Context) {
	s := spiller{Log: l}
	ticker := time.NewTicker(trimInterval)
	defer ticker.Stop()
	wanted, evicted := make(chan struct{}), make(chan bool)
	l.config.Disk.SetEvictor(func() bool {
		select {
		case wanted <- struct{}{}:
			return <-evicted
		case <-ctx.Done():
			return false
		}
	})
	var checked time.Time
	for {
		select {
		case <-ctx.Done():
			for _, seg := range s.mu.segments {
				seg.file.Remove()
			}
			for _, a := range l.listAnnexes() {
				a.Abandon()
			}
			l.tidyAnnexes()
			s.awaitRemovals()
			return
		case <-wanted:
			evicted <- s.giveWay()
		case <-ticker.C:
			s.noteTight()
		case <-l.crowded:
		}
		if time.Since(checked) >= diskCheckInterval {
			checked = time.Now()
			l.checkDisk()
		}
		for trimmed := s.trim(); ctx.Err() == nil && s.spillOldest(); s.freeSegments() {
			if time.Since(trimmed) >= trimInterval { // Under wide rows this loop may never end.
				trimmed = s.trim()
			}
		}
	}
}

func (s *spiller) trim() time.Time {
	s.dropUnwanted()
	s.relieveDisk((*scratch.File).Overdue)
	s.freeSegments()
	return time.Now()
}

// giveWay frees a file for another user of the disk, and reports whether there was one.
func (s *spiller) giveWay() bool {
	if s.awaitRemovals() {
		return true
	}
	if !s.hasFiles() {
		return false
	}
	s.evict("disk_limit")
	s.freeSegments()
	s.awaitRemovals()
	return true
}

func (s *spiller) hasFiles() bool { return len(s.mu.segments) > 0 || len(s.listAnnexes()) > 0 }

func (l *Log) checkDisk() {
	file, err := l.config.Disk.Create()
	l.noteFailure(err)
	if err == nil {
		file.Remove()
	}
}

// crowdedLocked leaves room for what arrives during a write.
func (l *Log) crowdedLocked() bool {
	return l.onlyOnDisk || l.mu.MemoryBytes > l.roomLocked(l.config.MemoryBytes/4*3)
}

func (l *Log) dropUnwanted() {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := uint64(l.searchLocked(l.mu.keep))
	for c := range l.mu.cursors {
		if from, wants := c.wantsLocked(); wants {
			n = min(n, from-l.mu.first)
		}
	}
	l.dropLocked(int(n))
	l.trimSparesLocked()
}

// spillOldest reports whether there was a block to move.
func (s *spiller) spillOldest() bool {
	s.mu.RLock()
	if !s.crowdedLocked() || s.mu.spilled == len(s.mu.blocks) {
		s.mu.RUnlock()
		return false
	}
	seq, b := s.mu.first+uint64(s.mu.spilled), s.mu.blocks[s.mu.spilled]
	inMemory, sliceEnds, anyOnDisk := b.rows, s.mu.sliceEnds, s.mu.spilled > 0 && len(s.mu.segments) > 0
	inMemory.borrowers.Add(1)
	defer inMemory.borrowers.Add(-1)
	skipped := s.skippedLocked(seq, b)
	s.mu.RUnlock()

	switch disk, size := s.config.Disk, int64(len(inMemory.data)); {
	case size > disk.Free() && s.awaitRemovals():
		return true
	case size <= s.removingBytes.Load()+disk.Free()-disk.Limit()/spareParts:
	case s.hasFiles() && size <= disk.Limit()/2:
		s.evict("disk_limit")
		return true
	default:
		s.lose(seq, "disk_limit", nil)
		return true
	}
	chunks, err := s.write(seq, inMemory, sliceEnds, skipped)
	switch full := errors.Is(err, scratch.ErrFull) || scratch.NoSpace(err); {
	case full && s.awaitRemovals():
	case full && anyOnDisk:
		s.noteFailure(err)
		s.evict("disk_full")
	case err != nil:
		s.lose(seq, "disk_error", err)
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		if seq >= s.mu.first && !b.lost {
			s.vacateLocked(b)
			s.reindexLocked(b, func() { b.chunks = chunks })
			for i := range chunks {
				chunks[i].segment.end, chunks[i].segment.highTS = seq+1, b.highTS
			}
			for _, run := range skipped {
				s.noteFailureLocked(errSlowDisk)
				s.dropped.WithLabelValues("disk_slow").Add(float64(run.bytes))
				s.mu.floors.Raise(run.span, b.highTS)
			}
			s.mu.spilled++
			s.trimIndexLocked()
		}
	}
	return true
}

// relieveDisk gives up the oldest files of the least needed slices, until the device is at most overdueBytes behind, or twice that
// if readers await them. Left alone they would fill the kernel's cache, and then the newest changes could not be written either.
func (s *spiller) relieveDisk(overdue func(*scratch.File) int64) {
	var runs []sliceRun
	excess, last := int64(-overdueBytes), make(map[keys.Range]*segment)
	for _, seg := range s.mu.segments {
		if bytes := overdue(seg.file); bytes > 0 {
			if last[seg.span] == nil {
				runs = append(runs, sliceRun{span: seg.span})
			}
			runs[slices.IndexFunc(runs, func(run sliceRun) bool { return run.span == seg.span })].bytes += bytes
			excess, last[seg.span] = excess+bytes, seg
		}
	}
	if excess <= 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, run := range runs {
		runs[i].need = s.needOrReserveLocked(run.span, last[run.span].end, last[run.span].highTS)
	}
	slices.SortFunc(runs, losesFirst)
	for _, run := range runs {
		if excess <= 0 || run.need == awaited && excess <= overdueBytes {
			return
		}
		excess -= run.bytes
		s.noteFailureLocked(errSlowDisk)
		for _, seg := range s.mu.segments[:slices.Index(s.mu.segments, last[run.span])+1] {
			if seg.span == run.span {
				s.evictLocked(seg, "disk_slow")
			}
		}
	}
}

// needOrReserveLocked counts a reservation only as a spare. It goes by a position, which trails its slowest leg, and legs speak for themselves.
func (s *spiller) needOrReserveLocked(span keys.Range, end, highTS uint64) need {
	if s.isReservedLocked(span, highTS) {
		return max(spared, s.needLocked(span, end))
	}
	return s.needLocked(span, end)
}

// sliceRun is some of one slice's changes.
type sliceRun struct {
	span  keys.Range
	bytes int64
	need  need
}

// losesFirst puts the least needed first, and the largest among equals, so a few hot shards do not cost every slice its log.
func losesFirst(a, b sliceRun) int {
	return cmp.Or(cmp.Compare(a.need, b.need), cmp.Compare(b.bytes, a.bytes))
}

// skippedLocked returns the runs of b that a disk which is behind has no time for. They are as large a part of b as the log has used of
// its memory for bursts.
func (s *spiller) skippedLocked(seq uint64, b *block) []sliceRun {
	excess := s.mu.MemoryBytes - s.roomLocked(s.config.MemoryBytes)
	if excess <= int64(b.size) || s.onlyOnDisk { // One large block is no sign of a slow disk.
		return nil
	}
	var runs []sliceRun
	for span, run := range b.rows.bySlice(s.mu.sliceEnds) {
		runs = append(runs, sliceRun{span, int64(b.rows.starts[run[1]] - b.rows.starts[run[0]]), s.needOrReserveLocked(span, seq+1, b.highTS)})
	}
	slices.SortFunc(runs, losesFirst)
	left := int64(float64(b.size) * float64(excess) / float64(s.config.MemoryBytes/burstParts))
	n := 0
	for ; n < len(runs)-1 && runs[n].bytes <= left; n++ {
		left -= runs[n].bytes
	}
	return runs[:n]
}

func (s *spiller) write(seq uint64, r rows, sliceEnds []string, skipped []sliceRun) ([]chunk, error) {
	if len(s.mu.segments) == 0 || s.generationBytes >= s.config.Disk.Limit()/generations {
		s.generation, s.generationBytes = seq, 0
	}
	s.generationBytes += int64(len(r.data))
	var chunks []chunk
	for span, run := range r.bySlice(sliceEnds) {
		if slices.ContainsFunc(skipped, func(run sliceRun) bool { return run.span == span }) {
			gone := &segment{span: span, generation: s.generation}
			gone.evicted.Store(true)
			chunks = append(chunks, chunk{firstKey: string(r.key(run[0])), segment: gone})
			continue
		}
		seg, err := s.segmentFor(span)
		if err != nil {
			return nil, err
		}
		var ends []int
		before, base, end := len(chunks), r.starts[run[0]], run[1]
		for from := run[0]; from < end; {
			limit := r.starts[from] + chunkBytes
			to := from + 1 + sort.Search(end-from-1, func(i int) bool { return r.starts[from+1+i] >= limit })
			chunks, ends = append(chunks, chunk{firstKey: string(r.key(from)), segment: seg}), append(ends, int(r.starts[to]-base))
			from = to
		}
		extents, err := seg.file.AppendPieces(r.data[base:r.starts[end]], ends)
		if err != nil {
			return nil, err
		}
		for i, extent := range extents {
			chunks[before+i].extent = extent
		}
	}
	return chunks, nil
}
