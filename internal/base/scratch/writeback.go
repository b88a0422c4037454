package scratch

import (
	"slices"
	"sync/atomic"
	"time"
)

// Left alone, the kernel gathers gigabytes of dirty pages and then writes them all at once, which stalls every
// other user of the disk. So they are written back as they come, a piece at a time. No writer waits for that.
const (
	// writeBackAfter gathers small writes, and spares the disk a file that is soon removed. It outlasts the
	// few seconds of changes that a log keeps with no reader behind, which wide rows push out of its memory.
	writeBackAfter = 4 * time.Second
	// writeBackBytes is the most that another program's sync finds ahead of it.
	writeBackBytes = 4 << 20
	overduePoll    = 20 * time.Millisecond
)

// writeback is how far a file has reached the disk.
type writeback struct {
	planned, givenUp atomic.Bool
	end, done        atomic.Int64
	// due counts the writebacks that have come due and not ended. There has been one since dueAt.
	due   atomic.Int32
	dueAt atomic.Pointer[time.Time]
}

func (f *File) planWriteBack() {
	f.writeback.end.Store(f.length)
	if !f.writeback.planned.Swap(true) {
		file := f.file
		time.AfterFunc(writeBackAfter, func() { f.disk.device.writeBack(file, &f.writeback) })
	}
}

func (d *device) writeBack(file osFile, w *writeback) {
	if w.due.Add(1) == 1 {
		now := time.Now()
		w.dueAt.Store(&now)
	}
	defer w.due.Add(-1)
	d.beginUpkeep()
	d.writingBack.Lock()
	defer d.writingBack.Unlock()
	w.planned.Store(false)
	for end := w.end.Load(); w.done.Load() < end && !w.givenUp.Load(); {
		bytes := min(end-w.done.Load(), writeBackBytes)
		if syncRange(file, w.done.Load(), bytes) != nil {
			return // The file was removed, or a read will find out what is lost.
		}
		w.done.Add(bytes)
	}
}

// Overdue returns the bytes that have waited over a second for the device. Removing the file spares the device those.
func (f *File) Overdue() int64 {
	w := &f.writeback
	if at := w.dueAt.Load(); w.due.Load() == 0 || at == nil || time.Since(*at) <= time.Second {
		return 0
	}
	return w.end.Load() - w.done.Load()
}

// GiveUp spares the device a file that waits to be removed.
func (f *File) GiveUp() { f.writeback.givenUp.Store(true) }

// AwaitDevice returns once none of files is overdue, or after Slack. Bulk work calls it between
// writes, or it would fill the kernel's cache, and the kernel would then hold up every writer.
func AwaitDevice(files []*File) {
	overdue := func(f *File) bool { return f.Overdue() > 0 }
	for began := time.Now(); slices.ContainsFunc(files, overdue) && time.Since(began) < Slack; {
		time.Sleep(overduePoll)
	}
}
