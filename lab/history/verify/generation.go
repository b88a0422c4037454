package verify

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// generation checks what spans a generation's streams.
type generation struct {
	*record.Generation
	history *record.History
	truth   *truth
	result  *Result
	name    string
	// earlier and later are the subscription's other generations.
	earlier []*generation
	later   []*record.Generation
	// repeated says that its seek was retried, and may have taken effect once more.
	repeated bool

	// editions begins with the keys and parts that it started with.
	editions []*edition
	// watermarks holds, for each part, each new highest that any of its consumers received.
	watermarks  [][]receipt
	copies      copies
	streams     []*stream
	checkpoints map[record.Place]*checkpoint
	// batched has the changes that its consumers stored in batches.
	batched map[change]bool
}

// checkpoint is what a position stands for. Its snapshot rows are known once its stream has been checked that far.
type checkpoint struct {
	ts uint64
	// covered and certain are as a scan's settled and certain.
	covered, certain big.Int
	// edition is its stream's, and whole that of the last watermark that led up to it, if known.
	edition, whole *edition
	wholeIn        uint64
	// applied is how much had been done to its part's forgetful copy.
	applied int
	typed   *applied
}

func (g *generation) checkpoint(p record.Place) *checkpoint {
	if g.checkpoints[p] == nil {
		g.checkpoints[p] = &checkpoint{ts: g.event(p).TS, edition: g.editions[0]}
	}
	return g.checkpoints[p]
}

type receipt struct {
	at        record.Time
	watermark uint64
}

func newGeneration(h *record.History, recorded *record.Generation, earlier []*generation, t *truth, result *Result) *generation {
	g := &generation{
		Generation: recorded, history: h, truth: t, result: result, earlier: earlier, checkpoints: map[record.Place]*checkpoint{},
		batched: map[change]bool{}, name: fmt.Sprintf("%s generation %d", recorded.Subscription, recorded.Number),
	}
	if slices.ContainsFunc(earlier, func(e *generation) bool { return e.Deleted }) {
		g.name += fmt.Sprintf(" (after %d others)", len(earlier))
	}
	for _, next := range h.Generations[slices.Index(h.Generations, recorded)+1:] {
		if next.Subscription == g.Subscription {
			g.later = append(g.later, next)
		}
	}
	g.repeated = g.Retried && g.lastNumber() != g.Number
	g.watermarks = make([][]receipt, len(g.Parts))
	g.makeEditions()
	g.makeCopies()
	takeovers := map[int]*stream{}
	for i, recorded := range g.Streams {
		s := &stream{Stream: recorded, g: g, index: i, failed: map[Promise]bool{}}
		if s.Inherited {
			s.place = earlier[g.Restores.Generation].checkpoint(*s.From)
		} else if s.From != nil {
			s.place = g.checkpoint(*s.From)
		}
		if !s.Reconnect {
			takeovers[s.Consumer] = s
		}
		s.takeover = takeovers[s.Consumer]
		s.stale = s.Reconnect && s.fencedBy(s.Began)
		g.streams = append(g.streams, s)
	}
	for _, s := range g.streams {
		s.succeeded = s.successorsFirstRow()
	}
	return g
}

// lastNumber returns an upper bound on the subscription's generation until g was superseded, or 0.
func (g *generation) lastNumber() uint64 {
	if len(g.later) > 0 && g.later[0].Divides != nil {
		return g.later[0].Number
	}
	if len(g.later) > 0 && !g.Deleted {
		return g.later[0].Number - 1
	}
	return g.LastNumber
}

func (g *generation) check() {
	g.result.Counts.Generations++
	if g.StartTS < g.earliestStart() || g.StartTS > g.LatestTS {
		g.result.add(Start, g.name, "it starts at %d, outside [%d, %d]", g.StartTS, g.EarliestTS, g.LatestTS)
	}
	if len(g.earlier) > 0 && !g.previous().Deleted && g.Divides == nil && g.Number <= g.previous().Number {
		g.result.add(Start, g.name, "a seek did not start a new generation")
	}
	if g.Restores != nil {
		g.result.Counts.Imports++
	}
	if g.Divides != nil && g.Number != g.previous().Number && !g.previous().Retried {
		g.result.add(Start, g.name, "a change of parts started a new generation")
	}
	// In order of arrival, a checkpoint is known before any stream resumes from it.
	var places []record.Place
	for i, s := range g.Streams {
		for j := range s.Events {
			places = append(places, record.Place{Stream: i, Event: j})
		}
	}
	slices.SortStableFunc(places, func(a, b record.Place) int { return cmp.Compare(g.event(a).At, g.event(b).At) })
	for _, place := range places {
		g.streams[place.Stream].receive(place.Event)
	}
	for _, s := range g.streams {
		s.checkEnd()
	}
	g.checkAcks()
}

func (g *generation) previous() *generation { return g.earlier[len(g.earlier)-1] }

// formerPartStored reports whether a change was in a batch before some change of parts that led up to g, perhaps with imports before or after it.
func (g *generation) formerPartStored(c change, throughImports bool) bool {
	for divided := false; g.Divides != nil || g.Restores != nil && throughImports; g = g.predecessor() {
		if divided = divided || g.Divides != nil; divided && g.predecessor().batched[c] {
			return true
		}
	}
	return false
}

func (g *generation) lastEdition() *edition { return g.editions[len(g.editions)-1] }

func (g *generation) event(p record.Place) *record.Event { return &g.Streams[p.Stream].Events[p.Event] }

// checkDelivered applies to a subscription's last generation.
func (g *generation) checkDelivered() {
	reached := make([]uint64, len(g.Parts))
	for _, s := range g.streams {
		if !s.Peek && s.edition == g.lastEdition() {
			reached[s.Part] = max(reached[s.Part], s.watermark)
		}
	}
	for i, watermark := range reached {
		if watermark < g.history.EndTS {
			g.result.add(Delivered, g.name, "part %d stopped at watermark %d, short of %d", i, watermark, g.history.EndTS)
		}
	}
	if slices.Min(reached) >= g.history.EndTS {
		g.checkSharedCopy()
		g.checkVersionedEnd()
	}
}
