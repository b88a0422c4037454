package postgres

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A table that has lost its guard may have been written by anyone. But `pg_dump --table` leaves out the guard's function,
// so a copy arrives with no guard. To tell the two apart, the progress table's comment, which is copied, names the very table that was guarded.

const homePrefix = "Kept by fairfeed for table "

// homeQuery names a table by its cluster, database and number, which a failover keeps and a copy does not.
const homeQuery = `
	SELECT coalesce(obj_description(to_regclass($2), 'pg_class'), ''),
		$3 || concat_ws('/', system_identifier, (SELECT oid FROM pg_database WHERE datname = current_database()), to_regclass($1)::oid)
	FROM pg_control_system()`

// home returns the table that the progress was last guarded with, and the one that now has t's name.
func (t table) home(ctx context.Context, conn *pgx.Conn) (noted, present string, _ error) {
	err := conn.QueryRow(ctx, homeQuery, t.rows(), t.progress(), homePrefix).Scan(&noted, &present)
	return noted, present, err
}

// guardCopy gives a table its guard back if it is a copy that came with its progress.
func (t table) guardCopy(ctx context.Context, conn *pgx.Conn) (guarded bool, _ error) {
	noted, present, err := t.home(ctx, conn)
	if err != nil || !strings.HasPrefix(noted, homePrefix) || noted == present {
		return false, err
	}
	return true, t.guard(ctx, conn)
}

// noteHome records that the table is guarded.
func (t table) noteHome(ctx context.Context, conn *pgx.Conn) error {
	noted, present, err := t.home(ctx, conn)
	if err != nil || noted == present {
		return err
	}
	return t.comment(ctx, conn, "'"+present+"'")
}

// forgetHome keeps a copy of a table that has lost its guard from being trusted.
func (t table) forgetHome(ctx context.Context, conn *pgx.Conn) error {
	noted, present, err := t.home(ctx, conn)
	if err != nil || noted != present {
		return err
	}
	return t.comment(ctx, conn, "NULL")
}

// comment does nothing unless the sink's user owns the progress table, which it need not do to deliver.
func (t table) comment(ctx context.Context, conn *pgx.Conn, literal string) error {
	var owns bool
	err := conn.QueryRow(ctx, "SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = to_regclass($1)", t.progress()).Scan(&owns)
	if err == nil && owns {
		_, err = conn.Exec(ctx, "COMMENT ON TABLE "+t.progress()+" IS "+literal)
	}
	return err
}
