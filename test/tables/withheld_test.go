package tables

import (
	"fmt"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	token "github.com/fairfeed/fairfeed/internal/model/position"
)

// onlineAlter is what pt-online-schema-change does.
func onlineAlter(table, columns, alteration string) string {
	return strings.NewReplacer("$t", table, "$c", columns).Replace(`CREATE TABLE _$t_new LIKE $t; ALTER TABLE _$t_new ` + alteration + `;
		INSERT INTO _$t_new ($c) SELECT $c FROM $t; RENAME TABLE $t TO _$t_old, _$t_new TO $t; DROP TABLE _$t_old`)
}

// narrowed is a subscription to the database of its own name, in which all that says SECRET is to be withheld.
type narrowed struct {
	*session
	lab *lab
}

func (n narrowed) commit(statements string) {
	n.t.Helper()
	n.run(statements)
	n.landed()
}

// expect runs a script in which $n is the name, and consume prints the stream so far, or fails if that has a secret.
func (n narrowed) expect(script string, want ...string) {
	n.t.Helper()
	n.lab.expect(n.t, "n="+n.database+`; sub() { fairfeed subscription $1 $n "${@:2}"; }; create() { sub create --table "$n.*" "$@"; }
		consume() { s=0; fairfeed consume $n --ack --take-over --until now >$n.out 2>&1 || s=$?; cat $n.out; if grep SECRET $n.out; then exit 1; fi; return $s; }
		`+script, want...)
}

