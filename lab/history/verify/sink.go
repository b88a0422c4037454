package verify

import (
	"fmt"
	"maps"
	"math"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// sink plays a reader of a destination, who applies each row as it comes to a copy that outlives every generation.
type sink struct {
	*record.Sink
	truth  *truth
	result *Result
	failed map[Promise]bool
	// current is the index of the delivery being checked.
	current int

	// held has the timestamp of the last row that was applied to each key.
	held     map[string]uint64
	arrived  map[change]bool
	written  map[writtenRow]bool
	requests map[string]bool
	sessions map[int]uint64
	progress map[partOf]*sinkProgress
}

// writtenRow is what files may hold only once.
type writtenRow struct {
	change
	op         record.Op
	generation uint64
}

type partOf struct {
	part       int
	generation uint64
}

type sinkProgress struct {
	watermark uint64
	// owed holds the changes, to any keys, that no watermark or marker has covered yet.
	owed []change
}

func checkSink(h *record.History, recorded *record.Sink, t *truth, result *Result) {
	s := &sink{
		Sink: recorded, truth: t, result: result, failed: map[Promise]bool{}, held: map[string]uint64{}, arrived: map[change]bool{},
		written: map[writtenRow]bool{}, requests: map[string]bool{}, sessions: map[int]uint64{}, progress: map[partOf]*sinkProgress{},
	}
	for i := range s.Deliveries {
		s.current = i
		if s.admit(&s.Deliveries[i]) {
			s.apply(&s.Deliveries[i])
		}
	}
	last := s.Generations[len(s.Generations)-1]
	for part := range last.Parts {
		var reached uint64
		for of, p := range s.progress {
			if of.part == part && of.generation >= last.Number {
				reached = max(reached, p.watermark)
			}
		}
		if reached < h.EndTS {
			s.fail(Delivered, "part %d stopped at watermark %d, short of %d", part, reached, h.EndTS)
		}
	}
}

func (s *sink) fail(p Promise, format string, args ...any) {
	if !s.failed[p] {
		s.failed[p] = true
		s.result.add(p, fmt.Sprintf("the %s sink, delivery %d", s.Destination, s.current), format, args...)
	}
}

// admit drops what a webhook's receiver is told to drop. The other destinations must shut out a former owner themselves.
func (s *sink) admit(d *record.Delivery) bool {
	late := d.Session != 0 && d.Session < s.sessions[d.Part]
	s.sessions[d.Part] = max(s.sessions[d.Part], d.Session)
	if s.Destination != record.Webhook {
		if late {
			s.fail(Fenced, "session %d wrote after session %d", d.Session, s.sessions[d.Part])
		}
		return true
	}
	seen := s.requests[d.RequestID]
	s.requests[d.RequestID] = true
	return !late && !seen
}

// generation returns the last one up to a number. If that is not the very one, it was made by a seek that got no answer.
func (s *sink) generation(number uint64) (g *record.Generation, known bool) {
	g = s.Generations[0]
	for _, later := range s.Generations {
		if later.Number <= number {
			g = later
		}
	}
	return g, g.Number == number
}

func (s *sink) apply(d *record.Delivery) {
	g, _ := s.generation(d.Generation)
	if d.Part >= len(g.Parts) {
		s.fail(Parts, "there is no part %d", d.Part)
		return
	}
	if d.Clear != nil {
		maps.DeleteFunc(s.held, func(key string, _ uint64) bool { return d.Clear.Contains(key) })
	}
	for _, row := range d.Rows {
		s.checkRow(d, row)
		if s.Destination == record.Files {
			s.checkOnce(d, row)
		}
		s.held[row.Key] = row.TS
	}
	if covered := max(d.Watermark, d.ResumeTS); covered != 0 {
		s.checkComplete(d, covered)
	}
	if d.Watermark != 0 {
		s.checkWatermark(d)
	}
}

// isExact reports whether a delivery is known to be of a generation whose only snapshot is an exact one.
func (s *sink) isExact(d *record.Delivery) bool {
	g, known := s.generation(d.Generation)
	return known && !g.Rolling && len(g.Edits) == 0
}

func (s *sink) checkRow(d *record.Delivery, row record.Row) {
	s.result.Counts.SinkRows++
	g, _ := s.generation(d.Generation)
	if !g.Keys.Contain(row.Key) || s.Destination != record.Kafka && !g.Parts[d.Part].Contains(row.Key) {
		s.fail(Genuine, "%q is not one of this part's keys", row.Key)
	}
	written := s.truth.at(row.Key, row.TS)
	if row.Op == record.Snapshot {
		if row.Value != written.value || row.Value == "" || row.TS < g.StartTS || row.TS > g.StartTS && s.isExact(d) {
			s.fail(Genuine, "got %v, but the start is %d and the row was then %q", row, g.StartTS, written.value)
		}
		return
	}
	s.arrived[change{row.Key, row.TS}] = true
	if written.ts != row.TS || written.value != row.Value || written.op() != row.Op {
		s.fail(Genuine, "got %v, but the last commit by then was %s %q at %d", row, written.op(), written.value, written.ts)
	}
	if previous := s.truth.previous(g, row); row.Previous != previous {
		s.fail(Previous, "got %v, want the previous value %q", row, previous)
	}
}

func (s *sink) checkOnce(d *record.Delivery, row record.Row) {
	id := writtenRow{change{row.Key, row.TS}, row.Op, d.Generation}
	if s.written[id] && (row.Op != record.Snapshot || s.isExact(d)) {
		s.fail(Replay, "%v was listed twice", row)
	}
	s.written[id] = true
	if row.Op != record.Snapshot && row.TS > d.ResumeTS {
		s.fail(Batches, "a marker that resumes at %d lists %v", d.ResumeTS, row)
	}
}

func (s *sink) progressOf(d *record.Delivery) *sinkProgress {
	of := partOf{d.Part, d.Generation}
	if s.progress[of] == nil {
		g, known := s.generation(d.Generation)
		from := g.StartTS
		if !known {
			from = math.MaxUint64
		}
		s.progress[of] = &sinkProgress{owed: changesAbove(s.truth.changes, from)}
	}
	return s.progress[of]
}

func (s *sink) checkComplete(d *record.Delivery, covered uint64) {
	g, _ := s.generation(d.Generation)
	for p := s.progressOf(d); len(p.owed) > 0 && p.owed[0].ts <= covered; p.owed = p.owed[1:] {
		if c := p.owed[0]; g.Parts[d.Part].Contains(c.key) && !s.arrived[c] {
			s.fail(Complete, "%q at %d did not come before %d was covered", c.key, c.ts, covered)
		}
	}
}

func (s *sink) checkWatermark(d *record.Delivery) {
	g, _ := s.generation(d.Generation)
	p := s.progressOf(d)
	if d.Watermark < p.watermark {
		s.fail(Monotonic, "watermark %d came after %d", d.Watermark, p.watermark)
	}
	p.watermark = max(p.watermark, d.Watermark)
	for _, key := range s.truth.keys {
		ts, isHeld := s.held[key]
		want := s.truth.at(key, d.Watermark)
		if (isHeld && ts < want.ts || !isHeld && want.value != "") && g.Parts[d.Part].Contains(key) {
			s.fail(Replica, "at watermark %d the copy has %q as of %d, and the store has %q from %d", d.Watermark, key, ts, want.value, want.ts)
		}
	}
}
