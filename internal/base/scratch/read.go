package scratch

import (
	"fmt"
	"hash/crc32"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// Span is the bytes of one call to the disk. A disk may take as long over a kilobyte as over a megabyte.
type Span struct {
	file   *File
	offset int64
	data   []byte
}

// Through returns the bytes from the start of e to the end of a later extent of its file.
func (e Extent) Through(last Extent) int { return int(last.offset-e.offset) + last.Size() }

// ReadSpan reads two extents, and all between them.
func (f *File) ReadSpan(first, last Extent) (Span, error) {
	// A read that is left behind must not write to the caller's memory later.
	size := first.Through(last)
	data := bufpool.Get(size)[:size]
	err := f.disk.device.move(size, func() error {
		_, err := f.file.ReadAt(data, first.offset)
		return err
	})
	if err != nil {
		return Span{}, err
	}
	return Span{f, first.offset, data}, nil
}

// Holds reports whether an extent of f is in s.
func (s Span) Holds(f *File, e Extent) bool {
	return f == s.file && s.offset <= e.offset && int(e.offset-s.offset)+e.Size() <= len(s.data)
}

// Piece checks an extent that s holds, and returns it in s's memory.
func (s Span) Piece(e Extent) ([]byte, error) {
	piece := s.data[e.offset-s.offset:][:e.size]
	if crc32.Checksum(piece, castagnoli) != e.checksum {
		return nil, fmt.Errorf("%w: %s at %d", ErrCorrupt, s.file.file.Name(), e.offset)
	}
	return piece, nil
}

// Recycle empties s, once nothing refers to its pieces.
func (s *Span) Recycle() {
	bufpool.Put(s.data)
	*s = Span{}
}

// Read appends to dst what was written to one or more consecutive extents.
func (f *File) Read(dst []byte, extents ...Extent) ([]byte, error) {
	span, err := f.ReadSpan(extents[0], extents[len(extents)-1])
	unchecked := len(span.data)
	for i := 0; err == nil && i < len(extents); i++ {
		_, err = span.Piece(extents[i])
		unchecked -= extents[i].Size()
	}
	if err == nil && unchecked != 0 {
		err = fmt.Errorf("%w: %s has a gap after %d", ErrCorrupt, f.file.Name(), extents[0].offset)
	}
	if err != nil {
		return nil, err
	}
	if dst == nil {
		return span.data, nil
	}
	defer span.Recycle()
	return append(dst, span.data...), nil
}
