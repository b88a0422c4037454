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
	n.commit("TRUNCATE items; INSERT INTO items VALUES (2)")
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
			n.expect(`sub change --add-table $n.copied; sub describe; consume`, "cleaned.copied.ssn", `{"id":7,"name":"ann"}`)
			n.expect(seek+`; consume`, `{"id":7,"name":"ann"}`)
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
