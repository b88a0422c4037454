package tables

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// startMortal starts a process of the cluster. crash kills it, and starts it again with the same address and disk.
func (f *front) startMortal(t *testing.T, sinks string) (crash func()) {
	address, dir := proc.NewAddress(), t.TempDir()
	var process *proc.Process
	start := func() {
		process = must(proc.StartLogged(exec.Command(filepath.Join(bin, "fairfeed"), "serve", "--pd", f.pd, "--listen", address,
			"--sinks", sinks, "--data-dir", filepath.Join(dir, "data")), filepath.Join(dir, "log")))
		await(t, address+" is ready", func() bool {
			response, err := http.Get("http://" + address + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	start()
	t.Cleanup(func() {
		if process.Kill(); t.Failed() {
			t.Log(proc.LogTail(filepath.Join(dir, "log")))
		}
	})
	return func() {
		check(t, process.Unprompted())
		process.Kill()
		start()
	}
}

// Each stop is met as one process crashes, must outlast the crash of another, and is ended by its remedy as the first crashes again.
func TestTheDefaultStopsLoseNothingThroughCrashes(t *testing.T) {
	t.Parallel()
	k := topics{startLab(t, "--set", "pullers.count=1", "--set", "pullers.flags=[--sinks, none]").addFront(t), startBrokers(t)}
	crashPuller, crashSinks := k.startMortal(t, "none"), k.startMortal(t, "only")
	s, target := k.createDatabase(t, "shop"), startDatabase(t, mySQL)
	s.run(`CREATE TABLE t_kept (id INT PRIMARY KEY, n INT); CREATE TABLE t_dropped LIKE t_kept; CREATE TABLE t_busy LIKE t_kept;
		CREATE TABLE t_moved (id INT NOT NULL, n INT); CREATE TABLE t_spread LIKE t_moved;`)
	for _, table := range []string{"t_kept", "t_dropped", "t_busy", "t_moved", "t_spread"} {
		s.run("INSERT " + table + thirtyRows)
	}
	s.landed()
	prefix, replica := "first.", k.newReplica(s, target, "replica")
	ask := func(request string) { // A puller that has just started again may not have answered yet.
		t.Helper()
		k.expect(t, "until fairfeed subscription --timeout 2m "+request+"; do sleep 1; done")
	}
	ask("create topics --table 'shop.t_*' --sink " + k.uri(prefix+"{table}"))
	ask("create replica --table 'shop.t_*' --sink '" + target.uri(target.address, "") + "'")
	mustEqual := func() {
		t.Helper()
		now := max(s.landed(), must(k.store.GetTimestamp(t.Context())))
		for _, name := range []string{"topics", "replica"} { // A status lags behind a remedy.
			await(t, name+" goes on", func() bool {
				return must(k.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})).CheckpointTs >= now
			})
			k.awaitSink(t, name, now)
		}
		compareLines(t, "the topics", canalCopy(t, k.records(t, prefix)), s.canalRows())
		replica.mustEqual()
	}
	awaitStop := func(name, pattern string) (remedy string) {
		t.Helper()
		await(t, name+" stops with "+pattern, func() bool {
			sub := must(k.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name}))
			remedy = regexp.MustCompile(pattern).FindString(sub.StateReason)
			return sub.State == fairfeedv1.Subscription_FAILED && remedy != ""
		})
		return remedy
	}
	// meet returns the remedy that each subscription prints. Meanwhile both copies keep the table's rows.
	meet := func(ddl, table, after, pattern string, first, second func(), names ...string) (remedies []string) {
		t.Helper()
		t.Log(ddl)
		s.run(fmt.Sprintf("UPDATE t_busy SET n = n + 1; UPDATE %s SET n = n + 1; %s; DELETE FROM %s WHERE id < 5; UPDATE %[3]s SET n = -n; UPDATE t_busy SET id = id + 100", table, ddl, after))
		first()
		for _, name := range names {
			awaitStop(name, pattern)
		}
		second()
		for _, name := range names {
			remedies = append(remedies, awaitStop(name, pattern))
		}
		if rows := canalCopy(t, k.records(t, prefix+table)); len(rows) != 30 {
			t.Errorf("while the sink has stopped, the topic of %s has %d rows", table, len(rows))
		}
		if len(names) > 1 && replica.query("SELECT count(*) FROM shop." + table)[0][0] != "30" {
			t.Errorf("while it has stopped, the replica has lost rows of %s", table)
		}
		return remedies
	}
	mustEqual()

	remedies := meet("RENAME TABLE t_kept TO kept", "t_kept", "kept", `--add-table '[^']+'`, crashPuller, crashSinks, "topics", "replica")
	ask("change topics --force " + remedies[0])
	ask("change replica --force " + remedies[1])
	crashPuller()
	mustEqual()

	remedies = meet("ALTER TABLE t_moved ADD UNIQUE (id)", "t_moved", "t_moved", "give it new topics, and `[^`]+`", crashSinks, crashPuller, "topics")
	prefix = "second."
	ask("pause topics")
	ask("update topics --sink " + k.uri(prefix+"{table}"))
	ask(strings.Split(remedies[0], "`")[1] + " topics --force")
	ask("resume topics")
	crashSinks()
	mustEqual()

	remedies = meet("ALTER TABLE t_spread ADD UNIQUE (id)", "t_spread", "t_spread", `replaced-key=\w+`, crashPuller, crashSinks, "topics")
	ask("update topics --sink " + k.uri(prefix+"{table}?"+remedies[0]))
	crashPuller()
	mustEqual()

	remedies = meet("RENAME TABLE t_dropped TO trash", "t_dropped", "trash", `--remove-table '[^']+'`, crashSinks, crashPuller, "topics", "replica")
	ask("change topics --force " + remedies[0])
	ask("change replica --force " + remedies[1])
	crashSinks()
	s.run("DROP TABLE trash")
	mustEqual()
}
