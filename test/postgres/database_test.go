package postgres

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/lab/pgserver"
)

// asText is the parameters that most tests use.
const asText = "table=orders&create-table=true&key-format=text&value-format=text"

var (
	// shared is nil if PostgreSQL is not installed.
	shared    *pgserver.Server
	databases atomic.Int32
)

func TestMain(m *testing.M) {
	server, err := pgserver.New(context.Background(), "fsync=off")
	if err == nil {
		shared = server
		defer server.Close()
	} else if !errors.Is(err, pgserver.ErrNotInstalled) || os.Getenv("CI") == "true" {
		panic(err)
	}
	m.Run()
}

// database is one test's own.
type database struct {
	testing.TB
	server *pgserver.Server
	name   string
	conn   *pgx.Conn
	env    destination.Environment
}

func newDatabase(t *testing.T) *database {
	t.Parallel()
	return newDatabaseOn(t, shared)
}

func newDatabaseOn(t testing.TB, server *pgserver.Server, options ...string) *database {
	if server == nil {
		t.Skip(pgserver.ErrNotInstalled)
	}
	db := &database{TB: t, server: server, name: fmt.Sprint("test", databases.Add(1)), env: sinktest.Environment(t, nil)}
	admin, err := server.Connect(t.Context())
	sinktest.Must(t, err)
	_, err = admin.Exec(t.Context(), "CREATE DATABASE "+db.name+" "+strings.Join(options, " "))
	sinktest.Must(t, err, admin.Close(t.Context()))
	db.conn = db.connect()
	return db
}

// startServer is for a test that cannot share one.
func startServer(t testing.TB, settings ...string) *pgserver.Server {
	if _, benchmark := t.(*testing.B); shared == nil && !benchmark { // A skipped benchmark would print nothing.
		t.Skip(pgserver.ErrNotInstalled)
	}
	server, err := pgserver.New(t.Context(), settings...)
	sinktest.Must(t, err)
	t.Cleanup(server.Close)
	return server
}

func (db *database) connect() *pgx.Conn {
	conn, err := pgx.Connect(db.Context(), db.server.URL(db.name))
	sinktest.Must(db, err)
	db.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (db *database) sink(params string) destination.Destination {
	db.Helper()
	return db.parse(fmt.Sprintf("postgres://%s/%s?%s", db.server.Address, db.name, params))
}

func (db *database) parse(uri string) destination.Destination {
	db.Helper()
	parsed, err := sink.Parse(uri)
	sinktest.Must(db, err)
	return parsed
}

func (db *database) open(params string, part destination.Part) destination.Committer {
	db.Helper()
	return sinktest.Open(db, db.sink(params), db.env, part).(destination.Committer)
}

// openError is for a writer that must not open.
func (db *database) openError(part destination.Part) error {
	writer, err := db.sink(asText).Open(db.Context(), db.env, part)
	if err == nil {
		writer.Close()
	}
	return err
}

func (db *database) exec(sql string) {
	db.Helper()
	_, err := db.conn.Exec(db.Context(), sql)
	sinktest.Must(db, err)
}

func (db *database) query(sql string) []string {
	db.Helper()
	result, _ := db.conn.Query(db.Context(), sql, pgx.QueryExecModeExec)
	got, err := pgx.CollectRows(result, pgx.RowTo[string])
	sinktest.Must(db, err)
	return got
}

func (db *database) expect(sql string, want ...string) {
	db.Helper()
	if got := db.query(sql); !slices.Equal(got, want) {
		db.Errorf("%s gives %.80q, want %.80q", sql, got, want)
	}
}

// expectRows compares the table orders with some KEY=VALUE.
func (db *database) expectRows(want ...string) {
	db.Helper()
	db.expect("SELECT key || '=' || value FROM orders ORDER BY key", want...)
}

// expectWatermarks takes one for each part, where 0 says that the part is not whole.
func (db *database) expectWatermarks(want ...string) {
	db.Helper()
	db.expect("SELECT coalesce(watermark, 0)::text FROM orders_fairfeed ORDER BY part", want...)
}

// await waits until a query gives a row.
func (db *database) await(sql string) {
	db.Helper()
	for deadline := time.Now().Add(time.Minute); len(db.query(sql)) == 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			db.Fatalf("gave up waiting for %s", sql)
		}
	}
}

// dump saves what pg_dump's flags select, and returns a function that puts it back in place of what is there.
func (db *database) dump(flags ...string) (restore func()) {
	dump, err := db.server.Dump(db.Context(), db.name, flags...)
	sinktest.Must(db, err)
	return func() { sinktest.Must(db, db.server.Restore(db.Context(), db.name, dump)) }
}

func at(watermark uint64) destination.Checkpoint {
	return destination.Checkpoint{Position: fmt.Append(nil, "position ", watermark), ResumeTS: watermark, Watermark: watermark}
}

// commit writes a put of each KEY=VALUE and a delete of each KEY, and flushes them.
func commit(w destination.Writer, watermark uint64, changes ...string) error {
	if err := w.Write(sinktest.Changes(changes...)); err != nil {
		return err
	}
	return w.Flush(at(watermark))
}

// snapshot is sinktest.Changes for the rows of a snapshot.
func snapshot(rows ...string) iter.Seq[change.Change] {
	return func(yield func(change.Change) bool) {
		for c := range sinktest.Changes(rows...) {
			if c.Op = fairfeedv1.Change_SNAPSHOT; !yield(c) {
				return
			}
		}
	}
}

// manyPuts is enough for some to reach the server before they are flushed.
func manyPuts() (puts []string) {
	for i := range 40_000 {
		puts = append(puts, fmt.Sprintf("many/%05d=%d", i, i))
	}
	return puts
}

func partOf(number, count int, session uint64) destination.Part {
	part := sinktest.Part(session)
	part.Number, part.Count, part.Division = number, count, uint64(count)
	return part
}
