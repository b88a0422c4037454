// Package listen serves gRPC on one endpoint per puller, so that the store
// knows who is asking and can hand each its own addresses.
package listen

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/soheilhy/cmux"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/fairfeed/fairfeed/lab/store"
)

// Endpoints are the open listeners of a process.
type Endpoints struct {
	// Addresses are the ones first advertised, in the order of the configuration.
	Addresses []string
	serving   sync.WaitGroup

	mu sync.Mutex
	// ports holds each endpoint's, oldest first. It has two or more only from Succeed until Retire.
	ports [][]*Port
	start func(*Port) // nil unless Serve is running
}

// Open listens on every endpoint. Unless timeout is 0, the kernel ends a
// connection whose client has taken none of the waiting bytes for that long.
func Open(endpoints []store.Endpoint, timeout time.Duration) (*Endpoints, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoint to listen on")
	}
	e := &Endpoints{}
	// An accepted socket inherits the option from its listener.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
		return errors.Join(controlErr, err)
	}}
	config.SetMultipathTCP(false) // it lacks the option
	for i, endpoint := range endpoints {
		l, err := config.Listen(context.Background(), "tcp", endpoint.Listen)
		if err != nil {
			e.Close()
			return nil, err
		}
		p := newPort(l, i, cmp.Or(endpoint.Advertise, l.Addr().String()))
		e.ports, e.Addresses = append(e.ports, []*Port{p}), append(e.Addresses, p.Address)
	}
	return e, nil
}

// Close stops listening, and ends every connection.
func (e *Endpoints) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.start = nil
	for _, ports := range e.ports {
		for _, p := range ports {
			p.shut()
		}
	}
}

// Serve runs the server until ctx ends or a listener fails. Web, unless nil, gets the HTTP/1 requests.
func (e *Endpoints) Serve(ctx context.Context, server *grpc.Server, web http.Handler) error {
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	webServer := &http.Server{Handler: web, ReadHeaderTimeout: time.Minute}
	run := func(p *Port, serve func() error) {
		e.serving.Go(func() {
			if err := serve(); p.open.Err() == nil {
				fail(err)
			}
		})
	}
	e.mu.Lock()
	e.start = func(p *Port) {
		var calls net.Listener = p
		if web != nil {
			mux := cmux.New(p)
			pages := mux.Match(cmux.HTTP1Fast())
			calls = mux.Match(cmux.Any())
			run(p, mux.Serve)
			run(p, func() error { return webServer.Serve(pages) })
		}
		run(p, func() error { return server.Serve(calls) })
	}
	for _, ports := range e.ports {
		e.start(ports[0])
	}
	e.mu.Unlock()

	<-running.Done()
	e.Close()
	server.Stop()
	e.serving.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// Ports returns an endpoint's ports, oldest first.
func (e *Endpoints) Ports(index int) []*Port {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.ports[index]
}

// Succeed gives each puller's endpoint another port on the same host, and returns each endpoint's newest address.
func (e *Endpoints) Succeed() (addresses []string, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.start == nil {
		return nil, net.ErrClosed
	}
	addresses = []string{e.Addresses[0]}
	for i := 1; i < len(e.ports); i++ {
		p, err := e.ports[i][len(e.ports[i])-1].successor()
		if err != nil {
			return nil, err
		}
		e.start(p)
		e.ports[i], addresses = append(e.ports[i], p), append(addresses, p.Address)
	}
	return addresses, nil
}

// Retire closes the ports that have been succeeded, with their connections.
func (e *Endpoints) Retire() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i, ports := range e.ports {
		for _, p := range ports[:len(ports)-1] {
			p.shut()
		}
		e.ports[i] = ports[len(ports)-1:]
	}
}

// Succeeded reports whether a request came through a port that is not its endpoint's newest.
func (e *Endpoints) Succeeded(ctx context.Context) bool {
	p := portOf(ctx)
	ports := e.Ports(p.index)
	return p != ports[len(ports)-1]
}

// Index returns the number of the endpoint that a request came through, or 0 for a call within the process.
func Index(ctx context.Context) int {
	if _, remote := peer.FromContext(ctx); !remote {
		return 0
	}
	return portOf(ctx).index
}

func portOf(ctx context.Context) *Port {
	p, _ := peer.FromContext(ctx)
	return p.LocalAddr.(portAddr).port
}
