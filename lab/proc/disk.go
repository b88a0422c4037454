package proc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Disk delays each fsync and fdatasync of the processes that are attached to it. The kernel asks this process
// before each such call, as seccomp_unotify(2) describes, which needs Linux 5.8 and no privileges.
type Disk struct{ delay atomic.Int64 }

// SetDelay returns the delay before.
func (d *Disk) SetDelay(delay time.Duration) time.Duration {
	return time.Duration(d.delay.Swap(int64(delay)))
}

// Attach is a Confinement.
func (d *Disk) Attach() error {
	const load, ifEqual, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: ifEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: ifEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("slowing its disk: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("slowing its disk needs seccomp: %w", errno)
	}
	go d.serve(listener)
	return nil
}

// The kernel's seccomp_notif and seccomp_notif_resp.
type (
	notice struct {
		id uint64
		_  [72]byte
	}
	reply struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// serve lets each call go on after the delay, until the process has ended.
func (d *Disk) serve(listener uintptr) {
	var replying sync.WaitGroup
	defer func() {
		replying.Wait()
		_ = unix.Close(int(listener))
	}()
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		// Either step fails if a signal has cut the call short. The call is then made again.
		var call notice
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		replying.Go(func() {
			time.Sleep(time.Duration(d.delay.Load()))
			goOn := reply{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			for errno := unix.EINTR; errno == unix.EINTR; {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&goOn)))
			}
		})
	}
}
