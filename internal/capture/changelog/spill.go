package changelog

import (
	"context"
	"errors"
	"sort"
	"syscall"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const (
	trimInterval = 250 * time.Millisecond
	// diskCheckInterval is how soon a broken disk is noticed while nothing needs it.
	diskCheckInterval = 10 * time.Second
	// chunkBytes is the least that a cursor reads of a block on disk.
	chunkBytes = 32 << 10
	// segments is how many files share the disk limit; space is freed a file at a time.
	segments = 64
	// spareSegments files' worth of the disk is left free, so that its other users can grow while the log gives way.
	spareSegments = 4
)

// segment is a file that holds blocks before the sequence number end.
type segment struct {
	file *scratch.File
	end  uint64
}

// spiller owns the segments.
type spiller struct {
	*Log
	segments []*segment
}

// Run drops the blocks that nobody wants, and moves old ones to disk, until ctx
// ends. With every consumer up to date, it writes no changes.
func (l *Log) Run(ctx context.Context) {
	s := spiller{Log: l}
	ticker := time.NewTicker(trimInterval)
	defer ticker.Stop()
	var checked time.Time
	for {
		select {
		case <-ctx.Done():
			for _, seg := range s.segments {
				seg.file.Remove()
			}
			return
		case <-ticker.C:
		case <-l.crowded:
		}
		if time.Since(checked) >= diskCheckInterval {
			checked = time.Now()
			l.checkDisk()
		}
		l.dropUnwanted()
		for ctx.Err() == nil && s.spillOldest() {
			s.freeSegments()
		}
		s.freeSegments()
	}
}

func (l *Log) checkDisk() {
	file, err := l.config.Disk.Create()
	l.noteFailure(err)
	if err == nil {
		file.Remove()
	}
}

// crowdedLocked leaves room for what arrives during a write.
func (l *Log) crowdedLocked() bool { return l.mu.MemoryBytes > l.roomLocked(l.config.MemoryBytes/4*3) }

func (l *Log) dropUnwanted() {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := uint64(l.searchLocked(l.mu.keep))
	for c := range l.mu.cursors {
		switch next := c.next.Load(); {
		case next >= l.mu.first:
			n = min(n, next-l.mu.first)
		case c.ranges == nil:
			n = 0 // a pin that has fallen off still wants the rest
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
	inMemory, anyOnDisk := b.rows, s.mu.spilled > 0 && len(s.segments) > 0
	inMemory.borrowers.Add(1)
	defer inMemory.borrowers.Add(-1)
	s.mu.RUnlock()

	switch disk, size := s.config.Disk, int64(len(inMemory.data)); {
	case size <= disk.Free()-disk.Limit()/segments*spareSegments:
	case len(s.segments) > 0 && size <= disk.Limit()/2:
		s.evictOldest("disk_limit")
		return true
	default:
		s.lose(seq, "disk_limit", nil)
		return true
	}
	file, chunks, err := s.write(seq, inMemory)
	switch {
	case (errors.Is(err, scratch.ErrFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && anyOnDisk:
		s.noteFailure(err)
		s.evictOldest("disk_full")
	case err != nil:
		s.lose(seq, "disk_error", err)
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		if seq >= s.mu.first && !b.lost {
			s.vacateLocked(b)
			s.reindexLocked(b, func() { b.file, b.chunks = file, chunks })
			s.mu.spilled++
			s.trimIndexLocked()
		}
	}
	return true
}

// evictOldest makes room by dropping the blocks of the oldest file.
func (s *spiller) evictOldest(reason string) {
	s.mu.Lock()
	// The file may hold part of the block that did not fit, which stays in memory.
	n := min(int(max(s.segments[0].end, s.mu.first)-s.mu.first), s.mu.spilled)
	for _, b := range s.mu.blocks[:n] {
		s.dropped.WithLabelValues(reason).Add(float64(b.size))
	}
	s.dropLocked(n)
	s.mu.Unlock()
	s.segments[0].end = 0
}

func (s *spiller) write(seq uint64, r rows) (*scratch.File, []chunk, error) {
	if n := len(s.segments); n == 0 || s.segments[n-1].file.Size() >= s.config.Disk.Limit()/segments {
		file, err := s.config.Disk.Create()
		if err != nil {
			return nil, nil, err
		}
		s.segments = append(s.segments, &segment{file: file})
	}
	seg := s.segments[len(s.segments)-1]
	seg.end = seq + 1

	var chunks []chunk
	var ends []int
	for from := 0; from < r.count(); {
		limit := r.starts[from] + chunkBytes
		to := from + 1 + sort.Search(r.count()-from-1, func(i int) bool { return r.starts[from+1+i] >= limit })
		chunks, ends = append(chunks, chunk{firstKey: string(r.key(from))}), append(ends, int(r.starts[to]))
		from = to
	}
	extents, err := seg.file.AppendPieces(r.data, ends)
	for i, extent := range extents {
		chunks[i].extent = extent
	}
	return seg.file, chunks, err
}

// freeSegments removes the files whose blocks have all fallen off.
func (s *spiller) freeSegments() {
	s.mu.RLock()
	first := s.mu.first
	s.mu.RUnlock()
	for len(s.segments) > 0 && s.segments[0].end <= first {
		s.segments[0].file.Remove()
		s.segments = s.segments[1:]
	}
	var used int64
	for _, seg := range s.segments {
		used += seg.file.Size()
	}
	s.mu.Lock()
	s.mu.DiskBytes = used
	s.mu.Unlock()
}
