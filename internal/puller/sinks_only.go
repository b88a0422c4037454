package puller

import (
	"context"
	"net"

	"google.golang.org/grpc"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/front/memory"
)

// SinkProcess runs sinks, and follows no shard. It is no member of the cluster.
type SinkProcess struct{ p *Puller }

// StartSinks is Start for a process that runs only sinks.
func StartSinks(ctx context.Context, config Config) (SinkProcess, error) {
	limitHeap(config.MemoryLimit)
	p, err := keepConnecting(ctx, config, func(p *Puller) error { return p.openCatalog(ctx) })
	if err != nil {
		return SinkProcess{}, err
	}
	p.sinks = p.newSinkHost(sinkOnlyShare, scratch.Open(config.DataDir, config.DiskLimit))
	return SinkProcess{p}, nil
}

// Register adds the service with which pullers check a destination.
func (s SinkProcess) Register(server grpc.ServiceRegistrar) { s.p.sinks.Register(server) }

// API returns nil: the public service is the pullers'.
func (s SinkProcess) API() fairfeedv1.FairfeedServer { return nil }

// Ready returns why the process cannot be given a sink yet, or nil.
func (s SinkProcess) Ready() error { return s.p.sinks.Ready() }

// Drain hands the parts to the other processes.
func (s SinkProcess) Drain(context.Context, func()) error {
	s.p.sinks.Leave()
	return nil
}

// Run works until ctx ends, and then closes the process's connections.
func (s SinkProcess) Run(ctx context.Context, fail func(error)) {
	s.p.runParts(ctx, fail, []func(context.Context) error{s.p.catalog.Run}, s.p.sinks.Run, s.p.keepContacts)
}

// Sense has nothing to sense: a process that runs only sinks serves no streams.
func (SinkProcess) Sense(listener net.Listener) net.Listener { return listener }

// HeapBytes returns the limit that the process has set for the runtime.
func (s SinkProcess) HeapBytes() int64 { return s.p.HeapBytes() }

// Copies returns nothing, since no answer here repeats the catalog.
func (SinkProcess) Copies(any) memory.Size { return memory.Size{} }
