// Package rawconn reads and writes TCP connections without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs and takes the caller's
// processor away if the call lasts that long. Go's sockets never block, so that gains nothing. See journal/ticks.md.
package rawconn

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxCallBytes keeps one call short, since the garbage collector cannot interrupt it.
const maxCallBytes = 1 << 20

// Conn behaves as its TCPConn does.
type Conn struct {
	*net.TCPConn
	// OnEmpty, if set, is called by Read each time that it finds nothing, before it waits.
	OnEmpty func()

	raw     syscall.RawConn
	in, out transfer
}

// transfer is the call under way in one direction. It is kept, so that a call allocates nothing.
type transfer struct {
	sync.Mutex
	try    func(fd uintptr) (done bool)
	buffer []byte
	bytes  int
	errno  syscall.Errno
}

// Wrap returns a *Conn for a TCP connection, and any other as it is.
func Wrap(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{TCPConn: tcp, raw: raw}
	c.in.try, c.out.try = c.tryRead, c.tryWrite
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := c.run(&c.in, "read", syscall.RawConn.Read, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) { return c.run(&c.out, "write", syscall.RawConn.Write, p) }

func (c *Conn) run(t *transfer, op string, await func(syscall.RawConn, func(uintptr) bool) error, p []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.buffer, t.bytes, t.errno = p, 0, 0
	err := await(c.raw, t.try)
	t.buffer = nil
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
	}
	return t.bytes, err
}

func (c *Conn) tryRead(fd uintptr) bool {
	t := &c.in
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.bytes, t.errno = read(fd, t.next())
	}
	if t.errno == syscall.EAGAIN && c.OnEmpty != nil {
		c.OnEmpty()
	}
	return t.errno != syscall.EAGAIN
}

func (c *Conn) tryWrite(fd uintptr) bool {
	t := &c.out
	for t.errno = 0; t.bytes < len(t.buffer) && (t.errno == 0 || t.errno == syscall.EINTR); {
		var n int
		n, t.errno = write(fd, t.next())
		t.bytes += n
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) next() []byte { return t.buffer[t.bytes:min(t.bytes+maxCallBytes, len(t.buffer))] }
