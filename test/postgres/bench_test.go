package postgres

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// These benchmarks drive one writer, with no cluster. Those of package sinks measure the whole.
const (
	benchRows  = 1_000_000
	valueBytes = 100
	flushRows  = 40_000
	asBytes    = "table=orders&create-table=true"
)

var benchSettings = []string{"shared_buffers=2GB", "max_wal_size=8GB"}

// benchTable is a writer, and the timestamp that each row should have.
type benchTable struct {
	*database
	writer destination.Writer
	want   []uint64
	clock  uint64
}

func newBenchTable(db *database) *benchTable {
	return &benchTable{database: db, writer: db.open(asBytes, sinktest.Part(1)), want: make([]uint64, benchRows)}
}

func benchChange(row int, ts uint64, op fairfeedv1.Change_Op) change.Change {
	value, random := make([]byte, 0, valueBytes+8), rand.NewPCG(uint64(row), ts)
	for len(value) < valueBytes {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return change.Change{Key: fmt.Appendf(nil, "order/%010d", row), Value: value[:valueBytes], CommitTS: ts, Op: op}
}

func (t *benchTable) prepare(rows []int, op fairfeedv1.Change_Op) (changes []change.Change) {
	for _, row := range rows {
		t.clock++
		changes, t.want[row] = append(changes, benchChange(row, t.clock, op)), t.clock
	}
	return changes
}

func (t *benchTable) write(changes []change.Change) {
	for some := range slices.Chunk(changes, flushRows) {
		sinktest.Must(t, t.writer.Write(slices.Values(some)), t.writer.Flush(destination.Checkpoint{Position: at(t.clock).Position}))
	}
	sinktest.Must(t, t.writer.Flush(at(t.clock)))
}

// measure reports the rate of work, and the CPU time of the server's process, which a busy machine disturbs less. It then checks every row.
func (t *benchTable) measure(b *testing.B, application string, rows int, work func()) {
	pid, err := strconv.Atoi(t.query("SELECT pid::text FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE '" + application + "%'")[0])
	sinktest.Must(b, err)
	cpu := func() float64 {
		process, err := procfs.NewProc(pid)
		sinktest.Must(b, err)
		stat, err := process.Stat()
		sinktest.Must(b, err)
		return stat.CPUTime()
	}
	began, cpuBefore := time.Now(), cpu()
	work()
	b.ReportMetric(float64(rows)/time.Since(began).Seconds(), "rows/s")
	b.ReportMetric((cpu()-cpuBefore)*1e6/float64(rows), "server-µs/row")
	b.ReportMetric(0, "ns/op")

	var got change.Change
	row := 0
	result, _ := t.conn.Query(b.Context(), "SELECT key, value, commit_ts FROM orders ORDER BY key")
	_, err = pgx.ForEachRow(result, []any{&got.Key, &got.Value, &got.CommitTS}, func() error {
		want := benchChange(row, t.want[row], 0)
		if row++; !slices.Equal(got.Key, want.Key) || !slices.Equal(got.Value, want.Value) || got.CommitTS != want.CommitTS {
			return fmt.Errorf("got %+v, want %+v", got, want)
		}
		return nil
	})
	if err != nil || row != benchRows {
		b.Fatalf("after %d rows: %v", row, err)
	}
	t.exec("DROP TABLE orders")
}

// scanOrder lists every row as a snapshot does: pages of 1,000, from eight shards in turn.
func scanOrder() (rows []int) {
	const shards, page = 8, 1000
	for offset := 0; offset < benchRows/shards; offset += page {
		for shard := range shards {
			for i := range page {
				rows = append(rows, shard*benchRows/shards+offset+i)
			}
		}
	}
	return rows
}

func randomRows(count int) []int {
	rows, random := make([]int, count), rand.New(rand.NewPCG(1, 2))
	for i := range rows {
		rows[i] = random.IntN(benchRows)
	}
	return rows
}

func BenchmarkChanges(b *testing.B) {
	t := newBenchTable(newDatabaseOn(b, startServer(b, benchSettings...)))
	t.write(t.prepare(scanOrder(), fairfeedv1.Change_SNAPSHOT))
	t.exec("VACUUM ANALYZE orders")
	changes := t.prepare(randomRows(benchRows/2), fairfeedv1.Change_PUT)
	t.measure(b, "fairfeed 7", len(changes), func() { t.write(changes) })
}

// A snapshot begins with a clear, whether or not the table has rows.
func BenchmarkLoad(b *testing.B) {
	server := startServer(b, benchSettings...)
	for _, name := range []string{"first", "again"} {
		b.Run(name, func(b *testing.B) {
			t := newBenchTable(newDatabaseOn(b, server))
			if name == "again" {
				t.write(t.prepare(scanOrder(), fairfeedv1.Change_SNAPSHOT))
				t.exec("VACUUM ANALYZE orders")
			}
			rows := t.prepare(scanOrder(), fairfeedv1.Change_SNAPSHOT)
			t.measure(b, "fairfeed 7", len(rows), func() {
				sinktest.Must(b, t.writer.Clear(everyKey, 0))
				t.write(rows)
			})
		})
	}
}

// In a rolling snapshot, some keys' changes come before their rows.
func BenchmarkSnapshot(b *testing.B) {
	server := startServer(b, benchSettings...)
	for _, changedFirst := range []int{0, benchRows / 100} {
		b.Run(fmt.Sprint(changedFirst, " changed first"), func(b *testing.B) {
			t := newBenchTable(newDatabaseOn(b, server))
			t.write(t.prepare(randomRows(changedFirst), fairfeedv1.Change_PUT))
			rows := t.prepare(scanOrder(), fairfeedv1.Change_SNAPSHOT)
			t.measure(b, "fairfeed 7", len(rows), func() { t.write(rows) })
		})
	}
	b.Run("bare COPY", func(b *testing.B) {
		t := newBenchTable(newDatabaseOn(b, server))
		rows, conn := t.prepare(scanOrder(), fairfeedv1.Change_SNAPSHOT), t.connect()
		_, err := conn.Exec(b.Context(), "SET application_name = bare; DROP FUNCTION orders_fairfeed CASCADE")
		sinktest.Must(b, err)
		t.measure(b, "bare", len(rows), func() {
			_, err := conn.CopyFrom(b.Context(), pgx.Identifier{"orders"}, []string{"key", "value", "commit_ts"},
				pgx.CopyFromSlice(len(rows), func(i int) ([]any, error) { return []any{rows[i].Key, rows[i].Value, int64(rows[i].CommitTS)}, nil }))
			sinktest.Must(b, err)
		})
	})
}
