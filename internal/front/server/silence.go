package server

import (
	"net"
	"time"
)

const (
	// A peer that is silent for longestSilence is dropped, so that a spare has its part within ten seconds.
	longestSilence = 8500 * time.Millisecond
	pingAfter      = 2 * time.Second
)

// watchingListener closes the connections whose machine has stopped answering. HTTP/1 has no pings, and TCP would try for a quarter
// of an hour. TCP_USER_TIMEOUT will not do, since it also ends the connection of a reader that has only paused.
type watchingListener struct{ *net.TCPListener }

func (l watchingListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	watch(conn, longestSilence)
	return conn, nil
}

func watch(conn *net.TCPConn, after time.Duration) {
	time.AfterFunc(after, func() {
		switch quiet, retrying, err := readSilence(conn); {
		case err != nil: // It is closed.
		case quiet < longestSilence:
			watch(conn, longestSilence-quiet)
		case retrying:
			_ = conn.SetLinger(0)
			_ = conn.Close()
		default:
			watch(conn, longestSilence)
		}
	})
}
