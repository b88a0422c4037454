package destination

import (
	"context"
	"testing"
)

func TestAnOwnerIsGoneOnlyOnceItsClaimIsReleased(t *testing.T) {
	for name, test := range map[string]struct{ here, deletedHere, elsewhere, unknown, writing, gone bool }{
		"it is this cluster's":              {here: true},
		"another cluster has paused it":     {elsewhere: true},
		"it has moved to another cluster":   {deletedHere: true, elsewhere: true},
		"it is another store's":             {unknown: true},
		"it is a namesake in another store": {writing: true},
		"it is deleted, and slow to leave":  {deletedHere: true, writing: true, gone: true},
		"another cluster has deleted it":    {gone: true},
	} {
		answer := func(yes bool) func(context.Context, string, uint64) (bool, error) {
			return func(context.Context, string, uint64) (bool, error) { return yes, nil }
		}
		catalog := Catalog{Delivers: answer(test.here), Knows: answer(test.here || test.deletedHere)}
		catalog.FindClaim = func(context.Context, string, uint64) (_, _ bool, _ error) { return !test.unknown, test.elsewhere, nil }
		if err := catalog.CheckOwnerIsGone(t.Context(), Source{Name: "orders"}, test.writing, "it", "choose another"); (err == nil) != test.gone {
			t.Errorf("if %s, the answer is %v", name, err)
		}
	}
}
