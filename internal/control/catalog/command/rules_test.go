package command

import (
	"fmt"
	"testing"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

func TestReplacingAllRulesNamesOnlyTheNewOnes(t *testing.T) {
	spec := &fairfeedv1.SubscriptionSpec{Columns: []string{"shop.a: !x", "shop.b: id"}, Where: []string{"shop.a: n = 1"}, NewTables: []string{"shop.c"}}
	sub := &subscription.Subscription{Head: &catalogv1.Head{Spec: spec}}
	rules := func(texts ...string) *fairfeedv1.Rules { return &fairfeedv1.Rules{Rules: texts} }
	given := Change{Columns: rules("", "shop.a: !x", "shop.b: id, n"), Where: rules("shop.a: n = 1"), NewTables: rules("", "shop.c")}.Given(sub)
	if got := fmt.Sprint(given.Columns, given.Where, given.NewTables); got != "[shop.b: id, n] [shop.a: n = 1] []" {
		t.Errorf("it gives %s", got)
	}
}
