package tables

import (
	"fmt"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The consumer withholds nothing, so it reads its legs itself.
func TestARenameOutOfTheRulesDropsNoRowsUntilSomebodySaysSo(t *testing.T) {
	t.Parallel()
	f, d := startFront(t), startDatabase(t, postgreSQL)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1), (2); CREATE TABLE carts LIKE items; INSERT INTO carts VALUES (3)")
	const rules = "--table shop.items --table shop.carts"
	r := f.newReplica(n.session, d, "shop")
	r.name = "billing"
	r.command("create", fmt.Sprintf("%s --sink '%s'", rules, d.uri(d.address, "")))
	r.reach("watermark")
	n.expect(`sub create ` + rules + `; consume`)

	n.commit("INSERT INTO items VALUES (4); RENAME TABLE items TO goods; INSERT INTO goods VALUES (5)")
	const remedy = "--add-table 'shop.goods' to keep it"
	n.expect(`! consume; test -z "$(grep goods $n.out | grep -v error)"; sub describe`, `{"id":4}`, remedy, "failed", remedy)
	n.expect(`! sub seek --force --to now && ! sub seek --force --to now --snapshot && ! sub change --add-table shop.other`, remedy, remedy, remedy)
	n.expect(`sub change --add-table shop.goods; consume`, `{"id":5}`)
	await(t, "the replica stops", func() bool {
		status := r.describe()
		return status.State == fairfeedv1.Subscription_FAILED && strings.Contains(status.StateReason, remedy)
	})
	if rows := r.query("SELECT id FROM shop.items WHERE id < 3"); len(rows) != 2 {
		t.Errorf("while it has stopped, the replica has %v", rows)
	}
	r.command("change", "--add-table shop.goods")
	r.reach("watermark")
	if rows := fmt.Sprint(r.query("SELECT id FROM shop.goods ORDER BY id")); rows != "[[1] [2] [4] [5]]" {
		t.Errorf("the replica has %s", rows)
	}

	n.commit("RENAME TABLE carts TO trash")
	n.expect(`! consume; sub change --force --remove-table shop.trash; consume; test -z "$(grep trash $n.out)"`, "--remove-table 'shop.trash' to drop it")
	n.commit("CREATE TABLE next LIKE goods; INSERT INTO next VALUES (6); RENAME TABLE goods TO old, next TO goods")
	n.expect(`consume; sub change --swaps=stop`, `{"id":6}`)
	n.commit("RENAME TABLE goods TO next, old TO goods")
	n.expect(`! consume; sub change --add-table shop.goods; consume`, "has been swapped in", `{"id":5}`)
}
