// Package rawio reads and writes without telling Go's scheduler.
//
// An ordinary system call from a process that was idle wakes the runtime's monitor thread, which then
// polls every 20 µs. A node goes idle hundreds of times a second, and its calls do not block.
package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

type conn struct {
	net.Conn
	socket syscall.RawConn
}

// Conn wraps a TCP connection.
func Conn(c net.Conn) (net.Conn, error) {
	socket, err := c.(syscall.Conn).SyscallConn()
	return conn{c, socket}, err
}

func call(number, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// outcome is one variable, since each that a callback sets is allocated.
type outcome struct {
	bytes int
	errno syscall.Errno
}

func (c conn) Read(p []byte) (int, error) {
	var o outcome
	err := c.socket.Read(func(fd uintptr) bool {
		o.bytes, o.errno = call(syscall.SYS_READ, fd, p)
		return o.errno != syscall.EAGAIN
	})
	if err == nil && o.errno != 0 {
		err = os.NewSyscallError("read", o.errno)
	} else if err == nil && o.bytes == 0 && len(p) > 0 {
		err = io.EOF
	}
	return o.bytes, err
}

func (c conn) Write(p []byte) (int, error) { return Write(c.socket, p) }

// Write writes all of p to a socket, or a few bytes to a file's cache.
func Write(to syscall.RawConn, p []byte) (int, error) {
	var o outcome
	err := to.Write(func(fd uintptr) bool {
		for o.errno = 0; o.bytes < len(p) && o.errno == 0; {
			n, errno := call(syscall.SYS_WRITE, fd, p[o.bytes:])
			o = outcome{o.bytes + n, errno}
		}
		return o.errno != syscall.EAGAIN
	})
	if err == nil && o.errno != 0 {
		err = os.NewSyscallError("write", o.errno)
	}
	return o.bytes, err
}
