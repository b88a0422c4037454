package peers

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
)

// maxConns bounds the connections to one puller. Networks limit each flow, by a
// window or by policy, and a snapshot with its replay can need more than one gets.
const maxConns = 4

// peer is the connections to one puller. A stream from it goes on the one that has the fewest, so a
// second is opened only for a second stream. Unary calls and two-way streams are urgent, and have a connection of their own.
type peer struct {
	dial   func() (*grpc.ClientConn, error)
	urgent *grpc.ClientConn

	mu      sync.Mutex
	conns   []*grpc.ClientConn
	streams []int // open on each of conns
	closed  bool
}

func newPeer(dial func() (*grpc.ClientConn, error)) (*peer, error) {
	urgent, err := dial()
	return &peer{dial: dial, urgent: urgent}, err
}

func (p *peer) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return p.urgent.Invoke(ctx, method, request, reply, options...)
}

func (p *peer) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if desc.ClientStreams {
		return p.urgent.NewStream(ctx, desc, method, options...)
	}
	conn, release, err := p.take()
	if err != nil {
		return nil, err
	}
	return conn.NewStream(ctx, desc, method, append(slices.Clip(options), grpc.OnFinish(func(error) { release() }))...)
}

// take counts a stream on the least busy connection, until release is called.
func (p *peer) take() (_ *grpc.ClientConn, release func(), _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return p.urgent, func() {}, nil // which fails the call
	}
	if !slices.Contains(p.streams, 0) && len(p.conns) < maxConns {
		conn, err := p.dial()
		if err != nil {
			return nil, nil, err
		}
		p.conns, p.streams = append(p.conns, conn), append(p.streams, 0)
	}
	i := slices.Index(p.streams, slices.Min(p.streams))
	p.streams[i]++
	return p.conns[i], sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.streams[i]--
	}), nil
}

func (p *peer) close() {
	p.mu.Lock()
	conns := append(p.conns, p.urgent)
	p.closed = true
	p.mu.Unlock()
	for _, conn := range conns {
		_ = conn.Close() // Fails only if closed already.
	}
}
