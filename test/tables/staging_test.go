package tables

import (
	"strings"
	"testing"
)

// A narrowed or excluded table and a whole one archive a partition each through one staging table.
func TestASharedStagingTableNarrowsNoWholeTable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	const (
		listed   = `sub create --table $n.orders --table $n.events --columns "$n.orders: !card" --where "$n.orders: region = 1"`
		excluded = `sub create --table "$n.*" --table "!$n.orders" --table $n.events`
		exchange = "ALTER TABLE events EXCHANGE PARTITION p0 WITH TABLE $o.stage"
	)
	for name, c := range map[string]struct{ create, then string }{
		"truncated":          {listed, "TRUNCATE $o.stage; " + exchange},
		"truncated_excluded": {excluded, "TRUNCATE $o.stage; " + exchange},
		"passed_on":          {listed, "ALTER TABLE $o.archive EXCHANGE PARTITION p0 WITH TABLE $o.stage; " + exchange},
		"deleted":            {listed, "DELETE FROM $o.stage; " + exchange},
		"deleted_excluded":   {excluded, "DELETE FROM $o.stage; " + exchange},
		"renumbered":         {listed, "DELETE FROM $o.stage; " + exchange + "; TRUNCATE events"},
		"followed":           {listed + ` --table ${n}_work.stage`, "DELETE FROM $o.stage; " + exchange},
		"swapped_in":         {listed, "DELETE FROM $o.stage; RENAME TABLE events TO $o.former, $o.stage TO events"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f.createDatabase(t, name+"_work")
			n := narrowed{f.createDatabase(t, name), f.lab}
			commit := func(statements string) { n.commit(strings.ReplaceAll(statements, "$o", name+"_work")) }
			commit(`CREATE TABLE $o.stage (id INT PRIMARY KEY, region INT, card TEXT);
				CREATE TABLE events (id INT PRIMARY KEY, region INT, card TEXT) PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10), PARTITION p1 VALUES LESS THAN MAXVALUE);
				CREATE TABLE orders LIKE events; CREATE TABLE $o.archive LIKE events; INSERT INTO orders VALUES (1, 9, 'SECRET'); INSERT INTO events VALUES (11, 9, 'old')`)
			n.expect(c.create+`; consume`, "old")
			commit("ALTER TABLE orders EXCHANGE PARTITION p0 WITH TABLE $o.stage; " + c.then + "; INSERT INTO events VALUES (12, 9, 'new')")
			n.expect(`! consume; sub describe`, "its stream has stopped", "it has got rows of "+name)
			mend := `sub change --force --columns "$n.events: *" --where "$n.events: TRUE"`
			if c.create != excluded {
				mend += ` --add-table $n.orders`
			}
			if name == "followed" { // Its copy of the staging table would lose a column.
				n.expect(`! `+mend, "--add-table 'followed_work.stage'")
				mend += ` --add-table ${n}_work.stage`
			}
			n.expect(mend+`; consume`, `{"id":12,"region":9,"card":"new"}`)
		})
	}
}
