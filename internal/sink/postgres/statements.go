package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// windowKeys is how many neighbouring keys splitByPresence asks about at once.
const windowKeys = 16

var errIntercepted = errors.New("a trigger of the table skips or alters the change")

// statement writes some changes, all of one kind.
type statement func(context.Context, *link, []*change.Change) error

// write runs one statement for each kind of change. No two changes may have the same key.
func (t table) write(ctx context.Context, conn *link, changes []*change.Change, forSnapshot statement) error {
	for _, kind := range []struct {
		op  fairfeedv1.Change_Op
		run statement
	}{{fairfeedv1.Change_DELETE, t.delete}, {fairfeedv1.Change_PUT, t.upsert}, {fairfeedv1.Change_SNAPSHOT, forSnapshot}} {
		some := slices.DeleteFunc(slices.Clone(changes), func(c *change.Change) bool { return c.Op != kind.op })
		if len(some) == 0 {
			continue
		}
		if err := kind.run(ctx, conn, some); err != nil {
			return err
		}
	}
	return nil
}

// rehearse runs each statement with no rows, which fails if the user lacks a privilege.
func (t table) rehearse(ctx context.Context, conn *link) error {
	return cmp.Or(t.delete(ctx, conn, nil), t.upsert(ctx, conn, nil), t.load(ctx, conn, nil))
}

// castKeys fails as any statement would if the primary key's column cannot hold a key. It touches no table.
func (t table) castKeys(ctx context.Context, conn *link, changes []*change.Change) error {
	_, err := conn.Exec(ctx, fmt.Sprintf("SELECT cardinality($1::%s[])", t.primaryKey().sqlType), keysOf(changes))
	return err
}

func (t table) delete(ctx context.Context, conn *link, changes []*change.Change) error {
	key, keys := t.primaryKey(), keysOf(changes)
	chosen := fmt.Sprintf("FROM %s WHERE %s = ANY ($1::%s[])", t.rows(), key.name, key.sqlType)
	done, err := conn.Exec(ctx, "DELETE "+chosen, keys)
	if err != nil || done.RowsAffected() == int64(len(changes)) {
		return err
	}
	return expectCount(ctx, conn, 0, chosen, keys)
}

// expectCount checks that a statement has done what it was asked.
func expectCount(ctx context.Context, conn *link, want int, from string, args ...any) error {
	counts, err := collect(ctx, conn, pgx.RowTo[int], "SELECT count(*) "+from, args...)
	if err != nil || counts[0] == want {
		return err
	}
	return errIntercepted
}

// upsert sends one array for each column. journal/postgres.md compares it with five other ways.
func (t table) upsert(ctx context.Context, conn *link, changes []*change.Change) error {
	rows, args := t.selectGiven(changes)
	updates := replica.Join(t.columnNames()[1:], func(name string) string { return name + " = excluded." + name })
	_, err := conn.Exec(ctx, fmt.Sprintf("INSERT INTO %s (%s) %s ON CONFLICT (%s) DO UPDATE SET %s",
		t.rows(), strings.Join(t.columnNames(), ", "), rows, t.primaryKey().name, updates), args...)
	return err
}

// selectGiven returns a query that yields changes as rows of the sink's columns, and its arguments.
func (t table) selectGiven(changes []*change.Change) (query string, args []any) {
	keys, values, timestamps := keysOf(changes), make(pgtype.FlatArray[[]byte], len(changes)), make([]int64, len(changes))
	for i, c := range changes {
		values[i], timestamps[i] = c.Value, int64(c.CommitTS)
	}
	columns := t.columns()
	arrays := make([]string, len(columns))
	for i, c := range columns {
		arrays[i] = fmt.Sprintf("unnest($%d::%s[]) AS %s", i+1, c.sqlType, c.name)
	}
	return "SELECT " + strings.Join(arrays, ", "), []any{keys, values, timestamps, keys}[:len(columns)]
}

// expectStored reads back the rows that changes have written. It does not go by a statement's
// count, since a trigger may alter a row that is counted, or rightly skip an update that changes nothing.
func (t table) expectStored(ctx context.Context, conn *link, changes []*change.Change) error {
	written := slices.DeleteFunc(slices.Clone(changes), isDelete)
	rows, args := t.selectGiven(written)
	var equal []string
	for _, c := range t.columns() {
		equal = append(equal, fmt.Sprintf("stored.%[1]s = given.%[1]s%[2]s", c.name, c.collation()))
	}
	// USING compares by the key's own collation, without which its index is of no use.
	return expectCount(ctx, conn, len(written), fmt.Sprintf("FROM %s AS stored JOIN (%s) AS given USING (%s) WHERE %s",
		t.rows(), rows, t.primaryKey().name, strings.Join(equal, " AND ")), args...)
}

// load writes a snapshot's rows with COPY, which takes half the time of upsert but can only add rows.
// The table may have a key from before a clear, or from a change in a rolling snapshot. Such rows are overwritten.
func (t table) load(ctx context.Context, conn *link, changes []*change.Change) error {
	present, changes, err := t.splitByPresence(ctx, conn, changes)
	if err == nil && len(present) > 0 {
		err = t.upsert(ctx, conn, present)
	}
	if err != nil {
		return err
	}
	names := t.columnNames()
	var timestamp int64
	cells := []any{nil, nil, &timestamp, nil}
	_, err = conn.CopyFrom(ctx, pgx.Identifier{t.schema, t.name}, names, pgx.CopyFromSlice(len(changes), func(i int) ([]any, error) {
		cells[0], cells[1], timestamp = changes[i].Key, changes[i].Value, int64(changes[i].CommitTS)
		cells[3] = cells[0]
		return cells[:len(names)], nil
	}))
	return err
}

// splitByPresence sets apart most of the changes whose keys the table lacks. They must be sorted by key.
// A snapshot's rows come in long runs where the table has almost none, so one look-up rules out a whole window of them.
// It may take too many for absent if the user gave the table a collation that does not sort by bytes.
func (t table) splitByPresence(ctx context.Context, conn *link, changes []*change.Change) (suspects, absent []*change.Change, _ error) {
	windows := slices.Collect(slices.Chunk(changes, windowKeys))
	var firsts, lasts pgtype.FlatArray[[]byte]
	for _, window := range windows {
		firsts, lasts = append(firsts, window[0].Key), append(lasts, window[len(window)-1].Key)
	}
	// With EXISTS, the planner might expect an early match and read the table in place of its index.
	// With no upper bound, each look-up would walk over all the later rows that a clear has left dead in the index.
	key := t.primaryKey()
	occupied, err := collect(ctx, conn, pgx.RowTo[int], fmt.Sprintf(`SELECT number - 1 FROM unnest($1::%[1]s[], $2::%[1]s[]) WITH ORDINALITY AS windows (low, high, number)
		WHERE (SELECT %[2]s FROM %[3]s WHERE %[2]s BETWEEN windows.low AND windows.high ORDER BY %[2]s LIMIT 1) IS NOT NULL`, key.sqlType, key.name, t.rows()), firsts, lasts)
	for _, number := range occupied {
		suspects, windows[number] = append(suspects, windows[number]...), nil
	}
	return suspects, slices.Concat(windows...), err
}

func keysOf(changes []*change.Change) pgtype.FlatArray[[]byte] {
	keys := make([][]byte, len(changes))
	for i, c := range changes {
		keys[i] = c.Key
	}
	return keys
}
