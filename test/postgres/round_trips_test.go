package postgres

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

// tripCounter counts the times that a client speaks after it was answered.
type tripCounter struct {
	net.Listener
	trips atomic.Int32
}

func (l *tripCounter) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &countedConn{Conn: conn, trips: &l.trips}, err
}

type countedConn struct {
	net.Conn
	trips    *atomic.Int32
	answered atomic.Bool
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.answered.Swap(false) {
		c.trips.Add(1)
	}
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	c.answered.Store(true)
	return c.Conn.Write(p)
}

// From 200 ms away, 25 round trips use up the 5 s of lag that are promised.
func TestANewOwnerCommitsWithin25RoundTrips(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	network, listener := proxy.NewNetwork(), &tripCounter{Listener: testtool.Listen(db)}
	defer network.Close()
	network.Forward(listener, db.server.Address, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{} })
	table := db.parse(fmt.Sprintf("postgres://%s/%s?sslmode=disable&%s", listener.Addr(), db.name, asText))
	sinktest.Must(t, commit(sinktest.Open(t, table, db.env, sinktest.Part(2)), 2, "a=2"))
	if trips := listener.trips.Load(); trips > 25 {
		t.Errorf("it took %d", trips)
	}
}
