// Package gateway serves the public API from beside a consumer. It merges each stream's legs,
// which it reads from all the pullers at once, and passes every other call on to one of them.
//
// A gateway has no token of its own. It calls the pullers with its caller's, so
// they decide what is allowed, and its machine holds nothing that is worth stealing.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

const (
	// programBytes is the program's own code, which is resident but outside the runtime's limit.
	programBytes = 32 << 20
	// The runtime gets heapShare of the rest, and the streams' records of what they delivered get recordShare of the limit.
	heapShare, recordShare = 0.75, 0.25
	// Transactions wait for their watermark in sortShare of the limit, and then on disk.
	sortShare = 0.125
	// gcPercent makes collections rare: nearly all that a gateway allocates is garbage as soon as it is sent.
	gcPercent    = 400
	readyTimeout = time.Second
)

var errGoClient = status.Error(codes.FailedPrecondition,
	"this address is a fairfeed gateway, which is for plain gRPC and HTTP; the Go client, `fairfeed consume` and other gateways need a puller's")

var errStopping = status.Error(codes.Unavailable, "the gateway is stopping")

// Config describes one gateway.
type Config struct {
	// Pullers lists some of the cluster's. The others are learned from them.
	Pullers []string
	// Zone, if set, is that of the gateway's machine.
	Zone string
	// TLS, if nil, means that the pullers are called in plain text.
	TLS                    *tls.Config
	MemoryLimit, DiskLimit int64
	DataDir                string
	Metrics                prometheus.Registerer
}

// Gateway implements server.Puller.
type Gateway struct {
	fairfeedv1.UnimplementedFairfeedServer
	heapBytes int64
	clients   *clients
	records   *budget.Bytes
	sorting   pipeline.Sorting
	streams   prometheus.Gauge

	mu sync.Mutex
	// ends has what ends each stream. It is nil once the gateway is stopping.
	ends map[context.Context]context.CancelCauseFunc
}

// New returns a gateway, which connects when it is first called. It sets the runtime's memory limit.
func New(config Config) (*Gateway, error) {
	clients, err := newClients(client.Config{
		Addrs: config.Pullers, Zone: config.Zone, TLS: config.TLS, DialOptions: []grpc.DialOption{peers.RelayWindow(config.MemoryLimit)},
	})
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		heapBytes: int64(heapShare * float64(config.MemoryLimit-programBytes)),
		records:   budget.New(int64(recordShare * float64(config.MemoryLimit))),
		sorting:   pipeline.Sorting{Memory: budget.New(int64(sortShare * float64(config.MemoryLimit))), Disk: scratch.Open(config.DataDir, config.DiskLimit)},
		clients:   clients,
		ends:      map[context.Context]context.CancelCauseFunc{},
		streams: promauto.With(config.Metrics).NewGauge(prometheus.GaugeOpts{
			Name: "fairfeed_gateway_streams", Help: "The streams that this gateway is merging.",
		}),
	}
	debug.SetMemoryLimit(g.heapBytes)
	pipeline.SetHeapBytes(g.heapBytes)
	debug.SetGCPercent(gcPercent)
	return g, nil
}

// Register adds the public service.
func (g *Gateway) Register(server grpc.ServiceRegistrar) {
	server.RegisterService(g.forwarding(fairfeedv1.Fairfeed_ServiceDesc), g)
	pullerv1.RegisterPullerServer(server, notAPuller{})
}

// Subscribe merges the stream here.
func (g *Gateway) Subscribe(request *fairfeedv1.SubscribeRequest, stream fairfeedv1.Fairfeed_SubscribeServer) error {
	if request.Protocol != 0 {
		return errGoClient
	}
	g.streams.Inc()
	defer g.streams.Dec()
	ctx, leave := g.enter(stream.Context())
	defer leave()
	err := g.clients.asCaller(ctx, func(c *client.Client) error { return c.Relay(ctx, request, g.records, g.sorting, stream.Send) })
	if errors.Is(context.Cause(ctx), errStopping) {
		return errStopping
	}
	return err
}

// enter returns a context that Drain ends.
func (g *Gateway) enter(ctx context.Context) (_ context.Context, leave func()) {
	ctx, end := context.WithCancelCause(ctx)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ends == nil {
		end(errStopping)
	} else {
		g.ends[ctx] = end
	}
	return ctx, func() {
		end(nil)
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.ends, ctx)
	}
}

// notAPuller explains itself to a program that takes the gateway for a puller.
type notAPuller struct {
	pullerv1.UnimplementedPullerServer
}

func (notAPuller) Open(context.Context, *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	return nil, errGoClient
}

// Ready says why no puller can be reached, or nil. It asks with no token, and a refusal is an answer too.
func (g *Gateway) Ready() error {
	ctx, cancel := context.WithTimeout(context.Background(), readyTimeout)
	defer cancel()
	err := g.clients.anonymous.FindPullers(ctx)
	if err == nil || status.Code(err) == codes.Unauthenticated {
		return nil
	}
	return fmt.Errorf("no puller answers: %s", status.Convert(err).Message())
}

// ClusterID returns the cluster of the gateway's pullers.
func (g *Gateway) ClusterID(ctx context.Context, wanted protocol.ClusterID) protocol.ClusterID {
	pullers := g.clients.anonymous
	if wanted != "" && string(wanted) != pullers.Cluster() {
		ctx, cancel := context.WithTimeout(ctx, readyTimeout)
		defer cancel()
		_ = pullers.FindPullers(ctx) // A refusal names the cluster too.
	}
	return protocol.ClusterID(pullers.Cluster())
}

// Run closes the connections to the pullers once ctx ends.
func (g *Gateway) Run(ctx context.Context, _ func(error)) {
	<-ctx.Done()
	g.clients.close()
}

// Drain ends the streams, whose consumers reconnect. Left to the closing of the port, they would seem
// to have hung up, and their leases would be released while they still have rows in hand.
func (g *Gateway) Drain(context.Context, func()) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, end := range g.ends {
		end(errStopping)
	}
	g.ends = nil
	return nil
}

// API returns nil, since the gateway has no token with which to gather a status page.
func (*Gateway) API() fairfeedv1.FairfeedServer { return nil }

// HeapBytes returns the limit that the gateway has set for the runtime.
func (g *Gateway) HeapBytes() int64 { return g.heapBytes }

// Copies returns nothing, since the gateway has no catalog to copy.
func (*Gateway) Copies(any) memory.Size { return memory.Size{} }

// Sense returns listener as it is. The pullers decide who waits for a full link.
func (*Gateway) Sense(listener net.Listener) net.Listener { return listener }
