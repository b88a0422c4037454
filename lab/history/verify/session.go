package verify

import (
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
	if s.stale && s.current == 0 && !s.metOutage(e.At) {
		s.fail(Fenced, "a session reconnected after another had taken over, although etcd could be asked")
	}
	if s.place != nil {
		s.scanned.Or(&s.scanned, g.scanned[*s.place])
		if want := g.event(*s.place).TS; e.TS != want {
			s.fail(Resume, "it opened at %d from a position at %d", e.TS, want)
		}
		return
	}
	lowest, highest := g.StartTS, g.StartTS
	for _, ack := range g.Acks {
		if g.Streams[ack.Stream].Part != s.Part || ack.Began > e.At {
			continue
		}
		s.scanned.Or(&s.scanned, g.scanned[ack.Place])
		ts := g.event(ack.Place).TS
		highest = max(highest, ts)
		if ack.Confirmed && ack.Ended < s.Began && !g.repeated {
			lowest = max(lowest, ts)
		}
	}
	if e.TS < lowest || e.TS > highest {
		s.fail(Resume, "it opened at %d, but the acknowledged position is in [%d, %d]", e.TS, lowest, highest)
	}
}

// metOutage reports whether a puller may have had to open the stream from its cache.
func (s *stream) metOutage(opened record.Time) bool {
	return slices.ContainsFunc(s.g.history.Outages, func(p record.Period) bool { return p.Began <= opened && s.Began <= p.Ended })
}

// anyRival asks about each other stream that tried to take over this one's part.
func (s *stream) anyRival(matches func(*stream) bool) bool {
	return !s.Peek && slices.ContainsFunc(s.g.streams, func(r *stream) bool {
		return r != s.takeover && r.Part == s.Part && !r.Peek && !r.Reconnect && matches(r)
	})
}

// fencedBy reports whether a rival had certainly taken over from this stream's session by a time.
func (s *stream) fencedBy(at record.Time) bool {
	return s.anyRival(func(r *stream) bool {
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

// needed returns a timestamp below which the stream had no use for history when it ended.
func (s *stream) needed() uint64 {
	if s.place != nil {
		return s.g.event(*s.place).TS
	}
	return max(s.settled, s.g.StartTS)
}

func (s *stream) checkEnd() {
	s.g.result.Counts.Streams++
	if s.Lingered {
		s.fail(Fenced, "it was never cut off after a takeover or a seek")
	}
	explained := false
	switch s.Code {
	case codes.OK:
		explained = true
	case codes.Unavailable:
		explained = s.Via == record.GRPC // the Go client reconnects by itself
	case codes.Aborted:
		explained = s.maybeReplaced()
	case codes.OutOfRange:
		s.g.result.Counts.HistoryGone++
		// History is held for the part's present consumer alone.
		explained = s.g.history.HoldsLapse || s.Peek || s.maybeReplaced()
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
