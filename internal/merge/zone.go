package merge

import (
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// Zones decide only which puller is listed first for a piece. So pick goes there once that has proved itself, and leaves it for any fresher one.

// PullersIn returns the pullers that layout has in a zone.
func PullersIn(layout *pullerv1.Layout, zone string) []string {
	for _, z := range layout.GetZones() {
		if z.Name == zone {
			return z.Pullers
		}
	}
	return nil
}

// path is the way of a slice's live changes to the reader. Pieces with the same one may join.
type path struct {
	owner, near string
	// proxied says that near is not among the slice's pullers, so it can only pass on the owner's legs.
	proxied bool
}

// pathTo finds the nearest of a slice's pullers, or else the proxy that the reader's zone has for its owner.
// All readers there choose the same proxy, so each change crosses to it once.
func (m *merger) pathTo(layout *pullerv1.Layout, pullers []string) path {
	owner, own := pullers[0], PullersIn(layout, m.Zone)
	if at := slices.IndexFunc(pullers, func(puller string) bool { return slices.Contains(own, puller) }); at >= 0 || len(own) == 0 {
		return path{owner: owner, near: pullers[max(at, 0)]}
	}
	before := 0
	for _, zone := range layout.Zones {
		if at := slices.Index(zone.Pullers, owner); at >= 0 {
			return path{owner: owner, near: own[(before+at)%len(own)], proxied: true}
		}
		if zone.Name != m.Zone {
			before += len(zone.Pullers)
		}
	}
	return path{owner: owner, near: owner}
}

func (p *piece) path() path {
	return p.merger.pathTo(p.merger.layouts.current.Load(), *p.pullers.Load())
}

// home returns the puller that the piece prefers. A snapshot and a first catch-up stay with the owner, which shares
// pages among them. And no saving is worth a rewind, which a move would be once the record of deliveries has overflowed.
func (p *piece) home() string {
	path, memory := p.path(), p.merger.Memory
	mayRewind := p.puller != path.near && (p.delivered.lostTS > p.progress.TS || memory.Used() >= memory.Free())
	if !p.progress.established || len(p.progress.unscanned) > 0 || mayRewind || p.stranded.Load() {
		return path.owner
	}
	return path.near
}

// leaveFailingHome goes back to the owner from a near puller whose legs keep failing, since its probes may be sound.
func (p *piece) leaveFailingHome(failures int) {
	if failures > 1 && p.puller == p.home() && p.puller != p.owner() {
		p.merger.record.Leave(p.puller, outrunAfter)
		p.puller = p.owner()
	}
}
