package tables

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// No stream has met the rename, as when a sink is paused or a consumer is away.
func TestASeekWithASnapshotDropsNoRenamedTable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1)")
	n.expect(`sub create --table shop.items; consume`)
	n.commit("RENAME TABLE items TO goods")
	for _, kind := range []string{"exact", "rolling"} {
		n.expect(`! sub seek --force --to now --snapshot=`+kind, "--add-table 'shop.goods' to keep it")
	}
	n.expect(`sub change --add-table shop.goods; sub seek --force --to now --snapshot; consume`, `{"id":1}`)
}

func TestAReplayIsIncompleteWhileItLeavesOutATable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	n.commit("CREATE TABLE cards (pan TEXT); CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1)")
	before := n.landed()
	n.commit("DROP TABLE items; CREATE TABLE notes (id INT PRIMARY KEY); INSERT INTO notes VALUES (2)")
	n.expect(`create --table '!shop.cards'; consume`)
	n.expect(fmt.Sprintf(`sub seek --force --snapshot --to %d; sub describe`, before), "incomplete", "shop.items")
	n.expect(`consume`, `{"id":2}`)
	await(t, "it is complete", func() bool {
		return must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "shop"})).LackCount == 0
	})
}

func TestAReplaySendsWhatWasSentThenOrStillIs(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	for name, play := range map[string]func(n narrowed, back func() string){
		"truncated": func(n narrowed, back func() string) {
			n.expect(`create --columns "$n.users: !ssn"; consume`)
			seek := back()
			n.commit("TRUNCATE users; INSERT INTO users VALUES (2, 'bo', 'SECRET');" + onlineAlter("users", "id, name, ssn", "ADD a INT") +
				"; CREATE TABLE notes (id INT PRIMARY KEY); UPDATE users SET name = 'cy'")
			n.expect(`consume; sub change --add-table $n.notes; consume; sub seek --force --to now`)
			n.expect(`fairfeed subscription export $n.json; sub delete --force; fairfeed subscription import $n.json`)
			n.expect(seek+`; [[ $(sub describe) != *incomplete* ]]; consume`, "ann", "bo", "cy")
		},
		"cleaned": func(n narrowed, back func() string) {
			n.expect(`create --columns "$n.users: !ssn"`)
			n.commit("CREATE TABLE copied LIKE users; INSERT INTO copied SELECT id + 6, name, ssn FROM users")
			seek := back()
			n.commit("ALTER TABLE copied DROP ssn")
			n.expect(`sub change --add-table $n.copied; consume`, `{"id":7,"name":"ann"}`)
			n.expect(seek+`; consume`, `{"id":7,"name":"ann"}`)
		},
		"purged": func(n narrowed, back func() string) {
			n.expect(`create --columns "$n.users: !ssn" --previous-values; consume`)
			n.commit("CREATE TABLE copied LIKE users; INSERT INTO copied SELECT * FROM users; INSERT INTO copied VALUES (7, 'bo', NULL)")
			seek := back()
			n.commit("DELETE FROM copied WHERE id = 1")
			n.expect(`sub change --add-table $n.copied; consume`, `{"id":7,"name":"bo"`)
			n.expect(seek+`; consume`, `{"id":7,"name":"bo"`)
		},
		"unruled": func(n narrowed, back func() string) {
			n.expect(`create --columns '!ssn'; consume`)
			seek := back()
			n.commit("INSERT INTO users VALUES (2, 'bo', 'SECRET'); UPDATE users SET ssn = 'masked'")
			n.expect(`sub change --force --columns ''; consume`, `{"id":2,"name":"bo","ssn":"masked"}`)
			n.expect(seek+`; consume`, `{"id":1,"name":"ann"}`, `{"id":1,"name":"ann","ssn":"masked"}`)
		},
		"answered": func(n narrowed, _ func() string) {
			n.expect(`create --snapshot=no --columns "$n.users: id, name"; consume`)
			n.commit("ALTER TABLE users RENAME COLUMN name TO nick; UPDATE users SET nick = 'bo'; UPDATE users SET nick = 'cy'")
			n.expect(`! sub change --add-table other.t; sub change --force --columns "$n.users: id, nick"; consume`, `which was "name"`, `{"id":1,"nick":"bo"}`)
			n.commit("CREATE TABLE next LIKE users; RENAME TABLE users TO old, next TO users; INSERT INTO users VALUES (2, 'di', 'SECRET'); DELETE FROM users")
			n.expect(`! consume; sub change --add-table $n.users; consume`, "since the stop", "insert\tanswered.users\t"+`{"id":2,"nick":"di"}`)
		},
		"tested": func(n narrowed, _ func() string) {
			n.expect(`create --snapshot=no`)
			n.commit(`INSERT INTO users VALUES (2, 'bo', 'open'), (3, 'SECRET', 'SECRET');
				ALTER TABLE users RENAME COLUMN name TO nick; ALTER TABLE users ADD gone INT NOT NULL DEFAULT 0`)
			n.expect(`sub change --force --where "nick = 'bo' AND gone = 0"; consume`, "insert\ttested.users\t"+`{"id":2,"name":"bo","ssn":"open"}`)
		},
		"waited": func(n narrowed, _ func() string) {
			n.expect(`create --snapshot=no --table "!$n.users"`)
			n.commit("CREATE TABLE notes (id INT PRIMARY KEY); INSERT INTO notes VALUES (77)")
			n.expect(`consume; sub change --add-table $n.notes; consume`, `{"id":77}`)
		},
		"printed": func(n narrowed, _ func() string) {
			n.expect(`sub create --table $n.users --columns "$n.users: !ssn"`)
			n.commit("RENAME TABLE users TO people")
			n.expect(`sub change --add-table $n.people; sub describe --yaml >$n.yaml; sub delete --force; fairfeed apply -f $n.yaml --force; consume`, "ann")
		},
		"voided": func(n narrowed, _ func() string) {
			n.expect(`! sub create --table "!$n.users" --table "$n.*"; ! sub create --table "!$n.user?" --table "$n.u*"`, "the later rule", "some later rule")
			n.expect(`create --table "!$n.users"; ! sub change --force --add-table "$n.*"; consume`, "would leave out no table")
		},
		"widened": func(n narrowed, _ func() string) {
			n.expect(`create --columns "$n.users: id"`)
			n.commit("ALTER TABLE users DROP ssn")
			n.expect(`sub change --force --columns "$n.users: *"; consume`, `{"id":1,"name":"ann"}`)
		},
		"forgotten": func(n narrowed, back func() string) {
			n.commit("CREATE TABLE other LIKE users")
			n.expect(`create --columns '!ssn'; consume`)
			n.commit("ALTER TABLE users RENAME COLUMN ssn TO tax")
			seek := back()
			n.commit("DROP TABLE users")
			n.expect(`sub seek --force --snapshot --to now; consume; sub seek --force --to now; `+seek+`; consume`, `{"id":1,"name":"ann"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := narrowed{f.createDatabase(t, name), f.lab}
			defer n.expect(`sub delete --force`) // An export has every subscription.
			n.commit("CREATE TABLE users (id INT PRIMARY KEY, name TEXT, ssn TEXT); INSERT INTO users VALUES (1, 'ann', 'SECRET')")
			play(n, func() string { return fmt.Sprint("sub seek --force --snapshot --to ", n.landed()) })
		})
	}
}
