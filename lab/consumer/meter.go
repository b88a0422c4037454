package consumer

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// traffic counts the bytes on a consumer's sockets. That includes rows that the Go client discards, which the consumer never sees.
type traffic struct {
	// received is all that was read, and crossed what was read from or written to another zone.
	received, crossed atomic.Int64
}

// metered makes a connection count its bytes. Far holds the addresses in other zones.
//
// It takes the place of the credentials and not of the dialer, because gRPC sets
// its socket options only on a connection that is not wrapped.
func metered(counts *traffic, far []string) grpc.DialOption {
	return grpc.WithTransportCredentials(meter{insecure.NewCredentials(), counts, far})
}

type meter struct {
	credentials.TransportCredentials
	counts *traffic
	far    []string
}

func (m meter) Clone() credentials.TransportCredentials { return m }

func (m meter) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return m.TransportCredentials.ClientHandshake(ctx, authority, meteredConn{conn, m.counts, slices.Contains(m.far, conn.RemoteAddr().String())})
}

type meteredConn struct {
	net.Conn
	counts  *traffic
	crosses bool
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.counts.received.Add(int64(n)); c.crosses {
		c.counts.crossed.Add(int64(n))
	}
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.crosses {
		c.counts.crossed.Add(int64(n))
	}
	return n, err
}
