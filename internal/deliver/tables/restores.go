package tables

import "math"

// A restore to a point in time ingests definitions, which look older than they are. A follower that was running hears of
// them at the restore's end. This file makes one that loads later tell the same story.

// lastIDAt returns an id above which no table that TiDB has numbered existed at ts, by the restores that began later.
func (s *Service) lastIDAt(ts uint64) int64 {
	last := int64(math.MaxInt64)
	if !s.hasTiDB() {
		return last
	}
	for _, r := range s.config.Imports.Latest() {
		if id, isKnown := r.LastIDBefore(); isKnown && ts < r.From {
			last = min(last, id)
		}
	}
	return last
}
