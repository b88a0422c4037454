package tables

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// No puller runs during the exchanges, and the store collects them before any returns.
func TestRulesFollowAPartitionThroughCollectedHistory(t *testing.T) {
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
	all["parked"].expect(`consume`)
	im.killPullers(0, 1)
	for name, statements := range gaps {
		all[name].commit(statements)
	}
	must(im.store.GetPDClient().UpdateGCSafePoint(t.Context(), im.now()))
	im.startPullers(0, 1)

	const seek, row = `sub seek --force --snapshot --to now; `, `{"id":1,"region":1}`
	all["direct"].expect(seek+`consume`, row)
	for _, name := range []string{"staged", "parked"} {
		all[name].expect(seek+`! consume`, `"archive": it may have got withheld rows of "`+name+`"."orders"`)
		all[name].expect(`sub change --force --columns "$n.orders: !card" --where "$n.orders: region = 1" --columns "$n.flat: *" `+
			`--columns "$n.archive: *, !card" --where "$n.archive: region = 1"; consume`, row)
	}
	out := filepath.Join(t.TempDir(), "out")
	all["young"].expect(seek + `fairfeed consume $n --ack --take-over --until now >` + out)
	var leak error
	if strings.Contains(string(must(os.ReadFile(out))), "SECRET") {
		leak = errors.New("the partition's rows are sent whole")
	}
	testtool.KnownIssue(t, "exchange-in-collected-history", leak)
}
