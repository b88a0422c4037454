package tables

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/cli"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// The suite that every sink of tables must pass. It has one oracle: when the copy first shows a watermark that covers all that the
// source has committed, the two are equal. A new sink adds a target to conformance_targets_test.go.
//
// The pullers and the source are real programs. The sinks run in this process, so that a destination can be in its memory.

func init() {
	destination.Backoff = wait.Backoff{First: 5 * time.Millisecond, Max: 50 * time.Millisecond}
}

// sinkTarget is a destination for one subscription, and its reader.
type sinkTarget struct {
	uri   string
	parts int
	// watermark is what readers are shown, and rows has a rowLine for each row.
	watermark func() uint64
	rows      func() []string
	// count is set if a reload must not empty a table. It counts the rows of table a.
	count func() int
	// history is set if readers can go back to each watermark. It counts the rows of table a at each.
	history func() []int
	// refuses says that it takes no note of refusedNote's length, and withholds that it then shows no later watermark.
	refuses, withholds bool
	// backUp is set if the destination holds the sink's progress.
	backUp func() (restore func())
	// lose is set if the sink fills the destination again by itself. It takes away the sink's progress.
	lose func()
}

// trial is one chapter on one target.
type trial struct {
	refillCase
	sinkTarget
	*tripwire
	// dir is the sinks' --sink-dir.
	dir, chapter string
	// kept is set if the copy is an archive. It gives that one's lines for the source's.
	kept func([]string) []string
	// wrong has what the oracle has found.
	wrong []string
}

var chapters = map[string]func(*trial){
	"ddls": (*trial).playDDLs, "reloads": (*trial).playReloads, "seeks": (*trial).playSeeks, "imports": (*trial).playImports,
	"crashes": (*trial).playCrashes, "late": (*trial).playLateWriters, "refusals": (*trial).playRefusals, "restores": (*trial).playRestores,
	"archives": (*trial).playArchives, "purges": (*trial).playPurges, "crowds": (*trial).playCrowds,
	"swaps": (*trial).playSwaps, "rotations": (*trial).playRotations, "departures": (*trial).playDepartures, "withholding": (*trial).playWithholding,
}

func TestEverySinkConforms(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	start := func() *front { return startLab(t, "--set", "pullers.flags=[--sinks, none]").addFront(t) }
	near, far, dir := start(), start(), t.TempDir()
	near.runSinksHere(t, dir)
	far.runSinksHere(t, dir, far.farEtcd(t)...)
	play := func(t *testing.T, name, chapter string, open func(*trial) sinkTarget, steps func(*trial)) []string {
		f := near
		if chapter == "crowds" {
			f = far
		}
		r := &trial{refillCase: refillCase{topics{front: f}, f.createDatabase(t, name+"_"+chapter)}, tripwire: new(tripwire), dir: dir, chapter: chapter}
		r.sinkTarget = open(r)
		r.begin()
		steps(r)
		return r.wrong
	}
	kinds := sideBySide{t: t}
	defer kinds.Wait()
	for name, start := range targets {
		kinds.run(name, func(t *testing.T) {
			open, each := start(t), sideBySide{t: t}
			defer each.Wait()
			for chapter := range chapters {
				each.run(chapter, func(t *testing.T) {
					for _, wrong := range play(t, name, chapter, open, chapters[chapter]) {
						t.Error(wrong)
					}
				})
			}
		})
	}
	kinds.run("a rotation while left out", func(t *testing.T) {
		var lost error
		if wrong := play(t, "unseen", "departures", folder, (*trial).rotateWhileLeftOut); len(wrong) > 0 {
			lost = errors.New(wrong[0])
		}
		testtool.KnownIssue(t, "rotation-while-left-out-overwrites", lost)
	})
	for chapter, fault := range plantedFaults {
		kinds.run("planted in "+chapter, func(t *testing.T) {
			if wrong := play(t, "planted", chapter, func(r *trial) sinkTarget { return newMemory(r, fault) }, chapters[chapter]); len(wrong) == 0 {
				t.Errorf("the suite passes a store that %s", fault)
			} else {
				t.Logf("a store that %s: %s", fault, wrong[0])
			}
		})
	}
}

// sideBySide runs subtests all at once, since they mostly wait for watermarks.
type sideBySide struct {
	sync.WaitGroup
	t *testing.T
}

