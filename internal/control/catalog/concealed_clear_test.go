package catalog

import (
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestASeekKeepsTheClearOfAPendingRepairAmongWithheldRows(t *testing.T) {
	rescanRow := func(w shopWorld, table int64, handle byte) keys.Set {
		key := row.Range(table).Start + string(handle)
		asked := keys.Set{{Start: key, End: keys.Next(key)}}
		w.changeShop(Change{Rescan: asked})
		return asked
	}
	for name, meanwhile := range map[string]func(shopWorld){
		"at once":            func(shopWorld) {},
		"after another seek": func(w shopWorld) { must(w.seekToNow()) },
		"after many more repairs": func(w shopWorld) {
			for handle := range byte(subscription.MaxEdits / 2) {
				rescanRow(w, 9, handle)
			}
		},
		"after its history has gone": func(w shopWorld) {
			w.fake.Collect(tso.Add(w.fake.Advance(2*w.Catalog.pd.Holds.MaxAge()), -time.Minute))
		},
	} {
		for _, start := range []fairfeedv1.SubscriptionSpec_Start{fairfeedv1.SubscriptionSpec_NOW, fairfeedv1.SubscriptionSpec_ROLLING} {
			t.Run(name+", from "+start.String(), func(t *testing.T) {
				w := newShopWorld(t, start, "")
				w.changeShop(Change{Where: paidOnly})
				rescanRow(w, 8, 1)
				w.settle("shop")
				pending := rescanRow(w, 8, 2)
				meanwhile(w)
				sub := must(w.seekToNow())
				if cleared := sub.ConcealedClear(0, must(w.Resume(sub, 0, nil, 0)).Clear).Bounds(); len(pending.Subtract(cleared)) > 0 {
					t.Errorf("it clears %q", cleared)
				}
			})
		}
	}
}
