package tables

import "testing"

const onePartition = " PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN MAXVALUE)"

func TestRowsThatWereSentBringNoHoldToTheirNextTable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	const shape = " (id INT PRIMARY KEY, note TEXT)"
	n.commit("CREATE TABLE events" + shape + onePartition + "; CREATE TABLE recent" + shape + "; CREATE TABLE stage" + shape)
	n.expect(`create --table "!$n.stage" --table $n.events --table $n.recent; consume`)
	n.commit("INSERT INTO stage VALUES (1, 'loaded'); ALTER TABLE events EXCHANGE PARTITION p WITH TABLE stage")
	n.expect(`! consume; sub change --add-table $n.events; consume`, "it has got rows of shop.stage", "loaded")
	n.commit("ALTER TABLE events EXCHANGE PARTITION p WITH TABLE recent; INSERT INTO recent VALUES (2, 'later')")
	n.expect(`consume`, "loaded", "later")
}

func TestTheRemedyForAnExchangeWorksForATableWithNoPartitions(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	const shape = " (id INT PRIMARY KEY, card TEXT)"
	n.commit("CREATE TABLE orders" + shape + "; CREATE TABLE report" + shape + "; CREATE TABLE history" + shape + onePartition + "; INSERT INTO orders VALUES (1, 'open')")
	const rules = ` --columns "$n.orders: !card"`
	n.expect(`sub create --table $n.orders --table $n.report` + rules + `; consume`)
	n.commit("ALTER TABLE history EXCHANGE PARTITION p WITH TABLE orders")
	n.commit("ALTER TABLE history EXCHANGE PARTITION p WITH TABLE report; INSERT INTO report VALUES (2, 'later')")
	n.expect(`! consume`, "it has got rows of shop.history")
	n.expect(`sub change --force --add-table $n.orders --columns "$n.report: *" --where "$n.report: TRUE"; consume`, `{"id":1,"card":"open"}`, "later")
}
