package tables

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// copyKeys follows the primary keys of the database shop.
func (l *lab) copyKeys(t *testing.T, name string) *typedCopy {
	must(l.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: name, Tables: []string{"shop.*"}, KeysOnly: true, Renames: dropRenamed}}))
	return l.openCopy(t, name, client.Options{})
}

// mustHaveKeysOf reads as far as whole has, and compares the copy with that one's primary keys.
func (c *typedCopy) mustHaveKeysOf(whole *typedCopy) {
	c.t.Helper()
	c.readTo(whole.watermark)
	var got, want []string
	for _, table := range whole.tables {
		primary := map[int64]bool{}
		for _, column := range table.Columns {
			primary[column.Id] = slices.ContainsFunc(table.Indexes, func(index *fairfeedv1.Index) bool {
				return index.Primary && slices.ContainsFunc(index.Parts, func(part *fairfeedv1.Index_Part) bool { return part.Column == column.Name })
			})
		}
		for id := range partitionsOf(table) {
			for key, row := range whole.rows[id] {
				row = maps.Clone(row)
				maps.DeleteFunc(row, func(id int64, _ string) bool { return !primary[id] })
				want = append(want, fmt.Sprintf("%x %v", key, row))
			}
		}
	}
	for _, rows := range c.rows {
		for key, row := range rows {
			got = append(got, fmt.Sprintf("%x %v", key, row))
		}
	}
	compareLines(c.t, c.name, got, want)
}

func TestKeysOnlyGivesThePrimaryKeyAndReadsOnlyTheValuesThatHoldIt(t *testing.T) {
	t.Parallel()
	const rows, valueBytes = 20, 50_000
	f := startFront(t)
	store := must(control.Dial(f.pd))
	defer store.Close()
	pageBytes := func() int64 { return must(store.Record(t.Context())).PageBytes }
	var changes []func() // They read values, so they come after every count.
	for i, c := range []struct {
		columns, key, flags, where string
		readsValues                bool
	}{
		{columns: "id INT PRIMARY KEY, n INT", key: "id"},
		{columns: "id VARBINARY(9), n DECIMAL(5, 1), PRIMARY KEY (id, n)", key: "id, n"},
		{columns: "id VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY, n INT", key: "id", readsValues: true},
		{columns: "id VARBINARY(9), n INT, PRIMARY KEY (n, id(1))", key: "id, n", readsValues: true},
		{columns: "id INT PRIMARY KEY, n INT", key: "id", flags: "--where 'n > 4'", where: "WHERE n > 4", readsValues: true},
	} {
		name := fmt.Sprint("shop", i)
		s := f.createDatabase(t, name)
		s.run("CREATE TABLE t (body TEXT, " + c.columns + ")")
		for id := range rows {
			s.run(fmt.Sprintf("INSERT INTO t VALUES (REPEAT('x', %d), %d, %[2]d)", valueBytes, id))
		}
		s.landed()
		before := pageBytes()
		f.expect(t, "fairfeed subscription create "+name+" --table '"+name+".*' --keys-only "+c.flags)
		copied, query := f.openCopy(t, name, client.Options{}), "SELECT "+c.key+" FROM t "+c.where
		copied.mustEqualQuery(s, query)
		await(t, "the nodes to report the snapshot's pages", func() bool {
			read := pageBytes() - before
			return read >= rows*valueBytes || !c.readsValues && read > 0
		})
		if read := pageBytes() - before; read >= rows*valueBytes != c.readsValues {
			t.Errorf("(%s) %s: the snapshot read %d bytes", c.columns, c.flags, read)
		}
		s.run("UPDATE t SET id = 77 WHERE n = 7; UPDATE t SET body = '' WHERE n = 8; DELETE FROM t WHERE n = 9; ALTER TABLE t ADD extra INT DEFAULT 1")
		copied.mustEqualQuery(s, query)

		changes = append(changes, func() {
			f.expect(t, "fairfeed subscription change "+name+" --force --where 'n < 12'")
			copied.readToEdition(must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})).Edition)
			copied.mustEqualQuery(s, "SELECT "+c.key+" FROM t WHERE n < 12")
		})
	}
	for _, change := range changes {
		change()
	}
}

