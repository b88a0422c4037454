package puller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/control/lease"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/front/admin"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

// gateway is the public service: administration, and Subscribe, which merges a consumer's legs for it.
type gateway struct {
	*admin.Service
	consumers consumers
	cluster   gatewayCluster
	memory    *budget.Bytes
	sorting   pipeline.Sorting
	narrow    pipeline.Narrow
	shedder   *shedder
	shedCause func(_ *leg.Relay, isFarBehind bool) string
	avoids    func(puller string) bool
	limps     func() bool
}

func newGateway(p *Puller, service *admin.Service) *gateway {
	return &gateway{
		Service: service, consumers: p.consumers, narrow: p.narrowing, memory: budget.New(p.bufferShare(gatewayShare)),
		shedder: &shedder{logger: p.config.Logger, now: p.feed.Now}, shedCause: p.shedCause, avoids: p.health.Avoids, limps: p.health.Limps,
		sorting: pipeline.Sorting{Memory: budget.New(p.bufferShare(gatewayShare) / 2), Disk: p.backfill.Disk},
		cluster: gatewayCluster{self: p.config.Advertise, zone: p.config.Zone, local: p.legs, remote: merge.Remote{Pool: p.peers}, sockets: &p.sockets},
	}
}

func (g *gateway) Subscribe(request *fairfeedv1.SubscribeRequest, stream fairfeedv1.Fairfeed_SubscribeServer) error {
	ctx := stream.Context()
	if err := g.checkPeer(ctx, request.Name); err != nil {
		return err
	}
	if sub := g.consumers.catalog.Cached(request.Name); g.limps() && sub != nil && int(request.Part) < len(sub.Parts) {
		if err := g.shedder.turnAway(request); err != nil {
			return err
		}
	}
	plan, err := pipeline.AwaitPlan(ctx, request, g.consumers.open, stream.Send)
	if err != nil {
		return err
	}
	if plan.CurrentSession != nil {
		return pipeline.WrongSession(request, plan)
	}
	relay, leave := g.cluster.local.Relay(ctx, plan.Reader)
	defer leave()
	cluster := g.cluster
	cluster.relay = relay
	ctx, sent, stop := g.shedder.watch(ctx, plan.Reader, func(isFarBehind bool) (string, bool) {
		return g.shedCause(relay, isFarBehind), relay.WaitsForPathTo(false) != ""
	})
	defer stop()
	forward := func(event *fairfeedv1.SubscribeResponse) error {
		defer sent(event.GetCheckpoint().GetWatermark())
		return relay.Send(func() error { return stream.Send(event) })
	}
	source := pipeline.Source{
		Merge: merge.Config{
			Ranges: g.shareRanges, Cluster: cluster, Zone: cluster.zone, Avoids: g.avoids, Memory: g.memory, Spare: g.cluster.spare(relay), Plain: request.Protocol == 0,
		},
		Open: g.consumers.open, Sorting: g.sorting, Narrow: g.narrow, RowsAsJSON: protocol.WantsJSON(ctx),
	}
	run := func(send lease.Send) error { return source.Run(ctx, request, plan, pipeline.ToMessages(send)) }
	if request.Peek || request.Protocol != 0 {
		err = run(forward) // A peek needs no lease, and the Go client holds its own.
	} else {
		err = g.consumers.leases.Serve(ctx, plan.Reader, forward, run)
	}
	if cause := context.Cause(ctx); status.Code(cause) == codes.Unavailable { // It was sent away.
		return cause
	} else if cause != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return err
}

// checkPeer lets the peer token subscribe only as a sink or its comparison does.
func (g *gateway) checkPeer(ctx context.Context, name string) error {
	if !security.CallerIs(ctx, security.Peer) {
		return nil
	}
	sub, err := g.consumers.catalog.Get(ctx, name)
	if err == nil && sub.Options().Sink == "" {
		return status.Error(codes.PermissionDenied, "a token with the role peer may subscribe only to a subscription that has a sink")
	}
	return err
}

// shareRanges takes plan's ranges out of it, and returns the catalog's copy, unless that has changed meanwhile.
func (g *gateway) shareRanges(plan *pullerv1.Plan) keys.Set {
	reader := plan.Reader
	sub := g.consumers.catalog.Cached(reader.Name)
	if sub == nil || sub.ID != reader.SubscriptionId || sub.Generation != reader.Generation || sub.Edition != reader.Edition {
		return nil
	}
	plan.Ranges = nil
	return sub.Parts[reader.Part].Ranges
}

// gatewayCluster reaches this puller's own legs without a connection.
type gatewayCluster struct {
	self, zone string
	local      *leg.Service
	relay      *leg.Relay
	remote     merge.Remote
	sockets    *headroom.Sockets
}

func (c gatewayCluster) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	if request.FromPuller = true; puller == c.self {
		return c.relay.Serve(ctx, request, deliver)
	}
	// A local leg guards the consumer's connection itself.
	guard := c.sockets.Guard(ctx)
	defer guard.Close()
	return c.remote.Read(ctx, puller, request, func(message *pullerv1.ReadResponse) error {
		guard.Sending(message, len(message.Changes))
		return deliver(message)
	})
}

// spare makes a newcomer's changes from other pullers wait for this one's link too. A local leg's have done so.
func (c gatewayCluster) spare(relay *leg.Relay) func(ctx context.Context, puller string, bytes int) error {
	return func(ctx context.Context, puller string, bytes int) error {
		if puller == c.self || bytes == 0 {
			return nil
		}
		return relay.AwaitSpare(ctx, bytes)
	}
}

func (c gatewayCluster) Probe(ctx context.Context, puller string, l *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	if puller == c.self {
		return c.local.Probe(ctx, l)
	}
	return c.remote.Probe(ctx, puller, l)
}

func (c gatewayCluster) Layout(ctx context.Context, _ uint64) (*pullerv1.Layout, error) {
	return c.local.GetLayout(ctx, nil)
}
