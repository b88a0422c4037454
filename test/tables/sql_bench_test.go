package tables

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	driver "github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5/stdlib"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

var (
	rateRows  = flag.Int("rate-rows", 0, "measure the replicas' rates with so many rows, and as many changes")
	rateParts = flag.Int("rate-parts", 1, "for -rate-rows")
	rateRuns  = flag.Int("rate-runs", 3, "for -rate-rows")
	rateCPUs  = flag.String("rate-cpus", "0-7", "the pullers' cores, as taskset lists them")
)

const (
	sysbenchTable     = "CREATE TABLE %[1]s (id INT PRIMARY KEY, k INT NOT NULL, c CHAR(120) NOT NULL, pad CHAR(60) NOT NULL); CREATE INDEX k ON %[1]s (k);"
	transactionRows   = 60
	bareStatementRows = 2000
	bareCommitRows    = 20_000
)

var durable = map[string][]string{
	mySQL: {
		"--innodb-buffer-pool-size=1G", "--innodb-redo-log-capacity=1G", "--innodb-flush-method=O_DIRECT", "--innodb-doublewrite=ON",
		"--innodb-flush-log-at-trx-commit=1", "--sync-binlog=1", "--local-infile=ON", "--character-set-server=utf8mb4", "--collation-server=utf8mb4_bin",
	},
	postgreSQL: {"shared_buffers=1GB", "max_wal_size=2GB", "fsync=on"},
}

type sysbenchRow struct {
	id, k  int
	c, pad string
}

func newSysbenchRow(id int, random *rand.Rand) sysbenchRow {
	groups := make([]string, 15)
	for i := range groups {
		groups[i] = fmt.Sprintf("%011d", random.Int64N(1e11))
	}
	return sysbenchRow{id, random.IntN(*rateRows), strings.Join(groups[:10], "-"), strings.Join(groups[10:], "-")}
}

func upsert(kind string, rows []sysbenchRow) string {
	var tuples []string
	for _, r := range rows {
		tuples = append(tuples, fmt.Sprintf("(%d,%d,'%s','%s')", r.id, r.k, r.c, r.pad))
	}
	clause := " AS excluded ON DUPLICATE KEY UPDATE "
	if kind == postgreSQL {
		clause = " ON CONFLICT (id) DO UPDATE SET "
	}
	return "INSERT INTO bare.t VALUES " + strings.Join(tuples, ",") + clause + "k = excluded.k, c = excluded.c, pad = excluded.pad;"
}

// It is a benchmark, and a test only because the rig takes one. It times a snapshot, and then a backlog that updates each row once, in random
// order, each from the command until the replica is whole. A bare writer then sends the same rows, ready in memory, on as many connections.
func TestReplicaRates(t *testing.T) {
	if *rateRows == 0 {
		t.Skip("it runs only with -rate-rows")
	}
	pinned := filepath.Join(t.TempDir(), "fairfeed")
	check(t, os.WriteFile(pinned, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %s %s/fairfeed \"$@\"\n", *rateCPUs, bin), 0o700))
	for kind, settings := range durable {
		t.Run(kind, func(t *testing.T) {
			// The table lies in one shard, whose one scan would otherwise be the limit.
			replicaRig{target: startDatabase(t, kind, settings...), front: startLab(t, "--set", "store.scan_mib_s_per_slot=1000", "--puller-bin", pinned).addFront(t)}.measure(t)
		})
	}
}

func (g replicaRig) measure(t *testing.T) {
	random := rand.New(rand.NewPCG(*seed, 0))
	var loaded, changed []sysbenchRow
	for i, id := range random.Perm(*rateRows) {
		loaded, changed = append(loaded, newSysbenchRow(i, random)), append(changed, newSysbenchRow(id, random))
	}
	rate := func(work func()) float64 {
		began := time.Now()
		work()
		return float64(*rateRows) / time.Since(began).Seconds()
	}
	report := func(what string, sink, bare float64) {
		t.Logf("%s: %.0f rows/s, bare %.0f, %.0f%%", what, sink, bare, 100*sink/bare)
	}
	for run := range *rateRuns {
		s, r := g.start(t, fmt.Sprint("rates", run), fmt.Sprintf(sysbenchTable, "t"))
		write := g.storeWriter(s)
		wholeAt := func(ts uint64) { await(t, "the replica is whole", func() bool { return r.watermark() >= ts }) }
		ts := write(loaded)
		snapshot := rate(func() { r.create(g.uri(""), fmt.Sprint("--parts ", *rateParts)); wholeAt(ts) })
		r.pause()
		r.run("CREATE SCHEMA bare;" + fmt.Sprintf(sysbenchTable, "bare.t"))
		report("snapshot", snapshot, rate(g.bareWriter(t, loaded, g.bulkLoad)))
		ts = write(changed)
		report("changes", rate(func() { r.command("resume", ""); wholeAt(ts) }), rate(g.bareWriter(t, changed, g.upserts)))
		if same := r.query("SELECT count(CASE WHEN (b.k, b.c, b.pad) = (t.k, t.c, t.pad) THEN 1 END) FROM bare.t AS b JOIN " + r.name + ".t USING (id)")[0][0]; same != fmt.Sprint(*rateRows) {
			t.Fatalf("only %s rows are right", same)
		}
		r.command("delete", "--force")
		r.run("DROP TABLE bare.t, " + r.name + ".t; DROP SCHEMA bare")
	}
}

