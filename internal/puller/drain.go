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

// A puller that has handed its slices over stops once none of its log has been read for copyPatience, and no leg has left it for legPatience.
const copyPatience, legPatience, legPoll = 30 * time.Second, 15 * time.Second, 100 * time.Millisecond

// Drain hands the puller's slices over with their logs, and gives their streams time to follow. Run must be running.
func (p *Puller) Drain(ctx context.Context) error {
	p.draining.Store(true)
	p.sinks.Leave()
	defer p.consumers.leases.Drain(ctx)
	if err := p.member.Drain(ctx); err != nil || len(p.member.View().Owned(p.config.Advertise)) > 0 {
		return err
	}
	p.awaitHeirs(ctx)
	awaitNone(ctx, p.legs.Readers)
	return nil
}

// awaitHeirs waits until the owners have copied what they need of the log, or until none has read any for copyPatience.
// It goes by the latest layout, since an owner may itself be leaving.
func (p *Puller) awaitHeirs(ctx context.Context) {
	for began := time.Now(); min(time.Since(began), time.Since(p.legs.LastLent())) < copyPatience; {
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
func awaitNone(ctx context.Context, legs func() int) {
	for fewest, fell := legs(), time.Now(); fewest > 0 && time.Since(fell) < legPatience && wait.Sleep(ctx, legPoll); {
		if open := legs(); open < fewest {
			fewest, fell = open, time.Now()
		}
	}
}
