package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	SELECT (array_agg(DISTINCT pid))[:10], array_agg(virtualtransaction) FROM pg_locks
	WHERE relation = to_regclass($1) AND granted AND pid IS NOT NULL AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// lockWait is how long a migration waits for readers, while new ones queue behind it. It grows only if they come and go, and so
// might overlap for ever. One that stays is no reason to keep the others waiting.
type lockWait struct {
	doublings int
	// holders has the transactions that were in the way at the last doubling.
	holders []string
}

func (l *lockWait) milliseconds() int { return 500 << l.doublings }

func (l *lockWait) failed(holders []string) {
	if !slices.ContainsFunc(holders, func(holder string) bool { return slices.Contains(l.holders, holder) }) {
		l.doublings, l.holders = l.doublings+1, holders
	}
}

// migrate brings progress of format 1, which is a table under the view's name, to the present format.
func (t table) migrate(ctx context.Context, conn *link, wait *lockWait) error {
	var earlier bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass($1) AND relname = $2 AND relkind = 'r')", t.view(), t.name+viewSuffix).Scan(&earlier)
	if err != nil || !earlier {
		return err
	}
	_, err = conn.Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = %[7]d; "+addColumns+"; ALTER TABLE %[1]s RENAME TO %[2]s; UPDATE %[3]s SET format = %[4]d WHERE format = 1; %[5]s; %[6]s",
		t.view(), pgx.Identifier{t.name + progressSuffix}.Sanitize(), t.progress(), progressFormat, t.guardFunction(), claimLimits, wait.milliseconds()))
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
		var transactions []string
		if err := conn.QueryRow(ctx, holdersQuery, t.view()).Scan(&holders, &transactions); err != nil {
			return err
		}
		wait.failed(transactions)
		return fmt.Errorf("waiting to add columns to %s, which is in use by PostgreSQL's processes %v", t.name+viewSuffix, holders)
	}
	return err
}
