package rawio

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer sleeps on the network poller. Each of Go's own timers also wakes the monitor thread.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
	fd   uintptr
	// expired is for raw.Read.
	expired func(uintptr) bool
}

// NewTimer returns one for one goroutine, which must close it.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer"), fd: uintptr(fd)}
	if t.raw, err = t.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	var count [8]byte
	t.expired = func(fd uintptr) bool {
		_, errno := call(syscall.SYS_READ, fd, count[:])
		return errno != syscall.EAGAIN
	}
	return t, nil
}

// Sleep takes a positive time.
func (t *Timer) Sleep(d time.Duration) error {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	if _, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("timerfd_settime", errno)
	}
	return t.raw.Read(t.expired)
}

// Close frees the timer.
func (t *Timer) Close() error { return t.file.Close() }
