package tables

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The oracle of an archive that skips only deletes. Whenever it shows a watermark:
//
//  1. Each of the source's rows is in its table, once.
//  2. Each row that the source has deleted is in some table, once, with its value.
//  3. No row is left that a TRUNCATE or a DROP has destroyed.
//
// A row that is to be deleted or destroyed has a value of its own in the column n, by which the oracle finds it.

var tracerCell = regexp.MustCompile(`"n":"(9\d\d\d)"`)

// purges follows the tracers of one trial.
type purges struct {
	*trial
	// tracers counts those so far, and byTable has the ones that the archive must have.
	tracers int
	byTable map[string][]string
}

func (r *trial) beginPurges() *purges {
	p := &purges{trial: r, byTable: map[string][]string{}}
	if strings.HasPrefix(r.uri, "file:") { // The manual's reader takes Parquet.
		r.uri = fmt.Sprintf("file:%s-parquet?format=parquet&%s", r.database, quick)
		r.ask("update", "--sink '"+r.uri+"'")
		place := tableFolder(filepath.Join(r.dir, r.database+"-parquet"))
		r.watermark, r.rows, r.backUp = place.watermark, func() []string { return place.linesInDuckDB(r) }, nil
	}
	all := r.rows
	r.rows = func() (lines []string) {
		present := map[string]bool{}
		for _, line := range r.lines() {
			present[rowName(line)] = true
		}
		for _, line := range all() {
			if tracer := tracerCell.FindStringSubmatch(line); tracer != nil {
				lines = append(lines, "the deleted row "+tracer[1])
			} else if present[rowName(line)] {
				lines = append(lines, line)
			}
		}
		return lines
	}
	r.kept = func(lines []string) []string {
		return append(lines, slices.Concat(slices.Collect(maps.Values(p.byTable))...)...)
	}
	return p
}

func rowName(line string) string { return strings.Fields(line)[0] + idCell.FindString(line) }

func (f tableFolder) linesInDuckDB(r *trial) (lines []string) {
	for _, table := range f.inDuckDB(r.t, "SELECT name FROM tables") {
		for _, cells := range f.inDuckDB(r.t, fmt.Sprintf("SELECT COLUMNS(*)::VARCHAR FROM table_rows('%s', '%s')", r.database, table["name"])) {
			lines = append(lines, lineOf(table["name"], cells))
		}
	}
	return lines
}

// purge has each of some tables get a row, and lose it again.
func (p *purges) purge(tables ...string) {
	for _, table := range tables {
		p.tracers++
		p.run(fmt.Sprintf("INSERT %s (id, n) VALUES (%d, %d); DELETE FROM %[1]s WHERE id = %[2]d", table, 500+p.tracers, 9000+p.tracers))
		p.byTable[table] = append(p.byTable[table], fmt.Sprint("the deleted row ", 9000+p.tracers))
	}
}

// replay makes some changes, and then seeks back to before them.
func (p *purges) replay(statements string) {
	before := p.now()
	p.step("UPDATE a SET n = n + 1 WHERE id = 1; UPDATE p SET n = n + 1 WHERE id = 1; " + statements)
	p.ask("seek", fmt.Sprint("--force --to ", before))
	p.judge("a seek back over " + statements)
}

