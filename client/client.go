// Package client consumes fairfeed subscriptions. A Stream reads straight from
// the pullers that own its keys, and rides out their failures by itself.
package client

import (
	"context"
	"crypto/tls"
	"errors"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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

// Options says where a stream starts and how it reads.
type Options struct {
	// Part picks a share of a subscription that has several.
	Part uint32
	// Position is where to resume. By default, the acknowledged position.
	Position []byte
	// LastWatermark is the highest that this consumer has ever received. Without
	// it, watermarks are withheld until the stream reaches the present.
	LastWatermark uint64
	// Peek reads without taking over from the current consumer, and cannot acknowledge.
	Peek bool
	// Gateway reads through one of Config.Addrs, for when the other pullers are out of reach.
	Gateway bool
}

// Client is safe for concurrent use. Its embedded API calls go to any puller that answers.
type Client struct {
	fairfeedv1.FairfeedClient
}

// Stream is one consumer's view of a subscription.
type Stream struct{}

var errNotBuilt = errors.New("client: streams are not built yet")

// New returns a client without waiting for a connection.
func New(Config) (*Client, error) { return nil, errNotBuilt }

// Close ends the client's connections.
func (*Client) Close() error { return errNotBuilt }

// Subscribe opens a stream, retrying while the cluster is unavailable and ctx lasts.
func (*Client) Subscribe(context.Context, string, Options) (*Stream, error) { return nil, errNotBuilt }

// Next blocks for the next event. An error other than ctx's is final, and is a gRPC status.
func (*Stream) Next(context.Context) (Event, error) { return Event{}, errNotBuilt }

// Ack records a position in the background, at most once a second, retrying as needed.
func (*Stream) Ack([]byte) {}

// Flush waits until the last position given to Ack is durable.
func (*Stream) Flush(context.Context) error { return errNotBuilt }

// Close ends the stream without flushing.
func (*Stream) Close() {}
