package tables

import "testing"

func TestEmptyingAPartitionSendsNoRowOfTheOthersAgain(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run(`CREATE TABLE t (id INT PRIMARY KEY, note TEXT) PARTITION BY LIST (id) (PARTITION a VALUES IN (1), PARTITION b VALUES IN (2), PARTITION c VALUES IN (3));
		INSERT t VALUES (1, 'truncated'), (2, 'dropped'), (3, 'untouched')`)
	s.landed()
	f.expect(t, `fairfeed subscription create s --table 'shop.*'`)
	s.run(`ALTER TABLE t TRUNCATE PARTITION a; ALTER TABLE t DROP PARTITION b; INSERT t VALUES (1, 'afterwards')`)
	s.landed()
	f.expect(t, `rows=$(fairfeed consume s --until now); echo "$rows"; echo "sent $(grep -c untouched <<<"$rows") time"`, "afterwards", "sent 1 time")
}
