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
		narrow   = `--columns "$n.orders: !card" --where "$n.orders: region = 1"`
		listed   = `sub create --table $n.orders --table $n.events ` + narrow
		excluded = `sub create --table "$n.*" --table "!$n.orders"`
		exchange = "ALTER TABLE events EXCHANGE PARTITION p0 WITH TABLE $o.stage"
		whole    = `sub change --force --columns "$n.events: *" --where "$n.events: TRUE" `
	)
	for name, c := range map[string]struct{ create, then, remedy string }{
		"truncated":          {listed, "TRUNCATE $o.stage; " + exchange, ""},
		"truncated_excluded": {excluded, "TRUNCATE $o.stage; " + exchange, ""},
		"passed_on":          {listed, "ALTER TABLE $o.archive EXCHANGE PARTITION p0 WITH TABLE $o.stage; " + exchange, ""},
		"deleted":            {listed, "DELETE FROM $o.stage; " + exchange, whole + narrow},
		"deleted_excluded":   {excluded, "DELETE FROM $o.stage; " + exchange, whole},
		"renumbered":         {listed, "DELETE FROM $o.stage; " + exchange + "; TRUNCATE events", whole + narrow},
		"followed":           {listed + ` --table ${n}_work.stage`, "DELETE FROM $o.stage; " + exchange, whole + narrow},
		"swapped_in":         {listed, "DELETE FROM $o.stage; RENAME TABLE events TO $o.former, $o.stage TO events", whole + narrow},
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
			if c.remedy != "" {
				n.expect(`! consume; sub describe`, `"events": it may have got withheld rows of "`+name+`"."orders"`)
				n.expect(`! sub change --add-table other.t`, "it may have got withheld rows")
				n.expect(c.remedy)
			}
			n.expect(`consume`, `{"id":12,"region":9,"card":"new"}`)
			if c.remedy != "" && strings.HasSuffix(c.then, exchange) { // The answer stands.
				commit("ALTER TABLE orders EXCHANGE PARTITION p0 WITH TABLE $o.stage; " + c.then + "; INSERT INTO events VALUES (13, 9, 'next')")
				n.expect(`consume`, `{"id":13,"region":9,"card":"next"}`)
			}
		})
	}
}
