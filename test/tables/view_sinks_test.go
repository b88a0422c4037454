package tables

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

const usersWithSecrets = `CREATE TABLE users (id INT PRIMARY KEY, ssn VARCHAR(20) NOT NULL, area VARCHAR(9) AS (LEFT(ssn, 7)), seat INT NOT NULL UNIQUE, age INT, KEY (age, ssn));
	INSERT INTO users (id, ssn, seat, age) VALUES (1, 'SECRET1', 1, 30), (2, 'SECRET2', 2, 3), (3, 'SECRET3', 3, 40)`

func (g replicaRig) narrow(t *testing.T) {
	s := g.createDatabase(t, "narrowed")
	s.run(usersWithSecrets + `; CREATE TABLE visits (n INT, ssn INT) PARTITION BY HASH (ssn) PARTITIONS 2; INSERT INTO visits VALUES (1, 1), (2, 2)`)
	r := g.newReplica(s, g.target, "narrowed").create(g.uri(""), `--columns '!ssn' --where 'narrowed.users: age > 17'`)
	same := func(copied, query string) {
		t.Helper()
		r.reach("watermark")
		if got, want := r.query("SELECT "+copied+" ORDER BY 1"), s.query("SELECT "+query+" ORDER BY 1"); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("the replica has %s, and %s gives %s", got, query, want)
		}
		r.command("verify", patiently, "equals the store")
	}
	same("* FROM narrowed.users", "id, seat, age FROM users WHERE age > 17")
	s.run(`BEGIN; UPDATE users SET seat = 0 WHERE id = 1; UPDATE users SET seat = 1 WHERE id = 3; UPDATE users SET seat = 3 WHERE id = 1; COMMIT;
		UPDATE users SET age = 50 - age; ALTER TABLE users ADD extra INT DEFAULT 7; ALTER TABLE visits TRUNCATE PARTITION p0`)
	same("* FROM narrowed.users", "id, seat, age, extra FROM users WHERE age > 17")
	r.run("UPDATE narrowed.users SET id = 3 WHERE id = 1; UPDATE narrowed.users SET age = 0") // The condition leaves out row 3.
	r.command("verify", "--repair "+patiently, "was extra", "was missing", "was changed", "equals the store")
	same("* FROM narrowed.users", "id, seat, age, extra FROM users WHERE age > 17")
	same("n FROM narrowed.visits", "n FROM visits")
	r.command("change", `--force --columns '!ssn, !seat, !age, !extra' --where ''`)
	same("* FROM narrowed.users", "id FROM users")
	r.command("change", `--force --columns '!ssn' --where 'narrowed.users: id > 1'`)
	same("* FROM narrowed.users", "id, seat, age, extra FROM users WHERE id > 1")
	s.run("CREATE TABLE _users_new LIKE users; INSERT INTO _users_new (id, ssn, seat, age) SELECT id, ssn, seat, age + 1 FROM users")
	same("* FROM narrowed.users", "id, seat, age, extra FROM users WHERE id > 1")
	s.run("RENAME TABLE users TO _users_old, _users_new TO users; DROP TABLE _users_old")
	same("* FROM narrowed.users", "id, seat, age, extra FROM users WHERE id > 1")
}

func TestATopicGetsOnlyTheChosenColumnsAndRows(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	s := k.createDatabase(t, "shop")
	s.run(usersWithSecrets)
	s.landed()
	for _, protocol := range []string{"canal-json", "debezium"} {
		k.create(s, protocol, "all?protocol="+protocol, `--columns '!ssn' --where 'age > 17' --previous-values`)
		k.awaitSink(t, protocol, s.landed())
	}
	s.run(`UPDATE users SET age = 50 - age, ssn = 'SECRET4'`)
	for _, protocol := range []string{"canal-json", "debezium"} {
		k.awaitSink(t, protocol, s.landed())
		for _, record := range k.records(t, protocol+".") {
			if text := string(must(json.Marshal(record))); strings.Contains(text, "SECRET") || strings.Contains(text, "ssn") {
				t.Errorf("%s has %s", protocol, text)
			}
		}
	}
	copied := canalCopy(t, k.records(t, "canal-json."))
	s.run("DELETE FROM users WHERE age <= 17; ALTER TABLE users DROP area; ALTER TABLE users DROP KEY age; ALTER TABLE users DROP ssn")
	compareLines(t, "canal-json", copied, s.canalRows())
}
