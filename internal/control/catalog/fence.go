package catalog

import (
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/position"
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
	if isStepped(ctx) {
		return c.Sync(ctx)
	}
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

// FollowsAnother reports whether this process took the place of one that ran with another catalog. This etcd may have no trace of its leases.
func (c *Catalog) FollowsAnother() bool { return c.formerCatalog != 0 && c.formerCatalog != c.ID() }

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

// maxEnded keeps the head small, since each takeover rewrites it. Older records are merged into one.
const maxEnded = 4

// noteEnded completes the head of an acceptance that replaces previous, which is nil for a new name.
func noteEnded(next *catalogv1.Head, previous *Subscription) {
	switch {
	case previous == nil:
	case slices.Equal(next.Sessions, previous.head.Sessions):
		next.Ended = previous.head.Ended
		return
	default:
		next.Ended = previous.ended()
	}
	if next.UnusedSessions = nil; next.Spec.Sink == "" {
		next.UnusedSessions = packSessions(next.Sessions)
	}
}

// ended returns Head.Ended for when s's sessions are over.
func (s *Subscription) ended() []*pullerv1.EndedSessions {
	used := slices.Clone(s.head.Sessions)
	for part, session := range used {
		if session == position.SessionIn(s.head.UnusedSessions, part) {
			used[part] = 0
		} else if s.SessionOf(uint32(part), session-1) == session { // Its consumer may not have heard of the renewal.
			used[part]--
		}
	}
	last := packSessions(used)
	if last == nil || s.head.Spec.Sink != "" {
		return s.head.Ended
	}
	last.Generation, last.Divided, last.ImportedSession = s.Generation, s.Division, s.Fence().ImportedSession
	all := append(slices.Clone(s.head.Ended), last)
	if len(all) <= maxEnded {
		return all
	}
	// Whatever ended an older session than these, its part has had another consumer since.
	old, recent := all[:len(all)-maxEnded], all[len(all)-maxEnded:]
	var latest []uint64
	for _, ended := range old {
		latest = padded(latest, len(ended.GetOffsets()))
		for part := range ended.GetOffsets() {
			latest[part] = max(latest[part], position.SessionIn(ended, part))
		}
	}
	return slices.Concat([]*pullerv1.EndedSessions{packSessions(latest)}, recent)
}

// packSessions returns nil if all are 0.
func packSessions(sessions []uint64) *pullerv1.EndedSessions {
	given := slices.DeleteFunc(slices.Clone(sessions), func(session uint64) bool { return session == 0 })
	if len(given) == 0 {
		return nil
	}
	packed := &pullerv1.EndedSessions{Base: slices.Min(given) - 1}
	for _, session := range sessions {
		packed.Offsets = append(packed.Offsets, max(session, packed.Base)-packed.Base)
	}
	return packed
}

// HasSuccessor reports whether an import has ended reader's session, and its part has had a consumer since. No import
// can prove that it knows of every takeover, so such a reader is never told to subscribe again, which would displace that one.
func (s *Subscription) HasSuccessor(reader *pullerv1.Reader) bool {
	if s == nil || s.ID != reader.SubscriptionId || reader.Session == 0 || reader.Session >= nextSession(0, s.head.ImportTs) {
		return false
	}
	return slices.ContainsFunc(s.ended(), func(used *pullerv1.EndedSessions) bool {
		sharesKeys := used.GetDivided() != reader.Division || position.SessionIn(used, int(reader.Part)) != 0
		return reader.Session < used.GetImportedSession() && sharesKeys
	})
}

// FencesAfter returns the sessions of the subscriptions that were written after revision. It reports false if one of those may have been deleted.
func (c *cache) FencesAfter(revision int64) (fences []*pullerv1.Fence, whole bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if whole = c.lostHead <= revision; !whole || c.latestHead <= revision {
		return nil, whole
	}
	for _, e := range c.entries {
		if e.revision > revision {
			fences = append(fences, e.Fence())
		}
	}
	return fences, true
}

// Renew gives reader's consumer the next session, which fences the acknowledgements that it has on their way.
// A repeat changes nothing, whether its first try went unanswered or it arrives late.
func (c *Catalog) Renew(ctx context.Context, reader *pullerv1.Reader) (*Subscription, error) {
	return c.modify(ctx, reader.Name, func(sub *Subscription, head *catalogv1.Head) error {
		if sub.SessionOf(reader.Part, reader.Session) != reader.Session {
			return nil
		}
		if err := sub.checkReader(reader); err != nil {
			return err
		}
		if head.RenewedFrom == nil {
			head.RenewedFrom = map[uint32]uint64{}
		}
		head.RenewedFrom[reader.Part] = reader.Session
		head.Sessions[reader.Part]++
		return c.admitTakeover(sub)
	})
}

// SessionOf returns the session of the consumer that had session: the same, unless Renew has just replaced it.
func (s *Subscription) SessionOf(part uint32, session uint64) uint64 {
	if session != 0 && s.head.RenewedFrom[part] == session && s.IsCurrent(part, session+1) {
		return session + 1
	}
	return session
}

// IsCurrent reports whether s has that part, and session is its consumer's.
func (s *Subscription) IsCurrent(part uint32, session uint64) bool {
	return int(part) < len(s.Parts) && s.Parts[part].Session == session
}

// Takeover is the first revision with a part's present session that this puller knew of, and when it learned of that.
type Takeover struct {
	Revision int64
	Learned  time.Time
	// sinkSince is the first that it knew of with the present sink, or lack of one.
	sinkSince int64
}

// TakeoverOf returns that of a part. Other parts' takeovers, and pauses, do not move it.
func (s *Subscription) TakeoverOf(part uint32) Takeover {
	if int(part) < len(s.takeovers) {
		return s.takeovers[part]
	}
	return Takeover{s.revision, s.Learned, s.revision}
}

// inheritTakeovers keeps those of an earlier revision whose sessions still stand. Nobody may have seen s yet.
func (s *Subscription) inheritTakeovers(earlier *Subscription) {
	takeovers := make([]Takeover, len(s.Parts))
	for i, part := range s.Parts {
		source := s
		if earlier.ID == s.ID && earlier.Division == s.Division && earlier.IsCurrent(uint32(i), part.Session) {
			source = earlier
		}
		takeovers[i] = source.TakeoverOf(uint32(i))
		if earlier.ID == s.ID && earlier.head.ImportTs == s.head.ImportTs && earlier.head.SinkVersion == s.head.SinkVersion {
			takeovers[i].sinkSince = earlier.TakeoverOf(0).sinkSince
		}
	}
	s.takeovers = takeovers
}

// IsSink reports whether s is delivered to one.
func (s *Subscription) IsSink() bool { return s.head.Spec.Sink != "" }

// HasHadOnlySinksSince reports whether every session under its name that was current at revision, or later, is a sink's.
func (s *Subscription) HasHadOnlySinksSince(revision int64) bool {
	isAsCreated := s.head.SinkVersion == 0 && s.head.ImportTs == 0 && !s.head.HasPredecessor
	return s.IsSink() && (isAsCreated || s.TakeoverOf(0).sinkSince <= revision)
}
