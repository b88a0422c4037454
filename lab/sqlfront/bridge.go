package sqlfront

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// bridge turns the log into the store's transactions. One goroutine owns it.
type bridge struct {
	store   *store
	replica *replica
	source  *sql.DB

	formats     []tidbenc.Format
	rowsWritten int

	databases map[string]*tidbenc.Database
	tables    map[name]*table
	cascades  map[name][]name

	lastID, schemaVersion int64
	jobs, history         *table
	// unsplit is the ids of tables and partitions that still share a shard.
	unsplit []int64
	// lastSteps are those of the latest DDL that come after users see its result.
	// They are committed between the transactions that follow, which so meet each state.
	lastSteps []func()
}

func newBridge(s *store, r *replica, source *sql.DB, formats []tidbenc.Format) *bridge {
	return &bridge{store: s, replica: r, source: source, formats: formats, lastID: s.firstID() - 1, schemaVersion: workload.FirstVersion,
		databases: map[string]*tidbenc.Database{}, tables: map[name]*table{}}
}

func (b *bridge) nextFormat() tidbenc.Format {
	b.rowsWritten++
	return b.formats[b.rowsWritten%len(b.formats)]
}

func (b *bridge) follow(ctx context.Context, log *binlog.Reader) error {
	for {
		if len(b.lastSteps) > 0 && log.Idle() {
			b.takeLastStep()
			continue
		}
		txn, err := log.Next(ctx)
		if err != nil {
			return err
		}
		if txn.Statement != nil {
			b.finishDDL()
			b.replica.advance(txn.End)
			if err := b.define(txn.Statement); err != nil {
				return fmt.Errorf("cannot carry %.200q: %w", txn.Statement.Text, err)
			}
			b.cascades = b.replica.cascades()
		}
		if err := b.carry(ctx, txn); err != nil {
			return err
		}
		b.replica.allowed.Store(&txn.End)
	}
}

func (b *bridge) takeLastStep() {
	b.lastSteps[0]()
	b.lastSteps = b.lastSteps[1:]
}

func (b *bridge) finishDDL() {
	for len(b.lastSteps) > 0 {
		b.takeLastStep()
	}
}

// isMySQLs reports whether a database is one of the server's own, which stay out of the store.
func isMySQLs(database string) bool { return database == "mysql" || database == "sys" }

// carry commits a transaction's rows.
func (b *bridge) carry(ctx context.Context, txn *binlog.Transaction) error {
	w, reread, asked := writes{}, b.reachedByCascades(txn), false
	for _, rows := range txn.Rows {
		n := name{rows.Database, rows.Table}
		asked = asked || n == name{"sys", "landings"} && rows.Inserts()
		if isMySQLs(n.database) || slices.Contains(reread, n) {
			continue
		}
		if err := b.apply(w, b.tables[n], rows); err != nil {
			return fmt.Errorf("%s: %w", n, err)
		}
	}
	for _, n := range reread {
		t := b.tables[n]
		b.replica.advance(txn.End)
		b.reconcile(w, t, b.replica.rows(n, t.logged, partitionsOf(&t.Table)))
	}
	if len(w) > 0 {
		b.store.enqueue(txn.Session, w)
		if len(b.lastSteps) > 0 {
			b.takeLastStep()
		}
	}
	if !asked {
		return nil
	}
	b.finishDDL()
	ts, err := b.store.settle()
	if err == nil {
		_, err = b.source.ExecContext(ctx, "UPDATE sys.landings SET ts = ? WHERE session = ? AND ts IS NULL", ts, txn.Session)
	}
	return err
}

var errUnlogged = errors.New("MySQL has data that its binary log lacks; leave sql_log_bin on")

func (b *bridge) apply(w writes, t *table, rows binlog.Rows) error {
	if t == nil {
		return errUnlogged
	}
	changes, err := rows.Decode(t.logged)
	for _, c := range changes {
		old, found := record{}, true
		if c.Before.Row != nil {
			old, found = t.rows.take(c.Before)
		}
		if !found {
			return errUnlogged
		}
		t.change(w, old, c.After, b.nextFormat())
	}
	return err
}

// reachedByCascades returns the tables that foreign keys may have changed. TiDB writes those changes, but MySQL does not log them.
func (b *bridge) reachedByCascades(txn *binlog.Transaction) (reached []name) {
	var visit func(parent name)
	visit = func(parent name) {
		for _, child := range b.cascades[parent] {
			if !slices.Contains(reached, child) {
				reached = append(reached, child)
				visit(child)
			}
		}
	}
	for _, rows := range txn.Rows {
		if !rows.Inserts() {
			visit(name{rows.Database, rows.Table})
		}
	}
	return reached
}

// reconcile adds to w the ordinary changes that leave a table with exactly those rows.
func (b *bridge) reconcile(w writes, t *table, images []binlog.Image) {
	surplus := t.rows
	t.refill(nil)
	var missing []binlog.Image
	for _, image := range images {
		if r, found := surplus.take(image); found {
			t.rows.add(record{image, r.handle})
		} else {
			missing = append(missing, image)
		}
	}
	for _, r := range surplus.all() {
		t.change(w, r, binlog.Image{}, 0)
	}
	for _, image := range missing {
		t.change(w, record{}, image, b.nextFormat())
	}
}

// mend is reconcile in a transaction of its own, for what MySQL's DDL does to rows and TiDB's cannot.
func (b *bridge) mend(t *table, images []binlog.Image) {
	w := writes{}
	if b.reconcile(w, t, images); len(w) > 0 {
		b.store.commit(0, func(uint64) writes { return w })
	}
}

// backfill commits what write makes of each record, in batches of TiDB's size.
func (b *bridge) backfill(records []record, source uint64, write func(writes, *record)) {
	for batch := range slices.Chunk(records, 256) {
		w := writes{}
		for i := range batch {
			write(w, &batch[i])
		}
		b.store.commit(source, func(uint64) writes { return w })
	}
}
