package scratch

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A checkpoint lets long work go on in the next process. It is a note, and a second name for the work's file. Nothing is synced:
// a note that fails its checksum is absent, and each read of the file is checked against an Extent, as ever.
// The work may end elsewhere, so a checkpoint that nobody renews expires.

const (
	checkpointSuffix, dataSuffix = ".checkpoint", ".checkpoint-data"
	noteLife, dataLife           = 24 * time.Hour, time.Hour
)

// checkpoints has those of a disk and its parts, by path.
type checkpoints struct {
	mu  sync.Mutex
	all map[string]*checkpoint
}

type checkpoint struct {
	// open is its file, unless that is closed. It then counts against the whole disk's limit as idleBytes.
	open      *File
	idleBytes int64
	expiry    *time.Timer
}

func (d *Disk) root() *Disk {
	for d.whole != nil {
		d = d.whole
	}
	return d
}

// track replaces what is known of the checkpoint at path, which was last saved so long ago.
func (d *Disk) track(path string, c *checkpoint, age time.Duration) {
	root, life := d.root(), noteLife
	root.checkpoints.mu.Lock()
	defer root.checkpoints.mu.Unlock()
	if former := root.checkpoints.all[path]; former != nil {
		former.expiry.Stop()
		root.space.Add(-former.idleBytes)
	}
	if c.open != nil || c.idleBytes > 0 {
		life = dataLife
	}
	root.space.Add(c.idleBytes)
	root.checkpoints.all[path], c.expiry = c, time.AfterFunc(life-age, func() { root.expire(path, c) })
}

func (d *Disk) expire(path string, c *checkpoint) {
	d.checkpoints.mu.Lock()
	current := d.checkpoints.all[path] == c
	if current {
		delete(d.checkpoints.all, path)
		d.space.Add(-c.idleBytes)
	}
	d.checkpoints.mu.Unlock()
	if current {
		d.device.remove(func() { _, _ = os.Remove(path+checkpointSuffix), os.Remove(path+dataSuffix) })
	}
}

// findCheckpoint takes an entry of the directory, as an earlier process has left it.
func (d *Disk) findCheckpoint(entry fs.DirEntry) {
	name, isNote := strings.CutSuffix(entry.Name(), checkpointSuffix)
	if !isNote {
		return
	}
	path := filepath.Join(d.dir, name)
	_ = d.device.call(func() error {
		note, err := entry.Info()
		if err != nil {
			return err
		}
		c := new(checkpoint)
		if data, err := os.Stat(path + dataSuffix); err == nil {
			c.idleBytes = inBlocks(data.Size())
		}
		d.track(path, c, time.Since(note.ModTime()))
		return nil
	})
}

// noteClosed keeps counting a file that a checkpoint still has.
func (d *Disk) noteClosed(f *File) {
	d.checkpoints.mu.Lock()
	defer d.checkpoints.mu.Unlock()
	for _, c := range d.checkpoints.all {
		if c.open == f {
			c.open, c.idleBytes = nil, f.Size()
			d.space.Add(c.idleBytes)
		}
	}
}

// SaveCheckpoint replaces the one of some name. The note should be small, since it does not count against the limit. f may be nil.
func (d *Disk) SaveCheckpoint(name string, note []byte, f *File) error {
	path := filepath.Join(d.dir, "fairfeed-"+name)
	d.track(path, &checkpoint{open: f}, 0)
	return d.device.call(func() error {
		// Open removes whatever a crash leaves under this name.
		temporary := d.newPath()
		defer os.Remove(temporary)
		err := errors.Join(os.MkdirAll(d.dir, 0o700), os.WriteFile(temporary, binary.BigEndian.AppendUint32(note, crc32.Checksum(note, castagnoli)), 0o600))
		if err == nil {
			err = os.Rename(temporary, path+checkpointSuffix)
		}
		if err != nil || f == nil {
			_ = os.Remove(path + dataSuffix)
			return err
		}
		if err := os.Link(f.file.Name(), temporary); err != nil {
			return err
		}
		return os.Rename(temporary, path+dataSuffix)
	})
}

// LoadCheckpoint returns nil for a note or a file that is absent. The caller must remove the file.
func (d *Disk) LoadCheckpoint(name string) ([]byte, *File) {
	path := filepath.Join(d.dir, "fairfeed-"+name)
	var note []byte
	if d.device.call(func() (err error) { note, err = os.ReadFile(path + checkpointSuffix); return err }) != nil {
		return nil, nil
	}
	end := len(note) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(note[end:]) != crc32.Checksum(note[:end], castagnoli) {
		return nil, nil
	}
	f := &File{disk: d}
	if d.device.call(func() error { return f.openLink(path + dataSuffix) }) != nil {
		return note[:end], nil
	}
	d.track(path, &checkpoint{open: f}, 0)
	for counted := d; counted != nil; counted = counted.whole {
		counted.space.Add(f.Size())
	}
	return note[:end], f
}

// openLink gives the file at path another name, which Remove takes away.
func (f *File) openLink(path string) error {
	link := f.disk.newPath()
	info, err := os.Stat(path)
	if err == nil {
		err = os.Link(path, link)
	}
	if err != nil {
		return err
	}
	f.length = info.Size()
	f.file, err = os.OpenFile(link, os.O_RDWR, 0)
	return err
}

func (d *Disk) newPath() string {
	return filepath.Join(d.dir, strings.Replace(pattern, "*", strconv.FormatUint(rand.Uint64(), 10), 1))
}

// MarshalBinary lets a note hold e.
func (e Extent) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, [3]int64{e.offset, int64(e.size), int64(e.checksum)})
}

// UnmarshalBinary undoes MarshalBinary.
func (e *Extent) UnmarshalBinary(data []byte) error {
	var fields [3]int64
	_, err := binary.Decode(data, binary.BigEndian, &fields)
	*e = Extent{fields[0], uint32(fields[1]), uint32(fields[2])}
	return err
}
