package catalog

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Otherwise the former rules would seem to have sent the table, and the new ones would owe none of its rows.
func TestAChangeKeepsTheHoldsThatAStreamStoredAfterItsAcceptance(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, "")
	table := func(id int64, name string) *fairfeedv1.Table {
		return &fairfeedv1.Table{Id: id, Database: "shop", Name: name, Columns: []*fairfeedv1.Column{{Id: 1, Name: "paid", Type: fairfeedv1.Column_INT}}}
	}
	orders, next := table(1, "orders"), table(2, "next")
	trail := view.TrailOf([]view.Step{{TS: 1, Changes: []*fairfeedv1.TableChange{{After: orders}}}, {TS: 2, Changes: []*fairfeedv1.TableChange{{After: next}}}})
	accepted := func(change Change) Change {
		sub := w.Cached("shop")
		rules := must(change.RulesFor(sub).View())
		check(t, rules.Accept(trail[:1], sub.Tables, must(sub.Rules().View())))
		change.Lineage = must(rules.Lineage())
		return change
	}
	sub := w.changeShop(accepted(Change{Where: &fairfeedv1.Rules{Rules: []string{"shop.orders: paid = 1"}}}))
	change, former := accepted(Change{Where: paidOnly}), must(sub.Rules().View())
	former.Follow(trail)
	check(t, w.KeepLineage(w.ctx, sub, former))
	present := must(w.changeShop(change).Rules().View())
	if former.Beside(present).Sends(next) || present.TracedTS() != 1 {
		t.Errorf("the former rules send it: %t, and the new ones have traced up to %d", former.Beside(present).Sends(next), present.TracedTS())
	}
}
