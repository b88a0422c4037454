package verify

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// checkResume checks where a stream opened, and credits it with the snapshot rows that its position covers.
func (s *stream) checkResume(e *record.Event) {
	g := s.g
	if e.Generation != 0 && e.Generation != g.Number && !g.repeated {
		s.fail(Fenced, "it opened in generation %d", e.Generation)
	}
	if s.stale && s.current == 0 && !metOutage(g.history, record.Period{Began: s.Began, Ended: e.At}) {
		s.fail(Fenced, "a session reconnected after another had taken over, although etcd could be asked")
	}
	if s.place != nil {
		s.whole, s.wholeIn = s.place.whole, s.place.wholeIn
		s.scanned.certain.Set(&s.place.certain)
		s.scanned.settled.Set(&s.place.covered)
		if lowest, highest := s.vouched(e); e.TS < lowest || e.TS > highest {
			s.fail(Resume, "it opened at %d from a position at %d, and not in [%d, %d]", e.TS, s.place.ts, lowest, highest)
		}
		return
	}
	lowest, highest := g.acknowledged(s.Part, record.Period{Began: s.Began, Ended: e.At}, func(c *checkpoint) {
		if c.ts <= e.TS {
			s.scanned.settled.Or(&s.scanned.settled, &c.covered)
		}
	})
	if e.TS < lowest || e.TS > highest {
		s.fail(Resume, "it opened at %d, but the acknowledged position is in [%d, %d]", e.TS, lowest, highest)
	}
}

// vouched bounds where a stream may open from its position. One from before an import must go back behind a replay, as the acknowledged one does.
func (s *stream) vouched(opened *record.Event) (lowest, highest uint64) {
	g, ts := s.g, s.place.ts
	if !s.Inherited || s.Via == record.Batched || s.place != g.exported().checkpoint(*s.From) || !g.mayReplay() || g.refills() {
		return ts, ts
	}
	lowest, highest = g.acknowledged(s.Part, record.Period{Began: s.Began, Ended: opened.At}, func(*checkpoint) {})
	return min(ts, max(lowest, g.earliestReplay())), min(ts, max(highest, g.replayedFrom()))
}

// earliestReplay returns the lowest start of any seek, behind which no position need go. It returns 0 if something else may have begun
// a replay: a clear, a change of parts, another import, a restore, or a call that may have taken effect twice.
func (g *generation) earliestReplay() uint64 {
	earliest := uint64(math.MaxUint64)
	for i, e := range g.earlier {
		wentBack := slices.ContainsFunc(e.Streams, func(s *record.Stream) bool { return s.Restored })
		if i > 0 && !e.isSought() || len(e.Edits)+len(e.Tables) > 0 || e.LostEtcd || e.Retried || g.Retried || wentBack {
			return 0
		}
		if i > 0 {
			earliest = min(earliest, e.StartTS)
		}
	}
	return earliest
}

// acknowledged bounds where a call may resume from a part's acknowledged position, and visits each checkpoint that may be in it.
func (g *generation) acknowledged(part int, call record.Period, visit func(*checkpoint)) (lowest, highest uint64) {
	lowest, highest = g.StartTS, g.StartTS
	if g.Restores != nil {
		lowest, highest = g.earlier[g.Restores.Generation].acknowledged(part, g.Restores.Period, visit)
		highest = max(highest, g.acknowledgedAfterLoss(part, visit))
	}
	if g.mayReplay() {
		lowest, highest = g.StartTS, min(highest, g.replayedFrom())
	}
	if g.Divides != nil {
		lowest, highest = g.acknowledgedBeforeDivision(part)
	}
	acks := slices.DeleteFunc(slices.Clone(g.Acks), func(a record.Ack) bool { return g.Streams[a.Stream].Part != part || a.Refused || a.Began > call.Ended })
	// A later session's first acknowledgement replaces the position, even with an older one.
	confirmed := slices.DeleteFunc(slices.Clone(acks), func(a record.Ack) bool { return !a.Confirmed || a.Ended >= call.Began || g.repeated })
	acks = slices.DeleteFunc(acks, func(a record.Ack) bool {
		return slices.ContainsFunc(confirmed, func(later record.Ack) bool { return g.streams[later.Stream].tookOverFrom(g.streams[a.Stream]) })
	})
	session := -1 // the stream that began the session whose acknowledgement is lowest
	for _, ack := range acks {
		c := g.checkpoint(ack.Place)
		visit(c)
		highest = max(highest, c.ts)
		if ack.Confirmed && ack.Ended < call.Began && !g.repeated && c.ts >= lowest {
			lowest, session = c.ts, g.streams[ack.Stream].takeover.index
		}
	}
	// That may also be so of one that is in doubt.
	for _, ack := range acks {
		if g.streams[ack.Stream].takeover.index > session {
			lowest = min(lowest, g.checkpoint(ack.Place).ts)
		}
	}
	return lowest, highest
}

