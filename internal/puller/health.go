package puller

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (p *Puller) newHealthBoard() *health.Board {
	return health.NewBoard(health.Config{
		Self: p.config.Advertise, Measure: p.measureHealth, HoldsBack: func() bool { return p.headroom.Pressure().Owed },
		Peers: p.otherPullers, Dial: p.peers.Conn,
	})
}

// otherPullers includes those that have lost only etcd.
func (p *Puller) otherPullers() []string {
	addresses := p.otherMembers()
	for _, slice := range p.member.View().Layout.Slices {
		if owner := slice.Pullers[0]; owner != p.config.Advertise && !slices.Contains(addresses, owner) {
			addresses = append(addresses, owner)
		}
	}
	return addresses
}

func (p *Puller) measureHealth() health.Health {
	own := health.Health{Delay: p.feed.Delay(), Cause: "it reads the store's changes late"}
	if behind, most := p.legs.Outrun(p.health.HasFullLink); most {
		own = health.Health{Delay: max(own.Delay, behind), Outrun: true, Cause: "its streams come later than other pullers'"}
	}
	if suspect := p.headroom.Suspect(); suspect != "" {
		own.Cause += ", and " + suspect
	}
	own.Congested, own.Scanning = p.sockets.Congested(), p.backfill.Scanning()
	own.Saturated = p.feed.Saturated() > health.Margin || slices.ContainsFunc(p.headroom.Report().Resources, (*fairfeedv1.Headroom_Resource).GetOverCapacity)
	return own
}

func (p *Puller) ownHealth() (late, slow bool) {
	return !p.health.Proven(), p.health.Slow(p.config.Advertise) || p.health.Limps()
}

func (i inspector) Heartbeat(context.Context, *peerv1.HeartbeatRequest) (*peerv1.HeartbeatResponse, error) {
	return i.puller.health.Answer(), nil
}

// declines returns why the legs in span should stay with their slice's owner, or nil.
func (p *Puller) declines(span keys.Range, insists bool) error {
	if p.firstCopies(p.member.View()).Contains(span.Start) {
		return nil
	}
	own, subscribed := p.health.Of(p.config.Advertise), p.subscribed.Load()
	noRoom := (p.headroom.LinkOverCapacity() || p.feed.Late() && !insists) && subscribed != nil && len(p.feed.Unfollowed(subscribed.Clip(span))) > 0
	if !noRoom && (insists || !own.Late()) {
		return nil
	}
	owner := p.sliceAt(span.Start).Pullers[0]
	if !own.Declines(p.health.Of(owner), noRoom) {
		return nil
	}
	return status.Errorf(codes.Unavailable, "the puller is behind, and leaves these keys to their owner %s", owner)
}
