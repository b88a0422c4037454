package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A restore goes on past a COPY that fails, which leaves the progress and no row at all. So each commit says whether it knows of a row.

// hasOwnRow reports whether the table's first row is in a part's territory. It could not vouch for another's, who may delete it at any time.
func (t table) hasOwnRow(ctx context.Context, conn *pgx.Conn, territory keys.Share) (bool, error) {
	var first []byte
	err := conn.QueryRow(ctx, fmt.Sprintf("SELECT %[1]s FROM %[2]s ORDER BY %[1]s LIMIT 1", t.primaryKey().name, t.rows())).Scan(&first)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	}
	return territory.Contains(first), err
}

// hasLostRows reports whether the table is empty, though its progress says otherwise. An earlier release's has no such column.
func (t table) hasLostRows(ctx context.Context, conn *pgx.Conn) (lost bool, _ error) {
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.progress()+" AS p WHERE (to_jsonb(p)->>'has_rows')::boolean) AND NOT EXISTS (SELECT FROM "+t.rows()+")").Scan(&lost)
	return lost, err
}
