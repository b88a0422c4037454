package tables

import (
	"fmt"
	"testing"
)

func TestAClusterWithoutNewCollationsComparesBytes(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	source := newSource(t, lab.store, 1)
	source.defineSettings([2]string{"bootstrapped", "True"}, [2]string{"new_collation_enabled", "False"})
	source.defineTexts(shop, 9, "orders", [2]string{"1", "draft"}, [2]string{"2", "DRAFT"}, [2]string{"3", "draft "}, [2]string{"4", "paid"})
	source.commit()
	lab.expect(t, `fairfeed subscription create open --table 'shop.*' --where "b <> 'draft'"
		echo rows $(fairfeed consume open --until now | grep -o '"a":"."' | tr -dc 1-4)`, "rows 234\n")
}

// defineSettings writes mysql.tidb.
func (s *source) defineSettings(rows ...[2]string) {
	s.writes[metaKey("DBs", "DB:7")] = `{"id":7,"db_name":{"O":"mysql"},"state":5}`
	s.defineTexts(7, 8, "tidb", rows...)
}

func (s *source) defineTexts(database, id int64, name string, rows ...[2]string) {
	const text = `"state":5,"type":{"Tp":15,"Flen":64,"Charset":"utf8mb4","Collate":"utf8mb4_general_ci"}`
	s.writes[metaKey(fmt.Sprint("DB:", database), fmt.Sprint("Table:", id))] = fmt.Sprintf(
		`{"id":%d,"name":{"O":%q},"state":5,"cols":[{"id":1,"name":{"O":"a"},%s},{"id":2,"offset":1,"name":{"O":"b"},%[3]s}]}`, id, name, text)
	for i, r := range rows {
		s.writes[rowKey([2]int64{id, int64(i)})] = fmt.Sprintf("\x08\x02\x02%c%s\x08\x04\x02%c%s", 2*len(r[0]), r[0], 2*len(r[1]), r[1])
	}
}
