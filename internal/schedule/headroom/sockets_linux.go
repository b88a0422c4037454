package headroom

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readSendState(conn syscall.RawConn) (sendState, error) {
	var info *unix.TCPInfo
	var queued int
	var infoErr, queuedErr error
	err := conn.Control(func(fd uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		queued, queuedErr = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	})
	if err := cmp.Or(err, infoErr, queuedErr); err != nil {
		return sendState{}, err
	}
	return sendState{
		ackedBytes: info.Bytes_acked, queuedBytes: uint64(queued),
		heldByReader: time.Duration(info.Rwnd_limited) * time.Microsecond, shortestRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, nil
}
