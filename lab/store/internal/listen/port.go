package listen

import (
	"context"
	"net"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/store/internal/rawio"
)

// Port is a listener whose connections can say that they came through it.
type Port struct {
	net.Listener
	// Address is the one advertised.
	Address string
	// Generation counts the ports that its endpoint had before.
	Generation int

	index    int
	lateAcks bool
	open     context.Context
	hangUp   context.CancelFunc
}

func newPort(l net.Listener, index int, address string) *Port {
	open, hangUp := context.WithCancel(context.Background())
	return &Port{Listener: l, Address: address, index: index, open: open, hangUp: hangUp}
}

func (p *Port) successor() (*Port, error) {
	host, _, err := net.SplitHostPort(p.Address)
	if err != nil {
		return nil, err
	}
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: p.Addr().(*net.TCPAddr).IP})
	if err != nil {
		return nil, err
	}
	next := newPort(l, p.index, net.JoinHostPort(host, strconv.Itoa(l.Addr().(*net.TCPAddr).Port)))
	next.Generation = p.Generation + 1
	return next, nil
}

func (p *Port) shut() {
	p.hangUp()
	_ = p.Close()
}

// Accept returns a connection that ends when the port is shut.
func (p *Port) Accept() (net.Conn, error) {
	c, err := p.Listener.Accept()
	if err == nil {
		c, err = rawio.Conn(c)
	}
	if err != nil {
		return nil, err
	}
	if p.lateAcks {
		c = holdAcks(c)
	}
	return conn{c, p, context.AfterFunc(p.open, func() { _ = c.Close() })}, nil
}

type conn struct {
	net.Conn
	port   *Port
	forget func() bool
}

func (c conn) LocalAddr() net.Addr { return portAddr{c.Conn.LocalAddr(), c.port} }

func (c conn) Close() error {
	c.forget()
	return c.Conn.Close()
}

type portAddr struct {
	net.Addr
	port *Port
}
