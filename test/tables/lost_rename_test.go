package tables

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

func TestASeekAsksBeforeItPassesARenameInCollectedHistory(t *testing.T) {
	testtool.Find(t, "mysqld")
	im := startImporter(t)
	f, d := im.addFront(t), startDatabase(t, postgreSQL)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE DATABASE yard; CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1); CREATE TABLE carts LIKE items")
	n.expect(`sub create --table shop.items --table shop.carts; consume; fairfeed subscription create carts --table shop.carts`)
	r := f.newReplica(n.session, d, "shop")
	r.name = "billing"
	r.command("create", fmt.Sprintf("--table 'shop.*' --sink '%s'", d.uri(d.address, "")))
	r.reach("watermark")
	im.killPullers(0, 1)
	n.commit("RENAME TABLE items TO yard.goods")
	must(im.store.GetPDClient().UpdateGCSafePoint(t.Context(), im.now()))
	im.startPullers(0, 1)

	for _, name := range []string{"shop", "billing"} {
		_, err := im.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: name, Snapshot: true})
		catalogtest.WantError(t, err, codes.FailedPrecondition, "no longer has the DDLs")
	}
	must(im.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: "carts", Snapshot: true}))
	n.expect(`! echo y | sub seek --snapshot --to now`, "only renamed", "shop.carts", "not confirmed")
	n.expect(`sub seek --force --snapshot --to now; sub change --add-table yard.goods; consume`, `{"id":1}`)
	r.command("pause", "")
	r.command("seek", "--force --snapshot --to now")
	r.command("change", "--add-table yard.goods")
	if rows := r.query("SELECT id FROM shop.items"); len(rows) != 1 {
		t.Errorf("before it has been told of the new name, the replica has %v", rows)
	}
	r.command("resume", "")
	r.reach("watermark")
	if rows := r.query("SELECT id FROM yard.goods"); len(rows) != 1 {
		t.Errorf("the replica has %v", rows)
	}
}
