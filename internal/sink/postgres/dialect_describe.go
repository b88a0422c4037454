package postgres

import "github.com/fairfeed/fairfeed/internal/sink/replica"

// Describe takes varchar for text. Its limit, and a collation that finds different texts equal, are then the column's manner.
func (d dialect) Describe(name replica.Name) replica.Describing {
	oid := d.regclass(name)
	return replica.Describing{
		Flaws: `SELECT 'it is not a plain table with logging' FROM pg_class
			WHERE (oid = ` + oid + ` OR oid IN (SELECT relid FROM pg_partition_tree(` + oid + `)))
			AND (relkind NOT IN ('r', 'p') OR relpersistence <> 'p' OR relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = oid))`,
		Columns: `SELECT attname, CASE WHEN varying THEN 'text' ELSE format_type(atttypid, atttypmod) END,
				concat(CASE WHEN varying THEN nullif(atttypmod, -1) END, (SELECT collname FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic)),
				attnotnull::int, attgenerated, 0, ''
			FROM pg_attribute, LATERAL (SELECT atttypid = 'varchar'::regtype AS varying) AS kind
			WHERE attrelid = ` + oid + ` AND attnum > 0 AND NOT attisdropped ORDER BY attnum`,
		Indexes: `SELECT relname, concat_ws(' ', indisprimary, indisunique, relam, string_agg(part, ', ' ORDER BY place)),
				CASE WHEN indisunique THEN 'a unique key on ' || string_agg(part, ', ' ORDER BY part) END
			FROM pg_index JOIN pg_class ON oid = indexrelid, generate_series(1, indnkeyatts) AS place, pg_get_indexdef(indexrelid, place, false) AS part
			WHERE indrelid = ` + oid + ` AND indimmediate AND indisvalid AND indpred IS NULL GROUP BY relname, indisprimary, indisunique, relam`,
	}
}

func (d dialect) ViewText(name replica.Name) string {
	return "SELECT pg_get_viewdef(" + d.regclass(name) + ")"
}
