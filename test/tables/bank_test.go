package tables

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/mysqlserver"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

var faultRounds = flag.Int("fault-rounds", 0, "how often TestReplicasThroughFaults plays each fault; a round takes a minute")

const (
	accounts, openingBalance = 1000, 100
	firstFault, faultGap     = time.Minute, 8 * time.Second
)

// faultTimeline has each of the lab's faults once in each round, in a seeded order.
func faultTimeline(random *rand.Rand) (timeline string, end time.Duration) {
	faults := [][]string{
		{"kill_puller, pullers: [N]", "restart_puller, pullers: [N]"},
		{"kill_puller, pullers: [0, 1, 2]", "restart_puller, pullers: [0, 1, 2], disk: empty"},
		{"pause_puller, pullers: [N], for_s: 7"},
		{"isolate_puller, pullers: [N], from: [pullers, placement, store], for_s: 7"},
		{"kill_node, nodes: [0, 1]", "restart_node, nodes: [0, 1]"},
		{"pause_node, nodes: [1, 3], for_s: 4"},
		{"partition, pullers: [N], nodes: [0, 3], direction: both, for_s: 5"},
	}
	var events []string
	end = firstFault
	for range *faultRounds {
		for _, i := range random.Perm(len(faults)) {
			victim := fmt.Sprint(random.IntN(3))
			for step, event := range faults[i] {
				events = append(events, fmt.Sprintf("{at_s: %d, do: %s}", int(end.Seconds())+4*step, strings.ReplaceAll(event, "N", victim)))
			}
			end += faultGap
		}
	}
	return "[" + strings.Join(events, ", ") + "]", end
}

// failingDatabase is reached by its sink through a link that can be cut.
type failingDatabase struct {
	*database
	link    string
	network *proxy.Network
	crash   func(context.Context) error
	pause   func(time.Duration)
}

func startFailingDatabase(t *testing.T, kind string) *failingDatabase {
	d := &failingDatabase{database: &database{kind: kind, address: proc.NewAddress()}, link: proc.NewAddress(), network: proxy.NewNetwork()}
	if kind == mySQL {
		server := must(mysqlserver.Start(t.Context(), d.address, ""))
		t.Cleanup(server.Close)
		d.db, d.crash, d.pause = server.DB, server.Crash, server.Pause
	} else {
		server := must(pgserver.New(t.Context()))
		t.Cleanup(server.Close)
		d.address, d.db, d.pause = server.Address, openPostgreSQL(t, server.URL(pgserver.Database)), server.Pause
		d.crash = func(ctx context.Context) error {
			server.Kill()
			return server.Start(ctx)
		}
	}
	d.db.SetMaxIdleConns(0) // A crash would break them.
	t.Cleanup(d.network.Close)
	d.network.Forward(must(net.Listen("tcp", d.link)), d.address, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{} })
	return d
}

func (d *failingDatabase) fail(ctx context.Context, random *rand.Rand) error {
	for range *faultRounds {
		for _, fault := range random.Perm(3) {
			time.Sleep(faultGap + time.Duration(random.IntN(6000))*time.Millisecond)
			switch fault {
			case 0:
				if err := d.crash(ctx); err != nil {
					return err
				}
			case 1:
				d.pause(4 * time.Second)
			default:
				time.AfterFunc(6*time.Second, d.network.Stall(func(_, _ proxy.Endpoint) bool { return true }))
			}
		}
	}
	return nil
}

// audit reads the bank until ctx ends, and returns how many states of it there were.
func (d *failingDatabase) audit(ctx context.Context) (states int, _ error) {
	const read = `SELECT (SELECT sum(balance) FROM bank.checking) + (SELECT sum(balance) FROM bank.savings),
		(SELECT sum(balance) FROM bank.savings) - (SELECT coalesce(sum(amount), 0) FROM bank.transfers), (SELECT count(*) FROM bank.transfers)`
	for last := -1; clock.Sleep(ctx, 20*time.Millisecond); {
		var total, openingSavings, transfers int
		if d.db.QueryRowContext(ctx, read).Scan(&total, &openingSavings, &transfers) != nil {
			continue // The server is down.
		}
		if total != 2*accounts*openingBalance || openingSavings != accounts*openingBalance {
			return 0, fmt.Errorf("after %d transfers %s has a total of %d, and savings that began at %d", transfers, d.kind, total, openingSavings)
		}
		if transfers != last {
			states, last = states+1, transfers
		}
	}
	return states, nil
}

