package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// replicaSettings fix how values are spelled. A table's statistics lag behind its load, so the planner must not choose to scan it for a few keys.
// A lock's time limit lets in the readers who queue behind a schema change.
// Only some users may switch foreign keys off. CheckCascades covers the others.
const replicaSettings = `
	SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres'; SET extra_float_digits = 1;
	SET standard_conforming_strings = on; SET client_min_messages = error;
	SET enable_seqscan = off; SET enable_mergejoin = off; SET enable_hashjoin = off; SET jit = off;
	SET lock_timeout = '50s';
	DO 'BEGIN SET session_replication_role = replica; EXCEPTION WHEN insufficient_privilege THEN END'`

// replicaServer is a replica.Server.
type replicaServer struct {
	*server
	dialect dialect
}

// replicaConn is a replica.Conn.
type replicaConn struct {
	*session
	dialect
	// checksKeys says that the session may not switch foreign keys off.
	checksKeys bool
}

func (s replicaServer) Connect(ctx context.Context, env destination.Environment, name string, report func(error)) (replica.Conn, error) {
	opened, err := s.open(ctx, env, name, report)
	if err != nil {
		return nil, err
	}
	c := replicaConn{session: opened, dialect: s.dialect}
	if err := c.setUp(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *replicaConn) setUp() error {
	if _, err := c.Exec(replicaSettings); err != nil {
		return err
	}
	rows, err := replica.Query(c, "SELECT ("+lossyEncoding+"), current_setting('session_replication_role')")
	if err != nil {
		return err
	}
	if c.checksKeys = rows[0][1] != "replica"; rows[0][0] == "" {
		return nil
	}
	return destination.Permanentf("the database has the encoding %s, which stores some different characters as one; use a database in UTF8", rows[0][0])
}

// classify leaves alone an error that may pass, such as a lack of privileges or two sessions' race to create a schema.
func classify(err error) error {
	switch failure, fromServer := errors.AsType[*pgconn.PgError](err); {
	case !fromServer || failure.Code == codeNoPrivilege || failure.SchemaName == "pg_catalog":
	case failure.Code == codeOutOfMemory && failure.File == "lock.c":
		return fmt.Errorf("%w: %w; it needs a lock on each of its tables and indexes, so if this lasts, raise the server's max_locks_per_transaction",
			replica.ErrTooLarge, withholdValues(err))
	case faultOf(err) != replica.Passing:
		return &replica.Refusal{Err: withholdValues(err), Fault: faultOf(err)}
	case hasCode(failure, "0A", "2B", "3F", "42"):
		return &replica.Refusal{Err: withholdValues(err), Fault: replica.InStatement}
	}
	return withholdValues(err)
}

func (c replicaConn) Exec(statement string) (matched int64, err error) {
	if statement == "COMMIT" {
		defer c.server.doubt.noteCommit(0)
	}
	err = c.watch(func() error {
		tag, err := c.conn.Exec(c.ctx, statement)
		matched = tag.RowsAffected()
		return classify(err)
	})
	return matched, err
}

func (c replicaConn) Copy(statement string) (int64, error) { return c.Exec(statement) }

func (c replicaConn) Write(t *replica.Table, rows [][]byte, how replica.WriteMode) error {
	return c.watch(func() error {
		var failure error
		if _, err := c.attempt(func() error {
			if how == replica.Load {
				_, failure = c.conn.PgConn().CopyFrom(c.ctx, bytes.NewReader(slices.Concat(rows...)), "COPY "+t.SQL(c)+" ("+replica.Names(c, t.Written())+") FROM STDIN")
			} else {
				_, failure = c.conn.Exec(c.ctx, c.Upsert(t, rows)[0])
			}
			return failure
		}); err != nil {
			failure = err
		}
		return classify(failure)
	})
}

// Upsert gives the table another name, since its own may be "excluded".
func (d dialect) Upsert(t *replica.Table, lines [][]byte) []string {
	text := []byte("INSERT INTO " + t.SQL(d) + " AS present (" + replica.Names(d, t.Written()) + ") VALUES ")
	for _, line := range lines {
		separator := byte('(')
		for field := range bytes.SplitSeq(line[:len(line)-1], []byte("\t")) {
			text, separator = appendLiteral(append(text, separator), field), ','
		}
		text = append(text, "),"...)
	}
	key := t.KeyColumns()
	return []string{string(fmt.Appendf(text[:len(text)-1], " ON CONFLICT (%s) DO UPDATE SET %s", replica.Names(d, key), replica.Join(t.Written(), func(c replica.Column) string {
		if isText(c) && slices.Contains(key, c) { // A key that only a collation finds equal becomes NULL, which is refused.
			return fmt.Sprintf(`%[1]s = CASE WHEN present.%[1]s COLLATE "C" = excluded.%[1]s THEN excluded.%[1]s END`, d.Quote(c.Name))
		}
		return d.Quote(c.Name) + " = excluded." + d.Quote(c.Name)
	})))}
}

func isText(c replica.Column) bool { return strings.HasPrefix(c.Type, "text") }

func (d dialect) Literal(c replica.Column) string { return "quote_literal(" + d.Quote(c.Name) + ")" }

// In names a text twice to compare its bytes, since only the column's own collation can use an index.
func (d dialect) In(columns []replica.Column, tuples [][]string, how replica.Likeness) string {
	names := replica.Names(d, columns)
	tuples = slices.Clone(tuples)
	for i, c := range columns {
		if how == replica.Identical && isText(c) {
			names += ", " + d.Quote(c.Name) + ` COLLATE "C"`
			for n, tuple := range tuples {
				tuples[n] = append(slices.Clip(tuple), tuple[i])
			}
		}
	}
	return "(" + names + ") IN (VALUES " + replica.Tuples(tuples) + ")"
}

func (d dialect) DeleteByKey(t *replica.Table, tuples [][]string) string {
	return "DELETE FROM " + t.SQL(d) + " WHERE " + d.In(t.KeyColumns(), tuples, replica.Identical)
}

func (dialect) Counted(statement string) []string { return []string{statement + " RETURNING 1"} }

func (dialect) LimitLockWaits() string { return "SET lock_timeout = '1s'" }

func (d dialect) Digest(t *replica.Table) string {
	return "left(encode(sha256(textsend(ROW(" + replica.Names(d, t.KeyColumns()) + ")::text)), 'hex'), 32)"
}

func (dialect) InsertNew(table, query string) string {
	return "INSERT INTO " + table + " " + query + " ON CONFLICT DO NOTHING"
}

func (c replicaConn) Lock(name string, confirm func() error) error {
	redefines := "state = 'active' AND starts_with(query, " + c.Text(beginRedefining) + ")"
	for {
		rows, err := replica.Query(c, "SELECT pg_try_advisory_lock("+c.lockKey(name)+")")
		if err != nil || rows[0][0] == "t" {
			return err
		}
		if err = confirm(); err == nil {
			rows, err = replica.Query(c, "SELECT pid, CASE WHEN "+redefines+" THEN pg_sleep(1) IS NULL ELSE pg_terminate_backend(pid) AND pg_sleep(0.02) IS NOT NULL END"+
				" FROM pg_stat_activity WHERE pid IN ("+c.Shared(name)+")")
		}
		if err != nil {
			return err
		}
		if len(rows) > 0 && rows[0][1] == "f" {
			c.report(fmt.Errorf("waiting for PostgreSQL, whose process %s is still altering a table for the sink", rows[0][0]))
		}
	}
}

// beginRedefining begins a request that commits by itself.
const beginRedefining = "/* commits */"

func (c replicaConn) Redefine(statements, record []string, patience time.Duration) ([]string, error) {
	request := fmt.Sprintf("SAVEPOINT redefine; SET LOCAL lock_timeout = %d; %s", patience.Milliseconds(), strings.Join(slices.Concat(statements, record), "; "))
	if len(record) > 0 {
		request = beginRedefining + request + "; COMMIT; BEGIN"
	}
	c.sparesStatement.Store(len(record) > 0)
	_, err := c.Exec(request)
	if c.sparesStatement.Store(len(record) > 0 && c.conn.IsClosed()); lockedOut(err) {
		_, err = c.Exec("ROLLBACK TO redefine; RELEASE redefine")
		return statements, err
	}
	return nil, err
}

func (d dialect) Holder(name string) string { return d.Shared(name) }

// Fingerprint never changes, since no DDL commits by itself.
func (replicaConn) Fingerprint(replica.Name) (string, error) { return "", nil }

// Hindrances finds none, since a foreign key goes with its column.
func (replicaConn) Hindrances(replica.Name, error) (map[replica.Name]string, error) { return nil, nil }

// Unsynced has nothing to wait for, since the session's commits are synchronous.
func (replicaConn) Unsynced() (func(context.Context) error, error) { return nil, nil }

// guarded is false for a snapshot that is older than the table's last truncation.
const (
	guarded   = "EXISTS (SELECT FROM fairfeed.snapshot_guard)"
	fillGuard = "INSERT INTO fairfeed.snapshot_guard VALUES (1) ON CONFLICT DO NOTHING"
)

func (c replicaConn) RenewGuard(patience time.Duration) (bool, error) {
	_, err := c.Exec(fmt.Sprintf("SET LOCAL lock_timeout = %d; TRUNCATE fairfeed.snapshot_guard; %s", patience.Milliseconds(), fillGuard))
	if lockedOut(err) {
		return false, nil
	}
	return err == nil, err
}

func (c replicaConn) Glance(query string) (found, answered bool, _ error) {
	rows, err := c.Exec("SAVEPOINT glance; SET LOCAL lock_timeout = 1; " + query)
	if err != nil && !lockedOut(err) {
		return false, false, err
	}
	_, undoErr := c.Exec("ROLLBACK TO glance; RELEASE glance")
	return rows > 0, err == nil, undoErr
}

func lockedOut(err error) bool {
	failure, fromServer := errors.AsType[*pgconn.PgError](err)
	return fromServer && failure.Code == codeLockTimeout
}

func (d dialect) regclass(name replica.Name) string { return d.Text(name.SQL(d)) + "::regclass" }

func (c replicaConn) References() (references [][2]replica.Name, _ error) {
	if !c.checksKeys {
		return nil, nil
	}
	rows, err := replica.Query(c, `SELECT DISTINCT child_schema.nspname, child.relname, parent_schema.nspname, parent.relname FROM pg_constraint
		JOIN pg_class AS child ON child.oid = conrelid JOIN pg_namespace AS child_schema ON child_schema.oid = child.relnamespace
		JOIN pg_class AS parent ON parent.oid = confrelid JOIN pg_namespace AS parent_schema ON parent_schema.oid = parent.relnamespace
		WHERE contype = 'f'`)
	for _, r := range rows {
		references = append(references, [2]replica.Name{{Database: r[0], Table: r[1]}, {Database: r[2], Table: r[3]}})
	}
	return references, err
}

// CheckCascades can rely on the transaction's locks, which keep a foreign key from being added or dropped.
func (c replicaConn) CheckCascades(written []replica.Name) error {
	rows, err := replica.Query(c, `SELECT conname, conrelid::regclass FROM pg_trigger JOIN pg_constraint AS c ON c.oid = tgconstraint
		WHERE current_setting('session_replication_role') <> 'replica' AND contype = 'f' AND confrelid = tgrelid
		AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r')) AND tgrelid IN (`+replica.Join(written, c.regclass)+") LIMIT 1")
	if err != nil || len(rows) == 0 {
		return err
	}
	return destination.Permanentf("the foreign key %s of %s would cascade; drop it, or GRANT SET ON PARAMETER session_replication_role to the sink's user, and `resume`", rows[0][0], rows[0][1])
}
