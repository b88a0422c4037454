package tables

import (
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// No puller runs during the exchanges, and the store collects them before any returns.
func TestATableThatMayHaveGotAPartitionInCollectedHistoryWaits(t *testing.T) {
	testtool.Find(t, "mysqld")
	im := startImporter(t)
	f := im.addFront(t)
	const exchange = "ALTER TABLE orders EXCHANGE PARTITION p0 WITH TABLE "
	gaps := map[string]string{
		"direct": exchange + "flat",
		"staged": exchange + "stage; ALTER TABLE archive EXCHANGE PARTITION p0 WITH TABLE stage",
		"parked": "ALTER TABLE archive EXCHANGE PARTITION p0 WITH TABLE stage",
		"young": `ALTER TABLE orders ADD PARTITION (PARTITION p1 VALUES LESS THAN (20)); INSERT INTO orders VALUES (11, 9, 'SECRET');
			ALTER TABLE orders EXCHANGE PARTITION p1 WITH TABLE flat`,
	}
	all := make(map[string]narrowed)
	for name := range gaps {
		n := narrowed{f.createDatabase(t, name), f.lab}
		n.commit(`CREATE TABLE flat (id INT PRIMARY KEY, region INT, card TEXT); CREATE TABLE stage LIKE flat;
			CREATE TABLE orders (id INT PRIMARY KEY, region INT, card TEXT) PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10));
			CREATE TABLE archive LIKE orders; INSERT INTO orders VALUES (1, 1, 'SECRET'), (2, 9, 'SECRET')`)
		n.expect(`sub create --table $n.orders --table $n.flat --table $n.archive --columns "$n.orders: !card" --where "$n.orders: region = 1" ` +
			`--columns "$n.flat: *" --columns "$n.archive: *"; consume`)
		all[name] = n
	}
	all["parked"].commit(exchange + "stage")
	all["parked"].expect(`! consume; sub change --add-table $n.orders; consume`)
	im.killPullers(0, 1)
	for name, statements := range gaps {
		all[name].commit(statements)
	}
	must(im.store.GetPDClient().UpdateGCSafePoint(t.Context(), im.now()))
	im.startPullers(0, 1)

	_, err := im.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: "young", Snapshot: true})
	catalogtest.WantError(t, err, codes.FailedPrecondition, "no longer has the DDLs")
	all["young"].expect(`! echo y | sub seek --snapshot --to now`, "young.archive", "Send them?", "not confirmed")
	for name, table := range map[string]string{"direct": "flat", "staged": "archive", "parked": "archive", "young": "flat"} {
		n := all[name]
		n.expect(`sub seek --force --snapshot --to now; consume; sub describe`, "Will wait:", name+"."+table, "--add-table")
		mend := `sub change --force --columns "$n.` + table + `: *, !card" --where "$n.` + table + `: region = 1"; consume`
		if name == "young" { // Its partition has no row that meets the condition.
			n.expect(mend)
		} else {
			n.expect(mend, `{"id":1,"region":1}`)
		}
	}
	all["direct"].expect(`sub seek --force --snapshot --to now; consume`, `{"id":1,"region":1}`)
}
