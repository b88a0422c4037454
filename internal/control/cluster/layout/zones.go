package layout

import "slices"

// Zones names the zone of each puller that has one. The pullers of a zone may fail together.
type Zones map[string]string

func (z Zones) together(a, b string) bool { return z[a] != "" && z[a] == z[b] }

// awayFrom returns the candidates outside puller's zone, or all of them if there are none.
func (z Zones) awayFrom(puller string, candidates []string) []string {
	away := slices.DeleteFunc(slices.Clone(candidates), func(p string) bool { return z.together(p, puller) })
	if len(away) == 0 {
		return candidates
	}
	return away
}

// Separate replaces each heir that shares its owner's zone, if one of pullers does not. No slice changes its owner.
func (z Zones) Separate(plan Layout, pullers []string) Layout {
	inherits := map[string]float64{}
	inheritsFrom := map[[2]string]float64{} // by zone and heir
	count := func(owner, heir string) {
		inherits[heir]++
		inheritsFrom[[2]string{z[owner], heir}]++
	}
	var exposed []int
	for i, s := range plan {
		switch {
		case len(s.Pullers) < copies || len(pullers) == 0:
		case z.together(s.Pullers[0], s.Pullers[1]):
			exposed = append(exposed, i)
		default:
			count(s.Pullers[0], s.Pullers[1])
		}
	}
	plan = slices.Clone(plan)
	for _, i := range exposed {
		owner := plan[i].Pullers[0]
		heir := least(z.awayFrom(owner, pullers), func(p string) float64 { return inherits[p] + inheritsFrom[[2]string{z[owner], p}] })
		if !z.together(owner, heir) {
			plan[i].Pullers = []string{owner, heir}
			count(owner, heir)
		}
	}
	return plan
}
