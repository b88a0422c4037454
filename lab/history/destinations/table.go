package destinations

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/pgserver"
)

// readGap is below the time between the sink's commits, so that most of them are seen.
const readGap = 100 * time.Millisecond

const (
	undefinedTable = "42P01"
	// progressQuery allows for earlier releases, which lack partial_watermark.
	progressQuery = `SELECT part, coalesce(watermark, 0), coalesce((to_jsonb(p)->>'partial_watermark')::bigint, 0), generation, division FROM %s AS p ORDER BY part`
	// rowsQuery shortens a long value as record.ValueOf does, so that megabytes are not sent with every read.
	rowsQuery = `SELECT key, commit_ts, CASE WHEN length(value) <= 32 THEN value
		ELSE convert_to(length(value) || ' bytes ' || left(encode(sha256(value), 'hex'), 20), 'UTF8') END FROM %s`
)

// OpenTable reads a PostgreSQL sink's table again and again, as docs/raw-keys.md tells a reader to.
func OpenTable(server *pgserver.Server, name string) *Destination {
	t := &table{Destination: newDestination(), server: server, name: name}
	ctx, cancel := context.WithCancel(context.Background())
	var reading sync.WaitGroup
	reading.Go(func() {
		for chance.Sleep(ctx, readGap) {
			t.watch(ctx)
		}
	})
	t.URI = t.server.URL(pgserver.Database) + "&create-table=true&table=" + name
	t.BackUp = t.backUp
	t.stop = func() {
		cancel()
		reading.Wait()
		failure, _ := errors.AsType[*pgconn.PgError](t.lastErr)
		neverMade := t.mayBeUnused && failure != nil && failure.Code == undefinedTable
		if len(t.reads) == 0 && !neverMade {
			t.reject(fmt.Errorf("the table could never be read: %w", t.lastErr))
		}
	}
	return t.Destination
}

type table struct {
	*Destination
	server *pgserver.Server
	name   string
	// rows are those of the last read.
	rows map[string]record.Row
	// lastErr ended the last connection. Errors are usual, since the database is killed and the sink creates the tables.
	lastErr error

	// turn keeps reads out of a restore, which is no one transaction, and guards the two flags.
	turn                   sync.Mutex
	halfRestored, restored bool
}

func (t *table) backUp(ctx context.Context) (func(context.Context) error, error) {
	dump, err := t.server.Dump(ctx, pgserver.Database, "--if-exists", "--strict-names", "--table", t.name, "--table", t.name+"_(fairfeed|ff_parts|ff_stale)")
	return func(ctx context.Context) error {
		t.turn.Lock()
		defer t.turn.Unlock()
		err := t.server.Restore(ctx, pgserver.Database, dump)
		t.halfRestored, t.restored = err != nil, true
		return err
	}, err
}

// watch reads on one connection until that fails.
func (t *table) watch(ctx context.Context) {
	conn, err := t.server.Connect(ctx)
	if err == nil {
		defer conn.Close(ctx)
	}
	for err == nil && chance.Sleep(ctx, readGap) {
		t.turn.Lock()
		if !t.halfRestored {
			err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error { return t.read(ctx, tx) })
		}
		t.turn.Unlock()
	}
	if ctx.Err() == nil {
		t.lastErr = err
	}
}

func (t *table) read(ctx context.Context, tx pgx.Tx) (err error) {
	read := record.Read{Period: record.Period{Began: record.Now()}, Restored: t.restored}
	result, _ := tx.Query(ctx, fmt.Sprintf(progressQuery, pgx.Identifier{t.name + "_fairfeed"}.Sanitize())) // the result repeats the error
	if read.Progress, err = pgx.CollectRows(result, pgx.RowToStructByPos[record.Progress]); err != nil {
		return err
	}
	var key, value []byte
	var ts uint64
	rows := map[string]record.Row{}
	result, _ = tx.Query(ctx, fmt.Sprintf(rowsQuery, pgx.Identifier{t.name}.Sanitize()))
	if _, err = pgx.ForEachRow(result, []any{&key, &ts, &value}, func() error {
		rows[string(key)] = record.Row{Key: string(key), TS: ts, Op: record.Put, Value: record.Value(value)}
		return nil
	}); err != nil {
		return err
	}
	read.Ended, read.Rows = record.Now(), difference(t.rows, rows)
	t.rows, t.restored = rows, false
	t.addRead(read)
	return nil
}

func difference(before, after map[string]record.Row) (rows []record.Row) {
	for key, row := range after {
		if before[key] != row {
			rows = append(rows, row)
		}
	}
	for key := range before {
		if _, kept := after[key]; !kept {
			rows = append(rows, record.Row{Key: key, Op: record.Delete})
		}
	}
	return rows
}

func (t *table) addRead(read record.Read) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reads = append(t.reads, read)
	clear(t.watermarks)
	for _, p := range read.Progress {
		t.watermarks[lane{part: p.Part}] = record.Version{Epoch: math.MaxUint64, TS: p.Reached()} // a table names no epoch, so it passes for any
	}
}
