package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// This file has the statements about the user's constraints that span rows.

// exclusion is a unique index or an exclusion constraint: no two rows that meet Predicate may satisfy every term's operator.
type exclusion struct {
	Terms, Operators []string
	Predicate        string
}

const exclusionsQuery = `
	SELECT ARRAY(SELECT format('(%s)', pg_get_indexdef(indexrelid, n, false)) || coalesce(' COLLATE ' || nullif(indcollation[n - 1], 0)::regcollation, '')
			FROM generate_series(1, indnkeyatts) AS n),
		ARRAY(SELECT coalesce((SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = conexclop[n]), '=')
			FROM generate_series(1, indnkeyatts) AS n),
		coalesce(pg_get_expr(indpred, indrelid), 'true')
	FROM pg_index LEFT JOIN pg_constraint ON conrelid = indrelid AND conindid = indexrelid AND contype = 'x'
	WHERE indrelid = to_regclass($1) AND (indisunique OR indisexclusion) AND NOT indisprimary`

// ownColumnsQuery lists the user's columns as a new row would have them. A default that calls a function might have effects, so that column is left null.
const ownColumnsQuery = `
	SELECT coalesce(string_agg(format(', (%s)::%s AS %I', CASE WHEN attgenerated <> '' OR expression NOT LIKE '%(%' THEN expression ELSE 'NULL' END,
		format_type(atttypid, atttypmod), attname), ''), '')
	FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum, pg_get_expr(adbin, adrelid) AS expression
	WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped AND attname <> ALL ($2::text[])`

// staleRivals returns the keys of the stale rows beside which one of changes cannot be stored. The server's errors do not name them.
// It misses those that clash only in a column that a trigger or a function fills.
func (t table) staleRivals(ctx context.Context, conn *link, changes []*change.Change) ([][]byte, error) {
	exclusions, err := read[exclusion](ctx, conn, exclusionsQuery, t.rows())
	if err != nil || len(exclusions) == 0 {
		return nil, err
	}
	var ownColumns string
	if err := conn.QueryRow(ctx, ownColumnsQuery, t.rows(), t.columnNames()).Scan(&ownColumns); err != nil {
		return nil, err
	}
	given, args := t.selectGiven(slices.DeleteFunc(slices.Clone(changes), isDelete))
	var searches []string
	for _, e := range exclusions {
		searches = append(searches, e.search(t, fmt.Sprintf("(SELECT *%s FROM (%s) AS given) AS given", ownColumns, given)))
	}
	rivals, err := collect(ctx, conn, pgx.RowTo[[]byte], strings.Join(searches, " UNION ALL "), args...)
	if err != nil {
		return nil, err
	}
	return collect(ctx, conn, pgx.RowTo[[]byte], "SELECT key FROM "+t.marks()+" WHERE key = ANY ($1::bytea[])", rivals)
}

// search returns a query for the keys of t's rows that clash with those of given.
func (e exclusion) search(t table, given string) string {
	var terms, clashes []string
	for i, term := range e.Terms {
		terms = append(terms, fmt.Sprintf("%s AS term%d", term, i))
		clashes = append(clashes, fmt.Sprintf("stored.term%[1]d %[2]s wanted.term%[1]d", i, e.Operators[i]))
	}
	return fmt.Sprintf("SELECT stored.%[1]s FROM (SELECT %[1]s, %[2]s FROM %[3]s WHERE %[5]s) AS stored JOIN (SELECT %[2]s FROM %[4]s WHERE %[5]s) AS wanted ON %[6]s",
		t.primaryKey().name, strings.Join(terms, ", "), t.rows(), given, e.Predicate, strings.Join(clashes, " AND "))
}

// checkAtOnce has the transaction check the deferred constraints after each statement, so that a failure can be traced to a row.
// Constraint triggers stay deferred, since no single row need satisfy one.
func (t table) checkAtOnce(ctx context.Context, conn *link) error {
	var names string
	err := conn.QueryRow(ctx, `SELECT coalesce(string_agg(format('%s.%I', connamespace::regnamespace, conname), ', '), '') FROM pg_constraint
		WHERE to_regclass($1) IN (conrelid, confrelid) AND condeferred AND contype <> 't' AND has_schema_privilege(connamespace, 'USAGE')`, t.rows()).Scan(&names)
	if err == nil && names != "" {
		_, err = conn.Exec(ctx, "SET CONSTRAINTS "+names+" IMMEDIATE")
	}
	return err
}
