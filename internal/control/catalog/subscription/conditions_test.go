package subscription

import (
	"testing"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

func TestAConditionThatHasGoneStillTestsThePast(t *testing.T) {
	table := &fairfeedv1.Table{Id: 1, Database: "shop", Name: "t", Columns: []*fairfeedv1.Column{{Id: 1, Name: "a", Type: fairfeedv1.Column_INT}}}
	resolve := func(spec view.Spec, former *view.Rules, from, to uint64) *view.Spec {
		t.Helper()
		rules, _ := view.Propose(spec)
		trail := view.TrailOf(view.Step{TS: from, Changes: []*fairfeedv1.TableChange{{After: table}}}, view.Step{TS: to})
		resolved, err := rules.Resolve(trail, view.Command{Former: former, CheckedTS: from})
		if spec.List = resolved.List; err != nil {
			t.Fatal(err)
		}
		return &spec
	}
	for _, where := range [][]string{{"a = 1"}, nil} {
		for _, position := range []uint64{1, 5} { // From the later, only a replay meets the condition.
			former, _ := view.Parse(*resolve(view.Spec{Tables: []string{"shop.*", "!shop.x*"}, Where: where}, nil, 1, 1))
			spec := resolve(view.Spec{Tables: []string{"shop.*", "!shop.x*"}}, former, position, 5)
			head := &catalogv1.Head{Spec: &fairfeedv1.SubscriptionSpec{Tables: spec.Tables}, AllowList: spec.List}
			if tests := New("orders", head, new(Shape), 0).TestsRows(); tests != (where != nil) {
				t.Errorf("after %q, from %d, it says %t", where, position, tests)
			}
		}
	}
}