// acknowledgedAfterLoss returns the highest position that a restored etcd may have taken before the pullers noticed.
// That needs a session and an edition that are in its backup, and that session must still have been the part's when etcd was lost.
func (g *generation) acknowledgedAfterLoss(part int, visit func(*checkpoint)) (highest uint64) {
	old := g.exported()
	if g.Backup == nil || !old.LostEtcd {
		return 0
	}
	for _, ack := range old.Acks {
		s, c := old.streams[ack.Stream], old.checkpoint(ack.Place)
		inBackup := s.takeover.Began < g.Backup.Ended && c.edition.ts <= old.editions[g.Restores.Edits].ts
		// The Go client repeats an acknowledgement until it gets an answer.
		isOnItsWay := !ack.Refused && (!ack.Confirmed || ack.Ended > old.Superseded)
		if s.Part == part && !s.Peek && inBackup && isOnItsWay && !s.fencedBy(old.Superseded) {
			visit(c)
			highest = max(highest, c.ts)
		}
	}
	return highest
}

// acknowledgedBeforeDivision bounds where a new part starts: no later than any old part that had one of its keys.
func (g *generation) acknowledgedBeforeDivision(part int) (lowest, highest uint64) {
	lowest, highest = math.MaxUint64, math.MaxUint64
	for i, old := range g.previous().lastEdition().parts {
		low, high := g.previous().acknowledged(i, g.Divides.Period, func(*checkpoint) {})
		lowest = min(lowest, low)
		if old.overlaps(g.editions[0].parts[part]) {
			highest = min(highest, high)
		}
	}
	return lowest, highest
}

// metOutage reports whether a puller may have had to answer a call from its cache.
func metOutage(h *record.History, call record.Period) bool {
	return slices.ContainsFunc(h.Outages, func(p record.Period) bool { return p.Began <= call.Ended && call.Began <= p.Ended })
}

// checkTrial allows a call to go unanswered, and to get as far as its Opened event while etcd is away.
func checkTrial(h *record.History, t record.Trial, result *Result) {
	result.Counts.Trials++
	switch {
	case t.Served || t.Opened && !metOutage(h, t.Period):
		result.add(Positions, t.Subscription, "%s with %s was accepted at %s", t.Call, t.With, t.Ended)
	case t.Code == codes.Unknown || t.Code == codes.Internal:
		result.add(Errors, t.Subscription, "%s with %s failed with %s: %s", t.Call, t.With, t.Code, t.Error)
	}
}

// anyRival asks about each other stream that tried to take over this one's part.
func (s *stream) anyRival(matches func(*stream) bool) bool {
	return !s.Peek && slices.ContainsFunc(s.g.streams, func(r *stream) bool {
		return r != s.takeover && r.Part == s.Part && !r.Peek && !r.Reconnect && matches(r)
	})
}

// tookOverFrom reports whether this stream's session certainly came after another's.
func (s *stream) tookOverFrom(other *stream) bool {
	return !s.Peek && s.takeover.Began > other.takeover.Events[0].At
}

// followsRestore reports whether a consumer of the generation had gone back to a backup, whose history nothing held.
func (s *stream) followsRestore() bool {
	return slices.ContainsFunc(s.g.streams[:s.index+1], func(r *stream) bool { return r.Restored && r.Part == s.Part })
}

// fencedBy reports whether a rival, a seek or a delete had certainly ended this stream's session by a time.
func (s *stream) fencedBy(at record.Time) bool {
	return s.g.Replaced != 0 && s.g.Replaced < at || s.anyRival(func(r *stream) bool {
		return len(r.Events) > 0 && r.Began > s.takeover.Events[0].At && r.Events[0].At < at
	})
}

// maybeReplaced reports whether a takeover or a seek can have ended the stream.
// A request that got no answer may arrive at any later time.
func (s *stream) maybeReplaced() bool {
	sought := s.g.repeated || s.g.Superseded != 0 && s.g.Superseded < s.Ended
	return sought || s.anyRival(func(r *stream) bool {
		return r.Began < s.Ended && (len(r.Events) == 0 || r.Events[0].At > s.takeover.Began)
	})
}

