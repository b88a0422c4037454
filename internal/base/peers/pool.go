// Package peers keeps the gRPC connections to each puller, tuned for streams
// of changes and for noticing quickly that a puller has come back.
package peers

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

// KeepaliveInterval is how long a connection may be silent before it is
// pinged. A puller's server must permit pings this often.
const KeepaliveInterval = 10 * time.Second

const (
	streamWindowBytes = 4 << 20
	connWindowBytes   = 64 << 20
	// maxConns bounds the connections that carry changes from one puller. Networks limit each flow,
	// by a window or by policy, and a snapshot with its replay can need more than one flow gets.
	maxConns = 4
)

// urgentStreams carry small messages that must not queue behind changes. They share a connection with the unary calls.
var urgentStreams = []string{peerv1.Slots_Borrow_FullMethodName, pullerv1.Leases_Hold_FullMethodName}

var defaults = []grpc.DialOption{
	Credentials(insecure.NewCredentials()),
	grpc.WithConnectParams(grpc.ConnectParams{
		// Jitter included, a restarted puller is tried within 500 ms.
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 400 * time.Millisecond},
		MinConnectTimeout: 3 * time.Second,
	}),
	grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: KeepaliveInterval, Timeout: 5 * time.Second}),
	grpc.WithInitialWindowSize(streamWindowBytes),
	grpc.WithInitialConnWindowSize(connWindowBytes),
	grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	experimental.WithBufferPool(bufpool.Pool{}), // gRPC's own pool zeroes all of a buffer to lend it.
	grpc.WithDisableServiceConfig(),             // Spares a DNS TXT look-up on every connect.
}

// RelayWindow bounds what a puller may send a stream that is relayed, beyond the message that is being read. A leg
// can carry that much in a round trip, and each stalled consumer makes the relay hold it for each of its slices.
func RelayWindow(memoryLimit int64) grpc.DialOption {
	return grpc.WithInitialWindowSize(int32(min(max(memoryLimit>>11, 128<<10), streamWindowBytes)))
}

// Pool is a cache of connections by address. It is safe for concurrent use.
type Pool struct {
	options []grpc.DialOption

	mu    sync.Mutex
	conns map[group][]*conn // nil once closed
	lives map[string]*liveness
}

// group names the connections to one puller that carry changes, or else the one that carries everything urgent.
type group struct {
	addr   string
	urgent bool
}

type conn struct {
	*grpc.ClientConn
	// streams counts the open streams of changes.
	streams atomic.Int32
	// arrived is when it last brought part of a transfer, and spoke when it last sent anything.
	arrived, spoke atomic.Pointer[time.Time]
	// puller is shared by all connections to the same address.
	puller *liveness
}

// New returns an empty pool. Connections are in plain text unless options,
// which override the defaults, supply transport credentials.
func New(options ...grpc.DialOption) *Pool {
	return &Pool{options: slices.Concat(defaults, protocol.DialOptions(version.Protocol), options), conns: map[group][]*conn{}, lives: map[string]*liveness{}}
}

// Conn returns the connection to addr without blocking; it connects at the
// first call made on it. If addr or the options are unusable, or the pool is
// closed, every call fails with the reason.
func (p *Pool) Conn(addr string) grpc.ClientConnInterface { return peer{p, addr} }

// HeardWithin reports whether the puller at addr has sent anything in that time, and is not suspected.
func (p *Pool) HeardWithin(addr string, period time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lives[addr]
	return l != nil && !l.suspected.Load() && time.Since(*l.heard.Load()) < period
}

// Ping reports whether the puller at addr answers or refuses within limit.
func (p *Pool) Ping(ctx context.Context, addr string, limit time.Duration) bool {
	return ping(ctx, p.Conn(addr), limit)
}

// Close closes every connection, which cancels the calls in flight.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conns := range p.conns {
		for _, c := range conns {
			_ = c.Close() // Fails only if closed already.
		}
	}
	p.conns = nil
}

// take returns the least busy connection of g, and counts one more stream on it unless g is urgent.
// It opens another connection only when each has a stream already.
func (p *Pool) take(g group) (*conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return nil, status.Error(codes.Canceled, "the connection pool is closed")
	}
	if len(p.conns[g]) < maxConns && !slices.ContainsFunc(p.conns[g], func(c *conn) bool { return c.streams.Load() == 0 }) {
		dialed, err := p.dial(g.addr)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "connect to puller %q: %v", g.addr, err)
		}
		p.conns[g] = append(p.conns[g], dialed)
	}
	c := slices.MinFunc(p.conns[g], func(a, b *conn) int { return cmp.Compare(a.streams.Load(), b.streams.Load()) })
	if !g.urgent {
		c.streams.Add(1)
	}
	return c, nil
}

func (p *Pool) dial(addr string) (_ *conn, err error) {
	if p.lives[addr] == nil {
		p.lives[addr] = newLiveness(p.Conn(addr))
	}
	c, options := &conn{puller: p.lives[addr]}, slices.Clone(p.options)
	for i, option := range options {
		if given, ok := option.(credentialsOption); ok {
			options[i] = grpc.WithTransportCredentials(listening{given.credentials, c})
		}
	}
	c.ClientConn, err = grpc.NewClient(addr, options...)
	return c, err
}

// peer sends each call to one puller over the connection that suits it.
type peer struct {
	pool *Pool
	addr string
}

func (p peer) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	c, err := p.pool.take(group{p.addr, true})
	if err != nil {
		return err
	}
	watch(ctx, c)
	if err = c.Invoke(ctx, method, request, reply, options...); err != nil && errors.Is(context.Cause(ctx), ErrSilent) {
		return ErrSilent
	}
	if err == nil {
		c.puller.hear(new(time.Now()))
	}
	return err
}

func (p peer) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	urgent := slices.Contains(urgentStreams, method)
	c, err := p.pool.take(group{p.addr, urgent})
	if err != nil {
		return nil, err
	}
	watch(ctx, c)
	if method == peerv1.Slots_Borrow_FullMethodName { // So a puller knows of a frozen peer before that one's consumers come to it.
		c.puller.add(ctx, &Watch{OnSuspicion: func() {}})
	}
	if urgent {
		return c.NewStream(ctx, desc, method, options...)
	}
	release := sync.OnceFunc(func() { c.streams.Add(-1) })
	stream, err := c.NewStream(ctx, desc, method, append(slices.Clip(options), grpc.OnFinish(func(error) { release() }))...)
	if err != nil {
		release() // An interceptor may have refused it, and gRPC then never finishes it.
	}
	return stream, err
}
