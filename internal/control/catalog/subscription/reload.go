package subscription

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Reshaped returns the tables of which the rules that a stream has yet to hear of send other columns or rows,
// and those from which they take some.
func (s *Subscription) Reshaped(ctx context.Context, tables Definitions, start Resumption) (changed, narrowed keys.Set, _ error) {
	_, ofRules := s.Shape.Editions.SplitTables(start.Edition)
	for _, edit := range ofRules {
		difference, err := tables.Compare(ctx, s, edit.FormerRules, start.At.TS)
		if err != nil {
			return nil, nil, err
		}
		changed, narrowed = changed.Union(difference.Changed), narrowed.Union(difference.Narrowed)
	}
	return changed, narrowed, nil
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