// maybeDeleted reports whether the subscription can have been deleted before the stream ended.
func (s *stream) maybeDeleted() bool {
	deleted := func(g *record.Generation) bool { return g.Deleted && g.Superseded < s.Ended }
	return deleted(s.g.Generation) || slices.ContainsFunc(s.g.later, deleted)
}

func (s *stream) maybeLostEtcd() bool {
	lost := func(g *record.Generation) bool { return g.LostEtcd && g.Superseded < s.Ended }
	return lost(s.g.Generation) || slices.ContainsFunc(s.g.later, lost)
}

// mayLackCopy reports whether the stream was refused, as the manual has it, until someone says whose rows its copy has.
func (s *stream) mayLackCopy() bool {
	return record.AsksForCopy(s.Error) && s.g.CopyUnsaid && (len(s.g.Parts) > 1 && len(s.g.earlier) > 0 || s.maybeDeleted())
}

// maybePartless reports whether a change of parts can have done away with the stream's part before it opened.
func (s *stream) maybePartless() bool {
	return len(s.Events) == 0 && slices.ContainsFunc(s.g.later, func(g *record.Generation) bool {
		return g.Divides != nil && g.Divides.Began < s.Ended && len(g.Parts) <= s.Part
	})
}

// needed returns a timestamp below which the stream had no use for history when it ended.
func (s *stream) needed() uint64 {
	switch {
	case s.place == nil:
		return max(s.settled, s.g.StartTS)
	case len(s.Events) > 0:
		return s.settled // After an import that can be below the position.
	}
	lowest, _ := s.vouched(&record.Event{At: s.Ended})
	return lowest
}

// reopenedAfterImport reports whether a peek began again after a delete, and the subscription ended with its generation restored.
func (s *stream) reopenedAfterImport() bool {
	var all []*record.Generation
	for _, g := range s.g.earlier {
		all = append(all, g.Generation)
	}
	all = slices.Concat(all, []*record.Generation{s.g.Generation}, s.g.later)
	since := all[len(s.g.earlier):]
	deleted := slices.IndexFunc(since, func(g *record.Generation) bool { return g.Deleted }) // A seek may have come just before.
	return s.Peek && deleted >= 0 && len(s.g.later) > 0 && record.Original(all, all[len(all)-1]) == record.Original(all, s.g.Generation) &&
		slices.ContainsFunc(s.Events, func(e record.Event) bool { return e.Kind == record.Opened && e.At > since[deleted].Superseded })
}

func (s *stream) checkEnd() {
	s.g.result.Counts.Streams++
	switch {
	case !s.Lingered:
	case s.g.Superseded != 0 && s.g.Replaced == 0 && !s.fencedBy(s.Ended):
		s.fail(Delivered, "the call that was to end its generation was never answered")
	case !s.reopenedAfterImport():
		s.fail(Fenced, "it was never cut off after a takeover, a seek or a delete")
	case s.watermark < s.g.history.EndTS:
		s.fail(Delivered, "it reopened after an import, and stopped at watermark %d, short of %d", s.watermark, s.g.history.EndTS)
	}
	explained := false
	switch s.Code {
	case codes.OK:
		explained = true
	case codes.Unavailable:
		explained = s.Via == record.GRPC // the Go client reconnects by itself
	case codes.Aborted:
		explained = s.maybeReplaced()
	case codes.NotFound:
		explained = s.maybeDeleted()
	case codes.FailedPrecondition:
		explained = s.maybeLostEtcd() || s.mayLackCopy() // The first is held, or the pullers must be restarted.
	case codes.InvalidArgument:
		explained = s.maybeDeleted() || s.maybePartless() // its position or its part may exist no more
	case codes.OutOfRange:
		s.g.result.Counts.HistoryGone++
		// History is held for the part's present consumer alone.
		explained = s.g.history.HoldsLapse || s.Peek || s.maybeReplaced() || s.followsRestore()
		if needed := s.needed(); s.SafePoint != 0 && s.SafePoint <= needed {
			s.fail(Errors, "it needed history from %d, and the store had it from %d: %s", needed, s.SafePoint, s.Error)
		}
	}
	if !explained {
		s.fail(Errors, "it ended for no reason with %s: %s", s.Code, s.Error)
	}
}

func (g *generation) checkAcks() {
	tried := map[record.Place]bool{}
	for _, ack := range g.Acks {
		g.result.Counts.Acks++
		// Confirming a position that is already durable changes nothing.
		if s := g.streams[ack.Stream]; ack.Confirmed && !tried[ack.Place] && (s.Peek || s.fencedBy(ack.Began)) {
			s.current = ack.Event
			s.fail(Fenced, "its position was acknowledged, although it was not the part's consumer")
		}
		tried[ack.Place] = true
	}
}
