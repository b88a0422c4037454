package tables

import (
	"fmt"
	"slices"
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
	export := must(exportOf(ctx, im.api, "busy"))
	reimport := func(between func()) *fairfeedv1.Subscription {
		im.operate(t, "busy", "delete --force")
		between()
		return must(im.api.ImportSubscriptions(ctx, export)).Subscriptions[0]
	}
	if sub := reimport(func() {}); sub.State == fairfeedv1.Subscription_FAILED {
		t.Fatalf("with no loss it has failed: %s", sub.StateReason)
	}
	sub := reimport(func() { im.loseUnseen(100, busy) })
	if sub.State != fairfeedv1.Subscription_FAILED || !strings.Contains(sub.StateReason, "lost some of its data") {
		t.Fatalf("it is %s: %s", sub.State, sub.StateReason)
	}
	im.operate(t, "busy", "seek --to now --snapshot --force")
	f.start()
	f.getsKeys()
}

// createManyTables makes them many, so that a loss is likely to spare the definitions.
func (im *importer) createManyTables() (ids []int64) {
	for id := int64(100); id < 150; id++ {
		im.create(id, fmt.Sprint("order", id))
		ids = append(ids, id)
	}
	check(im, im.control.SplitTables(im.Context(), ids...))
	return ids
}

var manyOrders = &fairfeedv1.SubscriptionSpec{Name: "orders", Tables: []string{"shop.order*"}}

func (im *importer) describeOrders() *fairfeedv1.Subscription {
	sub, _ := im.api.DescribeSubscription(im.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "orders"})
	return sub
}

func isLost(sub *fairfeedv1.Subscription) bool {
	return sub.GetState() == fairfeedv1.Subscription_FAILED && strings.Contains(sub.StateReason, "lost")
}

// A puller that starts knows no table's keys at first, and must not take them for keys that nobody follows.
func TestATablesShardThatIsLostWhileNoPullerRunsFailsItsSubscription(t *testing.T) {
	im := startTiDB(t)
	ids := im.createManyTables()
	im.subscribe(manyOrders).passes(im.now()).stop()
	im.loseUnseen(1, ids...)
	im.await("its failure", func() bool { return isLost(im.describeOrders()) })
}

// The pullers die as soon as the create has returned. A later subscription to the same tables has lost nothing.
func TestAShardThatIsLostBeforeAnyPullerFollowsItFailsItsSubscription(t *testing.T) {
	im := startTiDB(t)
	ids := im.createManyTables()
	must(im.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: manyOrders}))
	im.loseUnseen(1, ids...)
	im.await("its failure", func() bool { return isLost(im.describeOrders()) })
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "later", Tables: manyOrders.Tables}).passes(im.now())
}

// loseUnseen has an unsafe recovery replace some of the tables' shards at a time, until that of one of ids is among them.
func (im *importer) loseUnseen(shards int, ids ...int64) {
	im.killPullers(0, 1)
	rebuilt := func() (shards []uint64) {
		for _, id := range append([]int64{1, jobs, busy, target, target + 1}, ids...) {
			shards = append(shards, im.rebuiltShard(rowsOf(id)))
		}
		return shards
	}
	for !slices.ContainsFunc(ids, func(id int64) bool { return im.rebuiltShard(rowsOf(id)) != 0 }) {
		before := rebuilt()
		must(im.control.Change(im.Context(), control.Change{Do: scenario.LoseShards, OfTables: true, Shards: shards}, 0))
		im.await("an empty shard", func() bool { return !slices.Equal(rebuilt(), before) })
	}
	im.startPullers(0, 1)
}

// rebuiltShard returns the id of key's shard if that is at version 1, and otherwise 0.
func (im *importer) rebuiltShard(key string) (id uint64) {
	im.await("a route", func() bool {
		region := must(im.store.GetPDClient().GetRegion(im.Context(), []byte(key)))
		if region != nil && region.Meta.GetRegionEpoch().GetVersion() == 1 {
			id = region.Meta.Id
		}
		return region != nil && region.Meta != nil
	})
	return id
}

func TestAnImportFailsForTheLostShardOfATableThatCameAfterTheExport(t *testing.T) {
	im, ctx := startTiDB(t), t.Context()
	for _, name := range []string{"busy", "newer"} {
		must(im.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: name, Tables: []string{"shop." + name + "*"}}}))
	}
	export := must(im.api.ExportSubscriptions(ctx, new(fairfeedv1.ExportSubscriptionsRequest)))
	var newer []int64 // They are many, so that the loss is likely to spare the other shards.
	for id := int64(100); id < 150; id++ {
		im.create(id, fmt.Sprint("newer", id))
		newer = append(newer, id)
	}
	check(t, im.control.SplitTables(ctx, newer...))
	im.operate(t, "busy", "delete --force")
	im.operate(t, "newer", "delete --force")
	im.loseUnseen(1, newer...)
	fails := map[string]bool{"newer": true, "busy": im.rebuiltShard(rowsOf(busy)) != 0 || im.rebuiltShard(metaKey("DBs", "")) != 0}
	for _, sub := range must(im.api.ImportSubscriptions(ctx, export)).Subscriptions {
		if failed := sub.State == fairfeedv1.Subscription_FAILED; failed != fails[sub.Spec.Name] {
			t.Errorf("%s is %s: %s", sub.Spec.Name, sub.State, sub.StateReason)
		}
	}
}