func (r *trial) playPurges() {
	p := r.beginPurges()
	p.purge("a", "b", "p")
	delete(p.byTable, "b")
	delete(p.byTable, "p")
	p.step("TRUNCATE b; INSERT b (id) VALUES (1); ALTER TABLE p TRUNCATE PARTITION p1")

	p.purge("b", "p")
	p.replay("ALTER TABLE p PARTITION BY HASH (id) PARTITIONS 2")
	p.replay("ALTER TABLE a ADD m INT; UPDATE a SET m = 1")
	p.purge("a")
	p.step(`CREATE TABLE _a_gho LIKE a; INSERT _a_gho SELECT * FROM a; RENAME TABLE a TO _a_del, _a_gho TO a; DROP TABLE _a_del`)
	p.purge("a")
	p.step("ALTER TABLE a CHANGE price cost DECIMAL(12,3)")

	p.ask("change", "--force --remove-table "+p.database+".b")
	p.run("DROP TABLE b")
	p.judge("a table is left out")
	export := must(exportOf(p.t.Context(), p.api, p.database))
	p.step("UPDATE a SET n = 0 WHERE id = 2; ALTER TABLE p ADD PARTITION PARTITIONS 1")
	p.ask("delete", "--force")
	must(p.api.ImportSubscriptions(p.t.Context(), export))
	p.judge("an import")

	if p.backUp != nil && !p.adopts() { // A replica's own tables are the whole server's.
		p.pause()
		restore := p.backUp()
		p.ask("resume", "")
		p.purge("a")
		p.step("UPDATE a SET n = 0 WHERE id = 3")
		p.pause()
		restore()
		p.ask("resume", "")
		p.judge("a restore")
	}
	if p.adopts() {
		p.purge("a")
		p.judge("a delete")
		p.ask("delete", "--force")
		p.run(`CREATE TABLE next (id INT PRIMARY KEY, m INT, n INT); INSERT next SELECT id, m, n FROM a; RENAME TABLE a TO old, next TO a; DROP TABLE old`)
		p.ask("create", fmt.Sprintf("--table '%s.*' --sink '%s&adopt=true' --skip delete", p.database, p.uri))
		p.judge("an adoption")
	}
}

// playSwaps has statements that take more or less than they say.
func (r *trial) playSwaps() {
	p := r.beginPurges()
	p.purge("a", "b", "p")
	p.step("CREATE TABLE next LIKE a; INSERT next SELECT * FROM a; RENAME TABLE a TO former, next TO a; ALTER TABLE p PARTITION BY HASH (id) PARTITIONS 2")
	p.pause() // The next owner knows of both.
	p.ask("resume", "")
	delete(p.byTable, "p")
	p.step("DROP TABLE former; TRUNCATE p; INSERT p VALUES (1, 1)")

	p.pause()
	p.ask("change", "--force --remove-table "+p.database+".b")
	p.run("TRUNCATE b; INSERT b (id) VALUES (1)")
	p.ask("change", "--force --add-table "+p.database+".b")
	p.ask("resume", "")
	p.judge("a TRUNCATE of a table that was left out meanwhile")

	p.purge("a")
	p.judge("a delete")
	p.pause()
	p.run("CREATE TABLE next LIKE a; INSERT next SELECT * FROM a; RENAME TABLE a TO former, next TO a")
	p.ask("seek", "--force --to now --snapshot")
	p.ask("resume", "")
	p.step("DROP TABLE former")
}

// playRotations gives each kept row's name and key to another table's row.
func (r *trial) playRotations() {
	p := r.beginPurges()
	p.purge("a", "b", "p")
	p.judge("a delete")
	if !p.adopts() { // A replica's renames are the same as a mirror's.
		p.failEachCall()
	}
	p.step("RENAME TABLE a TO rotated; CREATE TABLE a LIKE b; INSERT a (id, n) VALUES (501, 1); RENAME TABLE p TO p_2026")
	delete(p.byTable, "p")
	p.step("RENAME TABLE rotated TO aside, b TO rotated, aside TO b; INSERT b (id, n) VALUES (502, 1); INSERT rotated (id, n) VALUES (501, 1); DROP TABLE p_2026")
}

