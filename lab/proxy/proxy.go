// Package proxy cuts processes off from one another on a single machine. A cut
// stalls traffic in one direction and resets nothing, as a lost link does.
package proxy

import (
	"context"
	"net"
	"sync"
)

// Kind is a kind of participant in a run.
type Kind string

// The kinds, named as in the from list of isolate_puller.
const (
	Puller    Kind = "pullers"
	Placement Kind = "placement"
	Node      Kind = "store"
	Consumer  Kind = "consumers"
)

// Endpoint is one end of a connection.
type Endpoint struct {
	Kind  Kind
	Index int
}

// Cut reports whether traffic from one endpoint to another is stalled.
type Cut func(from, to Endpoint) bool

// Network is a set of proxies and the cuts that are in force among them.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu struct {
		sync.Mutex
		cuts map[*Cut]bool
		// healed is closed, and replaced, whenever a cut ends.
		healed chan struct{}
	}
}

// NewNetwork returns a network with no proxies. It must be closed.
func NewNetwork() *Network {
	n := &Network{}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.mu.cuts, n.mu.healed = map[*Cut]bool{}, make(chan struct{})
	return n
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// Stall puts cut in force until heal is called. Cuts may overlap.
func (n *Network) Stall(cut Cut) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mu.cuts[&cut] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.mu.cuts, &cut)
		close(n.mu.healed)
		n.mu.healed = make(chan struct{})
	}
}

// Forward relays the connections of listener, which it takes over, to the
// server at target. Caller says who is at the other end of a connection.
func (n *Network) Forward(listener net.Listener, target string, server Endpoint, caller func(net.Conn) Endpoint) {
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() { n.relay(conn, target, caller(conn), server) })
		}
	})
}

func (n *Network) relay(in net.Conn, target string, client, server Endpoint) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = in.Close() })
	// A handshake, or a refusal, needs both directions.
	if !n.await(ctx, client, server) || !n.await(ctx, server, client) {
		return
	}
	out, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = out.Close() })
	n.running.Go(func() {
		n.pump(ctx, in, out, client, server)
		hangUp()
	})
	n.pump(ctx, out, in, server, client)
}

// pump copies one direction. The end of the connection waits behind a cut too.
func (n *Network) pump(ctx context.Context, src, dst net.Conn, from, to Endpoint) {
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := src.Read(buffer)
		if !n.await(ctx, from, to) || readErr != nil {
			return
		}
		if _, err := dst.Write(buffer[:size]); err != nil {
			n.await(ctx, to, from)
			return
		}
	}
}

// await blocks while a direction is cut, and returns false if ctx ends first.
func (n *Network) await(ctx context.Context, from, to Endpoint) bool {
	for {
		healed := n.stalled(from, to)
		if healed == nil {
			return true
		}
		select {
		case <-healed:
		case <-ctx.Done():
			return false
		}
	}
}

// stalled returns nil if traffic may pass, and otherwise what to wait for.
func (n *Network) stalled(from, to Endpoint) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	for cut := range n.mu.cuts {
		if (*cut)(from, to) {
			return n.mu.healed
		}
	}
	return nil
}
