package postgres

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	// PostgreSQL silently shortens a longer name.
	maxNameBytes = 63
	// These make the names of what the sink keeps beside a table, and are equally long. The guard has the view's name.
	viewSuffix, progressSuffix, marksSuffix = "_fairfeed", "_ff_parts", "_ff_stale"
	// writerSetting is on in a sink's sessions, and lets them past the guard.
	writerSetting = "fairfeed.sink"
	// tableSetting says which table such a session writes.
	tableSetting = "fairfeed.table"
	guardMessage = "only its fairfeed sink may change the rows of"
)

// columnTypes has the SQL type for each key-format and value-format.
var columnTypes = map[string]string{"bytes": "bytea", "text": "text", "json": "jsonb"}

// table is the name and the shape that a URI asks for.
type table struct {
	schema, name       string
	keyType, valueType string
}

type column struct{ name, sqlType string }

func parseTable(params *destination.Params) table {
	t := table{schema: "public", name: params.Text("table")}
	if schema, name, qualified := strings.Cut(t.name, "."); qualified {
		t.schema, t.name = schema, name
	}
	if !isName(t.schema, maxNameBytes) || !isName(t.name, maxNameBytes-len(progressSuffix)) {
		params.Failf("table must be NAME or SCHEMA.NAME, with a NAME of up to %d bytes", maxNameBytes-len(progressSuffix))
	}
	t.keyType = columnTypes[params.Choice("key-format", "bytes", "bytes", "text", "json")]
	t.valueType = columnTypes[params.Choice("value-format", "bytes", "bytes", "text", "json")]
	return t
}

func isName(text string, maxBytes int) bool {
	return text != "" && len(text) <= maxBytes && utf8.ValidString(text) && !strings.ContainsAny(text, ".\x00")
}

// These return names that are quoted for SQL.
func (t table) rows() string     { return pgx.Identifier{t.schema, t.name}.Sanitize() }
func (t table) progress() string { return pgx.Identifier{t.schema, t.name + progressSuffix}.Sanitize() }
func (t table) marks() string    { return pgx.Identifier{t.schema, t.name + marksSuffix}.Sanitize() }
func (t table) view() string     { return pgx.Identifier{t.schema, t.name + viewSuffix}.Sanitize() }

// primaryKey holds the store's key byte for byte. A jsonb column cannot, since it takes {"a":1} and {"a": 1} for one value.
func (t table) primaryKey() column {
	if t.keyType == "jsonb" {
		return column{"key_bytes", "bytea"}
	}
	return column{"key", t.keyType}
}

// columns lists those that the sink writes. The table may have others.
func (t table) columns() []column {
	columns := []column{t.primaryKey(), {"value", t.valueType}, {"commit_ts", "bigint"}}
	if t.keyType == "jsonb" {
		columns = append(columns, column{"key", "jsonb"})
	}
	return columns
}

// createStatement gives text keys the collation that sorts them as the store does, which is also the fastest.
func (t table) createStatement() string {
	var definitions []string
	for _, c := range t.columns() {
		definitions = append(definitions, c.name+" "+c.sqlType+" NOT NULL")
	}
	key := t.primaryKey()
	definitions[0] = key.name + " " + key.sqlType + key.collation() + " PRIMARY KEY"
	return fmt.Sprintf("CREATE TABLE %s (%s)", t.rows(), strings.Join(definitions, ", "))
}

func (c column) collation() string {
	if c.sqlType == "text" {
		return ` COLLATE "C"`
	}
	return ""
}

// shape is what the database has under a table's name.
type shape struct {
	// Ordinary is false for a view, for an unlogged table, which a crash empties, and for
	// a partitioned one, whose partitions can be written or detached without its guard knowing.
	Ordinary   bool
	Types      map[string]string
	PrimaryKey []string
	// MergesKeys says that the primary key's collation takes some different texts for equal.
	MergesKeys bool
	// DeferredKey names a deferrable constraint on the primary key's column alone, with which no upsert works.
	DeferredKey string
	// Related says that it is a partition, or has a parent or a child. Its guard does not see the statements that name those.
	Related bool
	// Cascade names a foreign key by which PostgreSQL itself would delete its rows, or change the sink's columns.
	Cascade string
	// Rule names a rewrite rule. Its statements would pass for the sink's own, at this table or at another sink's.
	Rule string
	// LossyEncoding names the database's, if that is a multi-byte one other than UTF-8. Those convert some different characters to one.
	LossyEncoding string
	// Intercepted says that a trigger sees rows before they are stored, and so may skip or alter them.
	Intercepted bool
	Guarded     bool
}

