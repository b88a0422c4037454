package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// A large store always has a few shards between leaders.
	minLiveShare = 0.99
	// A wide row counts as a change for each changeBytes.
	changeBytes = 700
	// maxLagBehindOwner allows for storage nodes that resolve out of phase.
	maxLagBehindOwner = 2 * time.Second
)

// Live reports whether all but a few of some shards are.
func Live(shards *fairfeedv1.ShardCounts) bool {
	return float64(shards.GetLive()) >= minLiveShare*float64(shards.GetTotal())
}

// report is what a puller says of all the shards it follows.
type report struct {
	layoutVersion uint64
	shards, live  uint64
	resolvedTS    uint64
	// slices says how far it has resolved each slice that lists it.
	slices           []*peerv1.Resolved
	room             *fairfeedv1.Headroom
	changesPerSecond float64
}

func (r report) overloaded() bool {
	return slices.ContainsFunc(r.room.GetResources(), (*fairfeedv1.Headroom_Resource).GetOverCapacity)
}

// survey holds the reports of the pullers that answered.
type survey map[string]report

func takeSurvey(ctx context.Context, cfg Config, addrs []string) survey {
	return askAll(ctx, cfg, addrs, func(ctx context.Context, conn grpc.ClientConnInterface) (report, error) {
		// The layout comes first, so that the counts are no older than it.
		seen, err := pullerv1.NewPullerClient(conn).GetLayout(ctx, &pullerv1.GetLayoutRequest{})
		if err != nil {
			return report{}, err
		}
		response, err := peerv1.NewPeerClient(conn).Inspect(ctx, &peerv1.InspectRequest{})
		status := response.GetPuller()
		return report{seen.GetVersion(), status.GetShards().GetTotal(), status.GetShards().GetLive(), status.GetResolvedTs(), response.GetSlices(), status.GetHeadroom(), status.GetChangesPerSecond()}, err
	})
}

// idle reports whether nothing is followed, so that slices move for free.
func (s survey) idle() bool {
	for _, r := range s {
		if r.shards > 0 {
			return false
		}
	}
	return len(s) > 0
}

// following reports whether puller receives what that version of the layout gives it.
func (s survey) following(puller string, version uint64) bool {
	r, ok := s[puller]
	return ok && r.layoutVersion >= version &&
		(r.shards == 0 || r.resolvedTS > 0 && float64(r.live) >= minLiveShare*float64(r.shards))
}

// busy reports whether puller receives twice the mean of changes. Catch-ups alone make one seem somewhat busier.
func (s survey) busy(puller string) bool {
	var total float64
	for _, r := range s {
		total += r.changesPerSecond
	}
	return s[puller].changesPerSecond*float64(len(s)) > 2*total
}

// abreast reports whether successor, with that version of the layout, is about as far as owner in the slice that holds key.
// Comparing the two needs no clock, and still works while a transaction holds the slice back.
func (s survey) abreast(successor, owner, key string, version uint64) bool {
	reach := s[successor].sliceAt(key)
	ts := max(reach.GetTs(), reach.GetCaughtUpTs())
	return s[successor].layoutVersion >= version && ts > 0 && tso.Add(ts, maxLagBehindOwner) >= s[owner].sliceAt(key).GetTs()
}

func (r report) sliceAt(key string) *peerv1.Resolved {
	for _, slice := range r.slices {
		if keys.FromProto(slice.Slice).Contains(key) {
			return slice
		}
	}
	return nil
}

// measureLoad returns the samples of live's owners. For one that is too slow to answer it takes those of earlier, and fails if that has none.
func measureLoad(ctx context.Context, cfg Config, live layout.Layout, earlier []layout.Sample) (samples []layout.Sample, complete bool) {
	addrs := live.Pullers()
	responses := askAll(ctx, cfg, addrs, func(ctx context.Context, conn grpc.ClientConnInterface) (*peerv1.LoadResponse, error) {
		return peerv1.NewPeerClient(conn).Load(ctx, &peerv1.LoadRequest{})
	})
	for _, s := range earlier {
		if responses[live.PullersAt(s.Start)[0]] == nil {
			samples = append(samples, s)
		}
	}
	for _, addr := range addrs {
		for _, s := range responses[addr].GetSamples() {
			samples = append(samples, layout.Sample{
				Start: string(s.GetStart()), Shards: int(s.GetShards()), Readers: int(s.GetReaders()),
				ChangesPerSecond: max(s.GetChangesPerSecond(), s.GetBytesPerSecond()/changeBytes),
			})
		}
	}
	return samples, len(responses) == len(addrs) || earlier != nil
}

// askAll asks pullers in parallel and returns the answers that came in time.
func askAll[T any](ctx context.Context, cfg Config, addrs []string, ask func(context.Context, grpc.ClientConnInterface) (T, error)) map[string]T {
	ctx, cancel := context.WithTimeout(ctx, cfg.timing.peerCall)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		answers = map[string]T{}
	)
	for _, addr := range addrs {
		asking.Go(func() {
			answer, err := ask(ctx, cfg.Peers.Conn(addr))
			if err != nil {
				cfg.Logger.Debug("a puller did not answer the coordinator", "puller", addr, "error", err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers[addr] = answer
		})
	}
	asking.Wait()
	return answers
}
