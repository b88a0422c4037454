package backfill

import (
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A file takes up to one part in spillFiles of what came before it, which is what a full disk costs.
const spillFiles = 8

// spill is a stack of pages of one key, with the oldest changes on top. If the disk
// is full or fails, it keeps as many of the oldest as it can, and the rest is read again.
type spill struct {
	pages []spilledPage
	bytes int64
	lossy bool
	// whole is the progress made once every page is out.
	whole keys.Step
}

type spilledPage struct {
	file   *scratch.File
	extent scratch.Extent
}

func (s *spill) push(disk *scratch.Disk, changes []byte) {
	for s.write(disk, changes) != nil {
		if s.lossy = true; len(s.pages) == 0 {
			return
		}
		s.dropBottomFile()
	}
}

func (s *spill) write(disk *scratch.Disk, changes []byte) (err error) {
	var page spilledPage
	if n := len(s.pages); n > 0 && s.pages[n-1].file.Size() < s.bytes/spillFiles {
		page.file = s.pages[n-1].file
	} else if page.file, err = disk.Create(); err != nil {
		return err
	}
	if page.extent, err = page.file.Append(changes); err != nil {
		s.release(page.file)
		return err
	}
	s.pages, s.bytes = append(s.pages, page), s.bytes+int64(len(changes))
	return nil
}

// release removes file, unless the top page is in it.
func (s *spill) release(file *scratch.File) {
	if n := len(s.pages); n == 0 || s.pages[n-1].file != file {
		file.Remove()
	}
}

func (s *spill) dropBottomFile() {
	file := s.pages[0].file
	for len(s.pages) > 0 && s.pages[0].file == file {
		s.pages = s.pages[1:]
	}
	s.bytes -= min(file.Size(), s.bytes)
	file.Remove()
}

// pop returns the oldest page, of which there must be one.
func (s *spill) pop() ([]byte, error) {
	top := s.pages[len(s.pages)-1]
	s.pages = s.pages[:len(s.pages)-1]
	defer s.release(top.file)
	return top.file.Read(nil, top.extent)
}

func (s *spill) remove() {
	for s != nil && len(s.pages) > 0 {
		s.dropBottomFile()
	}
}

// nextFromSpill replaces r's page by the next one, if there is one.
func (r *read) nextFromSpill() bool {
	s := r.spill
	if s == nil {
		return false
	}
	if len(s.pages) > 0 {
		changes, err := s.pop()
		if err == nil {
			r.page = partialPage(changes)
			return true
		}
		s.lossy = true
	}
	s.remove()
	r.spill = nil
	if !s.lossy {
		r.page = Page{Step: s.whole}
	}
	return !s.lossy
}
