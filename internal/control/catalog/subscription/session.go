package subscription

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// NextSession returns one that is above session, and above all that were given out under the same name before ts.
// It counts in microseconds, which JavaScript's numbers hold exactly.
func NextSession(session, ts uint64) uint64 {
	return max(session, uint64(tso.Time(ts).UnixMicro())) + 1
}

// NumberedInTickOf reports whether s has sessions that count from the same time as ts. The store's clock moves only every 50 ms.
func (s *Subscription) NumberedInTickOf(ts uint64) bool {
	return slices.Max(s.Head.Sessions) > 0 && NextSession(0, ts) == NextSession(0, max(s.ID, s.Head.ImportTs))
}

// IsFirstSession reports whether session is that of a part's first consumer, whom none can have preceded.
func (s *Subscription) IsFirstSession(session uint64) bool {
	return session == NextSession(0, s.ID) && !s.Head.HasPredecessor
}

// Revision returns that of etcd at which s was stored.
func (s *Subscription) Revision() int64 { return s.revision }

// Fence returns s's current sessions.
func (s *Subscription) Fence() *pullerv1.Fence {
	fence := &pullerv1.Fence{
		Name: s.Name, SubscriptionId: s.ID, Sessions: s.Head.Sessions, Divided: s.Division, Epoch: s.Epoch, Generation: s.Generation, Ended: s.Head.Ended,
	}
	if s.Head.ImportTs != 0 {
		fence.ImportedSession = NextSession(0, s.Head.ImportTs)
	}
	return fence
}

// MaxEnded keeps the head small, since each takeover rewrites it. Older records are merged into one.
const MaxEnded = 4

// NoteEnded completes the head of an acceptance that replaces previous, which is nil for a new name.
func NoteEnded(next *catalogv1.Head, previous *Subscription) {
	switch {
	case previous == nil:
	case slices.Equal(next.Sessions, previous.Head.Sessions):
		next.Ended = previous.Head.Ended
		return
	default:
		next.Ended = previous.Ended()
	}
	if next.UnusedSessions = nil; next.Spec.Sink == "" {
		next.UnusedSessions = packSessions(next.Sessions)
	}
}

// Ended returns Head.Ended for when s's sessions are over.
func (s *Subscription) Ended() []*pullerv1.EndedSessions {
	used := slices.Clone(s.Head.Sessions)
	for part, session := range used {
		if session == position.SessionIn(s.Head.UnusedSessions, part) {
			used[part] = 0
		} else if s.SessionOf(uint32(part), session-1) == session { // Its consumer may not have heard of the renewal.
			used[part]--
		}
	}
	last := packSessions(used)
	if last == nil || s.Head.Spec.Sink != "" {
		return s.Head.Ended
	}
	last.Generation, last.Divided, last.ImportedSession = s.Generation, s.Division, s.Fence().ImportedSession
	all := append(slices.Clone(s.Head.Ended), last)
	if len(all) <= MaxEnded {
		return all
	}
	// Whatever ended an older session than these, its part has had another consumer since.
	old, recent := all[:len(all)-MaxEnded], all[len(all)-MaxEnded:]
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
	if s == nil || s.ID != reader.SubscriptionId || reader.Session == 0 || reader.Session >= NextSession(0, s.Head.ImportTs) {
		return false
	}
	return slices.ContainsFunc(s.Ended(), func(used *pullerv1.EndedSessions) bool {
		sharesKeys := used.GetDivided() != reader.Division || position.SessionIn(used, int(reader.Part)) != 0
		return reader.Session < used.GetImportedSession() && sharesKeys
	})
}

