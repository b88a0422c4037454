package headroom

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readSocketState(conn syscall.RawConn) (socketState, error) {
	var info *unix.TCPInfo
	var queued int
	var infoErr, queuedErr error
	err := conn.Control(func(fd uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		queued, queuedErr = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	})
	if err := cmp.Or(err, infoErr, queuedErr); err != nil {
		return socketState{}, err
	}
	return socketState{
		in:           flowCounts{bytes: info.Bytes_received, packets: info.Data_segs_in, troubled: info.Rcv_ooopack},
		out:          flowCounts{bytes: info.Bytes_acked, packets: info.Data_segs_out, troubled: info.Total_retrans},
		queuedBytes:  uint64(queued),
		heldByReader: time.Duration(info.Rwnd_limited) * time.Microsecond, shortestRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, nil
}
