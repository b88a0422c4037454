package tables

import "testing"

func TestARenameInAnUnfollowedDatabaseStopsNoStream(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	for name, permission := range map[string]string{"where": "--where '*.*: TRUE'", "new": "--new-tables '*.*'"} {
		n, other := narrowed{f.createDatabase(t, "by"+name), f.lab}, "other"+name
		n.commit("CREATE TABLE b (id INT PRIMARY KEY, n INT, note TEXT); INSERT INTO b VALUES (1, 0, 'SECRET'); CREATE DATABASE " + other)
		n.commit("CREATE TABLE " + other + ".b LIKE b; INSERT INTO " + other + ".b SELECT * FROM b")
		n.expect(`create --where '*.b: n > 0' ` + permission + `; consume`)
		n.commit("RENAME TABLE " + other + ".b TO " + other + ".d; INSERT INTO b VALUES (2, 1, 'passed')")
		n.expect(`consume`, "passed")
		n.commit("RENAME TABLE " + other + ".d TO d")
		n.expect(`! consume`, "which is not sent")
	}
}
