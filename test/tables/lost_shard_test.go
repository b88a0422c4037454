package tables

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

func TestAShardThatIsLostBetweenADeleteAndAnImportFailsTheSubscription(t *testing.T) {
	im, ctx := startTiDB(t), t.Context()
	row := map[string]string{rowKey([2]int64{busy, 1}): "\x00"}
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "busy", Prefixes: [][]byte{[]byte(tableKeys(busy))}})
	f.getsKeys(row)
	f.stop()
	var export *fairfeedv1.Export
	im.await("the record of splits", func() bool {
		export = must(exportOf(ctx, im.api, "busy"))
		return len(export.Subscriptions[0].SplitKeys) > 0
	})
	reimport := func(between func()) *fairfeedv1.Subscription {
		im.operate(t, "busy", "delete --force")
		between()
		return must(im.api.ImportSubscriptions(ctx, export)).Subscriptions[0]
	}
	if sub := reimport(func() {}); sub.State == fairfeedv1.Subscription_FAILED {
		t.Fatalf("with no loss it has failed: %s", sub.StateReason)
	}
	sub := reimport(func() {
		im.killPullers(0, 1)
		must(im.control.Change(ctx, control.Change{Do: scenario.LoseShards, OfTables: true, Shards: 100}, 0))
		im.await("the empty shard", func() bool {
			return must(im.store.GetPDClient().GetRegion(ctx, []byte(rowsOf(busy)))).Meta.GetRegionEpoch().GetVersion() == 1
		})
		im.startPullers(0, 1)
	})
	if sub.State != fairfeedv1.Subscription_FAILED || !strings.Contains(sub.StateReason, "lost some of its data") {
		t.Fatalf("it is %s: %s", sub.State, sub.StateReason)
	}
	im.operate(t, "busy", "seek --to now --snapshot --force")
	f.start()
	f.getsKeys()
}
