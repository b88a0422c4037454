package postgres

import (
	"context"
	"slices"
)

// A table that has lost its guard may have been written by anyone. But `pg_dump --table` leaves out the guard's function,
// so a copy arrives with no guard. To tell the two apart, each claim notes in its row of the progress the very table that was guarded.

// presentHome names table $1 by its cluster, database and number, which a failover keeps and a copy does not.
const presentHome = `(
	SELECT concat_ws('/', system_identifier, (SELECT oid FROM pg_database WHERE datname = current_database()), to_regclass($1)::oid)
	FROM pg_control_system())`

// homes returns the tables that the progress was last guarded with, and the one that now has t's name.
func (t table) homes(ctx context.Context, conn *link) (noted []string, present string, _ error) {
	err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT home FROM "+t.progress()+" WHERE home IS NOT NULL), "+presentHome, t.rows()).Scan(&noted, &present)
	return noted, present, err
}

// guardCopy gives a table its guard back if it is a copy that came with its progress and its rows.
// A restore goes on past a COPY that fails, which leaves no row at all. So an empty copy is not trusted.
func (t table) guardCopy(ctx context.Context, conn *link) (trusted bool, _ error) {
	noted, present, err := t.homes(ctx, conn)
	if err != nil || len(noted) == 0 || slices.Contains(noted, present) {
		return false, err
	}
	if err := t.guard(ctx, conn); err != nil {
		return false, err
	}
	return t.hasRows(ctx, conn)
}

// forgetHome keeps a copy of a table that has lost its guard from being trusted.
func (t table) forgetHome(ctx context.Context, conn *link) error {
	noted, present, err := t.homes(ctx, conn)
	if err == nil && slices.Contains(noted, present) {
		_, err = conn.Exec(ctx, "UPDATE "+t.progress()+" SET home = NULL")
	}
	return err
}
