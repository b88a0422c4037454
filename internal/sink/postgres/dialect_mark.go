package postgres

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// deleteTrigger names the trigger on each of a replica's tables, and its function. That is in the table's own schema, so
// that any dump which has the schema can be restored, and none finds a stranger in the schema fairfeed.
const deleteTrigger = "_fairfeed_deleted"

// deleteTriggerBody adds a part with a negative number and no watermark, in the transaction of the delete. Readers of the view
// then get none. An update of the sink's own row would hold the sink up until that transaction ends.
// The part's progress lists the table's physical ids as lacking, by the gaps between them.
// A transaction that also replaces the progress is a restore, and leaves no such part, whichever of the two it does first.
const deleteTriggerBody = `
	BEGIN
		INSERT INTO fairfeed.parts (subscription_id, part, subscription, session, resume_ts, progress, format)
		SELECT subscription_id, -1 - floor(random() * 2147483647), parts.subscription, 0, resume_ts, json_build_object('Lacking', ARRAY(
			SELECT id - lag(id, 1, 0::bigint) OVER (ORDER BY id)
			FROM unnest(string_to_array(substring(definition FROM '"PhysicalIDs":[[]([0-9,]+)'), ',')::bigint[]) AS id ORDER BY id))::text, 1
		FROM fairfeed.owned_tables JOIN fairfeed.parts USING (subscription_id)
		WHERE table_schema = TG_TABLE_SCHEMA AND table_name = TG_TABLE_NAME AND part = 0 AND EXISTS (SELECT FROM deleted)
			AND parts.xmin <> pg_current_xact_id()::xid
		ON CONFLICT DO NOTHING;
		RETURN NULL;
	EXCEPTION WHEN undefined_table OR invalid_schema_name OR insufficient_privilege THEN
		RETURN NULL;
	END`

func (dialect) TakeDeletes(subscriptionID uint64) string {
	return fmt.Sprintf("DELETE FROM fairfeed.parts WHERE subscription_id = %d AND part < 0 RETURNING progress", subscriptionID)
}

func (dialect) Comments(condition string) string {
	return `SELECT * FROM (
		SELECT nspname AS table_schema, relname AS table_name, coalesce(obj_description(c.oid, 'pg_class'), '') AS table_comment,
			EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '` + deleteTrigger + `')::int
		FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')) AS tables WHERE ` + condition
}

// Mark tries the two apart, since a comment takes more privileges than a trigger.
func (c replicaConn) Mark(name replica.Name, comment string) (locked bool, _ error) {
	function := replica.Name{Database: name.Database, Table: deleteTrigger}.SQL(c) + "()"
	create := fmt.Sprintf("CREATE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %s",
		function, c.Text(deleteTriggerBody))
	for _, statement := range []string{
		"DO " + c.Text(fmt.Sprintf("BEGIN IF to_regprocedure(%s) IS NULL THEN %s; END IF; END", c.Text(function), create)),
		fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s AFTER DELETE ON %s REFERENCING OLD TABLE AS deleted
			WHEN (current_setting('%s', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION %s`, deleteTrigger, name.SQL(c), writerSetting, function),
		"COMMENT ON TABLE " + name.SQL(c) + " IS " + c.Text(comment),
	} {
		_, err := c.Exec("SET LOCAL lock_timeout = '200ms'; " + statement)
		failure, fromServer := errors.AsType[*pgconn.PgError](err)
		_, refused := errors.AsType[*replica.Refusal](err)
		switch {
		case err == nil || refused || fromServer && failure.Code == codeNoPrivilege:
		case fromServer && hasCode(failure, codeLockTimeout, codeDeadlock, codeUnique): // Another sink may be creating the function.
			return true, nil
		default:
			return false, err
		}
	}
	return false, nil
}

// Additions counts whatever depends on the table, but for its own type, indexes, defaults, primary key and trigger.
func (d dialect) Additions(t *replica.Table) string {
	return fmt.Sprintf(`SELECT 1 FROM pg_class AS c WHERE oid = to_regclass(%s) AND (
		relacl IS NOT NULL OR reloptions IS NOT NULL OR relrowsecurity OR relkind <> 'r' OR relreplident <> 'd' OR reltablespace <> 0
		OR pg_get_userbyid(relowner) <> current_user
		OR (SELECT count(*) > %d OR count(attacl) > 0 FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
		OR (SELECT count(*) > %d FROM pg_index WHERE indrelid = c.oid)
		OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid
			AND classid NOT IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_attrdef'::regclass)
			AND NOT EXISTS (SELECT FROM pg_constraint WHERE classid = 'pg_constraint'::regclass AND oid = objid AND contype IN ('p', 'n'))
			AND NOT EXISTS (SELECT FROM pg_trigger WHERE classid = 'pg_trigger'::regclass AND oid = objid AND tgname = '%s')))`,
		d.Text(t.SQL(d)), len(t.Columns), len(t.Indexes), deleteTrigger)
}

// Retire renames the table's indexes, whose names the sink may need again in either schema.
func (d dialect) Retire(name replica.Name, prefix string) []string {
	return []string{"DO " + d.Text(fmt.Sprintf(`DECLARE index oid; BEGIN
		FOR index IN SELECT indexrelid FROM pg_index WHERE indrelid = %s LOOP
			EXECUTE format('ALTER INDEX %%s RENAME TO %%I', index::regclass, %s || index);
		END LOOP; END`, d.regclass(name), d.Text(prefix))), "DROP TRIGGER IF EXISTS " + deleteTrigger + " ON " + name.SQL(d)}
}
