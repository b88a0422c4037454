package scratch

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// patience is how long a call to the file system may take. None moves more than a few megabytes, or a row.
const patience = 10 * time.Second

// ErrHung means that the file system has left a call unanswered. Callers treat it as any other failure of the disk.
var ErrHung = errors.New("the disk does not answer")

// device makes the calls of a disk and its parts. Nothing can interrupt one that hangs, as on a network volume, so it is left behind.
type device struct {
	// hung counts the calls that were left behind and have yet to return.
	hung atomic.Int32
	// removing is held for a removal, since each call that hangs keeps a thread.
	removing sync.Mutex
	// writingBack is held for one file's writeback.
	writingBack sync.Mutex
	// waited sums the nanoseconds by which reads and writes were slower than a sound disk's.
	waited atomic.Int64
	hook   atomic.Pointer[func(bytes int)]
	// upkeepHook is like hook, for removals and writebacks.
	upkeepHook atomic.Pointer[func()]
}

func (d *device) beginUpkeep() {
	if hook := d.upkeepHook.Load(); hook != nil {
		(*hook)()
	}
}

// move is call for a read or a write.
func (d *device) move(bytes int, do func() error) error {
	return d.call(func() error {
		due := time.Now().Add(time.Duration(bytes) * time.Second / soundBytesPerSecond)
		defer func() { d.waited.Add(int64(max(time.Since(due), 0))) }()
		if hook := d.hook.Load(); hook != nil {
			(*hook)(bytes)
		}
		return do()
	})
}

// call fails at once while an earlier call hangs. After ErrHung, do may still be running.
func (d *device) call(do func() error) error {
	if d.hung.Load() > 0 {
		return ErrHung
	}
	var err error
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		err = do()
	}()
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	select {
	case <-returned:
		return err
	case <-timeout.C:
	}
	d.hung.Add(1)
	go func() {
		<-returned
		d.hung.Add(-1)
	}()
	return ErrHung
}

// remove calls do sooner or later, and waits for it unless the disk hangs.
func (d *device) remove(do func()) {
	once := sync.OnceFunc(func() {
		d.beginUpkeep()
		d.removing.Lock()
		defer d.removing.Unlock()
		do()
	})
	if d.call(func() error { once(); return nil }) != nil {
		go once()
	}
}