func TestKeysOnlyFollowsAPrimaryKeyThatComesAndGoes(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	s := k.createDatabase(t, "shop")
	s.run("CREATE TABLE t (id INT NOT NULL, n INT NOT NULL, ssn TEXT); INSERT INTO t VALUES (1, 10, 'SECRET'), (2, 20, 'SECRET')")
	s.landed()
	k.expect(t, `! fairfeed subscription create bad --table 'shop.*' --keys-only --columns id`, "drop it and list")
	k.expect(t, `fairfeed subscription create bare --table 'shop.*' --keys-only; ! fairfeed subscription change bare --force --columns id
		fairfeed subscription export saved.json; fairfeed subscription delete bare --force; fairfeed subscription import saved.json
		fairfeed subscription seek bare --to now --snapshot --force; fairfeed subscription describe bare`, "drop it and list", "Keys only:")
	protocols := []string{"canal-json", "debezium"}
	for _, protocol := range protocols {
		k.create(s, protocol, "all?replaced-key=broadcast&protocol="+protocol, "--keys-only")
	}
	copied := k.openCopy(t, "bare", client.Options{})
	for _, step := range [][2]string{
		{"UPDATE t SET n = n + 1; ALTER TABLE t ADD PRIMARY KEY (id); UPDATE t SET id = 5 WHERE id = 1", "id"},
		{"ALTER TABLE t RENAME COLUMN id TO number; INSERT INTO t VALUES (3, 30, 'SECRET')", "number"},
		{"ALTER TABLE t DROP PRIMARY KEY; DELETE FROM t WHERE number = 2; ALTER TABLE t ADD PRIMARY KEY (n)", "n"},
	} {
		s.run(step[0])
		copied.mustEqualQuery(s, "SELECT "+step[1]+" FROM t")
	}
	// A cache must hear of the key that an update gives up.
	k.expect(t, `fairfeed subscription create moved --table 'shop.*' --keys-only --snapshot=no`)
	s.run("UPDATE t SET n = 31 WHERE n = 30")
	s.landed()
	k.expect(t, `fairfeed consume moved --until now`, "update\tshop.t\t"+`{"n":31}`+"\t"+`{"n":30}`)
	for _, protocol := range protocols {
		k.awaitSink(t, protocol, s.landed())
		if text := string(must(json.Marshal(k.records(t, protocol+".")))); strings.Contains(text, "SECRET") || strings.Contains(text, "ssn") {
			t.Errorf("%s has %s", protocol, text)
		}
	}
	topic := canalCopy(t, k.records(t, "canal-json."))
	s.run("ALTER TABLE t DROP number; ALTER TABLE t DROP ssn")
	compareLines(t, "canal-json", topic, s.canalRows())
}

func TestAPrimaryKeyOfAnyTypeComesWithoutTheRow(t *testing.T) {
	t.Parallel()
	f := startFront(t, "--row-format", "mixed")
	s := f.createDatabase(t, "shop")
	for i, c := range [][2]string{
		{"BIGINT UNSIGNED", "18446744073709551615"}, {"FLOAT", "-1.1"}, {"DOUBLE", "1e300"}, {"DECIMAL(30, 4)", "-12.5"}, {"BIT(9)", "257"}, {"YEAR", "2024"},
		{"DATE", "'2024-02-29'"}, {"DATETIME(3)", "'2024-02-29 01:02:03.5'"}, {"TIMESTAMP(6)", "'2024-02-29 01:02:03.5'"}, {"TIME(2)", "'-100:02:03.5'"},
		{"BINARY(4)", "'a '"}, {"CHAR(4)", "'É'"}, {"VARCHAR(4) COLLATE utf8mb4_bin", "'a '"}, {"ENUM('a', 'b')", "'b'"}, {"SET('a', 'b') CHARSET binary", "'a,b'"},
	} {
		s.run(fmt.Sprintf("CREATE TABLE t%d (id %s, n INT, body TEXT, PRIMARY KEY (id, n)); INSERT INTO t%[1]d VALUES (%[3]s, 1, 'x'), (%[3]s, 2, 'x')", i, c[0], c[1]))
	}
	s.landed()
	f.subscribe(t, "whole", "shop")
	whole := f.openCopy(t, "whole", client.Options{})
	whole.mustEqual(s)
	f.copyKeys(t, "bare").mustHaveKeysOf(whole)
}