// SessionOf returns the session of the consumer that had session: the same, unless Renew has just replaced it.
func (s *Subscription) SessionOf(part uint32, session uint64) uint64 {
	if session != 0 && s.Head.RenewedFrom[part] == session && s.IsCurrent(part, session+1) {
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

// InheritTakeovers keeps those of an earlier revision whose sessions still stand. Nobody may have seen s yet.
func (s *Subscription) InheritTakeovers(earlier *Subscription) {
	takeovers := make([]Takeover, len(s.Parts))
	for i, part := range s.Parts {
		source := s
		if earlier.ID == s.ID && earlier.Division == s.Division && earlier.IsCurrent(uint32(i), part.Session) {
			source = earlier
		}
		takeovers[i] = source.TakeoverOf(uint32(i))
		if earlier.ID == s.ID && earlier.Head.ImportTs == s.Head.ImportTs && earlier.Head.SinkVersion == s.Head.SinkVersion {
			takeovers[i].sinkSince = earlier.TakeoverOf(0).sinkSince
		}
	}
	s.takeovers = takeovers
}

// IsSink reports whether s is delivered to one.
func (s *Subscription) IsSink() bool { return s.Head.Spec.Sink != "" }

// HasHadOnlySinksSince reports whether every session under its name that was current at revision, or later, is a sink's.
func (s *Subscription) HasHadOnlySinksSince(revision int64) bool {
	isAsCreated := s.Head.SinkVersion == 0 && s.Head.ImportTs == 0 && !s.Head.HasPredecessor
	return s.IsSink() && (isAsCreated || s.TakeoverOf(0).sinkSince <= revision)
}

// KnowsMore reports whether a has a later session of some part than any in b. Sessions only rise under one name.
func KnowsMore(a, b []*pullerv1.EndedSessions) bool {
	for _, ended := range a {
		for part := range ended.GetOffsets() {
			isKnown := func(other *pullerv1.EndedSessions) bool {
				return position.SessionIn(other, part) >= position.SessionIn(ended, part)
			}
			if position.SessionIn(ended, part) != 0 && !slices.ContainsFunc(b, isKnown) {
				return true
			}
		}
	}
	return false
}

// Resumes reports whether a stream of s can begin at a position that its consumer stored. It cannot after a seek, a
// change of parts, or the import of an export that is older than the position's edition.
func (s *Subscription) Resumes(token []byte) bool {
	reader, _, err := position.Decode(token)
	return err == nil && reader.SubscriptionId == s.ID && reader.Generation == s.Generation &&
		reader.Division == s.Division && s.Shape.Editions.Knows(reader.Edition)
}

// VouchedTS returns how far a position at ts is true of all s's keys, given its part's acknowledged one. A position from before an
// import may be of a state that went on without the keys which the export had added. No scan makes up for those that take only changes.
// And its copy may have had part of a replay since, unless it is of a batch or a sink, whose rows are never stored without a position.
func (s *Subscription) VouchedTS(issued *pullerv1.Reader, ofBatch bool, ts, ackedTS uint64) uint64 {
	if issued.SubscriptionId != s.ID || !s.ImportedAfter(issued.Epoch) {
		return ts
	}
	mayBeStale := issued.Session != 0 && !ofBatch && s.Head.Spec.Sink == ""
	if mayBeStale && s.Head.ReplayedFromTs != 0 && issued.Epoch < s.Head.ReplayedStamp {
		ts = min(ts, max(s.Head.ReplayedFromTs, ackedTS))
	}
	for _, edit := range s.Shape.Editions.After(issued.Edition) {
		if len(edit.UnscannedAdds) > 0 || len(edit.FormerRules.Tables) > 0 && edit.Brings != fairfeedv1.Edit_BRINGS_ALL {
			return min(ts, max(edit.Edition, ackedTS))
		}
	}
	return ts
}

// ImportedAfter reports whether s was imported after a stream's epoch began. That ends the stream, though its positions stay valid.
func (s *Subscription) ImportedAfter(epoch uint64) bool { return epoch < s.Head.GetImportTs() }

// MayPrecede reports whether reader could be of a later revision than s. An import may bring back an earlier generation.
func (s *Subscription) MayPrecede(reader *pullerv1.Reader) bool {
	return s.ID != reader.SubscriptionId || s.Generation != reader.Generation || s.Edition < max(reader.Edition, reader.Division) ||
		int(reader.Part) < len(s.Parts) && s.Parts[reader.Part].Session < reader.Session
}

// CheckReader names the widest change that has ended reader, since the narrower ones follow from it, unless a takeover came first.
func (s *Subscription) CheckReader(reader *pullerv1.Reader) error {
	switch {
	case s.ID != reader.SubscriptionId:
		return status.Errorf(codes.NotFound, "subscription %q was deleted, and the one that now has its name is another", s.Name)
	case len(s.Head.Ended) > 0 && position.WasTakenOverEarlier(reader, s.Fence()), s.HasSuccessor(reader):
		return position.Ended(reader, pullerv1.Ending_ENDING_TAKEN_OVER)
	case s.Generation != reader.Generation:
		return fail.Aborted("a seek or an import has moved subscription %q; subscribe again without a position, "+
			"but if your copy was restored from a backup, first seek with a snapshot",
			s.Name)
	case reader.Division > s.Division:
		return fail.Aborted("an import has moved subscription %q back to other parts; subscribe again without a position", s.Name)
	case reader.Division < s.Division && reader.Session == 0: // Only a takeover carries a position over to other parts.
		return fail.Aborted("subscription %q has been given other parts; subscribe again, to each of them, without a position", s.Name)
	case reader.Division < s.Division:
		return position.Ended(reader, position.EndingOf(reader, s.Fence()))
	}
	if err := s.CheckPart(reader.Part); err != nil {
		return err
	}
	if reader.Session != 0 && reader.Session != s.Parts[reader.Part].Session {
		return position.Ended(reader, position.EndingOf(reader, s.Fence()))
	}
	return nil
}

func (s *Subscription) CheckPart(part uint32) error {
	if int(part) >= len(s.Parts) {
		return fail.Invalid("subscription %q has parts 0 to %d, and no part %d", s.Name, len(s.Parts)-1, part)
	}
	return nil
}
