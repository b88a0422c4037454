package lease

import (
	"cmp"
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
	// isolatedAt is the last value of completeAt that rested on nobody's contact with etcd.
	isolatedAt time.Time
	heard      map[string]hearsay
	// cutOff is the peers whose last answer was that they had lost etcd too.
	cutOff map[string]bool
	// witnesses is the peers to ask without etcd. It has all that its own entry in etcd may name.
	witnesses []string
	// spares is how many of them may be silent. It is no more than its entry may say.
	spares int

	// grantors was read no earlier than listedAt.
	grantors map[string]grantor
	listedAt time.Time

	excuses excuses
}

// settling is a revision up to which the catalog's cache has been whole since a time.
type settling struct {
	revision int64
	since    time.Time
}

// hearsay is a fence that came from a peer.
type hearsay struct {
	fence *pullerv1.Fence
	at    time.Time
}

func newKnowledge() knowledge {
	return knowledge{heard: map[string]hearsay{}, cutOff: map[string]bool{}, excuses: newExcuses()}
}

func (k *knowledge) hear(fence *pullerv1.Fence) {
	// Within an epoch sessions only rise, so of two fences the later is greater at the first part that differs.
	known := k.heard[fence.GetName()].fence
	if cmp.Or(cmp.Compare(fence.GetEpoch(), known.GetEpoch()), slices.Compare(fence.GetSessions(), known.GetSessions())) > 0 {
		k.heard[fence.GetName()] = hearsay{proto.CloneOf(fence), time.Now()}
	}
}

func (k *knowledge) completeUpTo(at time.Time) {
	if at.After(k.completeAt) {
		k.completeAt = at
	}
}

func (k *knowledge) listed(grantors map[string]grantor, at time.Time) {
	if at.After(k.listedAt) {
		k.grantors, k.listedAt = grantors, at
	}
}

// period is how often a puller makes sure that it has missed no takeover.
func (s *Service) period() time.Duration { return s.config.term / 10 }

// lostEtcd reports whether a puller that etcd last confirmed so long ago has missed a round.
func (s *Service) lostEtcd(ago time.Duration) bool { return ago > 2*s.period() }

// EtcdDelay returns how long etcd took over the last round that it answered, or 0 if that was in good time.
func (s *Service) EtcdDelay() time.Duration {
	if took := time.Duration(s.lastRound.Load()); s.lostEtcd(took) {
		return took
	}
	return 0
}

// Run keeps the puller able to grant leases. When ctx ends, it waits for those that it granted, and returns nil.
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
	s.Drain(context.WithoutCancel(ctx))
	s.listedUntil.Store(nil)
	_ = s.withdraw(context.WithoutCancel(ctx)) // Or else the entry lapses.
	return nil
}

// withdraw takes the puller off the grantors: at once, or after a term if leases that Drain does not wait for may be in use.
func (s *Service) withdraw(ctx context.Context) error {
	left := s.stopGranting()
	if left.areNone() {
		return s.registry.grantors.Revoke(ctx, s.registry.lease, 2*s.period())
	}
	ctx, cancel := context.WithTimeout(ctx, 2*s.period())
	defer cancel()
	return s.registry.stop(ctx, s.config.term, left)
}

func (s *Service) askEtcd(ctx context.Context) {
	// A late answer still extends the grace, and a second try would only join the queue behind the first.
	ctx, cancel := context.WithTimeout(ctx, max(s.config.grace/4, s.config.term))
	defer cancel()
	s.mu.Lock()
	asked, excused, id := time.Now(), s.mu.excuses.needNewID(), s.registry.id
	s.mu.Unlock()

	grantors, err := s.registry.renew(ctx)
	if err == nil && grantors[s.config.Self].lease == s.registry.lease && s.config.Catalog.Confirm(ctx) == nil {
		stored := grantors[s.config.Self]
		own := s.confirm(asked, grantors)
		if excused && s.registry.id == id || stored.ID != s.registry.id { // The second follows a write whose answer was lost.
			own.ID = 0
		}
		if own.ID == 0 || own.Settled != stored.Settled || own.Spares != stored.Spares || !maps.Equal(own.Witnesses, stored.Witnesses) {
			_ = s.registry.write(ctx, own) // What is stored still holds, and the next round tries again.
		}
	}
	if s.registry.id != id && s.registry.id != 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mu.excuses.take(s.registry.id, asked, s.config.term)
	}
}

// confirm takes in a round that etcd has answered, and returns what the puller's entry may now say.
func (s *Service) confirm(asked time.Time, grantors map[string]grantor) grantor {
	own, members := grantors[s.config.Self], s.config.Peers()
	if s.settling.revision <= own.Settled || time.Since(s.settling.since) >= s.config.term {
		own.Settled = max(own.Settled, s.settling.revision)
		s.settling = settling{min(s.config.Catalog.LatestHead(), s.config.Catalog.Revision()), time.Now()}
	}

	s.listedUntil.Store(new(asked.Add(s.config.grace)))
	s.lastRound.Store(int64(time.Since(asked)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.confirmedAt = asked
	s.mu.completeUpTo(asked)
	s.mu.listed(grantors, asked)
	s.notePeersLocked(members)
	clear(s.mu.cutOff)
	maps.DeleteFunc(s.mu.heard, func(_ string, h hearsay) bool { return h.at.Before(asked) })
	s.mu.former = s.registry.former
	s.mu.witnesses = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(members), maps.Keys(own.Witnesses)))))
	storedSpares := own.Spares
	if time.Since(s.mu.isolatedAt) >= s.config.term { // or else it has leases that no witness could have stopped
		own.Witnesses = map[string]int64{}
		for _, member := range members {
			if g, found := grantors[member]; found {
				own.Witnesses[member] = g.ID
			}
		}
		own.Spares = spares(len(own.Witnesses))
	}
	s.mu.spares = min(own.Spares, cmp.Or(storedSpares, own.Spares))
	return own
}

func (s *Service) peer(address string) pullerv1.LeasesClient {
	return pullerv1.NewLeasesClient(s.config.Dial(address))
}
