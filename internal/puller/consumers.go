package puller

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/control/lease"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

// consumers admits consumers, with regard to those that are connected. Its legs serve them.
type consumers struct {
	*leg.Service
	catalog *catalog.Catalog
	leases  *lease.Service
}

// open admits a consumer. The plan is for a puller's eyes only.
func (c consumers) open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	open := c.Service.Open
	if request.AnyPart && request.Session == 0 {
		open = c.openAnyPart
	} else if request.UnlessConnected && request.Session == 0 && !request.Peek {
		if err := c.checkVacant(ctx, request); err != nil {
			return nil, err
		}
	}
	plan, err := open(ctx, request)
	if err != nil {
		return nil, err
	}
	if plan.Reader != nil {
		plan.TurnWaitMs = uint32(c.leases.TurnWait(plan.Reader).Milliseconds())
	}
	return plan, nil
}

// Read serves a leg.
func (c consumers) Read(stream pullerv1.Puller_ReadServer) error {
	if security.CallerIs(stream.Context(), security.AnyRole&^security.Peer) {
		stream = outsidersLeg{stream}
	}
	return c.Service.Read(stream)
}

// outsidersLeg does not believe that its reader is a puller.
type outsidersLeg struct{ pullerv1.Puller_ReadServer }

func (l outsidersLeg) Recv() (*pullerv1.ReadRequest, error) {
	request, err := l.Puller_ReadServer.Recv()
	if err == nil {
		request.FromPuller = false
	}
	return request, err
}

// checkVacant refuses a request whose part has a consumer. It pins the session
// that the request replaces, so that one who comes meanwhile is not displaced either.
func (c consumers) checkVacant(ctx context.Context, request *fairfeedv1.SubscribeRequest) error {
	sub, err := c.catalog.Refresh(ctx, request.Name)
	if err != nil || int(request.Part) >= len(sub.Parts) {
		return err
	}
	if c.leases.Connected(ctx, sub, request.Part) {
		return status.Errorf(codes.AlreadyExists, "a consumer is connected to part %d of subscription %q", request.Part, sub.Name)
	}
	if request.ReplacesSession == nil {
		request.ReplacesSession = new(sub.Parts[request.Part].Session)
	}
	return nil
}

// awaitingTurns reports the new consumers of sub that silent pullers keep waiting.
func (c consumers) awaitingTurns(sub *catalog.Subscription) (reports []*peerv1.RelayReport) {
	for part, silent := range c.leases.Awaited(sub) {
		what := "any lease from puller " + monitor.Some(silent) + " to lapse, which takes up to a minute"
		reports = append(reports, &peerv1.RelayReport{Part: part, WaitingFor: what, AwaitsTurn: true})
	}
	return reports
}

// otherMembers returns the addresses of the members but this one.
func (p *Puller) otherMembers() (addresses []string) {
	for _, member := range p.member.View().Members {
		if member.Address != p.config.Advertise {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// AnySpeaks implements protocol.Cluster.
func (p *Puller) AnySpeaks(protocol int) bool {
	return slices.ContainsFunc(p.member.View().Members, func(member cluster.Info) bool { return member.Protocol == protocol })
}
