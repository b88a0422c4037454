package duplex

import (
	"net"
	"syscall"

	"github.com/fairfeed/fairfeed/internal/base/rawconn"
)

// setLowWater has the kernel wake a reader only for so many bytes, a full buffer or the connection's end. A read still takes whatever is there.
func setLowWater(conn net.Conn, bytes int) {
	tcp, ok := conn.(*rawconn.Conn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil { // These fail only once it is closed.
		_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
	}
}

// growReceiveBuffer makes room for so many unread bytes. TiKV resets a connection whose buffer stays full for three
// seconds, so a reader may pause only if its whole window fits. Linux grows the buffer to hold a low-water mark, and
// keeps it so. SO_RCVBUF would instead be cut to net.core.rmem_max, which is 208 KiB on most machines.
func growReceiveBuffer(conn net.Conn, bytes int) {
	setLowWater(conn, bytes)
	setLowWater(conn, 1)
}
