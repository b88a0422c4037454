package lease

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// knowledge is what a puller knows of takeovers beside its catalog, and how recent that is.
type knowledge struct {
	// Every takeover before completeAt is in the catalog's cache or in heard.
	completeAt time.Time
	// confirmedAt is the same, on etcd's own word.
	confirmedAt time.Time
	// vouchedAt is when it last answered a peer that grants leases on its word.
	vouchedAt time.Time
	heard     map[string]hearsay
	// cutOff is the peers whose last answer was that they had lost etcd too.
	cutOff map[string]bool
}

// hearsay is a fence that came from a peer.
type hearsay struct {
	fence *pullerv1.Fence
	at    time.Time
}

func newKnowledge() knowledge {
	return knowledge{heard: map[string]hearsay{}, cutOff: map[string]bool{}}
}

func (k *knowledge) hear(fence *pullerv1.Fence) {
	// Sessions only rise, so of two fences the later is greater at the first part that differs.
	known := k.heard[fence.GetName()].fence
	if known.GetSubscriptionId() != fence.GetSubscriptionId() || slices.Compare(fence.GetSessions(), known.GetSessions()) > 0 {
		k.heard[fence.GetName()] = hearsay{proto.CloneOf(fence), time.Now()}
	}
}

func (k *knowledge) completeUpTo(at time.Time) {
	if at.After(k.completeAt) {
		k.completeAt = at
	}
}

// period is how often a puller makes sure that it has missed no takeover.
func (s *Service) period() time.Duration { return s.config.term / 10 }

// lostEtcd reports whether a puller that etcd last confirmed so long ago has missed a round.
func (s *Service) lostEtcd(ago time.Duration) bool { return ago > 2*s.period() }

// Run keeps the puller able to grant leases. It only reads from etcd, and returns nil when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	for _, ask := range []func(context.Context){s.askEtcd, s.askPeers} {
		group.Go(func() {
			for ctx.Err() == nil {
				began := time.Now()
				ask(ctx)
				wait.Sleep(ctx, s.period()-time.Since(began))
			}
		})
	}
	group.Wait()
	return nil
}

func (s *Service) askEtcd(ctx context.Context) {
	asked := time.Now()
	if s.config.Catalog.Confirm(ctx) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.confirmedAt = asked
	s.mu.completeUpTo(asked)
	clear(s.mu.cutOff)
	maps.DeleteFunc(s.mu.heard, func(_ string, h hearsay) bool { return h.at.Before(asked) })
}

// askPeers stands in for etcd. One peer that still has etcd will do. Otherwise all must answer,
// since every takeover goes through some puller, but for those known to have lost etcd too.
func (s *Service) askPeers(ctx context.Context) {
	s.mu.Lock()
	lost := s.lostEtcd(time.Since(s.mu.confirmedAt))
	s.mu.Unlock()
	if !lost {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.period())
	defer cancel()
	asked, peers := time.Now(), s.config.Peers()
	request := &pullerv1.WitnessRequest{Revision: s.config.Catalog.Revision()}
	answers := make([]*pullerv1.WitnessResponse, len(peers))
	var group sync.WaitGroup
	for i, peer := range peers {
		group.Go(func() { answers[i], _ = s.peer(peer).Witness(ctx, request) })
	}
	group.Wait()

	s.mu.Lock()
	defer s.mu.Unlock()
	accounted := true
	for i, answer := range answers {
		if answer == nil {
			accounted = accounted && s.mu.cutOff[peers[i]]
			continue
		}
		for _, fence := range answer.Fences {
			s.mu.hear(fence)
		}
		ago := time.Duration(answer.ConfirmedAgoMs) * time.Millisecond
		s.mu.completeUpTo(asked.Add(-ago))
		s.mu.cutOff[peers[i]] = s.lostEtcd(ago)
	}
	if accounted {
		s.mu.completeUpTo(asked)
	}
}

// Witness tells a peer of the takeovers that it may have missed.
func (s *Service) Witness(_ context.Context, request *pullerv1.WitnessRequest) (*pullerv1.WitnessResponse, error) {
	s.mu.Lock()
	ago := min(time.Since(s.mu.confirmedAt), s.config.term)
	s.mu.vouchedAt = time.Now()
	s.mu.Unlock()
	return &pullerv1.WitnessResponse{
		Fences: s.config.Catalog.FencesAfter(request.Revision), ConfirmedAgoMs: uint64(ago.Milliseconds()) + 1,
	}, nil
}

func (s *Service) peer(address string) pullerv1.LeasesClient {
	return pullerv1.NewLeasesClient(s.config.Dial(address))
}
