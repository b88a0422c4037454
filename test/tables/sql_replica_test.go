package tables

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"
)

// replicaRig is a front, and a server to which its tables go.
type replicaRig struct {
	*front
	target *database
}

// The cases share their servers, which take seconds to start.
func TestReplicas(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{mySQL, mariaDB, postgreSQL} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			rig := replicaRig{target: startDatabase(t, kind), front: startFront(t, "--row-format", "mixed")}
			var playing errgroup.Group
			playing.SetLimit(6) // They mostly wait, and one puller has room for so many.
			play := func(name string, test func(*testing.T)) {
				playing.Go(func() error {
					t.Run(name, test)
					return nil
				})
			}
			play("random", rig.randomSQL)
			play("the audit raises no false alarm", rig.auditAmidChanges)
			play("the audit mends what it may", rig.auditWhatOthersWrote)
			play("each DDL runs once through crashes", rig.crashAroundEachDDL)
			play("no read sees half a transfer", rig.readTotalsDuringTransfers)
			play("unique values move in a large transaction", rig.reverseUniqueValues)
			play("verify finds and mends what others have changed", rig.verifyAndRepair)
			play("a repair undoes a swap of unique values", rig.repairSwappedValues)
			play("repairs and operations amid changes", rig.operateAmidChanges)
			play("a repair that stops the sink says so", rig.repairADroppedTable)
			play("a repair mends more rows than are listed", rig.repairMoreThanIsListed)
			play("a repair leaves a stopped sink's rows alone", rig.repairAStoppedSink)
			play("a repair brings back an emptied table's watermark", rig.repairAnEmptiedTable)
			if kind != postgreSQL {
				play("verify compares what readers see", rig.verifyWhatReadersSee)
			}
			play("a delete waits for no other row's lock", rig.deleteBesideALock)
			play("a replica that is restored catches up", rig.restoreUnderTheSink)
			play("an archive sets aside the rows that no longer fit", rig.keepAnArchive)
			play("an archive gains no constraint that its kept rows may break", rig.constrainAnArchive)
			play("seeks and rescans", rig.seek)
			play("a seek to the replica's own watermark skips nothing", rig.seekToTheWatermark)
			play("a reload empties no table", rig.reloadUnderReaders)
			play("no row gives way to an added unique index", rig.meetAnAddedUniqueIndex)
			play("each stop's remedy works", rig.meetObstacles)
			play("tables are as wide as MySQL allows", rig.fillRows)
			play("a table has one owner", rig.shareAServer)
			play("a rename out of the rules drops no row", rig.renameOutOfTheRules)
			play("nothing cascades", rig.cascade)
			play("columns and rows are left out", rig.narrow)
			play("TiCDC's replica is adopted", rig.adopt)
			play("a snapshot replaces adopted rows", rig.adoptWithASnapshot)
			play("an empty member and an invalid one are two keys", rig.deleteAnInvalidMember)
			play("an adopted table is converted before the sink catches up", rig.adoptBeforeAConversion)
			play("a table that somebody has emptied is filled again", rig.emptyATable)
			if kind == mariaDB {
				play("a replica that lacks a virtual column is incomplete", rig.lackAVirtualColumn)
			}
			if kind == mySQL {
				play("an index over an expression needs no primary key", rig.indexAnExpressionWithNoKey)
			}
			if kind == postgreSQL {
				play("a repair brings back the watermark of a refilled table", rig.repairARefilledTable)
				play("names and added columns that only seem not to fit", rig.meetWhatPostgreSQLCanHold)
				play("values and names that do not fit", rig.meetWhatPostgreSQLCannotHold)
				play("nothing cascades for an ordinary user", rig.cascadeAsAnOrdinaryUser)
			}
			for _, file := range must(filepath.Glob(*sqlFiles)) {
				name := strings.TrimSuffix(filepath.Base(file), ".sql")
				play(name, func(t *testing.T) { rig.playFile(t, name, string(must(os.ReadFile(file)))) })
			}
			check(t, playing.Wait())
		})
	}
}

// start makes a database at the source, and a replica that has no subscription yet.
func (g replicaRig) start(t *testing.T, name, setup string) (*session, *sqlReplica) {
	s := g.createDatabase(t, name)
	s.run(setup)
	return s, g.newReplica(s, g.target, name)
}

func (g replicaRig) uri(params string) string { return g.target.uri(g.target.address, params) }

// lenientURI is for values that PostgreSQL cannot hold.
func (g replicaRig) lenientURI(params string) string {
	if g.target.kind == postgreSQL {
		params += "&substitute=true"
	}
	return g.uri(params)
}

// startAgain compares a reload over the rows that are there, and then a snapshot into nothing.
func (g replicaRig) startAgain(r *sqlReplica) {
	r.command("verify", patiently, "equals the store")
	r.command("seek", "--to now --snapshot --force")
	r.mustEqual()
	r.command("delete", "--force")
	if r.kind == postgreSQL {
		r.run(`DROP SCHEMA "` + r.database + `" CASCADE`)
	} else {
		r.run("DROP SCHEMA " + quote(r.database))
	}
	r.name += "-late"
	r.create(g.lenientURI(""), "").mustEqual()
	r.command("delete", "--force")
}

func (g replicaRig) playFile(t *testing.T, name, script string) {
	s, r := g.start(t, name, "DO 0")
	r.create(g.lenientURI(""), flagsForFile[name])
	for paragraph := range strings.SplitSeq(script, "\n\n") {
		// MySQL numbers the rows for a new primary key. The front adds the key first, which only the same kind of server can follow.
		if r.kind == postgreSQL && strings.Contains(paragraph, "ADD serial INT AUTO_INCREMENT PRIMARY KEY") {
			continue
		}
		t.Logf("playing %.60q", paragraph)
		s.run(paragraph)
		r.mustEqual()
	}
	g.startAgain(r)
}

func (g replicaRig) randomSQL(t *testing.T) {
	const betweenComparisons = 25
	s, r := g.start(t, "random", `CREATE DATABASE elsewhere; SET sql_mode = '';
		CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id; CREATE TABLE u SELECT * FROM t; CREATE TABLE elsewhere.v LIKE t`)
	r.create(g.lenientURI("parts=3"), "--renames=drop")
	random := rand.New(rand.NewPCG(*seed, 1))
	for i := 1; i <= *statements; i++ {
		statement := expand("{statement}", random)
		_, err := s.conn.ExecContext(t.Context(), statement)
		if t.Logf("%s -- %v", statement, err); err != nil && !errors.As(err, new(*driver.MySQLError)) {
			t.FailNow()
		}
		if s.run("COMMIT"); i%betweenComparisons == 0 {
			r.mustEqual()
		}
	}
	g.startAgain(r)
}
