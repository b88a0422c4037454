package postgres

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// beginFrozen has the server give up on a client that sends nothing, and on one that takes no more of an answer.
func beginFrozen(term time.Duration) string {
	return fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "+
		"SET LOCAL idle_in_transaction_session_timeout = %[1]d; SET LOCAL tcp_user_timeout = %[1]d", term.Milliseconds())
}

func (dialect) Freeze() []string {
	return []string{beginFrozen(replica.LeaseTerm), "SET LOCAL enable_seqscan = on"}
}

func (dialect) FreezeBriefly() []string {
	return []string{beginFrozen(replica.AuditLeaseTerm), fmt.Sprint("SET LOCAL statement_timeout = ", replica.AuditStatementLimit.Milliseconds())}
}

func (d dialect) Ordered(columns []replica.Column, operator string, tuple []string) string {
	return "(" + replica.Names(d, columns) + ") " + operator + " " + replica.Tuples([][]string{tuple})
}

func (d dialect) lockKey(name string) string { return "hashtextextended(" + d.Text(name) + ", 0)" }

func (d dialect) Share(name string) string {
	return "SELECT pg_advisory_xact_lock_shared(" + d.lockKey(name) + ")"
}

// Shared gives the holders' processes.
func (d dialect) Shared(name string) string {
	return `SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND granted AND (classid::bigint << 32 | objid::bigint) = ` + d.lockKey(name) + `
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
}

func (s *session) Scan(query string, visit func(cells [][]byte)) error {
	return s.ScanAll([]string{query}, func(_ int, cells [][]byte) { visit(cells) })
}

func (s *session) ScanAll(statements []string, visit func(query int, cells [][]byte)) error {
	batch := new(pgconn.Batch)
	for _, statement := range statements {
		batch.ExecParams(statement, nil, nil, nil, nil)
	}
	var heard atomic.Bool
	return s.watchRows(&heard, func() error {
		if err := s.conn.send(s.ctx); err != nil {
			return err
		}
		results := s.conn.PgConn().ExecBatch(s.ctx, batch)
		for query := 0; results.NextResult(); {
			result := results.ResultReader()
			for result.NextRow() {
				heard.Store(true)
				visit(query, result.Values())
			}
			if len(result.FieldDescriptions()) > 0 {
				query++
			}
			_, _ = result.Close() // results has any error too.
		}
		return classify(results.Close())
	})
}

func (dialect) Select(c *fairfeedv1.Column, name string) string {
	if c.Type == fairfeedv1.Column_TIMESTAMP {
		return name + "::timestamp"
	}
	return name
}

// AppendSelected gives a value that PostgreSQL cannot hold its substitute. If the URI allows none, its row is missing.
func (dialect) AppendSelected(dst []byte, v row.Value) []byte {
	escaped, _ := dialect{substitutes: true}.appendField(dst, v)
	if bytes.IndexByte(escaped[len(dst):], '\\') < 0 {
		return escaped
	}
	plain := escaped[:len(dst)]
	for i := len(dst); i < len(escaped); i++ {
		b := escaped[i]
		if b == '\\' {
			i++
			b = byte(bytes.IndexByte(escapes[:], escaped[i]))
		}
		plain = append(plain, b)
	}
	return plain
}

func (dialect) Decimals(replica.Column) (int, bool) { return 0, false }
