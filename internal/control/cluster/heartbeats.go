package cluster

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
)

// heartbeats has each puller's health at one moment.
type heartbeats map[string]health.Health

// slow reports whether a puller answers, and is clearly later than a serving one that has room.
func (h heartbeats) slow(addr string, roster layout.Roster) bool {
	return !h[addr].Gone && slices.ContainsFunc(roster.Serving, func(other string) bool { return h[addr].SlowBeside(h[other]) })
}

// steady reports whether the pullers' rates show their load: none is slow or cut off, and at most half are saturated.
func (h heartbeats) steady(roster layout.Roster) bool {
	unsaturated := slices.DeleteFunc(slices.Clone(roster.Serving), func(addr string) bool { return h[addr].Saturated })
	slow := func(addr string) bool { return h[addr].Gone || h.slow(addr, roster) }
	return 2*len(unsaturated) >= len(roster.Serving) && !slices.ContainsFunc(slices.Concat(roster.Serving, roster.Draining), slow)
}