// playDepartures rotates tables to names that no rule has.
func (r *trial) playDepartures() {
	p := r.beginPurges()
	p.run("CREATE DATABASE " + p.database + "_out")
	out := strings.NewReplacer("out.", p.database+"_out.").Replace
	p.purge("a", "b", "p")
	p.step(out("CREATE TABLE out.next LIKE a; RENAME TABLE a TO out.a, out.next TO a; INSERT a (id, n) VALUES (501, 1)"))

	p.run(out("RENAME TABLE b TO out.b; CREATE TABLE b LIKE out.b; INSERT b (id, n) VALUES (502, 1)"))
	await(p.t, "the stream stops", func() bool { return strings.Contains(p.describe().String(), p.database+"_out") })
	p.ask("change", out("--force --remove-table out.b"))
	p.judge("a rename out of the rules")

	if strings.HasPrefix(p.uri, "http:") { // Its receiver is told of no DDL that a seek skips.
		return
	}
	p.purge("b")
	p.judge("a delete")
	p.pause()
	p.run(out("CREATE TABLE out.next LIKE p; RENAME TABLE p TO out.p, out.next TO p; INSERT p VALUES (503, 1)"))
	p.run("ALTER TABLE b PARTITION BY HASH (id) PARTITIONS 2; RENAME TABLE b TO rotated; CREATE TABLE b LIKE a; INSERT b (id, n) VALUES (504, 1)")
	p.ask("seek", "--force --to now --snapshot")
	p.ask("resume", "")
	p.judge("a seek over a rotation")

	p.purge("a", "b")
	p.judge("a delete")
	p.ask("delete", "--force")
	p.run(out("RENAME TABLE a TO out.later, b TO out.last; CREATE TABLE a LIKE out.later; INSERT a (id, n) VALUES (505, 1)"))
	uri := p.uri
	if p.adopts() {
		uri += "&adopt=true"
	}
	p.ask("create", fmt.Sprintf("--table '%s.*' --sink '%s' --skip delete", p.database, uri))
	p.judge("a rotation between two subscriptions")
	p.step("CREATE TABLE b LIKE a; INSERT b (id, n) VALUES (506, 1)")
}

func (r *trial) rotateWhileLeftOut() {
	p := r.beginPurges()
	p.run("CREATE DATABASE " + p.database + "_out")
	p.purge("a")
	p.judge("a delete")
	p.ask("change", "--force --remove-table "+p.database+".a")
	p.run(fmt.Sprintf("RENAME TABLE a TO %s_out.a; CREATE TABLE a LIKE b; INSERT a (id, n) VALUES (501, 1)", p.database))
	p.ask("change", "--force --add-table "+p.database+".a")
	p.judge("the next table of its name is added")
}

// playWithholding has the rules leave out the tracers' column.
func (r *trial) playWithholding() {
	p := r.beginPurges()
	withhold := func(table, columns string) {
		p.ask("change", fmt.Sprintf("--force --columns '%s.%s: *, %s'", p.database, table, columns))
	}
	p.run("CREATE TABLE c (id INT PRIMARY KEY, n INT, m INT); CREATE TABLE d LIKE c")
	withhold("c", "!secret*")
	p.purge("c", "d")
	p.step("ALTER TABLE c DROP m")
	p.run("ALTER TABLE c RENAME COLUMN n TO secret_n")
	await(p.t, "the stream stops", func() bool { return strings.Contains(p.describe().String(), "secret_n") })
	withhold("c", "!secret*, !secret_n")
	p.judge("a rename to a withheld name")

	if p.isKafka() || strings.HasPrefix(p.uri, "file:") { // Their readers take each key's last record, and the earlier ones stay.
		return
	}
	p.run("INSERT d (id, n) VALUES (1, 9999)")
	ts := p.now()
	await(p.t, "the archive has a watermark", func() bool { return p.watermark() >= ts })
	withhold("d", "!n")
	p.byTable["d"] = append(p.byTable["d"], "the deleted row 9999")
	p.step("UPDATE d SET m = 1; DELETE FROM d")
}

func (p *purges) isKafka() bool { return strings.HasPrefix(p.uri, "kafka:") }

func (p *purges) adopts() bool {
	return strings.HasPrefix(p.uri, "mysql:") || strings.HasPrefix(p.uri, "postgres:")
}
