package tikv

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission has the kernel end conn once bytes have gone unacknowledged for silenceTimeout, as gRPC does for its own.
func limitRetransmission(conn net.Conn) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // Without it, pings find the silence later.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
		})
	}
}
