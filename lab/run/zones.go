package run

import (
	"cmp"
	"net"
	"slices"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// The bytes that cross zones are counted on the wire: by a proxy where both ends are a puller or the store,
// and at a consumer's own sockets. Placement is in the first zone.

// crosses reports whether a proxy must count the traffic between two ends.
func (m *machine) crosses(a, b proxy.Endpoint) bool {
	zoneOf := func(end proxy.Endpoint) int {
		switch end.Kind {
		case proxy.Node:
			return m.scenario.Store.ZoneOf(end.Index)
		case proxy.Puller:
			return m.scenario.Pullers.ZoneOf(end.Index)
		default:
			return 0
		}
	}
	counted := func(end proxy.Endpoint) bool { return end.Kind != proxy.Consumer && end.Index >= 0 } // -1 is the lab's own
	return m.scenario.MeasuresZones() && counted(a) && counted(b) && zoneOf(a) != zoneOf(b)
}

// crossings returns what has crossed zones through this machine's proxies, less what had before.
func (m *machine) crossings(before judge.Crossings) judge.Crossings {
	since := judge.Crossings{Store: -before.Store, Peers: -before.Peers}
	for ends, bytes := range m.network.Carried() {
		switch {
		case !m.crosses(ends[0], ends[1]):
		case ends[0].Kind == ends[1].Kind:
			since.Peers += bytes
		default:
			since.Store += bytes
		}
	}
	return since
}

// zoneOf returns the name of a consumer's zone, or "" if the pullers have none. Consumers are dealt to the zones in turn.
func (r *consumerRole) zoneOf(c *reader) string {
	if r.scenario.Pullers.Zones == 0 {
		return ""
	}
	return scenario.ZoneName(c.number % cmp.Or(r.scenario.Store.Zones, r.scenario.Pullers.Zones))
}

// farPullers returns the addresses of those outside a consumer's zone.
func (r *consumerRole) farPullers(c *reader) (far []string) {
	if !r.scenario.MeasuresZones() {
		return nil
	}
	for i, address := range r.addresses {
		if r.scenario.Pullers.ZoneOf(i) == c.number%r.scenario.Store.Zones {
			continue
		}
		resolved, err := net.ResolveTCPAddr("tcp", address)
		if err != nil {
			r.abort(err)
		}
		far = append(far, resolved.String())
	}
	return far
}

// proxied reports whether a proxy must stand between a server and some clients.
func (m *machine) proxied(server proxy.Endpoint, clients ...proxy.Endpoint) bool {
	return m.everCut(server, clients...) || slices.ContainsFunc(clients, func(client proxy.Endpoint) bool { return m.crosses(server, client) })
}
