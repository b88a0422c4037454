package scenario

import "slices"

// MeasuresZones reports whether the run counts the bytes that cross zones.
func (s *Scenario) MeasuresZones() bool { return s.Store.Zones > 0 && s.Pullers.Zones > 0 }

func (v *validator) crossings() {
	for _, c := range v.Pass {
		v.place = where(c.Line)
		v.require(v.MeasuresZones() || c.Check != "zone_crossings" && c.Check != "page_crossings", "%s needs store.zones and pullers.zones", c.Check)
	}
	v.place = "store"
	hasSidecar := slices.ContainsFunc(v.Subscriptions, func(s Subscription) bool { return s.Via == ViaSidecar }) ||
		slices.ContainsFunc(v.Timeline, func(e Event) bool { return e.Via == ViaSidecar })
	v.require(!v.MeasuresZones() || !hasSidecar, "the lab cannot count a sidecar's bytes by zone, so zones cannot be combined with via: sidecar")
	v.require(!v.MeasuresZones() || !slices.ContainsFunc(v.Timeline, func(e Event) bool { return e.Do == ReplacePlacement }),
		"placement's new member would have no proxy to count its bytes, so zones cannot be combined with %s", ReplacePlacement)
}
