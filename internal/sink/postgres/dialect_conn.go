package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// replicaSettings fix how values are spelled. A table's statistics lag behind its load, so the planner must not choose to scan it for a few keys.
// A lock's time limit lets in the readers who queue behind a schema change.
// Only some users may switch foreign keys off. CheckCascades covers the others.
const replicaSettings = `
	SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres'; SET bytea_output = 'hex'; SET extra_float_digits = 1;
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
}

func (s replicaServer) Connect(ctx context.Context, env destination.Environment, name string, report func(error)) (replica.Conn, error) {
	opened, err := s.open(ctx, env, name, report)
	if err != nil {
		return nil, err
	}
	c := replicaConn{opened, s.dialect}
	if _, err := c.Exec(replicaSettings); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// classify leaves alone an error that may pass, such as a lack of privileges or two sessions' race to create a schema.
func classify(err error) error {
	switch failure, fromServer := errors.AsType[*pgconn.PgError](err); {
	case !fromServer || failure.Code == codeNoPrivilege || failure.SchemaName == "pg_catalog":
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

func (c replicaConn) Write(t *replica.Table, rows [][]byte, how replica.WriteMode) error {
	columns := " (" + replica.Names(c, t.Written()) + ")"
	return c.watch(func() error {
		var failure error
		if _, err := c.attempt(func() error {
			if how == replica.Load {
				_, failure = c.conn.PgConn().CopyFrom(c.ctx, bytes.NewReader(slices.Concat(rows...)), "COPY "+t.SQL(c)+columns+" FROM STDIN")
			} else {
				_, failure = c.conn.Exec(c.ctx, c.upsert(t, t.SQL(c)+" AS present"+columns, rows)) // Its own name may be "excluded".
			}
			return failure
		}); err != nil {
			failure = err
		}
		return classify(failure)
	})
}

func (d dialect) upsert(t *replica.Table, target string, lines [][]byte) string {
	text := []byte("INSERT INTO " + target + " VALUES ")
	for _, line := range lines {
		separator := byte('(')
		for field := range bytes.SplitSeq(line[:len(line)-1], []byte("\t")) {
			text, separator = appendLiteral(append(text, separator), field), ','
		}
		text = append(text, "),"...)
	}
	return string(fmt.Appendf(text[:len(text)-1], " ON CONFLICT (%s) DO UPDATE SET %s", replica.Names(d, t.KeyColumns()),
		replica.Join(t.Written(), func(c replica.Column) string { return d.Quote(c.Name) + " = excluded." + d.Quote(c.Name) })))
}

func (dialect) In(columns, tuples string) string {
	return "(" + columns + ") IN (VALUES " + tuples + ")"
}

func (d dialect) DeleteByKey(t *replica.Table, tuples []string) string {
	return "DELETE FROM " + t.SQL(d) + " WHERE " + d.In(replica.Names(d, t.KeyColumns()), strings.Join(tuples, ","))
}

func (dialect) LimitLockWaits() string { return "SET lock_timeout = '1s'" }

func (d dialect) Digest(t *replica.Table) string {
	return "left(encode(sha256(textsend(ROW(" + replica.Names(d, t.KeyColumns()) + ")::text)), 'hex'), 32)"
}

func (dialect) InsertNew(table, query string) string {
	return "INSERT INTO " + table + " " + query + " ON CONFLICT DO NOTHING"
}

func (c replicaConn) Lock(name string, confirm func() error) error {
	key := "hashtextextended(" + c.Text(name) + ", 0)"
	holders, err := replica.Query(c, `SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND granted AND (classid::bigint << 32 | objid::bigint) = `+key+`
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`)
	if err == nil && len(holders) > 0 {
		if err = confirm(); err == nil {
			_, err = c.Exec("SELECT pg_terminate_backend(" + holders[0][0] + ")")
		}
	}
	if err == nil {
		_, err = c.Exec("SELECT pg_advisory_lock(" + key + ")")
	}
	return err
}

// Fingerprint never changes, since no DDL commits by itself.
func (replicaConn) Fingerprint(replica.Name) (string, error) { return "", nil }

func (c replicaConn) Describe(name replica.Name) ([]string, error) {
	rows, err := replica.Query(c, fmt.Sprintf(`
		SELECT 'the column ' || attname || ' of the type ' || CASE atttypid WHEN 'varchar'::regtype THEN 'text' ELSE format_type(atttypid, atttypmod) END
			FROM pg_attribute WHERE attrelid = %[1]s AND attnum > 0 AND NOT attisdropped
		UNION ALL SELECT 'a unique key on ' || (SELECT string_agg(attname, ', ' ORDER BY attname) FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey))
			FROM pg_index WHERE indrelid = %[1]s AND indisunique AND indimmediate AND indpred IS NULL
		UNION ALL SELECT 'logging' FROM pg_class WHERE oid = %[1]s AND relpersistence = 'p'`, c.regclass(name)))
	return slices.Concat(rows...), err
}

// Adopt renames the indexes.
func (c replicaConn) Adopt(t *replica.Table) (statements []string, _ error) {
	found, err := replica.Query(c, `SELECT indexrelid::regclass, concat_ws(' ', indisprimary::text, indisunique::text, string_agg(attname, ', ' ORDER BY place))
		FROM pg_index, unnest(indkey) WITH ORDINALITY AS part (number, place), pg_attribute
		WHERE attrelid = indrelid AND attnum = number AND indpred IS NULL AND indrelid = `+c.regclass(t.Name)+" GROUP BY indexrelid, indisprimary, indisunique")
	for _, index := range t.Indexes {
		shape := fmt.Sprintf("%t %t %s", index.Primary, index.Unique, replica.Join(index.Parts, func(part replica.IndexPart) string { return t.Column(part.Column).Name }))
		if i := slices.IndexFunc(found, func(r []string) bool { return r[1] == shape }); i >= 0 {
			statements, found = append(statements, "ALTER INDEX "+found[i][0]+" RENAME TO "+c.indexName(t, index)), slices.Delete(slices.Clone(found), i, i+1)
		}
	}
	return statements, err
}

func (d dialect) regclass(name replica.Name) string { return d.Text(name.SQL(d)) + "::regclass" }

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
