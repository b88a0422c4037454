package verify

import (
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

const never record.Time = math.MaxInt64

// successorsFirstRow returns when a consumer that certainly took over from this stream's session first got a row.
func (s *stream) successorsFirstRow() record.Time {
	first := never
	if s.Peek || len(s.Events) == 0 {
		return first
	}
	for _, r := range s.g.streams {
		if r.Part == s.Part && !r.Peek && r.takeover.Began > s.takeover.Events[0].At {
			first = min(first, firstRow(r.Stream))
		}
	}
	before := s.g.Generation
	for _, next := range s.g.later {
		if before.Deleted && next.Restores == nil {
			break // a create under the same name makes another subscription
		}
		for _, r := range next.Streams {
			if r.Part == s.Part && !r.Peek {
				first = min(first, firstRow(r))
			}
		}
		before = next
	}
	return first
}

func firstRow(s *record.Stream) record.Time {
	if i := slices.IndexFunc(s.Events, func(e record.Event) bool { return len(e.Rows) > 0 }); i >= 0 {
		return s.Events[i].At
	}
	return never
}

// handOut checks that the Go client gave rows to no replaced consumer, and applies them to a shared replica.
func (s *stream) handOut(e *record.Event) {
	late := e.Asked > s.succeeded
	if late && s.Via != record.GRPC && len(e.Rows) > 0 {
		s.fail(Takeover, "it was handed %q at %d, %s after its successor's first row", e.Rows[0].Key, e.Rows[0].TS, e.Asked-s.succeeded)
	}
	if !s.g.SharedReplica || s.Peek {
		return
	}
	// A process can freeze with a row in its hands. Only that row gets the manual's timestamp check, which would hide the rest.
	frozen := !late && e.At > s.succeeded
	for _, row := range e.Rows {
		if !frozen || row.TS > s.part.replica[row.Key].TS {
			s.part.replica[row.Key] = row
		}
	}
}

// checkReplica checks that no key of a shared replica is behind a watermark of its present consumer.
func (s *stream) checkReplica(e *record.Event) {
	if s.Peek || e.At > s.succeeded {
		return
	}
	var stale []string
	for key, row := range s.part.replica {
		if s.g.truth.at(key, e.Watermark).ts > row.TS {
			stale = append(stale, key)
		}
	}
	if len(stale) > 0 {
		key := slices.Min(stale)
		s.fail(Replica, "at watermark %d, %d keys of the replica are out of date: %q is as of %d, and changed at %d",
			e.Watermark, len(stale), key, s.part.replica[key].TS, s.g.truth.at(key, e.Watermark).ts)
	}
}
