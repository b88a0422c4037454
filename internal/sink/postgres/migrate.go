package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const addColumns = `ALTER TABLE %[1]s
	ADD IF NOT EXISTS left_out bytea[] NOT NULL DEFAULT '{}',
	ADD IF NOT EXISTS ahead_ts bigint NOT NULL DEFAULT 0,
	ADD IF NOT EXISTS partial_watermark bigint,
	ADD IF NOT EXISTS home text,
	ADD IF NOT EXISTS had_rows_at bytea,
	ADD waiting json NOT NULL DEFAULT '[]',
	ADD marks bigint NOT NULL DEFAULT 0`

const holdersQuery = `
	SELECT ARRAY(SELECT DISTINCT pid FROM pg_locks WHERE relation = to_regclass($1) AND granted AND pid IS NOT NULL
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) ORDER BY pid LIMIT 10)`

// migrate brings progress of format 1, which is a table under the view's name, to the present format.
func (t table) migrate(ctx context.Context, conn *pgx.Conn) error {
	var earlier bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass($1) AND relname = $2 AND relkind = 'r')", t.view(), t.name+viewSuffix).Scan(&earlier)
	if err != nil || !earlier {
		return err
	}
	// New readers queue behind this, so it soon gives way. The sink then tries again.
	_, err = conn.Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = '500ms'; "+addColumns+"; ALTER TABLE %[1]s RENAME TO %[2]s; UPDATE %[3]s SET format = %[4]d WHERE format = 1; %[5]s; %[6]s",
		t.view(), pgx.Identifier{t.name + progressSuffix}.Sanitize(), t.progress(), progressFormat, t.guardFunction(), claimLimits))
	switch failure, fromServer := errors.AsType[*pgconn.PgError](err); {
	case err == nil:
		return t.createCompanions(ctx, conn)
	case fromServer && failure.Code == codeNoPrivilege:
		return fmt.Errorf("%w; to let the sink upgrade its progress, run: ALTER TABLE %[2]s OWNER TO %[3]s; ALTER FUNCTION %[2]s OWNER TO %[3]s",
			err, t.view(), pgx.Identifier{conn.Config().User}.Sanitize())
	case fromServer && failure.Code == codeLockTimeout:
		if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
		var holders []int32
		if err := conn.QueryRow(ctx, holdersQuery, t.view()).Scan(&holders); err != nil {
			return err
		}
		return fmt.Errorf("waiting to add columns to %s, which is in use by PostgreSQL's processes %v", t.name+viewSuffix, holders)
	}
	return err
}
