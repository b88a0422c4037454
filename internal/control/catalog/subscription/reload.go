package subscription

import (
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// NewlyWithholds reports whether a change of rules that a part has yet to acknowledge may take rows or values from its copy.
func (s *Subscription) NewlyWithholds(acked PartProgress) bool {
	took, _ := s.RulesSince(acked.Edition)
	return took
}

// Unswept returns the keys that a stream from start owes, and that a sink's last owner may have been about to clear
// without the stream saying so again. No clear waits where rules withhold rows, since its bounds would show their keys.
func (s *Subscription) Unswept(part uint32, start Resumption) keys.Set {
	rules := s.Rules()
	if _, ofRules := s.Shape.Editions.SplitTables(start.Edition); len(ofRules) > 0 {
		rules = ofRules[0].FormerRules
	}
	switch owed := start.At.Unscanned.Intersect(s.Parts[part].Ranges); {
	case rules.WithholdRows():
	case start.Edition != 0 || s.Edition != 0:
		return owed
	case start.At.TS > s.StartTS: // A DDL may have brought them.
		return owed.Clip(schema.TableKeys)
	}
	return nil
}
