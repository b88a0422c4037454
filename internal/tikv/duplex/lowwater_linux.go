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
