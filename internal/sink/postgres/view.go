package postgres

import (
	"context"
	"fmt"
)

// A table that is rewritten looks empty to an earlier snapshot, which still sees the progress. So readers get the progress through a view.
// That has no watermark unless the reader's snapshot knows the table's present file, and it locks the table against a later rewrite.
//
// query_to_xml takes that lock. If the view named the table, the table could not be dropped, and `pg_dump --table` would leave out a function of our own.
const createView = `
	CREATE VIEW %s AS SELECT part,
		CASE WHEN intact THEN watermark END AS watermark,
		CASE WHEN intact THEN watermark_time END AS watermark_time,
		subscription, subscription_id, generation, division, session, resume_ts, position, kept_table, format, left_out, ahead_ts,
		CASE WHEN intact THEN partial_watermark END AS partial_watermark,
		home, had_rows_at
	FROM %s, LATERAL (SELECT (
		SELECT CASE
			WHEN CASE WHEN has_any_column_privilege(oid, 'SELECT') THEN query_to_xml(format('SELECT FROM %%s LIMIT 0', kept_table), false, true, '') IS NULL END THEN false
			ELSE relfilenode = pg_relation_filenode(oid) END
		FROM pg_class WHERE oid = kept_table) AS intact OFFSET 0) AS kept`

// readersQuery writes the grants that let those who may read table $1 read $2.
const readersQuery = `
	SELECT coalesce(string_agg(format('GRANT SELECT %s ON %s TO %s', columns, $2::text, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), '; '), '')
	FROM (SELECT '', relacl FROM pg_class WHERE oid = to_regclass($1)
		UNION ALL SELECT format('(%I)', attname), attacl FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname NOT IN ('waiting', 'marks')) AS lists (columns, list),
		aclexplode(list)
	WHERE privilege_type = 'SELECT'`

// createView keeps the readers of progress that was migrated.
func (t table) createView(ctx context.Context, conn *link) error {
	var grants string
	err := conn.QueryRow(ctx, readersQuery, t.progress(), t.view()).Scan(&grants)
	if err == nil {
		_, err = conn.Exec(ctx, fmt.Sprintf(createView, t.view(), t.progress())+"; "+grants)
	}
	return err
}
