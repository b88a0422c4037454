package tables

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// No stream has met the rename, as when a sink is paused or a consumer is away.
func TestASeekWithASnapshotDropsNoRenamedTable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1)")
	n.expect(`sub create --table shop.items; consume`)
	n.commit("RENAME TABLE items TO goods")
	for _, kind := range []string{"exact", "rolling"} {
		n.expect(`! sub seek --force --to now --snapshot=`+kind, "--add-table 'shop.goods' to keep it")
	}
	n.expect(`sub change --add-table shop.goods; sub seek --force --to now --snapshot; consume`, `{"id":1}`)
}

func TestAReplayIsIncompleteWhileItLeavesOutATable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE cards (pan TEXT); CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1)")
	before := n.landed()
	n.commit("TRUNCATE items; INSERT INTO items VALUES (2)")
	n.expect(`create --table '!shop.cards'; consume`)
	n.expect(fmt.Sprintf(`sub seek --force --snapshot --to %d; sub describe`, before), "incomplete", "shop.items")
	n.expect(`consume`, `{"id":2}`)
	await(t, "it is complete", func() bool {
		return must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "shop"})).LackCount == 0
	})
}