func (s *sideBySide) run(name string, test func(*testing.T)) { s.Go(func() { s.t.Run(name, test) }) }

func (f *front) runSinksHere(t *testing.T, dir string, flags ...string) {
	address, log := proc.NewAddress(), must(os.Create(filepath.Join(t.TempDir(), "log")))
	args := []string{"serve", "--pd", f.pd, "--listen", address, "--sinks", "only", "--sink-dir", dir, "--data-dir", t.TempDir(), "--memory-limit", "16GiB",
		"--sink-secrets", writeS3Secrets(t)}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { cli.Run(ctx, append(args, flags...), nil, log, log) })
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
	await(t, "this process runs sinks", func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

const rowsOfA = 30

func (r *trial) begin() {
	r.run(`CREATE TABLE a (id INT PRIMARY KEY, n INT, price DECIMAL(10,2) DEFAULT 1.5, note TEXT); INSERT a (id, n)` + thirtyRows + `
		CREATE TABLE b LIKE a; INSERT b SELECT id + 10, n + 100, price, note FROM a;
		CREATE TABLE p (id INT PRIMARY KEY, n INT) PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10), PARTITION p1 VALUES LESS THAN (999));
		INSERT p SELECT id, n FROM a`)
	r.ask("create", fmt.Sprintf("--timeout 2m --table '%s.*' --parts %d --sink '%s' %s", r.database, cmp.Or(r.parts, 1), r.uri, r.archiveFlags()))
	r.t.Cleanup(func() {
		_, _ = r.api.DeleteSubscription(context.Background(), &fairfeedv1.DeleteSubscriptionRequest{Name: r.database})
	})
	r.judge("the snapshot")
}

// now covers all that the source has committed, and every request so far.
func (r *trial) now() uint64 { return max(r.landed(), must(r.store.GetTimestamp(r.t.Context()))) }

// judge is the oracle.
func (r *trial) judge(after string) {
	r.t.Helper()
	ts, want := r.now(), r.expected(r.lines())
	for deadline := time.Now().Add(patience); r.watermark() < ts; time.Sleep(20 * time.Millisecond) {
		if status := r.describe().Parts[0].Sink; status.GetState() == fairfeedv1.SinkStatus_STOPPED && r.chapter != "refusals" || time.Now().After(deadline) {
			r.t.Fatalf("after %s no watermark comes: %v", after, status)
		}
	}
	surplus := map[string]int{}
	for _, line := range r.rows() {
		surplus[line]++
	}
	for _, line := range want {
		surplus[line]--
	}
	maps.DeleteFunc(surplus, func(_ string, n int) bool { return n == 0 })
	for _, line := range slices.Sorted(maps.Keys(surplus))[:min(len(surplus), 3)] {
		r.wrong = append(r.wrong, fmt.Sprintf("after %s the copy has %+d of: %.200s", after, surplus[line], line))
	}
}

// lines has a rowLine for each row of the session's database, in any server.
func (s *session) lines() (all []string) {
	for _, table := range s.query("SELECT table_name FROM information_schema.tables WHERE table_schema = '" + s.database + "'") {
		columns := slices.Concat(s.query(fmt.Sprintf(`SELECT column_name FROM information_schema.columns
			WHERE table_schema = '%s' AND table_name = '%s' AND left(column_name, 1) <> '_'`, s.database, table[0]))...)
		for _, row := range s.query(fmt.Sprintf("SELECT %s FROM %s.%s", strings.Join(columns, ", "), s.database, table[0])) {
			cells := map[string]string{}
			for i, column := range columns {
				cells[column] = row[i]
			}
			all = append(all, lineOf(table[0], cells))
		}
	}
	return all
}

func lineOf(table string, cells map[string]string) string {
	maps.DeleteFunc(cells, func(_, cell string) bool { return cell == null })
	return rowLine(table, cells)
}

func (r *trial) step(statements string) {
	r.t.Helper()
	r.run(statements)
	r.judge(statements)
}

// pause returns once no writer is left.
func (r *trial) pause() {
	r.ask("pause", "")
	await(r.t, "no process runs the sink", func() bool {
		return !slices.ContainsFunc(r.describe().Parts, func(part *fairfeedv1.Part) bool { return part.Sink.GetRunner() != "" })
	})
}

func (r *trial) playDDLs() {
	r.step("UPDATE a SET id = id + 100 WHERE id < 4; DELETE FROM a WHERE id = 7; ALTER TABLE p TRUNCATE PARTITION p0; INSERT p VALUES (2, 0)")
	r.step("ALTER TABLE a ADD m INT DEFAULT 7; ALTER TABLE b DROP note; UPDATE a SET m = 8 WHERE id = 9")
	r.step("RENAME TABLE a TO aside, b TO a, aside TO b; DELETE FROM a WHERE id = 12; UPDATE b SET n = 0 WHERE id = 12")
	r.step("CREATE TABLE x (id INT PRIMARY KEY, n INT); INSERT x VALUES (11, 0), (500, 0); ALTER TABLE p EXCHANGE PARTITION p1 WITH TABLE x")
	r.step("TRUNCATE a; INSERT a (id) VALUES (11); ALTER TABLE x PARTITION BY HASH (id) PARTITIONS 3; DROP TABLE b")
	if r.parts <= 1 { // The values of a key that is not clustered move between the store's rows.
		r.step(`CREATE TABLE loose (id INT, n INT, PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */); INSERT loose SELECT * FROM x;
			UPDATE loose SET id = id + 1 ORDER BY id DESC; UPDATE loose SET id = id - 2 ORDER BY id`)
	}
}

// deleteUnfed takes a row from the source so that no change says so. The store has lost it by the time that SQL deletes it.
func (r *trial) deleteUnfed(name string, id int64) {
	stream := must(r.api.Subscribe(r.t.Context(), r.database, client.Options{Peek: true}))
	defer stream.Close()
	var tables []*fairfeedv1.Table
	for tables == nil {
		tables = must(stream.Next(r.t.Context())).Tables
	}
	table := tables[slices.IndexFunc(tables, func(t *fairfeedv1.Table) bool { return t.Name == name })].Id
	must(r.store.DeleteRange(r.t.Context(), []byte(rowKey([2]int64{table, id})), []byte(rowKey([2]int64{table, id + 1})), 1))
	r.run(fmt.Sprintf("DELETE FROM %s WHERE id = %d", name, id))
}

// playReloads also demands that a live copy keeps its rows meanwhile.
func (r *trial) playReloads() {
	r.step("INSERT a (id) VALUES (99)")
	var mu sync.Mutex
	fewest := rowsOfA
	if r.count != nil {
		r.observe(func() {
			mu.Lock()
			defer mu.Unlock()
			fewest = min(fewest, r.count())
		})
	}
	// Only the reload takes the row that has gone, as after a bulk import. Its first owner gets no row through.
	r.deleteUnfed("a", 99)
	r.failCallsWith("1.500")
	r.run("ALTER TABLE a MODIFY price DECIMAL(12,3)")
	for began := time.Now(); r.failures() == 0 && time.Since(began) < 3*time.Second; { // Not every call shows its rows.
		time.Sleep(50 * time.Millisecond)
	}
	r.pause()
	r.failCallsWith("")
	r.ask("resume", "")
	r.judge("a conversion")
	r.ask("change", "--force --rescan-table "+r.database+".a")
	r.judge("a rescan")
	r.pause()
	r.run("INSERT a (id) VALUES (98); DELETE FROM b WHERE id > 20")
	r.ask("seek", "--force --to now --snapshot=rolling")
	r.ask("resume", "")
	r.judge("a seek with a snapshot")
	r.observe(nil)
	mu.Lock()
	defer mu.Unlock()
	if fewest < rowsOfA {
		r.wrong = append(r.wrong, fmt.Sprintf("a reload has left the copy %d of %d rows", fewest, rowsOfA))
	}
}

func (r *trial) playSeeks() {
	before := r.now()
	r.step("UPDATE a SET n = 0 WHERE id < 9; RENAME TABLE a TO c; TRUNCATE b; INSERT b (id) VALUES (1); CREATE TABLE d LIKE b; INSERT d (id) VALUES (1)")
	r.ask("seek", fmt.Sprint("--force --to ", before))
	r.judge("a seek back")
	r.pause()
	r.run("DROP TABLE d; RENAME TABLE c TO a; DELETE FROM a WHERE id > 20; DELETE FROM p WHERE id < 5")
	r.ask("seek", "--force --to now --snapshot")
	r.ask("resume", "")
	r.judge("a seek forward")
}

func (r *trial) playImports() {
	replace := func(export *fairfeedv1.Export) {
		r.ask("delete", "--force")
		must(r.api.ImportSubscriptions(r.t.Context(), export))
	}
	export := must(exportOf(r.t.Context(), r.api, r.database))
	r.step("DELETE FROM a WHERE id < 9; ALTER TABLE a ADD m INT DEFAULT 7; TRUNCATE p; INSERT p VALUES (1, 1)")
	replace(export)
	r.step("UPDATE a SET n = 0 WHERE id = 9")
	r.pause()
	replace(must(exportOf(r.t.Context(), r.api, r.database)))
	r.run("DROP TABLE b")
	r.ask("seek", "--force --to now --snapshot")
	r.ask("resume", "")
	r.judge("an import and a seek")
}

// playCrashes fails each kind of call once before its effect, and once after. Other owners take over meanwhile.
func (r *trial) playCrashes() {
	for _, statements := range []string{
		"UPDATE a SET n = 0 WHERE id < 9; RENAME TABLE a TO aside, b TO a, aside TO b; DELETE FROM a WHERE id = 12",
		"INSERT b (id) VALUES (77); ALTER TABLE a MODIFY price DECIMAL(12,3); ALTER TABLE p TRUNCATE PARTITION p0",
	} {
		r.failEachCall()
		r.run(statements)
		r.pause()
		r.ask("resume", "")
		r.judge(statements)
	}
	r.t.Log(r.failures(), "calls have failed")
}

func (r *trial) playLateWriters() {
	r.holdCallsWith("tardy")
	r.step("UPDATE a SET note = 'tardy' WHERE id < 9; INSERT b (id, note) VALUES (1, 'tardy')")
	r.step("UPDATE a SET note = 'prompt' WHERE id < 5; DELETE FROM a WHERE id < 3; TRUNCATE b")
	if r.releaseCalls() == 0 {
		r.t.Skip("its calls cannot be held")
	}
	r.judge("late calls")
}

var (
	refusedNote = strings.Repeat("refused ", 1000)
	refusedKey  = regexp.MustCompile(`key "([^"]*)" at \d+ is refused`)
)

func (r *trial) playRefusals() {
	if !r.refuses {
		r.t.Skip("it takes every row")
	}
	r.run("UPDATE a SET note = '" + refusedNote + "' WHERE id = 1; UPDATE a SET n = 0 WHERE id = 2")
	ts := r.now()
	var key []string
	await(r.t, "the sink stops or goes on", func() bool {
		for _, part := range r.describe().Parts {
			if part.Sink.GetState() == fairfeedv1.SinkStatus_STOPPED {
				if key = refusedKey.FindStringSubmatch(part.Sink.LastError); key == nil {
					r.t.Fatal(part.Sink.LastError)
				}
			}
		}
		return key != nil || r.watermark() >= ts
	})
	if key == nil {
		r.judge("a row that is refused")
		return
	}
	r.ask("pass", "'"+key[1]+"'")
	await(r.t, "the sink goes on", func() bool { return r.describe().CheckpointTs >= ts })
	await(r.t, "the status lists the row", func() bool { return r.describe().LackCount > 0 })
	if r.withholds && r.watermark() >= ts {
		r.wrong = append(r.wrong, "the copy shows a watermark that covers a row which it has refused")
	}
	r.step("UPDATE a SET note = 'mended' WHERE id = 1")
	await(r.t, "the status lists no row", func() bool { return r.describe().LackCount == 0 })
}

func (r *trial) playRestores() {
	if r.backUp == nil {
		r.t.Skip("it holds no progress")
	}
	r.pause()
	restore := r.backUp()
	r.ask("resume", "")
	r.step("DELETE FROM a WHERE id < 9; UPDATE p SET n = 0; TRUNCATE b; INSERT b (id) VALUES (1)")
	harms := map[string]func(){"a restore": restore}
	if r.lose != nil {
		harms["a restore that lacks the sink's progress"] = func() { restore(); r.lose() }
	}
	for _, what := range slices.Sorted(maps.Keys(harms)) {
		r.pause()
		harms[what]()
		r.ask("resume", "")
		r.judge(what)
	}
}
