package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A restore goes on past a COPY that fails, which leaves the progress and no row at all. So does a TRUNCATE with triggers off.
// Each commit therefore says whether it knows of a row.

// firstKey is a query that uses the index, since the table itself may begin with any number of empty pages.
func (t table) firstKey() string {
	return fmt.Sprintf("SELECT %[1]s FROM %[2]s ORDER BY %[1]s LIMIT 1", t.primaryKey().name, t.rows())
}

// lostRows is the condition that the table is empty, though hasRows holds for a row p of its progress.
func (t table) lostRows(hasRows string) string {
	return fmt.Sprintf("(EXISTS (SELECT FROM %s AS p WHERE %s) AND (%s) IS NULL)", t.progress(), hasRows, t.firstKey())
}

// hasOwnRow reports whether the table's first row is in a part's territory. It could not vouch for another's, who may delete it at any time.
func (t table) hasOwnRow(ctx context.Context, conn *pgx.Conn, territory keys.Share) (bool, error) {
	var first []byte
	err := conn.QueryRow(ctx, t.firstKey()).Scan(&first)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	}
	return territory.Contains(first), err
}

// hasLostRows reports whether the table is empty, though its progress says otherwise. An earlier release's has no such column.
func (t table) hasLostRows(ctx context.Context, conn *pgx.Conn) (lost bool, _ error) {
	err := conn.QueryRow(ctx, "SELECT "+t.lostRows("(to_jsonb(p)->>'has_rows')::boolean")).Scan(&lost)
	return lost, err
}