const lossyEncoding = `SELECT coalesce(min(name), '') FROM current_setting('server_encoding') AS name
	WHERE name <> 'UTF8' AND pg_encoding_max_length(pg_char_to_encoding(name::name)) > 1`

const shapeQuery = `
	SELECT relkind = 'r' AND relpersistence = 'p',
		(SELECT json_object_agg(attname, format_type(atttypid, atttypmod)) FROM pg_attribute
			WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped),
		(SELECT array_agg(attname::text) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
			WHERE indrelid = class.oid AND indisprimary),
		EXISTS (SELECT FROM pg_index JOIN pg_collation ON pg_collation.oid = ANY (indcollation)
			WHERE indrelid = class.oid AND indisprimary AND NOT collisdeterministic),
		(SELECT coalesce(min(conname::text), '') FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND conkey = ARRAY[attnum]
			WHERE conrelid = class.oid AND contype IN ('p', 'u') AND condeferrable AND attname = ($3::text[])[1]),
		EXISTS (SELECT FROM pg_inherits WHERE class.oid IN (inhrelid, inhparent)),
		(SELECT coalesce(min(conname::text), '') FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
			WHERE conrelid = class.oid AND contype = 'f'
				AND (confdeltype = 'c' OR attname = ANY ($3::text[]) AND ARRAY[confdeltype, confupdtype]::text[] && '{c,n,d}')),
		(SELECT coalesce(min(rulename::text), '') FROM pg_rewrite WHERE ev_class = class.oid AND ev_enabled <> 'D'),
		(` + lossyEncoding + `),
		EXISTS (SELECT FROM pg_trigger WHERE tgrelid = class.oid AND tgtype & 3 = 3), -- BEFORE, FOR EACH ROW
		EXISTS (SELECT FROM pg_trigger WHERE tgrelid = class.oid AND tgname = $2 AND tgenabled IN ('O', 'A'))
	FROM pg_class AS class WHERE oid = to_regclass($1)`

// inspect returns nil if there is no such table.
func (t table) inspect(ctx context.Context, conn *link) (*shape, error) {
	found, err := read[shape](ctx, conn, shapeQuery, t.rows(), t.name+viewSuffix, t.columnNames())
	if len(found) == 0 {
		return nil, err
	}
	return &found[0], err
}

// checkShape stops the sink unless it can write to the table that was found.
func (t table) checkShape(found *shape) error {
	if found == nil {
		return destination.Permanentf("it does not exist; add create-table=true to the URI, or run: %s", t.createStatement())
	}
	if !found.Ordinary {
		return destination.Permanentf("it is a view, or a table that is unlogged or partitioned; the sink needs: %s", t.createStatement())
	}
	if found.Related {
		return destination.Permanentf("it is a partition, or has a parent or a child, through which anyone could change its rows; detach it, and if someone may have done so, run `verify`")
	}
	if found.Cascade != "" {
		return destination.Permanentf("its foreign key %s would delete or change rows that the store still has; make that NO ACTION, or drop it", found.Cascade)
	}
	if found.Rule != "" {
		return destination.Permanentf("its rule %s rewrites the sink's statements, and could change any sink's rows unnoticed; drop it, or use a trigger in its place", found.Rule)
	}
	if found.LossyEncoding != "" && (t.keyType != "bytea" || t.valueType != "bytea") {
		return destination.Permanentf("its database has the encoding %s, which stores some different characters as one; use a database in UTF8, or the formats bytes", found.LossyEncoding)
	}
	for _, c := range t.columns() {
		if sqlType, exists := found.Types[c.name]; !exists {
			return destination.Permanentf("it has no column %s; the sink needs: %s", c.name, t.createStatement())
		} else if sqlType != c.sqlType {
			return destination.Permanentf("its column %s is %s, and the sink writes %s; change the column, or the URI's key-format or value-format", c.name, sqlType, c.sqlType)
		}
	}
	if key := t.primaryKey().name; !slices.Equal(found.PrimaryKey, []string{key}) {
		return destination.Permanentf("its primary key must be the column %s alone", key)
	}
	if found.DeferredKey != "" {
		return destination.Permanentf("the constraint %s on its primary key is deferrable, and PostgreSQL then allows no upsert; drop it, and add it again without DEFERRABLE", found.DeferredKey)
	}
	if found.MergesKeys {
		return destination.Permanentf(`its key has a nondeterministic collation, under which two of the store's keys could share a row; give it the collation "C"`)
	}
	return nil
}

