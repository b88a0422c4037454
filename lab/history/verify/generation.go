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
	// repeated says that its seek was retried, and may have taken effect once more.
	repeated bool

	parts   []*part
	streams []*stream
	// scanned holds, for each checkpoint so far, the numbers of the keys whose snapshot rows it covers.
	scanned map[record.Place]*big.Int
}

// part is what one share of a subscription must deliver.
type part struct {
	keys     map[string]bool
	accounts []string
	changes  []change
	// snapshot holds the numbers of the keys that must have a snapshot row.
	snapshot big.Int
	// watermarks holds each new highest that any of its consumers received.
	watermarks []receipt
}

type receipt struct {
	at        record.Time
	watermark uint64
}

func newGeneration(h *record.History, recorded *record.Generation, t *truth, result *Result) *generation {
	g := &generation{
		Generation: recorded, history: h, truth: t, result: result, scanned: map[record.Place]*big.Int{},
		name: fmt.Sprintf("%s generation %d", recorded.Subscription, recorded.Number),
	}
	g.repeated = g.Retried && lastNumber(h, recorded) != g.Number
	for _, ranges := range g.Parts {
		g.parts = append(g.parts, g.newPart(ranges))
	}
	takeovers := map[int]*stream{}
	for i, recorded := range g.Streams {
		s := &stream{Stream: recorded, g: g, index: i, part: g.parts[recorded.Part], place: recorded.From, failed: map[Promise]bool{}}
		if !s.Reconnect {
			takeovers[s.Consumer] = s
		}
		s.takeover = takeovers[s.Consumer]
		s.stale = s.Reconnect && s.fencedBy(s.Began)
		g.streams = append(g.streams, s)
	}
	return g
}

// lastNumber returns an upper bound on the subscription's generation until g was superseded, or 0.
func lastNumber(h *record.History, g *record.Generation) uint64 {
	for _, next := range h.Generations[slices.Index(h.Generations, g)+1:] {
		if next.Subscription == g.Subscription {
			return next.Number - 1
		}
	}
	return g.LastNumber
}

func (g *generation) newPart(ranges record.Ranges) *part {
	p := &part{keys: map[string]bool{}}
	for number, key := range g.truth.keys {
		if !ranges.Contain(key) || !g.Keys.Contain(key) {
			continue
		}
		p.keys[key] = true
		if g.truth.accounts[key] {
			p.accounts = append(p.accounts, key)
		}
		if g.Snapshot && g.truth.at(key, g.StartTS).value != "" {
			p.snapshot.SetBit(&p.snapshot, number, 1)
		}
	}
	for _, c := range g.truth.changes {
		if p.keys[c.key] {
			p.changes = append(p.changes, c)
		}
	}
	return p
}

func (g *generation) check() {
	g.result.Counts.Generations++
	if g.StartTS < g.EarliestTS || g.StartTS > g.LatestTS {
		g.result.add(Start, g.name, "it starts at %d, outside [%d, %d]", g.StartTS, g.EarliestTS, g.LatestTS)
	}
	g.checkParts()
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

func (g *generation) event(p record.Place) *record.Event { return &g.Streams[p.Stream].Events[p.Event] }

func (g *generation) checkParts() {
	for _, key := range g.truth.keys {
		owners := 0
		for _, p := range g.parts {
			if p.keys[key] {
				owners++
			}
		}
		if owners != 1 && g.Keys.Contain(key) {
			g.result.add(Parts, g.name, "%q is in %d parts", key, owners)
			return
		}
	}
}

// checkDelivered applies to a subscription's last generation.
func (g *generation) checkDelivered() {
	reached := make([]uint64, len(g.parts))
	for _, s := range g.streams {
		if !s.Peek {
			reached[s.Part] = max(reached[s.Part], s.watermark)
		}
	}
	for i, watermark := range reached {
		if watermark < g.history.EndTS {
			g.result.add(Delivered, g.name, "part %d stopped at watermark %d, short of %d", i, watermark, g.history.EndTS)
		}
	}
}
