package puller

import (
	"context"
	"slices"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
)

// A stream that has not left after legPatience is stalled, and loses nothing by a stop.
const legPatience, legPoll = 15 * time.Second, 100 * time.Millisecond

// Drain hands the puller's slices over with their logs, and gives their streams time to follow. Run must be running.
func (p *Puller) Drain(ctx context.Context, advanced func()) error {
	p.draining.Store(true)
	p.sinks.Leave()
	defer p.consumers.leases.Drain(context.WithoutCancel(ctx)) // This takes a term at most.
	if err := p.member.Drain(ctx, advanced); err != nil || len(p.member.View().Owned(p.config.Advertise)) > 0 {
		return err
	}
	advanced()
	p.awaitHeirs(ctx, advanced)
	advanced()
	awaitNone(ctx, p.legs.Readers, advanced)
	return context.Cause(ctx)
}

// awaitHeirs waits until the owners have copied what they need of the log.
// It goes by the latest layout, since an owner may itself be leaving.
func (p *Puller) awaitHeirs(ctx context.Context, advanced func()) {
	for lent := p.legs.LastLent(); ; {
		if last := p.legs.LastLent(); last.After(lent) {
			lent = last
			advanced()
		}
		view := p.member.View()
		copies := func(member cluster.Info) bool {
			if member.Address == p.config.Advertise || member.Protocol < version.Protocol || p.health.Of(member.Address).Gone {
				return false
			}
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			response, _ := peerv1.NewPeerClient(p.peers.Conn(member.Address)).Inspect(ctx, new(peerv1.InspectRequest))
			return response.GetInheritedVersion() < view.Layout.Version
		}
		if !slices.ContainsFunc(view.Members, copies) || !wait.Sleep(ctx, legPoll) {
			return
		}
	}
}

// awaitNone waits for the legs to leave, so that no stream stalls, and none loses a read of the store.
func awaitNone(ctx context.Context, legs func() int, advanced func()) {
	for fewest, fell := legs(), time.Now(); fewest > 0 && time.Since(fell) < legPatience && wait.Sleep(ctx, legPoll); {
		if open := legs(); open < fewest {
			fewest, fell = open, time.Now()
			advanced()
		}
	}
}
