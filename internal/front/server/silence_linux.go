package server

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// leastRetries rules out a packet that was only lost, after a time in which nothing was sent.
const leastRetries = 3

// readSilence returns how long ago the peer last acknowledged anything, and whether it has since been asked again and again.
func readSilence(conn *net.TCPConn) (quiet time.Duration, retrying bool, _ error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, false, err
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err := cmp.Or(controlErr, err); err != nil {
		return 0, false, err
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond, max(info.Retransmits, info.Probes) >= leastRetries, nil
}
