// Package proxy cuts processes off from one another on a single machine. A cut
// stalls traffic in one direction and resets nothing, as a lost link does.
package proxy

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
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
	// NodeTimeout, unless 0, is how long a node's bytes may go unacknowledged before it drops the
	// connection. The proxy's own kernel acknowledges them, so the proxy does the dropping. Set it before Forward.
	NodeTimeout time.Duration

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// drags is a set of *dragged.
	drags sync.Map
	// carried has an *atomic.Int64 of bytes for each [2]Endpoint.
	carried sync.Map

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

// Carried returns the bytes that have passed so far from one endpoint to another.
func (n *Network) Carried() map[[2]Endpoint]int64 {
	carried := map[[2]Endpoint]int64{}
	for ends, bytes := range n.carried.Range {
		carried[ends.([2]Endpoint)] = bytes.(*atomic.Int64).Load()
	}
	return carried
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
	if !n.awaitBoth(ctx, client, server) {
		return
	}
	out, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = out.Close() })
	var dropped atomic.Bool
	var fromServer io.Reader = out
	if server.Kind == Node && n.NodeTimeout > 0 {
		fromServer = &nodeReader{Reader: out, network: n, ctx: ctx, client: client, node: server, drop: func() {
			dropped.Store(true)
			_ = out.Close()
		}}
	}
	pump := func(src io.Reader, dst net.Conn, from, to Endpoint) {
		n.pump(ctx, src, dst, from, to)
		if dropped.Load() { // the client learns of it from the answer to its next packet
			n.awaitBoth(ctx, client, server)
		}
		hangUp()
	}
	n.running.Go(func() { pump(in, out, client, server) })
	pump(fromServer, in, server, client)
}

// nodeReader reads what a node sends, and drops the connection if that meets a cut which outlasts NodeTimeout.
// A cut in either direction will do, since the other one carries the acknowledgements.
type nodeReader struct {
	io.Reader
	network      *Network
	ctx          context.Context
	client, node Endpoint
	drop         func()
	timing       atomic.Bool
}

func (r *nodeReader) Read(p []byte) (int, error) {
	size, err := r.Reader.Read(p)
	n := r.network
	if size > 0 && n.eitherStalled(r.client, r.node) && r.timing.CompareAndSwap(false, true) {
		n.running.Go(func() {
			defer r.timing.Store(false)
			ctx, cancel := context.WithTimeout(r.ctx, n.NodeTimeout)
			defer cancel()
			if !n.awaitBoth(ctx, r.client, r.node) {
				r.drop()
			}
		})
	}
	return size, err
}

// pump copies one direction. The end of the connection waits behind a cut too.
func (n *Network) pump(ctx context.Context, src io.Reader, dst net.Conn, from, to Endpoint) {
	buffer := make([]byte, 64<<10)
	carried, _ := n.carried.LoadOrStore([2]Endpoint{from, to}, new(atomic.Int64))
	for {
		size, readErr := src.Read(buffer)
		if n.drag(ctx, from, to, size); !n.await(ctx, from, to) || readErr != nil {
			return
		}
		carried.(*atomic.Int64).Add(int64(size))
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

// awaitBoth blocks until both directions are open.
func (n *Network) awaitBoth(ctx context.Context, a, b Endpoint) bool {
	for n.eitherStalled(a, b) {
		if !n.await(ctx, a, b) || !n.await(ctx, b, a) {
			return false
		}
	}
	return true
}

func (n *Network) eitherStalled(a, b Endpoint) bool {
	return n.stalled(a, b) != nil || n.stalled(b, a) != nil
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
