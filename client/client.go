// Package client consumes fairfeed subscriptions. A Stream reads straight from
// the pullers that own its keys, and rides out their failures by itself.
//
//	c, err := client.New(client.Config{Addrs: []string{"127.0.0.1:7480"}})
//	stream, err := c.Subscribe(ctx, "orders", client.Options{})
//	for {
//		event, err := stream.Next(ctx)
//		for change := range event.Changes() { ... }
//		if event.Kind == client.Checkpoint {
//			stream.Ack(event.Position)
//		}
//	}
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/peers"
)

// Config says how to reach a cluster.
type Config struct {
	// Addrs lists at least one puller, as host:port.
	Addrs []string
	// TLS, if nil, means plain text.
	TLS *tls.Config
	// Token is sent with every call.
	Token string
}

// Client is safe for concurrent use. Its embedded API calls go to any puller that answers.
type Client struct {
	fairfeedv1.FairfeedClient
	puller pullerv1.PullerClient
	any    *anyPuller
}

// New returns a client without waiting for a connection.
func New(config Config) (*Client, error) {
	if len(config.Addrs) == 0 || slices.Contains(config.Addrs, "") {
		return nil, errors.New("client: Config.Addrs must list at least one puller as host:port")
	}
	var options []grpc.DialOption
	if config.TLS != nil {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(config.TLS)))
	}
	if config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(config.Token)))
	}
	conn := &anyPuller{pool: peers.New(options...), seeds: slices.Clone(config.Addrs)}
	return &Client{FairfeedClient: fairfeedv1.NewFairfeedClient(conn), puller: pullerv1.NewPullerClient(conn), any: conn}, nil
}

// Close ends the client's connections. Close its streams first.
func (c *Client) Close() error {
	c.any.pool.Close()
	return nil
}

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

// RequireTransportSecurity is false because a puller on loopback may check tokens in plain text.
func (bearer) RequireTransportSecurity() bool { return false }

// anyPuller sends calls to one puller until it fails, and then to the next.
type anyPuller struct {
	pool  *peers.Pool
	seeds []string

	mu sync.Mutex
	// learned is the pullers of the latest layout that are not seeds.
	learned []string
	version uint64
	current int
}

func (a *anyPuller) pick() (address string, known int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := slices.Concat(a.seeds, a.learned)
	return all[a.current%len(all)], len(all)
}

// failed moves on from address, unless another call already has.
func (a *anyPuller) failed(address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if all := slices.Concat(a.seeds, a.learned); all[a.current%len(all)] == address {
		a.current++
	}
}

// learn reports whether layout is the newest so far.
func (a *anyPuller) learn(layout *pullerv1.Layout) bool {
	var learned []string
	for _, slice := range layout.GetSlices() {
		learned = append(learned, slice.Pullers...)
	}
	slices.Sort(learned)
	a.mu.Lock()
	defer a.mu.Unlock()
	if layout.Version <= a.version {
		return false
	}
	a.version = layout.Version
	a.learned = slices.DeleteFunc(slices.Compact(learned), func(address string) bool { return slices.Contains(a.seeds, address) })
	return true
}

// try calls each puller at most once, until one is available.
func (a *anyPuller) try(call func(grpc.ClientConnInterface) error) error {
	for tries := 1; ; tries++ {
		address, known := a.pick()
		err := call(a.pool.Conn(address))
		code := status.Code(err)
		if code == codes.Unavailable || code == codes.DeadlineExceeded {
			a.failed(address)
		}
		if code != codes.Unavailable || tries >= known {
			return err
		}
	}
}

func (a *anyPuller) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return a.try(func(conn grpc.ClientConnInterface) error { return conn.Invoke(ctx, method, request, reply, options...) })
}

func (a *anyPuller) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	err = a.try(func(conn grpc.ClientConnInterface) error {
		stream, err = conn.NewStream(ctx, desc, method, options...)
		return err
	})
	return stream, err
}