// guardBody refuses a write that does not come from a sink, which would leave the copy wrong for good.
// It allows TRUNCATE, and then forgets the progress, so that neither readers nor the sink take the table for whole.
const guardBody = `
	DECLARE progress regclass := to_regclass(format('%I.%I', TG_TABLE_SCHEMA, regexp_replace(TG_NAME, '` + viewSuffix + `$', '` + progressSuffix + `')));
	BEGIN
		IF TG_OP <> 'TRUNCATE' THEN
			RAISE '` + guardMessage + ` %', TG_RELID::regclass USING ERRCODE = 'insufficient_privilege',
				HINT = format('To take the table from its sink, run DROP FUNCTION %I.%I CASCADE.', TG_TABLE_SCHEMA, TG_NAME);
		ELSIF progress IS NOT NULL THEN
			EXECUTE format('DELETE FROM %s WHERE kept_table = $1', progress) USING TG_RELID::regclass;
		END IF;
		RETURN NULL;
	END`

// guard installs the trigger that runs guardBody. The trigger, its function and the view share one name.
func (t table) guard(ctx context.Context, conn *link) error {
	_, err := conn.Exec(ctx, t.guardFunction()+"; "+t.guardTrigger())
	return err
}

func (t table) guardFunction() string {
	return fmt.Sprintf("CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $guard$%s$guard$", t.view(), guardBody)
}

// guardTrigger lets only a sink's own statements pass. What a foreign key or a trigger does runs in the sink's session too, but deeper.
// A function in a default or a check runs at no depth, and so another table's sink must not pass.
func (t table) guardTrigger() string {
	return fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s BEFORE INSERT OR UPDATE OF %s OR DELETE OR TRUNCATE ON %s
		WHEN (current_setting('%s', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0 OR nullif(current_setting('%s', true), '') <> '%s') EXECUTE FUNCTION %s()`,
		pgx.Identifier{t.name + viewSuffix}.Sanitize(), strings.Join(t.columnNames(), ", "), t.rows(), writerSetting, tableSetting, t.tag(), t.view())
}

// tag stands for the table's name, and needs no quoting.
func (t table) tag() string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(t.rows()))) }

// renewGuard replaces a trigger that lets other sinks pass, or that is from before a rename. It commits by
// itself, because a table that is then refused for its foreign key needs the guard most.
func (t table) renewGuard(ctx context.Context, conn *link) error {
	var outdated bool
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass($1) AND tgname = $2 AND tgenabled IN ('O', 'A')
		AND strpos(pg_get_triggerdef(oid), $3) = 0)`, t.rows(), t.name+viewSuffix, t.tag()).Scan(&outdated)
	if err == nil && outdated {
		_, err = conn.Exec(ctx, "SET LOCAL lock_timeout = '10s'; "+t.guardTrigger())
	}
	return err
}

// letOwnerTruncate gives the table's owner the rights to the progress that the guard needs, which runs as whoever truncates.
func (t table) letOwnerTruncate(ctx context.Context, conn *link) error {
	var owner string
	err := conn.QueryRow(ctx, `SELECT pg_get_userbyid(relowner)::text FROM pg_class WHERE oid = to_regclass($1)
		AND NOT (has_table_privilege(relowner, $2::text, 'SELECT') AND has_table_privilege(relowner, $2::text, 'DELETE'))
		AND has_table_privilege($2::text, 'DELETE WITH GRANT OPTION')`, t.rows(), t.progress()).Scan(&owner)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	if err == nil {
		_, err = conn.Exec(ctx, "GRANT SELECT, DELETE ON "+t.progress()+" TO "+pgx.Identifier{owner}.Sanitize())
	}
	return err
}

func (t table) columnNames() (names []string) {
	for _, c := range t.columns() {
		names = append(names, c.name)
	}
	return names
}
