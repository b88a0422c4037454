package catalog

import (
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// watchPoll is how often a wait for the watch looks at the cache.
const watchPoll = 5 * time.Millisecond

// Confirm returns once the cache has every head that was stored before the call. It costs etcd one small read.
func (c *Catalog) Confirm(ctx context.Context) error {
	resp, err := c.getCurrent(ctx, latestHeadKey)
	if err != nil || len(resp.Kvs) == 0 {
		return err
	}
	return c.AwaitRevision(ctx, resp.Kvs[0].ModRevision)
}

// AwaitRevision waits for the watch to deliver a write under live/.
func (c *Catalog) AwaitRevision(ctx context.Context, revision int64) error {
	_, err := call(ctx, "etcd's watch", func(ctx context.Context) (struct{}, error) {
		for c.Revision() < revision {
			if !wait.Sleep(ctx, watchPoll) {
				return struct{}{}, ctx.Err()
			}
		}
		return struct{}{}, nil
	})
	return err
}

// nextSession returns one that is above session, and above all that were given out under the same name before ts.
// It counts in microseconds, which JavaScript's numbers hold exactly.
func nextSession(session, ts uint64) uint64 {
	return max(session, uint64(tso.Time(ts).UnixMicro())) + 1
}

// numberedInTickOf reports whether s has sessions that count from the same time as ts. The store's clock moves only every 50 ms.
func (s *Subscription) numberedInTickOf(ts uint64) bool {
	return slices.Max(s.head.Sessions) > 0 && nextSession(0, ts) == nextSession(0, max(s.ID, s.head.ImportTs))
}

// IsFirstSession reports whether session is that of a part's first consumer, whom none can have preceded.
func (s *Subscription) IsFirstSession(session uint64) bool {
	return session == nextSession(0, s.ID) && !s.head.HasPredecessor
}

// Revision returns that of etcd at which s was stored.
func (s *Subscription) Revision() int64 { return s.revision }

// LatestHead returns the highest Revision of any subscription.
func (c *cache) LatestHead() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.latestHead
}

// Fence returns s's current sessions.
func (s *Subscription) Fence() *pullerv1.Fence {
	fence := &pullerv1.Fence{
		Name: s.Name, SubscriptionId: s.ID, Sessions: s.head.Sessions, Divided: s.Division, Epoch: s.Epoch, Generation: s.Generation, Ended: s.head.Ended,
	}
	if s.head.ImportTs != 0 {
		fence.ImportedSession = nextSession(0, s.head.ImportTs)
	}
	return fence
}

// maxEnded keeps the head small, since each takeover rewrites it.
const maxEnded = 4

// endedBy returns Head.Ended for an acceptance that replaces s.
func (s *Subscription) endedBy(next *catalogv1.Head) []*pullerv1.EndedSessions {
	if slices.Equal(next.Sessions, s.head.Sessions) || slices.Max(s.head.Sessions) == 0 || s.head.Spec.Sink != "" {
		return s.head.Ended
	}
	ended := &pullerv1.EndedSessions{Generation: s.Generation, Divided: s.Division, ImportedSession: s.Fence().ImportedSession}
	ended.Base = slices.Min(slices.DeleteFunc(slices.Clone(s.head.Sessions), func(session uint64) bool { return session == 0 })) - 1
	for part, session := range s.head.Sessions {
		if s.SessionOf(uint32(part), session-1) == session { // Its consumer may not have heard of the renewal.
			session--
		}
		ended.Offsets = append(ended.Offsets, max(session, ended.Base)-ended.Base)
	}
	all := append(slices.Clone(s.head.Ended), ended)
	return all[max(len(all)-maxEnded, 0):]
}

// FencesAfter returns the sessions of the subscriptions that were written after revision.
func (c *cache) FencesAfter(revision int64) (fences []*pullerv1.Fence) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.latestHead <= revision {
		return nil
	}
	for _, e := range c.entries {
		if e.sub.revision > revision {
			fences = append(fences, e.sub.Fence())
		}
	}
	return fences
}
