package sorter

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const (
	// spillFileBytes is the unit in which the disk is given back.
	spillFileBytes = 16 << 20
	// A chunk on disk is one part in chunksInMemory of the memory, within bounds. One write takes chunksPerWrite.
	chunksInMemory, chunksPerWrite = 256, 16
	minChunkBytes, maxChunkBytes   = 1 << 10, 256 << 10
	// mergeWidth runs of one level are merged into one, since each keeps a chunk in memory.
	mergeWidth = 16
)

type spillFile struct {
	*scratch.File
	chunks int
}

// spill is an external merge sort. The runs in memory become one on disk, and so does each level that is then full.
func (s *Sorter) spill() error {
	if s.disk == nil {
		return errNoDisk
	}
	if s.inMemory < s.spillBytes {
		return nil
	}
	for level := 0; ; level++ {
		first, diskBytes := len(s.runs), 0
		for ; first > 0 && s.runs[first-1].level <= level; first-- {
			for _, c := range s.runs[first-1].chunks {
				diskBytes += c.extent.Size()
			}
		}
		if level > 0 && (len(s.runs)-first < mergeWidth || int64(diskBytes) > s.disk.Free()/2) {
			return nil
		}
		if err := s.compact(first, level); err != nil {
			return err
		}
	}
}

// compact moves the runs from first on into one on disk, oldest rows first. So if it fails, all rows are still held, and in order.
func (s *Sorter) compact(first, level int) error {
	for _, r := range s.runs[first:] {
		r.sort()
	}
	w := runWriter{Sorter: s, written: &run{sorted: true, level: level + 1}}
	err := merge(s.runs[first:], w.add, s.dropChunk)
	if err = cmp.Or(err, w.err); err == nil && len(w.buffer) > 0 {
		err = w.write()
	}
	moved := []*run{w.written}
	if len(w.buffer) > 0 {
		unwritten := s.newRun(w.buffer)
		unwritten.level, moved = level, append(moved, unwritten)
	}
	s.runs = slices.DeleteFunc(slices.Insert(s.runs, first, moved...), func(r *run) bool { return len(r.chunks) == 0 })
	return err
}

type runWriter struct {
	*Sorter
	written *run
	// buffer is the rows of the next write. Its chunks begin at starts.
	buffer []byte
	chunks []chunk
	starts []int
	err    error
}

// add gives a large row a chunk of its own, which no checkpoint can divide and so keep in memory.
func (w *runWriter) add(encoded []byte, at rank) (ok bool) {
	if n := len(w.starts); n == 0 || len(w.buffer)+len(encoded)-w.starts[n-1] > w.chunkBytes {
		w.chunks, w.starts = append(w.chunks, chunk{first: at}), append(w.starts, len(w.buffer))
	}
	w.buffer, w.chunks[len(w.chunks)-1].newest = append(w.buffer, encoded...), at.commitTS
	if len(w.buffer) >= chunksPerWrite*w.chunkBytes {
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
