package scenario

import "strconv"

// minZones is how many a shard's three peers need, to have one each.
const minZones = 3

// ZoneName returns the label of a zone's nodes, and the --zone of its pullers.
func ZoneName(zone int) string { return "zone-" + strconv.Itoa(zone) }

// ZoneOf returns a node's zone. With no zones, all are in the first.
func (s *Store) ZoneOf(node int) int { return node * s.Zones / s.Nodes }

// NodesIn returns those of a group of nodes that are in a zone.
func (s *Store) NodesIn(zone int, group Nodes) Nodes {
	first := func(zone int) int { return (zone*s.Nodes + s.Zones - 1) / s.Zones }
	return Nodes{max(first(zone), group[0]), min(first(zone+1), group[1])}
}

// ZoneOf returns a puller's zone. With no zones, all are in the first.
func (p *Pullers) ZoneOf(puller int) int { return puller % max(p.Zones, 1) }

// Crosses reports whether a node and a puller are in different zones.
func (s *Scenario) Crosses(node, puller int) bool {
	return s.Store.Zones > 0 && s.Store.ZoneOf(node) != s.Pullers.ZoneOf(puller)
}

func (v *validator) storeZones() {
	st := &v.Store
	if v.place = "store"; st.Zones == 0 {
		return
	}
	v.require(st.Zones >= minZones && st.Zones <= st.Nodes, "zones must be from %d to the number of nodes", minZones)
	v.require(st.SafeTSInterval >= 0.01, "safe_ts_interval_s must be at least 0.01")
	for _, p := range st.Placement {
		v.require(st.Nodes > 0 && st.ZoneOf(p.Nodes[0]) == 0 && st.ZoneOf(p.Nodes[1]-1) == st.Zones-1,
			"the placement on nodes %v needs one in each of the %d zones", p.Nodes, st.Zones)
	}
}
