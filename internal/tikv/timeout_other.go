//go:build !linux

package tikv

import "net"

func limitRetransmission(net.Conn) {}
