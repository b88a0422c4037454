package tally

import (
	"context"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

// spill is a tally's file. Each run has a piece for each bucket.
type spill struct {
	disk *scratch.Disk
	runs [][]scratch.Extent
	// forget undoes the arrangement to remove the file when the part ends.
	forget func() bool

	mu   sync.Mutex
	file *scratch.File
	// lost says that the file is removed or damaged.
	lost bool
}

// newSpill returns one that lasts until it is closed, or ctx ends. It is nil if disk is. file may be nil.
func newSpill(ctx context.Context, disk *scratch.Disk, file *scratch.File) *spill {
	if disk == nil {
		return nil
	}
	s := &spill{disk: disk, file: file}
	s.forget = context.AfterFunc(ctx, s.remove)
	return s
}

func (s *spill) write(data []byte, ends []int) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost {
		return context.Canceled
	}
	if s.file == nil {
		if s.file, err = s.disk.Create(); err != nil {
			return err
		}
	}
	run, err := s.file.AppendPieces(data, ends)
	if err == nil {
		s.runs = append(s.runs, run)
	}
	return err
}

// read visits a bucket's pieces in the order of their runs.
func (s *spill) read(bucket int, visit func(piece []byte)) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost {
		return context.Canceled
	}
	var piece []byte
	for _, run := range s.runs {
		if piece, err = s.file.Read(piece[:0], run[bucket]); err != nil {
			s.lost = true
			return err
		}
		visit(piece)
	}
	return nil
}

func (s *spill) isLost() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lost
}

func (s *spill) close() {
	if s != nil {
		s.forget()
		s.remove()
	}
}

func (s *spill) remove() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		s.file.Remove()
	}
	s.file, s.lost = nil, true
}
