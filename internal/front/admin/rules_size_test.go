package admin

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

func TestChangesCannotAddUpToRulesThatAreTooLarge(t *testing.T) {
	// Each list has over half of the limit.
	large := func(database string) (rules []string) {
		for i := range 20 {
			rules = append(rules, fmt.Sprintf(`%s./^tenant%d_\pL{1,64}$/`, database, i))
		}
		return rules
	}
	type request = fairfeedv1.ChangeSubscriptionRequest
	for name, c := range map[string]struct {
		has    catalog.Rules
		change *request
		fits   bool
	}{
		"more tables":      {catalog.Rules{Tables: large("a")}, &request{AddTables: large("b")}, false},
		"beside columns":   {catalog.Rules{Columns: large("a")}, &request{AddTables: large("b")}, false},
		"a repeat":         {catalog.Rules{Tables: large("a")}, &request{AddTables: large("a")}, true},
		"in their place":   {catalog.Rules{Where: large("a")}, &request{Where: &fairfeedv1.Rules{Rules: large("b")}}, true},
		"too large before": {catalog.Rules{Tables: large("a"), Where: large("b")}, &request{AddTables: []string{"c.*"}}, true},
	} {
		if err := checkChangedSize(c.has, c.change); c.fits != (err == nil) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
