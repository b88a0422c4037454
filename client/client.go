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
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// Config says how to reach a cluster.
type Config struct {
	// Addrs lists at least one puller, as host:port.
	Addrs []string
	// TLS, if nil, means plain text.
	TLS *tls.Config
	// Token is sent with every call.
	Token string
	// Zone, if set, is the consumer's, as the pullers there have it in --zone. Streams then read from those while that is as fresh.
	Zone string
	// DialOptions are added to every connection.
	DialOptions []grpc.DialOption
}

// Client is safe for concurrent use. Its embedded API calls go to any puller that answers.
//
// It stays with the cluster that answers first, and takes a puller of any other for one that is away.
type Client struct {
	fairfeedv1.FairfeedClient
	puller  pullerv1.PullerClient
	conn    *anyPuller
	leases  *leaseHolder
	acks    *ackQueue
	options []grpc.DialOption

	layoutCalls singleflight.Group
	// roaming counts the streams that may turn to any puller. legsAreRead says that one has lately had a checkpoint from its legs.
	roaming     atomic.Int64
	legsAreRead atomic.Bool
	stopFinding context.CancelFunc
	finding     sync.WaitGroup
	// opening outlasts a call, since a gateway's consumers come back for another.
	opening wait.Patience
	// left has the pullers that fell silent while they merged a stream, and probeRestMS is from the last plan.
	left           health.Record
	probeRestMS    atomic.Uint32
	gatewaySilence time.Duration
}

// New returns a client without waiting for a connection.
func New(config Config) (*Client, error) {
	if len(config.Addrs) == 0 || slices.Contains(config.Addrs, "") {
		return nil, errors.New("client: Config.Addrs must list at least one puller as host:port")
	}
	options := slices.Clone(config.DialOptions)
	if config.TLS != nil {
		options = append(options, peers.Credentials(credentials.NewTLS(config.TLS)))
	}
	if config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(config.Token)))
	}
	pullers := newRoster(config.Addrs)
	pullers.zone = config.Zone
	return newClient(pullers, append(options, pullers.pin.DialOptions()...)), nil
}

func newClient(pullers *roster, options []grpc.DialOption) *Client {
	conn := &anyPuller{peers.New(options...), pullers}
	api := fairfeedv1.NewFairfeedClient(conn)
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		FairfeedClient: api, puller: pullerv1.NewPullerClient(conn), conn: conn, options: options,
		leases: newLeaseHolder(conn, peers.New(options...)), acks: newAckQueue(api),
		gatewaySilence: gatewaySilence, opening: wait.Patience{Least: callTimeout, Most: maxPatience}, stopFinding: stop,
	}
	c.finding.Go(func() { c.keepFindingPullers(ctx) })
	return c
}

// Cluster returns the opaque name of the cluster that the client stays with, or "" until one has answered.
func (c *Client) Cluster() string { return string(c.conn.pin.ID()) }

// Close ends the client's connections. Close its streams first.
func (c *Client) Close() error {
	c.stopFinding()
	c.finding.Wait()
	c.leases.close()
	c.conn.pool.Close()
	return nil
}

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

// RequireTransportSecurity is false because a puller on loopback may check tokens in plain text.
func (bearer) RequireTransportSecurity() bool { return false }
