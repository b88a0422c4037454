package headroom

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readSocketState(conn syscall.RawConn) (socketState, error) {
	var info *unix.TCPInfo
	var infoErr error
	err := conn.Control(func(fd uintptr) { info, infoErr = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err := cmp.Or(err, infoErr); err != nil {
		return socketState{}, err
	}
	return socketState{
		receivedBytes: info.Bytes_received, sentBytes: info.Bytes_acked, unsent: info.Notsent_bytes > 0, inFlight: info.Unacked > 0,
		packets: info.Data_segs_out, resent: info.Total_retrans,
		heldByReader: time.Duration(info.Rwnd_limited) * time.Microsecond, roundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, nil
}
