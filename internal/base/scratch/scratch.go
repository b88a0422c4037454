// Package scratch is the puller's disk: checksummed files under one byte limit.
// Nothing in them outlives the process but a checkpoint, so a stale disk, or another
// store's, cannot be served, and no write needs an fsync.
package scratch

import (
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

const (
	pattern = "fairfeed-*.scratch"
	// header names the format and its version for whoever finds a file.
	header = "fairfeed scratch 1\n"
	// blockBytes is the unit in which file systems give space.
	blockBytes = 4 << 10
)

// Errors that callers answer by reading from the store instead.
var (
	ErrFull    = errors.New("the disk limit is reached")
	ErrCorrupt = errors.New("data read back from disk fails its checksum")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Disk hands out files in one directory.
type Disk struct {
	dir   string
	limit int64
	space *budget.Bytes
	// whole is the disk that this is a part of, or nil.
	whole  *Disk
	device *device
	evict  atomic.Pointer[func() bool]
	// checkpoints is only the whole disk's.
	checkpoints checkpoints
}

// Open removes the files of an earlier run. A directory that cannot be used shows up in Create.
func Open(dir string, limitBytes int64) *Disk {
	d := &Disk{dir: dir, limit: limitBytes, space: budget.New(limitBytes), device: new(device)}
	d.checkpoints.all = map[string]*checkpoint{}
	var entries []os.DirEntry
	if d.device.call(func() (err error) { entries, err = os.ReadDir(dir); return err }) != nil {
		return d
	}
	for _, entry := range entries {
		d.findCheckpoint(entry)
		if ours, _ := filepath.Match(pattern, entry.Name()); ours {
			d.device.remove(func() { _ = os.Remove(filepath.Join(dir, entry.Name())) })
		}
	}
	return d
}

// Part returns a disk whose files count against a limit of its own, and against d's too.
func (d *Disk) Part(limitBytes int64) *Disk {
	return &Disk{dir: d.dir, limit: limitBytes, space: budget.New(limitBytes), whole: d, device: d.device}
}

// Free returns how many bytes of a new file its own limit leaves room for.
func (d *Disk) Free() int64 { return d.space.Free() - blockBytes }

// Used returns how many bytes its files hold.
func (d *Disk) Used() int64 { return d.space.Used() }

func (d *Disk) tryTake(bytes int64) bool {
	if !d.space.TryTake(bytes) {
		return false
	}
	for d.whole != nil && !d.whole.tryTake(bytes) {
		if !d.whole.evictOwn() {
			d.space.Add(-bytes)
			return false
		}
	}
	return true
}

func (d *Disk) giveBack(bytes int64) {
	for ; d != nil; d = d.whole {
		d.space.Add(-bytes)
	}
}

// SetEvictor makes d's own files a cache, which gives way to its parts. evict removes one of them, and reports whether there was any.
func (d *Disk) SetEvictor(evict func() bool) { d.evict.Store(&evict) }

func (d *Disk) evictOwn() bool {
	evict := d.evict.Load()
	return evict != nil && (*evict)()
}

// withRoom repeats write for as long as the file system is full and a cache gives way.
func (d *Disk) withRoom(write func() error) error {
	err := write()
	for cache := d.whole; cache != nil; cache = cache.whole {
		for NoSpace(err) && cache.evictOwn() {
			err = write()
		}
	}
	return err
}

// NoSpace reports whether err says that the file system is full.
func NoSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Limit returns how many bytes its files may hold.
func (d *Disk) Limit() int64 { return d.limit }

// File has one writer and any number of readers.
type File struct {
	disk *Disk
	file osFile
	// length is what has been written.
	length    int64
	writeback writeback
}

type osFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	syscall.Conn
	Name() string
}

// Extent locates one write, and holds its checksum.
type Extent struct {
	offset   int64
	size     uint32
	checksum uint32
}

// Size returns how many bytes a read of it gives.
func (e Extent) Size() int { return int(e.size) }

// Create makes an empty file.
func (d *Disk) Create() (*File, error) {
	var file *os.File
	err := d.device.call(func() (err error) {
		if err = os.MkdirAll(d.dir, 0o700); err == nil {
			file, err = os.CreateTemp(d.dir, pattern)
		}
		return err
	})
	if err != nil {
		return nil, err // A file that comes too late stays empty, until the next run removes it.
	}
	f := &File{disk: d, file: file}
	if _, err := f.Append([]byte(header)); err != nil {
		f.Remove()
		return nil, err
	}
	return f, nil
}

// Size returns the bytes that the file counts against the limit.
func (f *File) Size() int64 { return inBlocks(f.length) }

func inBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }

// Append writes data at the end of the file.
func (f *File) Append(data []byte) (Extent, error) {
	extents, err := f.AppendPieces(data, []int{len(data)})
	if err != nil {
		return Extent{}, err
	}
	return extents[0], nil
}

// AppendPieces is Append for data that is read back in pieces, which end at the ascending offsets of ends.
// After an error the next write goes in the same place.
func (f *File) AppendPieces(data []byte, ends []int) ([]Extent, error) {
	growth := inBlocks(f.length+int64(len(data))) - f.Size()
	if !f.disk.tryTake(growth) {
		return nil, ErrFull
	}
	offset, start, extents := f.length, 0, make([]Extent, len(ends))
	for i, end := range ends {
		extents[i] = Extent{offset: offset + int64(start), size: uint32(end - start), checksum: crc32.Checksum(data[start:end], castagnoli)}
		start = end
	}
	err := f.disk.withRoom(func() error {
		return f.disk.device.move(len(data), func() error {
			_, err := f.file.WriteAt(data, offset)
			return err
		})
	})
	if err != nil {
		f.disk.giveBack(growth)
		return nil, err
	}
	f.length += int64(len(data))
	f.planWriteBack()
	return extents, nil
}

// Remove deletes the file. Reads still under way fail.
func (f *File) Remove() {
	f.disk.device.remove(func() {
		_ = f.file.Close()
		_ = os.Remove(f.file.Name())
	})
	f.disk.giveBack(f.Size())
	f.disk.root().noteClosed(f)
}
