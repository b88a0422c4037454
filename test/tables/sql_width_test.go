package tables

import (
	"fmt"
	"slices"
	"sort"
	"testing"
)

// Only a table that gets a column of the sink's own has a type changed.
func (g replicaRig) fillRows(t *testing.T) {
	const columns = `id INT NOT NULL, a TINYINT, b SMALLINT, c MEDIUMINT, d BIGINT, e FLOAT, f DOUBLE, g DECIMAL(31, 7), h YEAR, i DATE, j TIME(3), k DATETIME(5),
		l TIMESTAMP(1) NULL, m BIT(17), n CHAR(9), o VARCHAR(300) CHARACTER SET latin1, p BINARY(5), q VARBINARY(255), r TINYTEXT, s BLOB, t MEDIUMTEXT, u JSON,
		v ENUM('a'), w SET('a'), x INT AS (id + 1), y VARCHAR(99) CHARACTER SET utf8mb3, KEY (o), wide VARBINARY(%d) DEFAULT 'none'`
	s, r := g.start(t, "wide", "DO 0")
	full := fmt.Sprintf(columns, sort.Search(1<<16, func(length int) bool {
		_, err := s.conn.ExecContext(t.Context(), "CREATE TEMPORARY TABLE trial ("+fmt.Sprintf(columns, length+1)+"); DROP TEMPORARY TABLE trial")
		return err != nil
	}))
	r.create(g.uri(""), "")
	s.run(fmt.Sprintf(`CREATE TABLE keyed (%[1]s, PRIMARY KEY (id)); CREATE TABLE keyless (%[1]s); CREATE TABLE late LIKE keyed; CREATE TABLE plain (id TINYINT NOT NULL, wide VARCHAR(16383) NOT NULL);
		INSERT keyless (id, wide) VALUES (1, REPEAT('x', 60000)), (2, DEFAULT); INSERT late (id, wide) VALUES (1, 'x '); INSERT plain VALUES (1, REPEAT('😀', 16383)), (2, 'x ');
		ALTER TABLE late PARTITION BY HASH (id) PARTITIONS 2`, full))
	expect := func(changed string) {
		r.reach("watermark")
		for _, table := range []string{"keyless", "late", "plain"} {
			query := "SELECT id, wide FROM wide." + table + " ORDER BY id"
			if !slices.EqualFunc(r.query(query), s.query(query), slices.Equal) {
				t.Errorf("%s differs", table)
			}
		}
		got := r.query("SELECT table_name FROM information_schema.columns WHERE table_schema = 'wide' AND column_name = 'wide' AND data_type NOT LIKE 'var%' ORDER BY 1")
		if r.kind != postgreSQL && fmt.Sprint(got) != changed {
			t.Errorf("the type was changed in %v", got)
		}
	}
	expect("[[keyless] [late] [plain]]")
	r.command("verify", patiently, "equals the store")
	s.run("ALTER TABLE keyless DROP y")
	expect("[[late] [plain]]")
}
