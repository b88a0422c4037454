package layout

import "slices"

// Roster says which pullers are there.
type Roster struct {
	// Serving pullers may be given slices. There must be one.
	Serving []string
	// Draining pullers keep theirs only until others are ready.
	Draining []string
	// Expected pullers are draining or have left, and may well be restarting. Their places are kept
	// empty: substitutes would register all of those shards, only to hand them back.
	Expected []string
	Zones    Zones
}

// Ready reports whether successor has caught up with owner in the live slice that holds key.
type Ready func(successor, owner, key string) bool

// Step returns the live layout one move closer to plan. Pullers that are gone
// drop out at once. One that should own a slice is first added to the end
// of its list, and takes the first place only when it is ready.
func Step(live, plan Layout, roster Roster, ready Ready) Layout {
	pieces := overlay(live, plan, roster)
	chooseSubstitutes(pieces, roster.Serving, roster.Zones)
	var next Layout
	for _, p := range pieces {
		list := p.nextList(ready)
		if p.planned || !slices.Equal(list, next[len(next)-1].Pullers) {
			next = append(next, Slice{Start: p.start, Pullers: list})
		}
	}
	return next
}

// Target returns where Step leads once every puller is ready.
func Target(live, plan Layout, roster Roster) Layout {
	always := func(_, _, _ string) bool { return true }
	return Step(Step(live, plan, roster, always), plan, roster, always)
}

// piece is a range that lies within one live and one planned slice.
type piece struct {
	start   string
	planned bool // whether a slice of the plan starts here
	listed  []string
	wanted  []string
	// places is how many pullers it should have for now.
	places int
}

func overlay(live, plan Layout, roster Roster) []piece {
	var starts []string
	for _, s := range slices.Concat(live, plan) {
		starts = append(starts, s.Start)
	}
	slices.Sort(starts)
	present := slices.Concat(roster.Serving, roster.Draining)
	var pieces []piece
	for _, start := range slices.Compact(starts) {
		home := plan[plan.find(start)]
		listed := among(live[live.find(start)].Pullers, present)
		// An absent puller's place goes to one that follows the keys already.
		wanted := among(slices.Concat(home.Pullers, Except(listed, home.Pullers)), roster.Serving)
		places := max(copies-len(among(home.Pullers, roster.Expected)), 1)
		pieces = append(pieces, piece{start, home.Start == start, listed, wanted[:min(len(wanted), copies)], places})
	}
	return pieces
}

// chooseSubstitutes fills the remaining places with the least busy pullers.
func chooseSubstitutes(pieces []piece, serving []string, zones Zones) {
	busy := map[string]float64{}
	for _, p := range pieces {
		for _, puller := range p.wanted {
			busy[puller]++
		}
	}
	for i := range pieces {
		for p := &pieces[i]; len(p.wanted) < min(p.places, len(serving)); {
			candidates := Except(serving, p.wanted)
			if len(p.wanted) > 0 {
				candidates = zones.awayFrom(p.wanted[0], candidates)
			}
			substitute := least(candidates, func(puller string) float64 { return busy[puller] })
			p.wanted = append(p.wanted, substitute)
			busy[substitute]++
		}
	}
}

func (p piece) nextList(ready Ready) []string {
	if len(p.listed) == 0 {
		return p.wanted
	}
	if owner, successor := p.listed[0], p.wanted[0]; owner == successor || slices.Contains(p.listed, successor) && ready(successor, owner, p.start) {
		return p.wanted
	}
	holders := p.listed[:min(len(p.listed), copies)]
	return slices.Concat(holders, Except(p.wanted[:1], holders))
}
