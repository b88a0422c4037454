package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const addColumns = `ALTER TABLE %s
	ADD IF NOT EXISTS left_out bytea[] NOT NULL DEFAULT '{}',
	ADD IF NOT EXISTS ahead_ts bigint NOT NULL DEFAULT 0,
	ADD IF NOT EXISTS partial_watermark bigint,
	ADD IF NOT EXISTS home text,
	ADD IF NOT EXISTS had_rows_at bytea`

const holdersQuery = `
	SELECT ARRAY(SELECT DISTINCT pid FROM pg_locks WHERE relation = to_regclass($1) AND granted AND pid IS NOT NULL
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) ORDER BY pid LIMIT 10)`

// widenProgress adds the columns that an earlier release's progress table lacks. That release ignores them.
func (t table) widenProgress(ctx context.Context, conn *pgx.Conn) error {
	var narrow bool
	err := conn.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = 'had_rows_at')`,
		t.progress()).Scan(&narrow)
	if err != nil || !narrow {
		return err
	}
	// New readers queue behind this statement, so it soon gives way. The sink then tries again.
	_, err = conn.Exec(ctx, "SET LOCAL lock_timeout = '500ms'; "+fmt.Sprintf(addColumns, t.progress()))
	switch failure, fromServer := errors.AsType[*pgconn.PgError](err); {
	case fromServer && failure.Code == codeNoPrivilege:
		return fmt.Errorf("%w; to let the sink add its new columns, run: ALTER TABLE %s OWNER TO %s", err, t.progress(), pgx.Identifier{conn.Config().User}.Sanitize())
	case fromServer && failure.Code == codeLockTimeout:
		var holders []int32
		if err := conn.QueryRow(ctx, holdersQuery, t.progress()).Scan(&holders); err != nil {
			return err
		}
		return fmt.Errorf("waiting to add columns to %s, which is in use by PostgreSQL's processes %v", t.name+progressSuffix, holders)
	}
	return err
}
