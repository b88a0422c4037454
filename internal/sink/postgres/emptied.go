package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A restore goes on past a COPY that fails, which leaves the progress and no row at all. So does a TRUNCATE with triggers off.
// Each commit that knows of a row therefore notes a digest of its position. An earlier release's commit, which may delete that row, leaves the note behind.

// firstKey is a query that uses the index, since the table itself may begin with any number of empty pages.
func (t table) firstKey() string {
	return fmt.Sprintf("SELECT %[1]s FROM %[2]s ORDER BY %[1]s LIMIT 1", t.primaryKey().name, t.rows())
}

// lostRows is the condition that the table is empty, though a row p of its progress has the note of its present position.
func (t table) lostRows() string {
	return fmt.Sprintf("(EXISTS (SELECT FROM %s AS p WHERE p.had_rows_at = sha256(p.position)) AND (%s) IS NULL)", t.progress(), t.firstKey())
}

// hasOwnRow reports whether the table's first row is in a part's territory. It could not vouch for another's, who may delete it at any time.
func (t table) hasOwnRow(ctx context.Context, conn *link, territory keys.Share) (bool, error) {
	var first []byte
	err := conn.QueryRow(ctx, t.firstKey()).Scan(&first)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	}
	return territory.Contains(first), err
}
