package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// This file has the statements for clear.go.

const createMarks = "CREATE TABLE %s (key bytea PRIMARY KEY)"

// eachKey gives visit the table's keys within r, and perhaps some around it, a chunk at a time.
func (t table) eachKey(ctx context.Context, conn *link, r keys.Range, visit func([][]byte) error) error {
	key := t.primaryKey()
	if key.sqlType == "text" {
		r = widenToText(r)
	}
	query, bounds := fmt.Sprintf("SELECT %[1]s FROM %[2]s WHERE %[1]s%[3]s >= $1", key.name, t.rows(), key.collation()), []any{[]byte(r.Start)}
	if r.End != "" {
		query, bounds = query+fmt.Sprintf(" AND %s%s < $2", key.name, key.collation()), append(bounds, []byte(r.End))
	}
	return eachChunk(ctx, conn, visit, query, bounds...)
}

// eachMark is eachKey for the stale rows of all parts.
func (t table) eachMark(ctx context.Context, conn *link, visit func([][]byte) error) error {
	return eachChunk(ctx, conn, visit, "SELECT key FROM "+t.marks())
}

func eachChunk(ctx context.Context, conn *link, visit func([][]byte) error, query string, args ...any) error {
	if _, err := conn.Exec(ctx, "DECLARE keys CURSOR FOR "+query, args...); err != nil {
		return err
	}
	for {
		found, err := collect(ctx, conn, pgx.RowTo[[]byte], fmt.Sprintf("FETCH %d FROM keys", chunkRows), pgx.QueryExecModeDescribeExec)
		if err != nil {
			return err
		}
		if len(found) == 0 {
			conn.later("CLOSE keys")
			return nil
		}
		if err := visit(found); err != nil {
			return err
		}
	}
}

// addMarks takes half the time if no key can have a mark already.
func (t table) addMarks(ctx context.Context, conn *link, stale pgtype.FlatArray[[]byte], mayRepeat bool) (int64, error) {
	if err := conn.send(ctx); err != nil {
		return 0, err
	}
	if !mayRepeat {
		return conn.CopyFrom(ctx, pgx.Identifier{t.schema, t.name + marksSuffix}, []string{"key"},
			pgx.CopyFromSlice(len(stale), func(i int) ([]any, error) { return []any{stale[i]}, nil }))
	}
	done, err := conn.Exec(ctx, "INSERT INTO "+t.marks()+" SELECT unnest($1::bytea[]) ON CONFLICT DO NOTHING", stale)
	return done.RowsAffected(), err
}

// removeMarks looks up each key by itself, which takes half the time of key = ANY.
func (t table) removeMarks(ctx context.Context, conn *link, written pgtype.FlatArray[[]byte]) (int64, error) {
	done, err := conn.Exec(ctx, fmt.Sprintf(`DELETE FROM %[1]s
		WHERE ctid = ANY (ARRAY(SELECT (SELECT ctid FROM %[1]s WHERE key = written) FROM unnest($1::bytea[]) AS written))`, t.marks()), written)
	return done.RowsAffected(), err
}

// lostMarks is the condition that the marks and the progress are of different times, as when only one of them was restored.
func (t table) lostMarks() string {
	return "(SELECT count(*) FROM " + t.marks() + ") <> (SELECT coalesce(sum(marks), 0) FROM " + t.progress() + ")"
}

// widenToText returns a range that contains r, and whose bounds are plain ASCII. Any other bytes might not be valid as text.
func widenToText(r keys.Range) keys.Range {
	plainPrefix := func(key string) string {
		if at := strings.IndexFunc(key, func(c rune) bool { return c == 0 || c > '~' }); at >= 0 {
			return key[:at]
		}
		return key
	}
	wider := keys.Range{Start: plainPrefix(r.Start), End: plainPrefix(r.End)}
	if last := len(wider.End) - 1; wider.End != r.End && last >= 0 {
		wider.End = wider.End[:last] + string(rune(wider.End[last]+1))
	}
	return wider
}