func TestWhatIsWithheldStaysSo(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	f := startFront(t)
	for name, play := range map[string]func(narrowed){
		"online": func(n narrowed) {
			n.expect(`create --columns "$n.users: id, name" --where "$n.users: tenant = 1"; consume`, `online.users (id, name) where tenant = 1`, "--new-tables", "ann")
			for _, column := range []string{"a", "b"} {
				n.commit(onlineAlter("users", "id, tenant, name, ssn", "ADD "+column+" INT") + "; UPDATE users SET name = '" + column + "' WHERE id = 1")
				n.expect(`consume`, `{"id":1,"name":"`+column+`"}`)
			}
			n.commit("CREATE TABLE notes (id INT PRIMARY KEY, tenant INT, note TEXT); INSERT INTO notes VALUES (1, 2, 'whole')")
			n.expect(`consume; test -z "$(grep whole $n.out)"; sub describe`, "online.notes")
			n.expect(`sub change --add-table $n.notes; consume`, "whole")
		},
		"exported": func(n narrowed) {
			n.expect(`sub create --table $n.users --columns '!ssn'; fairfeed subscription export all.json
				python3 -c 'import json; e = json.load(open("all.json")); e["subscriptions"] = [s for s in e["subscriptions"] if s["spec"]["name"] == "exported"]; json.dump(e, open("exported.json", "w"))'
				sub change --force --columns '!ssn, !name'; sub delete --force
				if fairfeed subscription import exported.json 2>&1; then exit 1; fi; fairfeed subscription import --claim exported.json`, "has withheld data")
		},
		"ghost": func(n narrowed) {
			n.expect(`create --columns "$n.users: !ssn, !name" --new-tables "$n.*"; consume`)
			n.commit(`CREATE TABLE _users_ghc (hint TEXT); CREATE TABLE _users_gho LIKE users; ALTER TABLE _users_gho ADD a INT DEFAULT 7;
				INSERT INTO _users_gho (id, tenant, name, ssn) SELECT * FROM users; CREATE TABLE _users_del (id INT); CREATE TABLE notes SELECT 'admitted' AS note`)
			n.expect(`consume; sub describe`, "admitted", "running", "ghost._users_gho")
			n.commit("DROP TABLE _users_del; RENAME TABLE users TO _users_del, _users_gho TO users; DROP TABLE _users_ghc")
			n.expect(`consume; sub describe`, `{"id":2,"tenant":2,"a":7}`, "running")
			n.expect(`sub change --swaps=stop`)
			n.commit(onlineAlter("users", "id, tenant, name, ssn", "ADD b INT DEFAULT 8"))
			n.expect(`! consume; sub change --add-table $n.users; consume`, "--add-table 'ghost.users'", `{"id":2,"tenant":2,"a":7,"b":8}`)
		},
		"disguised": func(n narrowed) {
			n.expect(`create --columns "$n.users: !ssn" --where "$n.users: tenant = 1"; consume`)
			n.commit("CREATE TABLE _users_new LIKE users; INSERT INTO _users_new SELECT * FROM users; ALTER TABLE _users_new RENAME COLUMN ssn TO tax;" +
				"RENAME TABLE users TO _users_old, _users_new TO users")
			n.expect(`! consume; sub change --force --columns "$n.users: !ssn, !tax"; consume`, `its column "tax"`, "ann")
			n.commit("CREATE TABLE next LIKE users; ALTER TABLE next RENAME COLUMN tax TO code; INSERT INTO next SELECT * FROM users; RENAME TABLE users TO former, next TO users")
			n.expect(`! consume; sub change --add-table $n.users; consume; sub describe`, "it was disguised.next", "ann", "disguised.users.code as tax")
		},
		"renamed": func(n narrowed) {
			n.expect(`create --columns "$n.users: !ssn" --where "$n.users: tenant = 1"`)
			n.commit("RENAME TABLE users TO people; INSERT INTO people VALUES (3, 3, 'cy', 'SECRET')")
			n.expect(`! consume; sub change --add-table $n.people; consume; sub describe`, "--add-table 'renamed.people'", "take renamed.people as renamed.users")
			n.commit("UPDATE people SET id = id + 10")
			n.expect(`consume`, `{"id":11,"tenant":1,"name":"ann"}`)
			n.expect(`sub change --force --where "$n.people: tenant = 3"; consume`, "cy")
			n.commit("UPDATE people SET name = 'bo' WHERE tenant = 2")
			n.expect(`consume; sub change --force --where "$n.people: TRUE"; consume`, `"bo"`)
		},
		"alike": func(n narrowed) {
			n.expect(`create --columns "$n.users: !ssn" --where "$n.users: tenant = 1"; consume`)
			n.commit("CREATE TABLE vendors (id INT PRIMARY KEY, name TEXT, ssn TEXT); INSERT INTO vendors VALUES (5, 'acme', 'public'); UPDATE users SET name = 'bo' WHERE id = 1")
			n.expect(`consume; test -z "$(grep vendors $n.out)"; sub describe`, `"bo"`, "alike.vendors")
			n.expect(`sub change --add-table $n.vendors; consume`, `{"id":5,"name":"acme","ssn":"public"}`)
			n.commit("CREATE TABLE month1 LIKE users; INSERT INTO month1 VALUES (6, 2, 'cy', 'open')")
			n.expect(`consume; ! sub change --new-tables "$n.month*" </dev/null; consume; test -z "$(grep open $n.out)"`, "Newly sent: alike.month1", "not confirmed")
			n.expect(`echo y | sub change --new-tables "$n.month*"; consume; sub change --force --where "$n.year*: TRUE"`, "open")
			n.commit("CREATE TABLE year1 LIKE users; INSERT INTO year1 VALUES (7, 2, 'di', 'free')")
			n.expect(`consume`, "free")
		},
		"edited": func(n narrowed) {
			n.commit("CREATE TABLE orders (id INT PRIMARY KEY, total INT, address TEXT); INSERT INTO orders VALUES (1, 10, 'SECRET')")
			n.expect(`printf 'tables: edited.*\nnew_tables: [edited.log*]\nswaps: stop\nrenames: drop\ncolumns: ["edited.orders: !address", "edited.users: id"]\n' >$n.yaml
				sub create --file $n.yaml; sub create --file $n.yaml; consume`, "edited.log*", "Swaps:", "Renames:")
			n.expect(`echo y | sub change --columns "$n.users: id, tenant"; consume`, "edited.users: the columns tenant", `{"id":2,"tenant":2}`)
			n.expect(`! sub change --columns "$n.orders:" </dev/null; ! sub change --columns '' </dev/null`, "edited.orders: the columns address", "edited.users: the columns name, ssn")
			const change = `curl -s $FAIRFEED_SERVER/v1/subscriptions/$n/change -d `
			n.expect(change+`'{"columns": {}, "preview": true}'; `+change+`'{"columns": {}, "confirmed": "0"}'; consume`, "the columns address", "since the preview")
		},
		"applied": func(n narrowed) {
			const apply = `apply() { printf "name: $n\n$1\n" >$n.yaml; fairfeed apply -f $n.yaml "${@:2}"; }; `
			n.commit(`CREATE TABLE notes (id INT PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, 'noted');
				CREATE TABLE cards (id INT PRIMARY KEY, pan TEXT); INSERT INTO cards VALUES (1, 'masked')`)
			const first = `"tables: [$n.*, '!$n.cards']\ncolumns: ['$n.users: id']"`
			n.expect(apply+`apply `+first+` --force; consume; test -z "$(grep masked $n.out)"; apply `+first, "Loaded:     applied.notes", "noted", "1 unchanged")
			n.expect(apply+`! apply "tables: [$n.*]\n\ncolumns: ['$n.users: id, nick']" --force`, "applied.yaml: line 4", "nick")
			// A table that waits is not admitted by an edit that does not name it.
			n.commit("CREATE TABLE later SELECT id, ssn FROM users")
			const second = `"tables: [$n.*, '!$n.cards', '!$n.note*']\ncolumns: ['$n.users: id, tenant']"`
			n.expect(apply+`consume; ! apply `+second+` </dev/null; echo y | apply `+second+`; consume; apply `+second,
				"applied.users: the columns tenant", "Reloaded:   applied.users", "Deleted:    applied.notes", "not confirmed", `{"id":2,"tenant":2}`, "1 unchanged")
			const third = `"tables: [$n.*]\ncolumns: ['$n.users: id, tenant']"`
			n.expect(apply+`apply `+third+` --force; consume | sort -k4; sub describe; sub describe --yaml | fairfeed apply -f -`,
				"Newly sent: applied.cards", "masked", "noted", "applied.later", "1 unchanged")
			n.expect(apply+`apply "tables: [$n.notes]" --force; consume; sub describe --yaml`, "Deleted:    applied.cards", "tables:\n  - 'applied.notes'\nsnapshot")
		},
		"earlier": func(n narrowed) {
			n.commit("CREATE TABLE shadow LIKE users; INSERT INTO shadow SELECT * FROM users; CREATE TABLE twin LIKE users; INSERT INTO twin VALUES (3, 1, 'cy', 'public')")
			n.expect(`! create --columns "$n.users: id"`, `"shadow": it has every column of earlier.users`)
			n.expect(`create; ! sub change --force --columns "$n.users: id"`, "may be a copy")
			n.expect(`sub change --force --columns "$n.users: id" --remove-table $n.shadow --add-table $n.twin; consume`, "public")
			n.expect(`sub delete --force; create --columns "$n.users: id" --table "!$n.shadow" --columns "$n.twin: *"; consume`, "public")
			n.commit("INSERT INTO shadow (id) VALUES (9); RENAME TABLE users TO former; RENAME TABLE shadow TO users")
			n.expect(`! consume; sub change --force --remove-table $n.former --add-table $n.users; consume`, `{"id":9}`)
		},
		"copying": func(n narrowed) {
			const refusal = `"shadow": it has every column of copying.users`
			for _, statement := range []string{"CREATE TABLE shadow LIKE users", "ALTER TABLE shadow MODIFY ssn VARCHAR(99); INSERT INTO shadow SELECT * FROM users", "UPDATE users SET name = 'bo' WHERE id = 1"} {
				n.commit(statement)
				n.expect(`! create --where "$n.users: tenant = 1" && ! create --table "!$n.users"`, refusal, refusal)
			}
			n.expect(`create --columns '!ssn'; ! sub change --force --where "$n.users: tenant = 1" && ! sub change --force --add-table "!$n.users"`, refusal, refusal)
			n.expect(`sub change --force --where "$n.users: tenant = 1" --remove-table $n.shadow; consume`, `"bo"`)
			n.commit("RENAME TABLE users TO former, shadow TO users")
			n.expect(`! consume; sub change --add-table $n.users; consume; sub delete --force; ! create --where "$n.users: tenant = 1"`, `"ann"`, `"former": it has every column`)
			n.commit("RENAME TABLE former TO _users_gho")
			n.expect(`create --where "$n.users: tenant = 1" --columns '!ssn'; consume`, `"ann"`)
		},
		"dropped": func(n narrowed) {
			n.run("CREATE TABLE shadow LIKE users; INSERT INTO shadow SELECT * FROM users; CREATE TABLE notes (line TEXT); INSERT INTO notes VALUES ('goes on')")
			past := fmt.Sprint(n.landed())
			n.commit("DROP TABLE shadow")
			for _, rule := range []string{`--table "!$n.users"`, `--columns "$n.users: id"`, `--table "!$n.users" --new-tables "$n.*"`} {
				n.expect(`create `+rule+` --snapshot --start `+past+`; sub describe; consume; sub delete --force`, "does not send dropped.shadow", "goes on")
				n.expect(`create `+rule+`; sub seek --force --snapshot --to `+past+`; consume; sub delete --force`, "goes on")
			}
		},
		"masked": func(n narrowed) {
			n.run("CREATE TABLE sample LIKE users; INSERT INTO sample SELECT * FROM users")
			past := fmt.Sprint(n.landed())
			n.commit("UPDATE sample SET ssn = NULL")
			n.expect(`! create --table "!$n.users" --snapshot --start `+past+` && ! create --table "!$n.users"`, `"sample": it has every column`)
			n.expect(`create --table "!$n.users" --table "!$n.sample"; sub seek --force --snapshot --to ` + past + `; consume`)
		},
		"stale": func(n narrowed) {
			n.run("CREATE TABLE shard LIKE users; INSERT INTO shard VALUES (3, 1, 'cy', 'open')")
			n.commit("CREATE TABLE backup LIKE users; INSERT INTO backup SELECT * FROM users")
			for _, statement := range []string{"UPDATE users SET tenant = 8", "DELETE FROM users"} {
				n.commit(statement)
				n.expect(`! create --table "!$n.users" --table $n.shard`, `"backup": it has every column`)
			}
			n.expect(`create --table "!$n.users" --table $n.shard --table "!$n.backup"; consume`, "open")
		},
		"twins": func(n narrowed) {
			n.commit("CREATE TABLE staff LIKE users; ALTER TABLE staff PARTITION BY HASH (id) PARTITIONS 3; INSERT INTO staff VALUES (2, 2, 'cy', 'open'), (5, 2, 'di', 'open')")
			n.expect(`create --table "!$n.users" --table $n.staff; consume; sub delete --force
				create --columns '!ssn' --where "$n.users: tenant = 1" --table $n.staff; consume`, "cy", "cy")
			n.commit("DROP TABLE users; CREATE TABLE scratch LIKE staff; INSERT INTO scratch SELECT * FROM staff")
			n.expect(`sub delete --force; ! create --table "!$n.scratch*"; create --table "-$n.scratch*"; consume`, `"staff": it has every column`, "cy")
			n.commit("UPDATE scratch SET name = 'ed'; RENAME TABLE staff TO former, scratch TO staff")
			n.expect(`consume`, `"ed"`)
		},
		"retired": func(n narrowed) {
			n.commit("TRUNCATE users; CREATE TABLE staff LIKE users")
			n.expect(`create; sub change --force --remove-table $n.users`)
			n.commit("CREATE TABLE later LIKE users; INSERT INTO later VALUES (1, 1, 'cy', 'open'); INSERT INTO users VALUES (1, 1, 'SECRET', '')")
			n.expect(`consume`, "open")
		},
		"reused": func(n narrowed) {
			n.commit("CREATE TABLE cards LIKE users; INSERT INTO cards SELECT * FROM users; DELETE FROM users; RENAME TABLE users TO leftover")
			n.expect(`create --table "!$n.cards" --table $n.leftover`)
			n.commit("DROP TABLE leftover; RENAME TABLE cards TO leftover")
			n.expect(`! consume; sub seek --force --snapshot --to now; consume; sub describe`, "reused.leftover", "it was reused.cards")
			n.commit("UPDATE leftover SET name = 'public', ssn = NULL")
			n.expect(`consume; sub change --add-table $n.leftover; consume`, "public")
		},
		"away": func(n narrowed) {
			n.commit("CREATE TABLE cards (id INT PRIMARY KEY, pan TEXT); INSERT INTO cards VALUES (1, 'SECRET'); CREATE DATABASE yard")
			n.expect(`create --table "!$n.cards" --columns "$n.users: !ssn" --where "$n.users: tenant = 1" --renames=drop`)
			for _, statements := range []string{
				"RENAME TABLE cards TO yard.cards, users TO yard.users; ALTER TABLE yard.cards RENAME COLUMN pan TO n; ALTER TABLE yard.users RENAME COLUMN ssn TO tax",
				"ALTER TABLE yard.cards PARTITION BY HASH (id) PARTITIONS 2; ALTER TABLE yard.users PARTITION BY HASH (id) PARTITIONS 2",
				"CREATE TABLE yard.copy LIKE yard.users; INSERT INTO yard.copy SELECT * FROM yard.users; RENAME TABLE yard.copy TO copy",
			} {
				n.commit(statements)
				n.expect(`consume`)
			}
			n.commit("DROP TABLE copy; ALTER TABLE yard.cards REMOVE PARTITIONING; RENAME TABLE yard.cards TO back, yard.users TO users")
			n.expect(`! consume; sub change --add-table $n.users; consume; sub describe`, "it was yard.users", `{"id":1,"tenant":1,"name":"ann"}`, "away.back")
			n.commit("RENAME TABLE back TO yard.cards; ALTER TABLE yard.cards RENAME COLUMN n TO m; ALTER TABLE yard.cards PARTITION BY HASH (id); RENAME TABLE yard.cards TO again")
			n.expect(`sub seek --force --snapshot --to now; consume; sub describe`, "away.again")
		},
		"excluded": func(n narrowed) {
			n.commit("CREATE TABLE notes (line TEXT)")
			n.expect(`create --table "!$n.users"; consume`)
			n.commit(onlineAlter("users", "id, tenant, name, ssn", "ADD a INT") + "; RENAME TABLE users TO people; INSERT INTO notes VALUES ('goes on')")
			n.expect(`consume; sub describe`, "goes on", "excluded.people")
			n.commit(onlineAlter("people", "id, tenant, name, ssn", "ADD b INT"))
			n.expect(`sub seek --force --snapshot --to now; consume`, "goes on")
			n.commit("UPDATE people SET name = 'public', ssn = NULL")
			n.expect(`consume; sub change --add-table $n.people; consume`, "public")
		},
		"unfollowed": func(n narrowed) {
			n.expect(`sub create --table $n.users --columns '!ssn, !name'; consume`)
			n.commit("CREATE TABLE next LIKE users; ALTER TABLE next RENAME COLUMN ssn TO tax; INSERT INTO next SELECT * FROM users; RENAME TABLE users TO former")
			n.expect(`! consume; sub change --force --remove-table $n.former; consume`)
			n.commit("RENAME TABLE next TO users")
			n.expect(`! consume; sub change --add-table $n.users; consume`, `{"id":2,"tenant":2}`)
			n.commit("DROP TABLE users; CREATE TABLE users (id INT PRIMARY KEY, a INT, b INT, c INT); INSERT INTO users VALUES (1, 2, 3, 4)")
			n.expect(`sub seek --force --snapshot --to now; consume`, `{"id":1,"a":2,"b":3,"c":4}`)
		},
		"staged": func(n narrowed) {
			const partitioned = " PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN MAXVALUE)"
			for _, table := range []string{"stage", "second", "archive", "loose"} {
				n.run("CREATE TABLE " + table + " LIKE users")
			}
			n.commit("ALTER TABLE stage" + partitioned + "; ALTER TABLE second" + partitioned + "; ALTER TABLE archive" + partitioned)
			n.expect(`sub create --table $n.users --table $n.history --table $n.archive --columns "$n.users: !ssn" --where "$n.users: tenant = 1" --columns "$n.archive: *"; consume`)
			const row = `{"id":1,"tenant":1,"name":"ann"}`
			n.commit("ALTER TABLE stage EXCHANGE PARTITION p WITH TABLE users; ALTER TABLE stage EXCHANGE PARTITION p WITH TABLE loose")
			n.commit("ALTER TABLE loose RENAME COLUMN ssn TO tax; ALTER TABLE second RENAME COLUMN ssn TO tax; ALTER TABLE second EXCHANGE PARTITION p WITH TABLE loose; RENAME TABLE second TO history")
			n.expect(`! consume; ! sub seek --force --snapshot --to now`, `"users": it has got rows of staged.stage`, "--add-table 'staged.users'")
			n.expect(`sub change --add-table $n.users --add-table $n.history; consume`, row)
			n.commit("RENAME TABLE history TO second; ALTER TABLE second EXCHANGE PARTITION p WITH TABLE loose; ALTER TABLE loose RENAME COLUMN tax TO ssn; ALTER TABLE archive EXCHANGE PARTITION p WITH TABLE loose")
			n.expect(`! consume; ! sub change --force --remove-table $n.second`, "it has got rows of staged.loose")
			n.expect(`sub change --force --remove-table $n.second --add-table $n.archive; consume`, row)
		},
		"archived": func(n narrowed) {
			n.commit("CREATE TABLE staff LIKE users; INSERT INTO staff VALUES (7, 2, 'di', 'open'); UPDATE users SET name = 'bo', ssn = 'open'; CREATE TABLE stage LIKE users; CREATE TABLE archive LIKE users")
			for _, table := range []string{"users", "staff", "archive"} {
				n.commit("ALTER TABLE " + table + " PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN MAXVALUE)")
			}
			n.expect(`sub create --table $n.users --table $n.staff --table $n.archive --where "$n.users: tenant = 1" --new-tables $n.stage; consume`)
			const archive = " EXCHANGE PARTITION p WITH TABLE stage; ALTER TABLE archive EXCHANGE PARTITION p WITH TABLE stage"
			n.commit("ALTER TABLE staff" + archive)
			n.expect(`consume`, `"di"`)
			n.commit("ALTER TABLE users" + archive)
			n.expect(`! consume`, `it has got rows of archived.users`)
			n.expect(`sub change --force --where "$n.archive: TRUE"; consume`, `"id":2`)
		},
		"repartitioned": func(n narrowed) {
			n.expect(`sub create --table $n.users --columns "$n.users: !ssn, !name"`)
			n.commit("RENAME TABLE users TO people; ALTER TABLE people PARTITION BY HASH (id) PARTITIONS 2")
			n.expect(`! consume; sub change --add-table $n.people; consume`, `{"id":2,"tenant":2}`)
		},
		"lagging": func(n narrowed) {
			n.expect(`create --columns id; consume`)
			n.commit("UPDATE users SET tenant = 7 WHERE id = 1; ALTER TABLE users RENAME COLUMN ssn TO tax; TRUNCATE users")
			n.commit("INSERT INTO users (id, tenant) VALUES (3, 8)")
			n.expect(`sub change --force --columns '!tax, !name'; consume`, "update\tlagging.users\t"+`{"id":1}`, `{"id":3,"tenant":8}`)
		},
		"back": func(n narrowed) {
			before := n.query("CALL sys.landed()")[0][0]
			n.commit("ALTER TABLE users RENAME COLUMN ssn TO tax; RENAME TABLE users TO people")
			n.expect(`create --columns '!tax' --where "$n.people: tenant = 1"; sub seek --force --snapshot --to `+before+`; consume`, "ann")
			n.expect(`sub delete --force; create --columns '!tax' --where "$n.people: tenant = 1" --snapshot --start `+before+`; consume`, "ann")
		},
		"forward": func(n narrowed) {
			n.expect(`create --columns '!ssn' --where 'tenant = 1' --new-tables '*.*'`)
			n.commit("CREATE TABLE later (id INT PRIMARY KEY, tenant INT, ssn TEXT); INSERT INTO later VALUES (8, 1, 'SECRET'); ALTER TABLE later RENAME COLUMN ssn TO tax")
			n.expect(`! fairfeed consume $n --until now && [[ $(sub describe) != *"has stopped"* ]]`)
			n.expect(`! consume; sub describe`, "failed", `its stream has stopped: table "forward"."later": its column "tax"`)
			n.expect(`sub seek --force --snapshot --to now; consume; sub describe`, `{"id":8,"tenant":1}`, "running")
			n.commit("UPDATE later SET tax = 'public'")
			n.expect(`consume; sub change --force --columns '*, !ssn, tax'; consume`, "public")
		},
		"readded": func(n narrowed) {
			n.commit("CREATE TABLE other (id INT PRIMARY KEY)")
			n.expect(`create --columns '!ssn*, !name*'; sub change --force --remove-table $n.users; consume`)
			n.commit("ALTER TABLE users DROP ssn; ALTER TABLE users MODIFY tenant VARCHAR(9); ALTER TABLE users RENAME COLUMN name TO label")
			n.expect(`consume; sub change --add-table $n.users; consume`, `{"id":1,"tenant":"1"}`)
		},
		"computed": func(n narrowed) {
			n.commit("CREATE TABLE cards (id INT PRIMARY KEY, ssn TEXT, v TEXT AS (UPPER(ssn)), whole TEXT AS (v) STORED, tail TEXT AS (RIGHT(ssn, 2)) STORED);" +
				"INSERT INTO cards (id, ssn) VALUES (1, 'SECRET')")
			n.expect(`create --columns '*, !ssn, !name, tail'; consume`, `{"id":1,"tail":"ET"}`)
		},
		"misspelt": func(n narrowed) {
			n.expect(`! create --table "!$n.usres" && ! create --table '!test.*'; create --table '!test*.*'; sub delete --force`, "leaves out no table", "test*.*")
			n.commit("CREATE DATABASE vacant; CREATE TABLE a (id INT PRIMARY KEY); INSERT INTO a VALUES (77)")
			n.expect(`create --table "!$n.later*" --table '!mysql.*' --table '!vacant.*'; ! sub change --force --remove-table "$n.usres"`, "leaves out no table")
			n.expect(`sub change --force --remove-table "$n.*" --add-table $n.a; consume`, `{"id":77}`)
		},
		"fullwidth": func(n narrowed) {
			n.expect(`! create --table "！$n.users" && ! create --columns '*, ！ss*' && ! create --columns '!name，ss*'`, "U+FF01", "U+FF01", "U+FF0C")
			n.commit("CREATE TABLE `a！` (id INT PRIMARY KEY); INSERT INTO `a！` VALUES (77)")
			n.expect(`sub create --table "$n.a\！" --table "$n.b（1）"; consume; ! sub change --add-table "！$n.users"`, `{"id":77}`, "U+FF01")
		},
		"early": func(n narrowed) {
			n.expect(`sub create --table "$n.staff" --columns '!pasword'`)
			n.commit("CREATE TABLE staff (id INT PRIMARY KEY, password TEXT); INSERT INTO staff VALUES (5, 'SECRET')")
			n.expect(`! consume`, `"pasword" of the rule "!pasword" has matched nothing`)
			n.expect(`sub change --force --columns '!password'; consume`, `{"id":5}`)
		},
		"retested": func(n narrowed) {
			n.expect(`create --columns '!ssn' --where 'tenant = 1'; consume`)
			n.commit("ALTER TABLE users RENAME COLUMN tenant TO former; ALTER TABLE users ADD tenant INT DEFAULT 1")
			n.expect(`! consume; ! sub seek --force --snapshot --to now`, "a name that --where tests", "a name that --where tests")
			n.expect(`sub change --force --where 'former = 1'; consume`, `{"id":1,"former":1,"name":"ann","tenant":1}`)
		},
		"unsuited": func(n narrowed) {
			n.expect(`create --columns '!ssn' --where 'tenant = 1' --new-tables '*.*'`)
			n.commit("CREATE TABLE logs (id INT PRIMARY KEY); INSERT INTO logs VALUES (6)")
			n.expect(`! consume; sub describe`, "failed", "a --where that suits it")
			n.expect(`sub change --force --where '' --where "$n.users: tenant = 1"; consume`, `{"id":6}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := narrowed{f.createDatabase(t, name), f.lab}
			n.commit("CREATE TABLE users (id INT PRIMARY KEY, tenant INT, name TEXT, ssn TEXT); INSERT INTO users VALUES (1, 1, 'ann', 'SECRET'), (2, 2, 'SECRET', 'SECRET')")
			play(n)
		})
	}
}

// The export is older than the change that let its consumer, who keeps its own position, pass a rename.
func TestAnOldExportStopsAtTheRenamesThatItsConsumerHasPassed(t *testing.T) {
	t.Parallel()
	f, saved := startFront(t), t.TempDir()+"/saved.json"
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.landed()
	n.expect(`create --snapshot=no --where 'shop.later*: tenant = 1' --new-tables 'shop.*'; fairfeed subscription export ` + saved)
	var position []byte
	read := func() (notes []string, _ error) {
		end := n.landed()
		stream, err := f.api.Subscribe(t.Context(), "shop", client.Options{Position: position})
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for event := (client.Event{}); event.Watermark < end; position = event.Position {
			if event, err = stream.Next(t.Context()); err != nil {
				return notes, err
			}
			for row, err := range event.Rows() {
				check(t, err)
				notes = append(notes, row.Values[2].String())
			}
		}
		return notes, nil
	}
	must(read())
	n.run("CREATE TABLE later (id INT PRIMARY KEY, tenant INT, note TEXT); RENAME TABLE later TO other")
	position = must(token.WithTS(position, n.landed()))
	n.expect(`sub delete --force; fairfeed subscription import ` + saved)
	n.run("INSERT INTO other VALUES (1, 1, 'ours'), (2, 2, 'SECRET')")
	if notes, err := read(); len(notes) > 0 || !strings.Contains(fmt.Sprint(err), "it was shop.later") {
		t.Fatalf("it got %q, and the error %v", notes, err)
	}
	n.expect(`sub change --add-table shop.other`)
	if got := strings.Join(must(read()), " "); got != "ours" {
		t.Errorf("it got %q", got)
	}
}

// With no list, the export is as format 4 had it.
func TestRulesWithNoListGetOneAsOfTheirPositionHoweverLateItIsMissed(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE users (id INT PRIMARY KEY, ssn TEXT); INSERT INTO users VALUES (1, 'SECRET')")
	n.expect(`create --columns "$n.users: !ssn"`)
	export := must(f.api.ExportSubscriptions(t.Context(), new(fairfeedv1.ExportSubscriptionsRequest)))
	export.Subscriptions[0].AllowList = nil
	for _, statements := range []string{"DO 0", "CREATE TABLE next LIKE users; INSERT INTO next SELECT * FROM users"} {
		n.commit(statements)
		n.expect(`sub delete --force`)
		imported := must(f.api.ImportSubscriptions(t.Context(), export)).Subscriptions[0]
		if statements != "DO 0" && imported.LackCount == 0 {
			t.Errorf("with a table that waits, its first status is %v", imported)
		}
		n.expect(`consume`, `{"id":1}`)
	}
}

// The last release kept no list for a pattern.
func TestRulesOfTheLastReleaseGetAList(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE cards (id INT PRIMARY KEY, pan TEXT); INSERT INTO cards VALUES (1, 'SECRET'); CREATE TABLE _notes_old (n INT PRIMARY KEY)")
	n.expect(`create --table '-shop.cards*'`)
	export := must(f.api.ExportSubscriptions(t.Context(), new(fairfeedv1.ExportSubscriptionsRequest)))
	export.Subscriptions[0].Spec.Tables[1] = "!shop.cards*"
	n.expect(`sub delete --force`)
	must(f.api.ImportSubscriptions(t.Context(), export))
	await(t, "it has new_tables", func() bool {
		return len(must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "shop"})).Spec.NewTables) > 0
	})
	n.commit(onlineAlter("cards", "id, pan", "ADD a INT") + "; INSERT INTO _notes_old VALUES (77); CREATE TABLE later SELECT 'comes' AS note")
	n.expect(`consume`, `{"n":77}`, "comes")
	// There, this rule would have had new tables wait.
	n.expect(`sub change --force --add-table '!shop.later'`)
	n.commit("CREATE TABLE backup SELECT * FROM cards")
	n.expect(`consume; sub describe`, "shop.backup")
}
