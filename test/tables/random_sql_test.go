package tables

import (
	"errors"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

var statements = flag.Int("statements", 400, "of random SQL")

// grammar gives the choices for each {name}. MySQL refuses much of what it makes.
// It has no index over an expression, since one on a table with no key can crash MySQL 8.4.2 as a replica.
var grammar = map[string]string{
	"statement": "{write}|{write}|{write}|BEGIN; {write}; {write}; COMMIT|{create}|{create}|{define}|ALTER TABLE {table} {alter}|ALTER TABLE {table} {alter}|" +
		"ALTER TABLE {table} {alter}, {alter}|ALTER TABLE {table} {partition}|ALTER TABLE {table} {partition}",
	"write": "INSERT IGNORE {table} (id) VALUES ({n}), ({n}), ({n})|INSERT IGNORE {table} (id, {column}) VALUES ({n}, {value}), ({n}, {value})|" +
		"REPLACE {table} (id) VALUES ({n})|UPDATE IGNORE {table} SET {column} = {value} WHERE id <= {n}|UPDATE IGNORE {table} SET id = id + 1 WHERE id = {n}|" +
		"DELETE FROM {table} WHERE id = {n} LIMIT 1",
	"create": "CREATE TABLE {table} (id INT NOT NULL, a {type}, b {type} {default} {key}) {scheme}|CREATE TABLE {table} LIKE {table}|CREATE TABLE {table} SELECT * FROM {table}",
	"define": "DROP TABLE {table}|TRUNCATE {table}|RENAME TABLE {table} TO {table}|RENAME TABLE t TO aside, u TO t, aside TO u|" +
		"RENAME TABLE u TO aside, elsewhere.v TO u, aside TO elsewhere.v|" +
		"DROP TABLE u; CREATE TABLE u LIKE t; ALTER TABLE u REMOVE PARTITIONING; ALTER TABLE t EXCHANGE PARTITION {part} WITH TABLE u",
	"alter": "ADD {column} {type} {default} {place}|ADD {column} {type} {default}|DROP {column}|MODIFY {column} {type} {default} {place}|CHANGE {column} {column} {type}|" +
		"RENAME COLUMN {column} TO {column}|ALTER {column} SET DEFAULT {value}|ADD {column} BIGINT AS (id * 2) {place}|ADD INDEX i ({column})|ADD UNIQUE i (id, {column})|" +
		"DROP INDEX i|ADD PRIMARY KEY (id)|DROP PRIMARY KEY|MODIFY id BIGINT NOT NULL|RENAME TO {table}",
	"partition": "{scheme}|{alter} {scheme}|REMOVE PARTITIONING|TRUNCATE PARTITION {part}|DROP PARTITION {part}|COALESCE PARTITION 1|ADD PARTITION PARTITIONS 1|" +
		"ADD PARTITION (PARTITION p2 VALUES LESS THAN (99))|REORGANIZE PARTITION p0, p1 INTO (PARTITION p1 VALUES LESS THAN (2), PARTITION p0 VALUES LESS THAN (7))|" +
		"EXCHANGE PARTITION {part} WITH TABLE {table}",
	"scheme": "|PARTITION BY HASH (id) PARTITIONS 2|PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (4), PARTITION p1 VALUES LESS THAN (7))",
	"key":    "|, PRIMARY KEY (id)|, PRIMARY KEY (a, id)|, PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */",
	"type": "TINYINT|INT UNSIGNED|BIGINT|FLOAT|DOUBLE|DECIMAL(12,2)|DECIMAL(20,5)|BIT(7)|BIT(40)|YEAR|DATE|DATETIME|DATETIME(3)|TIMESTAMP(6)|TIME|TIME(2)|CHAR(12)|" +
		"VARCHAR(12)|VARCHAR(99) COLLATE utf8mb4_general_ci|VARCHAR(12) CHARACTER SET latin1|BINARY(12)|VARBINARY(20)|TEXT|BLOB|ENUM('1', 'é')|ENUM('1', 'é', 'z')|SET('é', '1')|JSON",
	"default": "|NOT NULL|DEFAULT {value}|NOT NULL DEFAULT {value}",
	"value":   "NULL|0|1|'1'|-7|1.25|'é'|'z '|''|'2020-02-03'|20200203|'[1]'",
	"place":   "|FIRST|AFTER id",
	"table":   "t|u|elsewhere.v",
	"column":  "a|b|c|d",
	"part":    "p0|p1",
	"n":       "0|1|2|3|4|5|6|7|8",
}

var placeholder = regexp.MustCompile(`\{\w+\}`)

func expand(text string, random *rand.Rand) string {
	return placeholder.ReplaceAllStringFunc(text, func(name string) string {
		choices := strings.Split(grammar[strings.Trim(name, "{}")], "|")
		return expand(choices[random.IntN(len(choices))], random)
	})
}

func TestCopiesEqualMySQLAfterRandomSQL(t *testing.T) {
	t.Parallel()
	const betweenComparisons = 25
	f := startFront(t, "--row-format", "mixed")
	s, random := f.createDatabase(t, "shop"), rand.New(rand.NewPCG(*seed, 0))
	s.run("CREATE DATABASE elsewhere; SET sql_mode = ''")
	s.run("CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id; CREATE TABLE u SELECT * FROM t; CREATE TABLE elsewhere.v LIKE t")
	f.subscribe(t, "live", "shop")
	f.subscribe(t, "replay", "shop")
	must(f.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{
		Spec: &fairfeedv1.SubscriptionSpec{Name: "halves", Tables: []string{"shop.*"}, PreviousValues: true, Parts: 2, Renames: dropRenamed},
	}))
	halves := []*typedCopy{f.openCopy(t, "halves", client.Options{}), f.openCopy(t, "halves", client.Options{Part: 1})}
	live, bare := f.openCopy(t, "live", client.Options{}), f.copyKeys(t, "bare")
	for i := 1; i <= *statements && !t.Failed(); i++ {
		statement := expand("{statement}", random)
		_, err := s.conn.ExecContext(t.Context(), statement)
		if t.Logf("%s -- %v", statement, err); err != nil && !errors.As(err, new(*driver.MySQLError)) {
			t.FailNow()
		}
		if s.run("COMMIT"); i%betweenComparisons == 0 {
			live.mustEqual(s)
			bare.mustHaveKeysOf(live)
			together(halves, s.landed()).mustEqual(s)
		}
	}
	f.subscribe(t, "snapshot", "shop")
	f.openCopy(t, "replay", client.Options{}).mustEqual(s)
	snapshot := f.openCopy(t, "snapshot", client.Options{})
	snapshot.mustEqual(s)
	f.copyKeys(t, "bare-snapshot").mustHaveKeysOf(snapshot)
}

// together returns what the copies of a subscription's parts hold between them, once each has read to ts.
func together(parts []*typedCopy, ts uint64) *typedCopy {
	whole := &typedCopy{t: parts[0].t, name: parts[0].name, rows: map[int64]map[string]cells{}, watermark: math.MaxUint64}
	for _, part := range parts {
		part.readTo(ts)
		whole.tables = part.tables
		for id, rows := range part.rows {
			all := maps.Clone(rows)
			maps.Copy(all, whole.rows[id])
			whole.rows[id] = all
		}
	}
	return whole
}