// storeWriter returns what writes rows of the session's one table straight to the store, since the front would take minutes.
func (g replicaRig) storeWriter(s *session) func([]sysbenchRow) (ts uint64) {
	g.subscribe(s.t, s.database+"-definition", s.database)
	definition := g.openCopy(s.t, s.database+"-definition", client.Options{})
	definition.readTo(s.landed())
	definition.stream.Close()
	id := slices.Collect(maps.Keys(definition.tables))[0]
	table := new(tidbenc.Table)
	for i, kind := range []tidbenc.Type{tidbenc.TypeInt, tidbenc.TypeInt, tidbenc.TypeChar, tidbenc.TypeChar} {
		table.Columns = append(table.Columns, tidbenc.Column{ID: int64(i + 1), Offset: i, State: tidbenc.StatePublic, Type: tidbenc.FieldType{Tp: kind}})
	}
	encoder := tidbenc.NewEncoder(table, nil)
	return func(rows []sysbenchRow) uint64 {
		var committing errgroup.Group
		committing.SetLimit(16)
		for some := range slices.Chunk(rows, transactionRows) {
			txn := must(g.store.Begin())
			txn.SetEnable1PC(true)
			for _, r := range some {
				values := tidbenc.Row{tidbenc.Int(int64(r.id)), tidbenc.Int(int64(r.k)), tidbenc.String(r.c), tidbenc.String(r.pad)}
				check(s.t, txn.Set(tidbenc.AppendIntHandle(tidbenc.AppendRecordPrefix(nil, id), int64(r.id)), encoder.AppendValue(nil, tidbenc.Format2, values, nil)))
			}
			committing.Go(func() error { return txn.Commit(s.t.Context()) })
		}
		check(s.t, committing.Wait())
		return must(g.store.GetTimestamp(s.t.Context()))
	}
}

// bareWriter has each part's share of the rows prepared, and returns what sends them all.
func (g replicaRig) bareWriter(t *testing.T, rows []sysbenchRow, prepare func(*testing.T, []sysbenchRow) func() error) func() {
	var senders []func() error
	for share := range slices.Chunk(rows, (len(rows)-1) / *rateParts + 1) {
		senders = append(senders, prepare(t, share))
	}
	return func() {
		var sending errgroup.Group
		for _, send := range senders {
			sending.Go(send)
		}
		check(t, sending.Wait())
	}
}

func (g replicaRig) upserts(_ *testing.T, rows []sysbenchRow) func() error {
	var transactions []string
	for some := range slices.Chunk(rows, bareCommitRows) {
		text := "BEGIN;"
		for fewer := range slices.Chunk(some, bareStatementRows) {
			text += upsert(g.target.kind, fewer)
		}
		transactions = append(transactions, text+"COMMIT")
	}
	return func() (err error) {
		for i := 0; i < len(transactions) && err == nil; i++ {
			_, err = g.target.db.Exec(transactions[i])
		}
		return err
	}
}

func (g replicaRig) bulkLoad(t *testing.T, rows []sysbenchRow) func() error {
	var lines strings.Builder
	for _, r := range rows {
		fmt.Fprintf(&lines, "%d\t%d\t%s\t%s\n", r.id, r.k, r.c, r.pad)
	}
	name, text := fmt.Sprint(rows[0].id), strings.NewReader(lines.String())
	driver.RegisterReaderHandler(name, func() io.Reader { return text })
	return func() error {
		conn := must(g.target.db.Conn(t.Context()))
		defer conn.Close()
		if g.target.kind == mySQL {
			_, err := conn.ExecContext(t.Context(), "LOAD DATA LOCAL INFILE 'Reader::"+name+"' INTO TABLE bare.t")
			return err
		}
		return conn.Raw(func(raw any) error {
			_, err := raw.(*stdlib.Conn).Conn().PgConn().CopyFrom(t.Context(), text, "COPY bare.t FROM STDIN")
			return err
		})
	}
}
