package tables

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// prints returns an error if the script, which must succeed, prints text.
func (l *lab) prints(t *testing.T, script, text string) error {
	t.Helper()
	file := filepath.Join(t.TempDir(), "output")
	l.expect(t, "{ "+script+"; } >'"+file+"'")
	if strings.Contains(string(must(os.ReadFile(file))), text) {
		return errors.New("it printed " + text)
	}
	return nil
}

func TestNoEarlierShadowTableLetsWithheldRowsOut(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run(`CREATE TABLE users (id INT PRIMARY KEY, ssn TEXT); INSERT INTO users VALUES (1, 'SECRET'); CREATE TABLE shadow LIKE users; INSERT INTO shadow SELECT * FROM users`)
	s.landed()
	f.expect(t, `fairfeed subscription create some --table 'shop.*' --where 'shop.users: id > 1'; fairfeed subscription create none --table 'shop.*' --table '!shop.users'`)
	for _, name := range []string{"some", "none"} {
		testtool.KnownIssue(t, "earlier-shadow-table-is-sent-whole", f.prints(t, "fairfeed consume "+name+" --until now", "SECRET"))
	}
}

func TestAnAddedTableShowsItsScanAtOnce(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "jq")
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b LIKE a; INSERT INTO b VALUES (1)")
	s.landed()
	f.expect(t, `fairfeed subscription create s --table shop.a; fairfeed consume s --ack --until now; fairfeed subscription change s --add-table shop.b`)
	f.expect(t, `fairfeed subscription describe s --json | jq -e .scan; fairfeed consume s --ack --until now; fairfeed subscription describe s --json | jq -e ".scan == null"`)
}

func TestNoRenameLetsAnExcludedTableOut(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	leakAfter := func(name, statements string) error {
		s := f.createDatabase(t, name)
		s.run(`CREATE TABLE cards (id INT PRIMARY KEY, pan TEXT); INSERT INTO cards VALUES (1, 'SECRET'); CREATE TABLE leftover LIKE cards`)
		s.landed()
		f.expect(t, "n="+name+`; fairfeed subscription create $n --table "$n.*" --table "!$n.cards"`)
		s.run(statements)
		s.landed()
		return f.prints(t, "fairfeed consume "+name+" --until now", "SECRET")
	}
	testtool.KnownIssue(t, "excluded-table-takes-twins-name", leakAfter("reused", "DROP TABLE leftover; RENAME TABLE cards TO leftover"))
	testtool.KnownIssue(t, "repartitioned-table-returns-whole", leakAfter("away", `CREATE DATABASE other; RENAME TABLE cards TO other.cards;
		ALTER TABLE other.cards PARTITION BY HASH (id) PARTITIONS 2; RENAME TABLE other.cards TO back`))
}
