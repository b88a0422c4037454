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
}

// Ready reports whether puller has caught up well enough for its place: as the successor of owner, or else as a standby.
type Ready func(puller, owner string, succeeds bool) bool

// Step returns the live layout one move closer to plan. Pullers that are gone
// drop out at once. Those that should have a slice are first added to the end
// of its list, and take the first places only when all of them are ready.
func Step(live, plan Layout, roster Roster, ready Ready) Layout {
	pieces := overlay(live, plan, roster)
	chooseSubstitutes(pieces, roster.Serving)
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
	always := func(string, string, bool) bool { return true }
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
func chooseSubstitutes(pieces []piece, serving []string) {
	busy := map[string]float64{}
	for _, p := range pieces {
		for _, puller := range p.wanted {
			busy[puller]++
		}
	}
	for i := range pieces {
		for p := &pieces[i]; len(p.wanted) < min(p.places, len(serving)); {
			substitute := least(Except(serving, p.wanted), func(puller string) float64 { return busy[puller] })
			p.wanted = append(p.wanted, substitute)
			busy[substitute]++
		}
	}
}

func (p piece) nextList(ready Ready) []string {
	holders := p.listed[:min(len(p.listed), copies)]
	unready := func(puller string) bool {
		return !slices.Contains(p.listed, puller) || !ready(puller, holders[0], puller == p.wanted[0] && puller != holders[0])
	}
	if slices.Equal(holders, p.wanted) || !slices.ContainsFunc(p.wanted, unready) {
		return p.wanted
	}
	return slices.Concat(holders, Except(p.wanted, holders))
}
