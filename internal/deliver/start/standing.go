package start

import (
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Established reports whether a stream that opens at a position is no newcomer. It must have been sent
// more of its changes than it is owed, or a newcomer would gain that standing by one watermark and a restart.
// A cluster's first subscriptions start as established, since nobody was there before them.
func (s *Starter) Established(sub *catalog.Subscription, at position.Position) bool {
	if len(at.Unscanned) > 0 && sub.Edition == 0 { // after a change in place, only the legs that have rows to read are on probation
		return false
	}
	served, owed := tso.Sub(at.TS, sub.StartTS), tso.Sub(s.feed.Now(), at.TS)
	return served > max(owed, 0) || !sub.CreateTime.After(s.catalog.FirstCohortEnd())
}
