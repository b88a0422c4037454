// Package listen serves gRPC on one endpoint per puller, so that the store
// knows who is asking and can hand each its own addresses.
package listen

import (
	"cmp"
	"context"
	"errors"
	"net"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/fairfeed/fairfeed/lab/store"
)

// Endpoints are the open listeners of a process.
type Endpoints struct {
	// Addresses are the advertised ones, in the order of the configuration.
	Addresses []string
	listeners []*listener
}

// Open listens on every endpoint.
func Open(endpoints []store.Endpoint) (*Endpoints, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoint to listen on")
	}
	e := &Endpoints{}
	for i, endpoint := range endpoints {
		l, err := net.Listen("tcp", endpoint.Listen)
		if err != nil {
			e.Close()
			return nil, err
		}
		e.listeners = append(e.listeners, &listener{Listener: l, index: i})
		e.Addresses = append(e.Addresses, cmp.Or(endpoint.Advertise, l.Addr().String()))
	}
	return e, nil
}

// Close stops listening.
func (e *Endpoints) Close() {
	for _, l := range e.listeners {
		_ = l.Close()
	}
}

// Serve runs the server until ctx ends or a listener fails.
func (e *Endpoints) Serve(ctx context.Context, server *grpc.Server) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, l := range e.listeners {
		group.Go(func() error {
			if err := server.Serve(l); !errors.Is(err, grpc.ErrServerStopped) {
				return err
			}
			return nil
		})
	}
	<-ctx.Done()
	server.Stop()
	return group.Wait()
}

// Index returns the number of the endpoint that a request came through.
func Index(ctx context.Context) int {
	p, _ := peer.FromContext(ctx)
	return p.LocalAddr.(indexedAddr).index
}

type indexedAddr struct {
	net.Addr
	index int
}

type listener struct {
	net.Listener
	index int
}

func (l *listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn{c, l.index}, nil
}

type conn struct {
	net.Conn
	index int
}

func (c conn) LocalAddr() net.Addr { return indexedAddr{c.Conn.LocalAddr(), c.index} }
