package tables

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink"
)

// archiveFlags returns those of the chapters in which the copy is an archive. In the first it has other names, and keeps the last state of every row.
func (r *trial) archiveFlags() string {
	if !slices.Contains([]string{"archives", "purges", "swaps", "rotations", "departures", "withholding"}, r.chapter) {
		return ""
	}
	if !must(sink.Parse(r.uri)).Traits().Archives {
		r.t.Skip("it keeps no rows")
	}
	if r.chapter != "archives" {
		return "--skip delete"
	}
	last := map[string]string{}
	r.kept = func(lines []string) []string {
		for _, line := range lines {
			line = strings.Replace("x_"+line, "x_p ", "pieces ", 1)
			last[rowName(line)] = line
		}
		return slices.Collect(maps.Values(last))
	}
	return fmt.Sprintf("--route '%[1]s.p=%[1]s.pieces' --route '%[1]s.*={database}.x_{table}' --skip delete,truncate,drop", r.database)
}

var idCell = regexp.MustCompile(`"id":"\d+"`)

// expected takes the source's lines.
func (r *trial) expected(lines []string) []string {
	if r.kept == nil {
		return lines
	}
	return r.kept(lines)
}

func (r *trial) playArchives() {
	r.step("DELETE FROM a WHERE id < 9; INSERT a (id, n) VALUES (3, -3); UPDATE a SET id = 200 WHERE id = 20; ALTER TABLE p TRUNCATE PARTITION p0")
	r.step("TRUNCATE b; INSERT b (id) VALUES (300); INSERT p VALUES (0, 0); ALTER TABLE p DROP PARTITION p1")
	r.step("CREATE TABLE c (id INT PRIMARY KEY, n INT NOT NULL, UNIQUE (n)); INSERT c VALUES (1, 7)")
	r.step("DELETE FROM c; INSERT c VALUES (2, 7); DROP TABLE b")
	r.ask("change", "--force --rescan-table "+r.database+".a")
	r.judge("a rescan")
	r.pause()
	r.run("DELETE FROM a WHERE id > 25; UPDATE a SET n = 0; DROP TABLE c")
	r.ask("seek", "--force --to now --snapshot=rolling")
	r.ask("resume", "")
	r.judge("a seek with a snapshot")
	r.step("CREATE TABLE b LIKE a; INSERT b (id) VALUES (301)")
}

// The source checks a new constraint only against the rows that it still has.
func (g replicaRig) constrainAnArchive(t *testing.T) {
	s, r := g.start(t, "constrained", `CREATE TABLE a (id INT NOT NULL); INSERT a VALUES (1); CREATE TABLE b LIKE a; INSERT b VALUES (1);
		CREATE TABLE c (id INT PRIMARY KEY, n INT); INSERT c VALUES (1, NULL)`)
	r.create(g.uri(""), "--skip delete")
	r.reach("watermark")
	s.run(`DELETE FROM a; INSERT a VALUES (1); ALTER TABLE a ADD PRIMARY KEY (id); INSERT a VALUES (2); ALTER TABLE a ADD n INT;
		DELETE FROM b; INSERT b VALUES (1); ALTER TABLE b ADD UNIQUE (id); INSERT b VALUES (2);
		DELETE FROM c; ALTER TABLE c MODIFY n INT NOT NULL; INSERT c VALUES (2, 2)`)
	r.reach("watermark")
	if lines := r.lines(); len(lines) != 8 {
		t.Fatalf("the archive has %q, want 8 rows", lines)
	}
}

func (g replicaRig) keepAnArchive(t *testing.T) {
	s, r := g.start(t, "archived", `CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a VALUES (1, 1), (2, 2);
		CREATE TABLE keyless (id INT); INSERT keyless VALUES (1); CREATE TABLE b LIKE a; INSERT b VALUES (5, 5)`)
	serial := regexp.MustCompile(`_archived_\w+`)
	holds := func(want string) {
		t.Helper()
		r.reach("watermark")
		var got []string
		for _, line := range r.lines() {
			got = append(got, serial.ReplaceAllString(strings.Fields(line)[0], "~")+strings.Trim(idCell.FindString(line), `"id:`))
		}
		if slices.Sort(got); strings.Join(got, " ") != want {
			t.Fatalf("the archive has %s, want %s", got, want)
		}
	}
	for _, slip := range []string{"archived.aa", "archivd.*"} {
		g.expect(t, "! fairfeed subscription create slip --table 'archived.*' --sink '"+g.uri("")+"' --route '"+slip+"=archived.z'", "names no table")
	}
	r.create(g.uri(""), "--skip drop --skip delete,truncate --route 'archived.new_*=archived.b'")
	holds("a1 a2 b5 keyless1")
	s.run("DELETE FROM a WHERE id = 1; ALTER TABLE a MODIFY n VARCHAR(9); TRUNCATE keyless; INSERT keyless VALUES (2)")
	holds("a2 a~1 a~2 b5 keyless2 keyless~1")
	s.run("DROP TABLE b; RENAME TABLE keyless TO b")
	holds("a2 a~1 a~2 b2 b~5 keyless~1")

	g.expect(t, "! fairfeed subscription update archived --skip delete", "must go on skipping truncate, drop")
	s.run("CREATE TABLE new_b (id INT PRIMARY KEY); INSERT new_b VALUES (9)")
	r.mustStop(`"archived"."b" and "archived"."new_b"`)
	g.expect(t, "! fairfeed subscription update archived --route 'archived.*=archived.one'", "give both")
	g.expect(t, "! fairfeed subscription update archived --route 'archived.aa=archived.z'", "names no table")
	g.expect(t, "! fairfeed subscription verify archived", "is an archive")
	r.command("update", "--route 'archived.a=archived.z'")
	holds("a~1 a~2 b2 b~5 keyless~1 new_b9 z2")
	r.run("CREATE TABLE archived.taken (id INT PRIMARY KEY); INSERT INTO archived.taken VALUES (1)")
	r.command("update", "--route 'archived.a=archived.z' --route 'archived.c*=archived.taken'")
	s.run("CREATE TABLE c (id INT PRIMARY KEY)")
	r.mustStop("--remove-table archived.c")
	r.command("update", "--sink '"+g.uri("parts=2")+"'", "archived.a=archived.z", "it skips delete, truncate, drop")
	r.command("describe", "--yaml", "routes:\n  - 'archived.a=archived.z'\n", "skip:\n  - 'delete'\n")
}