func transferUntilDone(ctx context.Context, db *sql.DB, random *rand.Rand) error {
	for clock.Sleep(ctx, 10*time.Millisecond) {
		_, err := db.Exec(fmt.Sprintf(`BEGIN; UPDATE bank.checking SET balance = balance - %[1]d WHERE id = %d; UPDATE bank.savings SET balance = balance + %[1]d WHERE id = %[3]d;
			INSERT INTO bank.transfers (amount) VALUES (%[1]d); COMMIT`, 1+random.IntN(9), random.IntN(accounts), random.IntN(accounts)))
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyUntilDone lets a fault end a comparison, but not change its verdict.
func (l *lab) verifyUntilDone(ctx context.Context, t *testing.T, name string) error {
	for clock.Sleep(ctx, faultGap) {
		output, _ := exec.CommandContext(ctx, filepath.Join(bin, "fairfeed"), "subscription", "verify", name, "--server", strings.Join(l.pullers, ",")).CombinedOutput()
		if t.Logf("verify %s: %s", name, output[max(len(output)-300, 0):]); strings.Contains(string(output), "differs from the store") {
			return fmt.Errorf("verify finds %s wrong", name)
		}
	}
	return nil
}

func TestReplicasThroughFaults(t *testing.T) {
	if *faultRounds == 0 {
		t.Skip("`make test-faults` runs it, with -fault-rounds")
	}
	run := func(program, arguments string) error {
		output, err := exec.CommandContext(t.Context(), program, strings.Fields(arguments)...).CombinedOutput()
		t.Logf("%s %s:\n%s", program, arguments, output[max(len(output)-1000, 0):])
		return err
	}
	sysbench, tpc := testtool.Find(t, "sysbench"), testtool.Find(t, "go-tpc")
	random := func(stream int) *rand.Rand { return rand.New(rand.NewPCG(*seed, uint64(stream))) }
	targets := []*failingDatabase{startFailingDatabase(t, mySQL), startFailingDatabase(t, postgreSQL)}
	timeline, end := faultTimeline(random(0))
	l := startLab(t, "--set", "pullers.count=3", "--set", "duration_s=3600", "--set", "timeline="+timeline)
	began, f := time.Now(), l.addFront(t)

	sources := []*session{f.createDatabase(t, "bank"), f.createDatabase(t, "sbtest"), f.createDatabase(t, "tpcc")}
	sources[0].run(fmt.Sprintf(`CREATE TABLE checking (id INT PRIMARY KEY, balance INT); CREATE TABLE savings LIKE checking;
		CREATE TABLE transfers (id INT AUTO_INCREMENT PRIMARY KEY, amount INT);
		INSERT INTO checking WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < %d) SELECT i, %d FROM n;
		INSERT INTO savings SELECT * FROM checking`, accounts, openingBalance))
	sources[0].landed()
	for _, d := range targets {
		r := f.newReplica(sources[0], d.database, d.kind)
		r.command("create", fmt.Sprintf("--table 'bank.*' --table 'sbtest.*' --table 'tpcc.*' --sink '%s'", d.uri(d.link, "audit-interval=1s")))
		r.mustEqual()
	}

	// The faults also meet the benchmarks' DDL and their loading.
	time.Sleep(time.Until(began.Add(firstFault - faultGap)))
	playing, stopPlaying := context.WithDeadline(t.Context(), began.Add(end))
	defer stopPlaying()
	auditing, stopAuditing := context.WithCancel(t.Context())
	defer stopAuditing()
	var work, audits errgroup.Group
	// Their counts keep a fast machine from leaving the front minutes of work.
	secondsLeft := func() int { return max(int(time.Until(began.Add(end)).Seconds()), 5) }
	work.Go(func() error {
		arguments := fmt.Sprintf("oltp_write_only --mysql-host=%s --mysql-port=%s --mysql-user=root --tables=2 --table-size=10000 --rand-seed=%d ", f.host, f.port, *seed)
		if err := run(sysbench, arguments+"prepare"); err != nil {
			return err
		}
		return run(sysbench, fmt.Sprintf("%s --threads=1 --events=%d --time=%d run", arguments, 20000**faultRounds, secondsLeft()))
	})
	work.Go(func() error {
		arguments := fmt.Sprintf("tpcc --host %s --port %s --db tpcc --warehouses 1 ", f.host, f.port)
		if err := run(tpc, arguments+"prepare --no-check"); err != nil {
			return err
		}
		return run(tpc, fmt.Sprintf("%s run --threads 1 --count %d --time %ds", arguments, 4000**faultRounds, secondsLeft()))
	})
	for i, d := range targets {
		work.Go(func() error { return transferUntilDone(playing, f.db, random(10+i)) })
		work.Go(func() error { return d.fail(t.Context(), random(20+i)) })
		work.Go(func() error { return f.verifyUntilDone(playing, t, d.kind) })
		audits.Go(func() error {
			states, err := d.audit(auditing)
			if t.Logf("%s showed %d states of the bank", d.kind, states); err == nil && states < 3 {
				err = fmt.Errorf("%s was never read between its first state and its last", d.kind)
			}
			return err
		})
	}
	check(t, work.Wait())
	for _, d := range targets {
		for _, s := range sources {
			f.newReplica(s, d.database, d.kind).mustEqual()
		}
		f.expect(t, "fairfeed subscription verify "+d.kind+" "+patiently, "equals the store")
	}
	stopAuditing()
	check(t, audits.Wait())
}
