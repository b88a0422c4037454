package sorter

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	// spillFileBytes is the unit in which the disk is given back.
	spillFileBytes = 16 << 20
	// A chunk on disk is one part in chunksInMemory of the memory, within bounds. One write takes chunksPerWrite.
	chunksInMemory, chunksPerWrite = 256, 16
	minChunkBytes, maxChunkBytes   = 1 << 10, 256 << 10
	// A level's runs are merged once their chunks could take one part in chunkParts of the memory, and they are mergeWidth or more.
	chunkParts, mergeWidth = 16, 16
	// So many scattered rows are fetched from memory at once.
	warmRows = 64
)

type spillFile struct {
	*scratch.File
	chunks int
}

// spill is an external merge sort. The oldest runs in memory become one on disk, and so does each level that is then full.
// It goes a step at a time, since whoever sends the changes stands still meanwhile.
func (s *Sorter) spill() error {
	if s.disk == nil {
		return errNoDisk
	}
	for s.inMemory >= s.spillBytes && s.mustSpill() {
		first, end := s.runsOf(0)
		if first == end {
			return nil
		}
		err := s.writeSorted(first)
		for level := 1; err == nil && s.isFull(level); level++ {
			err = s.mergeLevel(level)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mustSpill leaves others half of the memory once the disk is in use anyway, if that takes no short runs or the disk is nearly full.
// So the sorter that has filled the disk fails before the others run out of memory.
func (s *Sorter) mustSpill() bool {
	free := s.memory.Free()
	return free < 0 || s.Spilled() && s.inMemory > max(free, min(indexedRunBytes, s.disk.Free()))
}

// runsOf returns where the runs of a level are.
func (s *Sorter) runsOf(level int) (first, end int) {
	for end = len(s.runs); end > 0 && s.runs[end-1].level < level; {
		end--
	}
	for first = end; first > 0 && s.runs[first-1].level == level; {
		first--
	}
	return first, end
}

// isFull reports whether a level has too many runs, and the disk has room to merge them.
func (s *Sorter) isFull(level int) bool {
	first, end := s.runsOf(level)
	if int64(end-first) < max(mergeWidth, s.memory.Limit()/int64(s.chunkBytes)/chunkParts) {
		return false
	}
	diskBytes := 0
	for _, r := range s.runs[first:end] {
		for _, c := range r.chunks {
			diskBytes += c.extent.Size()
		}
	}
	return int64(diskBytes) <= s.disk.Free()/2
}

// writeSorted moves some runs in memory, from first on, into one on disk.
func (s *Sorter) writeSorted(first int) error {
	index := freeIndexes.Get().(*index)
	defer freeIndexes.Put(index)
	runs, w := s.runs[first:first+index.build(s.runs[first:])], s.newRunWriter(1)
	for some := range slices.Chunk(index.rows, warmRows) {
		for _, row := range some {
			change.Warm(row.in(runs))
		}
		for _, row := range some {
			w.add(row.in(runs), row.rank)
		}
	}
	for _, r := range runs {
		s.dropChunk(r)
	}
	return w.insert(first)
}

// mergeLevel moves a level's runs into one of the next, oldest rows first.
func (s *Sorter) mergeLevel(level int) error {
	first, end := s.runsOf(level)
	for _, r := range s.runs[first:end] {
		r.sort()
	}
	w := s.newRunWriter(level + 1)
	err := merge(s.runs[first:end], w.add, s.dropChunk)
	w.err = cmp.Or(err, w.err)
	return w.insert(first)
}

// runWriter keeps in memory the rows that it is given after a failure.
type runWriter struct {
	*Sorter
	written *run
	// buffer is the rows of the next write. Its chunks begin at starts.
	buffer []byte
	chunks []chunk
	starts []int
	err    error
}

func (s *Sorter) newRunWriter(level int) *runWriter {
	return &runWriter{Sorter: s, written: &run{sorted: true, level: level}}
}

// insert puts its rows before the runs that they came from. So if it has failed, all rows are still held, and in order.
func (w *runWriter) insert(at int) error {
	if w.err == nil && len(w.buffer) > 0 {
		w.err = w.write()
	}
	moved := []*run{w.written}
	if len(w.buffer) > 0 {
		unwritten := w.newRun(w.buffer)
		unwritten.level, moved = w.written.level-1, append(moved, unwritten)
	}
	w.runs = slices.DeleteFunc(slices.Insert(w.runs, at, moved...), func(r *run) bool { return len(r.chunks) == 0 })
	return w.err
}

// add gives a large row a chunk of its own, which no checkpoint can divide and so keep in memory.
func (w *runWriter) add(encoded []byte, at rank) (ok bool) {
	if n := len(w.starts); n == 0 || len(w.buffer)+len(encoded)-w.starts[n-1] > w.chunkBytes {
		w.chunks, w.starts = append(w.chunks, chunk{first: at}), append(w.starts, len(w.buffer))
	}
	w.buffer, w.chunks[len(w.chunks)-1].newest = append(w.buffer, encoded...), at.commitTS
	if w.err == nil && len(w.buffer) >= chunksPerWrite*w.chunkBytes {
		w.err = w.write()
	}
	return w.err == nil
}

func (w *runWriter) write() error {
	if w.spilling == nil || w.spilling.Size() >= spillFileBytes {
		file, err := w.disk.Create()
		if err != nil {
			return err
		}
		w.spilling = &spillFile{File: file}
	}
	file := w.spilling
	extents, err := file.AppendPieces(w.buffer, append(w.starts[1:], len(w.buffer)))
	if err != nil {
		w.removeIfEmpty(file)
		return err
	}
	for i, c := range w.chunks {
		c.file, c.extent = file, extents[i]
		w.written.chunks = append(w.written.chunks, c)
	}
	file.chunks += len(w.chunks)
	w.buffer, w.chunks, w.starts = w.buffer[:0], w.chunks[:0], w.starts[:0]
	return nil
}

func (s *Sorter) removeIfEmpty(file *spillFile) {
	if file.chunks > 0 {
		return
	}
	file.Remove()
	if s.spilling == file {
		s.spilling = nil
	}
}
