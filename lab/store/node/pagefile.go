package node

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/rawio"
)

// pageFileName carries the format's version.
const pageFileName = "pages-v1"

// pageFile keeps the first pages that placement may not have yet, for the next
// process to report if this one is killed. A page is served only once, so
// without its record the shard would seem to have waited for ever.
type pageFile struct {
	file    *os.File
	entries int
	// fail is told of every error.
	fail func(error)
}

type pageEntry struct {
	SnapshotTS uint64
	control.Page
}

// openPageFile also returns what the last process left.
func openPageFile(dir string, fail func(error)) (*pageFile, []pageEntry, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, pageFileName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	data, err := io.ReadAll(file)
	size := binary.Size(pageEntry{})
	left := make([]pageEntry, len(data)/size)
	_, decoding := binary.Decode(data, binary.LittleEndian, left)
	// A loss of power may have torn the last entry.
	if err := errors.Join(err, decoding, file.Truncate(int64(len(left)*size))); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &pageFile{file: file, entries: len(left), fail: fail}, left, nil
}

func (f *pageFile) add(entry pageEntry) {
	f.entries++
	data, _ := binary.Append(nil, binary.LittleEndian, entry) // its size is fixed
	file, err := f.file.SyscallConn()
	if err == nil {
		_, err = rawio.Write(file, data)
	}
	if err != nil {
		f.fail(err)
	}
}

// clear is for when placement has every entry. Truncating is slow, so a few may stay: placement ignores repeats.
func (f *pageFile) clear() {
	const few = 256
	if f.entries <= few {
		return
	}
	f.entries = 0
	if err := f.file.Truncate(0); err != nil {
		f.fail(err)
	}
}

func (f *pageFile) close() { _ = f.file.Close() }
