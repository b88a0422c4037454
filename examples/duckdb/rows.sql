-- Makes the view "rows", with the current rows of a file sink that writes Parquet. It is tested with DuckDB 1.5:
--
--   duckdb -c "SET VARIABLE place = 'files/stock'" -c ".read rows.sql" -c "FROM rows"
--
-- For a subscription to tables, read each with FROM table_rows('shop', 'orders'). The view "tables" lists them.
-- It gives every row, or an error that says what is missing. The view "partial_rows" gives the rows that there are all the same,
-- and "left_out" the keys whose rows were refused. Read this file again to see later changes.
-- In an archive, a table also has the rows that were kept when it was truncated or dropped.
-- It follows the readers' rule of docs/sinks.md. With key-format=base64, write from_base64 for encode below.

-- DuckDB goes on after a statement that fails. The views of an earlier reading must then fail too.
DROP TABLE IF EXISTS temp.stored_markers;
DROP TABLE IF EXISTS temp.markers;
DROP TABLE IF EXISTS temp.archived_tables;
SET VARIABLE tables = NULL;
SET VARIABLE archived = NULL;

CREATE OR REPLACE TEMP MACRO key_bytes(key) AS if(typeof(key) = 'BLOB', key::BLOB, encode(key::VARCHAR));

-- DuckDB has no CRC-32, so this computes it a bit at a time.
CREATE OR REPLACE TEMP MACRO crc32(bytes) AS xor(4294967295, list_reduce(
    [get_bit(bytes::BIT, xor(i, 7)::INTEGER)::BIGINT FOR i IN range(octet_length(bytes) * 8)],
    lambda crc, bit: xor(crc >> 1, (xor(crc, bit) & 1) * 3988292384), 4294967295));

-- A marker that clears very many ranges is larger than read_json takes by default.
SET VARIABLE marker_paths = getvariable('place') || '/part-*/*/*.json';
SET VARIABLE marker_bytes = (SELECT {least: min(size), most: greatest(max(size), 16777216)::UINTEGER} FROM read_blob(getvariable('marker_paths')));

-- Markers of version 1 have no epoch. Their rank serves as one, and is below every real epoch.
CREATE TEMP TABLE stored_markers AS
SELECT * REPLACE (coalesce(epoch, rank() OVER (ORDER BY epoch NULLS FIRST, generation, session, sequence)::UBIGINT) AS epoch), epoch IS NOT NULL AS has_epoch
FROM read_json(getvariable('marker_paths'), hive_partitioning = false, maximum_object_size = getvariable('marker_bytes').most, columns = {
    part: 'BIGINT', parts: 'BIGINT', generation: 'UBIGINT', session: 'UBIGINT', sequence: 'BIGINT', epoch: 'UBIGINT',
    files: 'STRUCT(path VARCHAR, physical_id BIGINT)[]', schema: 'STRUCT(ts BIGINT, whole BOOLEAN, unseen BOOLEAN, files STRUCT(path VARCHAR)[])',
    clear: 'STRUCT(start VARCHAR, "end" VARCHAR, hashed BOOLEAN, before_ts BIGINT)[]',
    left_out: 'STRUCT(key VARCHAR, commit_ts BIGINT)[]', resume_ts: 'UBIGINT', watermark: 'UBIGINT', partial: 'BOOLEAN', clears_all: 'BOOLEAN', archive: 'VARCHAR[]',
    ended_parts: 'STRUCT(part BIGINT, sequence BIGINT, epoch UBIGINT)[]',
    takeovers: 'STRUCT(sequence BIGINT, session UBIGINT, trial_since UBIGINT)[]'});

-- Nothing is needed from before the last time that every part cleared all its keys. A chain must begin at first_needed.
CREATE TEMP TABLE markers AS
WITH cleared AS (
    SELECT coalesce(max(epoch), 0) AS epoch
    FROM (SELECT epoch FROM temp.stored_markers WHERE clears_all GROUP BY epoch HAVING count(DISTINCT part) = max(parts))),
chains AS (
    SELECT part, coalesce(max(sequence) FILTER (m.epoch = cleared.epoch AND clears_all), max(sequence + 1) FILTER (m.epoch < cleared.epoch), 1) AS first_needed
    FROM temp.stored_markers m, cleared GROUP BY part)
SELECT m.*, first_needed, cleared.epoch AS first_epoch, watermark IS NULL AND clear IS NULL AND left_out IS NULL AND schema IS NULL AND files = [] AS is_empty
FROM temp.stored_markers m JOIN chains USING (part), cleared WHERE sequence >= first_needed;

-- Lists are unnested in the SELECT. In a FROM, DuckDB would copy the whole list for each of its elements.
CREATE OR REPLACE TEMP VIEW files AS
SELECT file.path AS path, file.physical_id AS physical_id, epoch, part, sequence FROM (SELECT epoch, part, sequence, unnest(files) AS file FROM markers);

-- A range that every part has cleared needs no hash.
CREATE OR REPLACE TEMP VIEW clears AS
SELECT from_base64(r.start) AS start_key, from_base64(r."end") AS end_key, part, parts,
    coalesce(r.hashed, false) AND count(DISTINCT part) OVER (PARTITION BY r, epoch, parts) < parts AS hashed,
    {epoch: epoch, ts: coalesce(r.before_ts, 0)} AS version
FROM (SELECT part, parts, epoch, unnest(clear) AS r FROM markers);

SET VARIABLE of_tables = (SELECT count(schema) > 0 FROM markers);
CREATE OR REPLACE TEMP MACRO table_path(file) AS regexp_extract(file, 'tables/[^/]+/[^/]+/part-[0-9]+/[0-9]+/[^/]+$');
CREATE OR REPLACE TEMP MACRO field(name, type, absent) AS {name: name, type: type, default_value: absent::VARCHAR};
CREATE OR REPLACE TEMP MACRO own_fields() AS MAP {
    2000000001: field('_fairfeed_op', 'VARCHAR', NULL), 2000000002: field('_fairfeed_commit_ts', 'BIGINT', NULL), 2000000004: field('_fairfeed_key', 'BLOB', NULL)};

-- read_parquet refuses an empty list, which a subscription with no rows has. It may spell the place in another way.
SET VARIABLE paths = (SELECT list(getvariable('place') || '/' || path) FROM files);
CREATE OR REPLACE TEMP VIEW changes AS
FROM query(CASE WHEN getvariable('paths') IS NULL THEN
    $$SELECT '' AS path, '' AS op, '' AS key, '' AS value, 0::BIGINT AS commit_ts LIMIT 0$$
WHEN getvariable('of_tables') THEN
    $$SELECT table_path(_fairfeed_file) AS path, _fairfeed_op AS op, _fairfeed_key AS key, '' AS value, _fairfeed_commit_ts AS commit_ts
      FROM read_parquet(getvariable('paths'), schema = own_fields(), filename = '_fairfeed_file', hive_partitioning = false)$$
ELSE
    $$SELECT regexp_extract(filename, 'part-[0-9]+/[0-9]+/[^/]+$') AS path, *
      FROM read_parquet(getvariable('paths'), filename = true, hive_partitioning = false)$$ END);

CREATE OR REPLACE TEMP MACRO is_cleared(key_of_row, version_of_row) AS EXISTS (
    FROM clears WHERE clears.version > version_of_row
        AND key_of_row >= start_key AND (end_key = ''::BLOB OR key_of_row < end_key)
        AND (NOT hashed OR crc32(key_of_row) % parts = part));

-- A change that was left out counts as one with no value. A row of the same version is one that a later try did deliver.
CREATE OR REPLACE TEMP VIEW latest AS
WITH versions AS (
    SELECT key_bytes(key) AS bytes, key, op, value, epoch, commit_ts FROM changes JOIN files USING (path)
    UNION ALL
    SELECT from_base64(c.key), NULL, 'left out', NULL, epoch, c.commit_ts FROM (SELECT epoch, unnest(left_out) AS c FROM markers)),
newest AS (
    SELECT bytes, key, op, value, {epoch: epoch, ts: commit_ts} AS version FROM versions
    QUALIFY row_number() OVER (PARTITION BY bytes ORDER BY epoch DESC, commit_ts DESC, op = 'left out') = 1)
SELECT bytes, key, op, value FROM newest
WHERE op != 'delete' AND NOT is_cleared(bytes, newest.version);

CREATE OR REPLACE TEMP VIEW partial_rows AS SELECT key, value FROM latest WHERE op != 'left out';
CREATE OR REPLACE TEMP VIEW left_out AS SELECT bytes AS key FROM latest WHERE op = 'left out';

CREATE OR REPLACE TEMP VIEW missing_markers AS
SELECT part, sequence - 1 AS sequence FROM markers WHERE sequence > first_needed
UNION SELECT ended.part, ended.sequence FROM (SELECT first_epoch, unnest(ended_parts) AS ended FROM markers) WHERE ended.epoch >= first_epoch
EXCEPT SELECT part, sequence FROM markers;

-- A restore under a running sink leaves a chain that is partly the backup's and partly the sink's, until the sink has mended it.
CREATE OR REPLACE TEMP VIEW misplaced_markers AS
SELECT m.part, m.sequence FROM markers m JOIN (SELECT DISTINCT part, unnest(takeovers) AS t FROM markers WHERE NOT is_empty) later
    ON later.part = m.part AND t.sequence = m.sequence AND m.session < coalesce(t.trial_since, t.session)
UNION ALL
SELECT part, sequence FROM markers
QUALIFY is_empty AND takeovers[-1].trial_since IS NOT NULL AND session > min(session) FILTER (NOT is_empty) OVER (PARTITION BY part ORDER BY sequence DESC);

CREATE OR REPLACE TEMP VIEW current_markers AS FROM markers QUALIFY rank() OVER (ORDER BY if(has_epoch, epoch, generation) DESC) = 1;

-- A part that goes on with no watermark, as during an import, has left its last one behind.
CREATE OR REPLACE TEMP VIEW unfinished_parts AS
SELECT unnest(range(arg_max(parts, epoch))) AS part FROM current_markers
EXCEPT SELECT part FROM (SELECT *, resume_ts > lag(resume_ts) OVER (PARTITION BY part ORDER BY sequence) AS goes_on FROM current_markers)
GROUP BY part HAVING arg_max(watermark IS NOT NULL, sequence) FILTER (watermark IS NOT NULL OR clear IS NOT NULL OR NOT schema.whole OR goes_on);

-- This spares a reading of the files where no row was ever left out.
SET VARIABLE refused = (SELECT if(count(left_out) > 0, 'FROM left_out', 'FROM range(0)') FROM markers);
CREATE OR REPLACE TEMP VIEW problems AS
SELECT 1 AS rank, format('marker {} of part {} is missing. Bring it back, or seek the subscription with a snapshot', sequence, part) AS problem FROM missing_markers
UNION ALL SELECT 1, 'a marker has no bytes. Bring it back' WHERE getvariable('marker_bytes').least = 0
UNION ALL SELECT 2, format('marker {} of part {} is not the one that the later ones follow. Wait for the restore to end', sequence, part) FROM misplaced_markers
UNION ALL SELECT 3, format('part {} has no watermark yet, as during a snapshot, an import or a change. Wait for it, and read rows.sql again', part) FROM unfinished_parts
UNION ALL SELECT 4, 'the subscription has skipped rows or changes. Seek it with a snapshot' FROM current_markers WHERE partial
UNION ALL SELECT 5, 'the rows of the keys in the view left_out were refused. Write or delete those keys' FROM query(getvariable('refused'));

-- Each part's chain has the definitions: all of them at its last whole schema, and then those that have changed.
CREATE OR REPLACE TEMP VIEW definition_files AS
SELECT part, sequence, unnest(schema.files).path AS path
FROM (FROM current_markers QUALIFY sequence >= max(sequence) FILTER (schema.whole) OVER (PARTITION BY part));

-- An archive needs its former definitions too.
SET VARIABLE is_archive = (SELECT count(archive) > 0 FROM markers);
CREATE OR REPLACE TEMP VIEW archive_definition_files AS
SELECT part, sequence, epoch, schema.ts AS ts, schema.whole AS whole, unnest(schema.files).path AS path FROM markers WHERE getvariable('is_archive');

SET VARIABLE definition_paths = (
    SELECT list(getvariable('place') || '/' || path) FROM (SELECT path FROM definition_files UNION SELECT path FROM archive_definition_files));
CREATE OR REPLACE TEMP VIEW stored_definitions AS
WITH lines AS (FROM query(if(getvariable('definition_paths') IS NULL, $$SELECT '' AS filename, NULL::JSON AS json LIMIT 0$$,
    $$FROM read_ndjson_objects(getvariable('definition_paths'), filename = true, hive_partitioning = false)$$)))
SELECT regexp_extract(filename, 'part-[0-9]+/[0-9]+/[^/]+$') AS path, unnest(from_json(json, '{"id": "BIGINT", "departed": "BOOLEAN", "database": "VARCHAR", "name": "VARCHAR", "physical_ids": ["BIGINT"], "reloaded": ["BIGINT"],
    "columns": [{"id": "INTEGER", "name": "VARCHAR", "type": "VARCHAR", "default": "VARCHAR"}],
    "source": {"indexes": [{"primary": "BOOLEAN", "parts": [{"column": "VARCHAR"}]}]}}')) FROM lines;

CREATE OR REPLACE TEMP VIEW definitions AS
SELECT part, id, database, name, physical_ids, columns FROM stored_definitions JOIN definition_files USING (path)
QUALIFY sequence = max(sequence) OVER (PARTITION BY part, id) AND name IS NOT NULL;

-- A table cannot be read while some parts have come to a change of it, and others have not.
CREATE OR REPLACE TEMP VIEW present_tables AS
SELECT database, name, id, physical_ids, columns FROM definitions GROUP BY ALL HAVING count(*) = (SELECT arg_max(parts, epoch) FROM current_markers);

-- Files from before a DDL emptied their id are left out. They may be another table's, whose columns have the same ids.
CREATE OR REPLACE TEMP VIEW table_files AS
WITH ddls AS (SELECT *, count(DISTINCT part) OVER (PARTITION BY epoch, schema.ts) = parts AS in_all_parts FROM markers WHERE NOT schema.whole),
emptied AS (SELECT part, epoch, sequence, in_all_parts, schema.ts AS ts, unnest(clear) AS r FROM ddls)
FROM files f WHERE NOT EXISTS (
    FROM emptied e WHERE r.before_ts = e.ts AND (f.epoch < e.epoch AND in_all_parts OR f.epoch = e.epoch AND f.part = e.part AND f.sequence < e.sequence)
        AND from_base64(r.start) < unhex(printf('7480%014x5f73', physical_id)) AND from_base64(r."end") > unhex(printf('7480%014x5f72', physical_id)));

-- An archive's file belongs to the last definition in which its table had the file's physical id.
-- But if a later reload has given the table other columns, the file keeps those from before it.
-- So it does its own, if a seek has gone back to before one of them.
-- A rename takes along all the files that the former name has, and so does a departed table once another takes its name.
-- With no key, nothing tells the rows that a reload has moved, or a DDL that a seek skipped, from their copies. So those are a table of their own, as are the rows of a former key.
CREATE TEMP TABLE archived_tables AS
WITH RECURSIVE versions AS (
    SELECT *, {epoch: epoch, ts: ts} AS version, {ts: ts, columns: columns, primary_key: [p.column FOR p IN [i.parts FOR i IN source.indexes IF i.primary][1]]} AS shape,
        lag(shape) OVER (PARTITION BY part, id ORDER BY sequence) AS former
    FROM stored_definitions JOIN archive_definition_files USING (path) WHERE name IS NOT NULL),
departed AS (
    SELECT * FROM (
        SELECT id, database, name, version, lead(id) OVER named AS taker, lead(version) OVER named AS taken_at
        FROM versions WHERE part = 0 WINDOW named AS (PARTITION BY database, name ORDER BY sequence)) v
    WHERE taker != id AND taken_at > version AND (
        EXISTS (FROM stored_definitions d JOIN archive_definition_files USING (path) WHERE d.departed AND d.id = v.id AND {epoch: epoch, ts: ts} BETWEEN v.version AND taken_at)
        OR EXISTS (FROM markers WHERE schema.unseen AND {epoch: epoch, ts: schema.ts} > v.version AND {epoch: epoch, ts: schema.ts} <= taken_at))),
moves AS (
    SELECT lag([database, name]) OVER own AS origin, lag(version) OVER own AS through, [database, name] AS target, version AS moved_at
    FROM versions WHERE part = 0 WINDOW own AS (PARTITION BY id ORDER BY sequence) QUALIFY origin != target AND moved_at > through
    UNION ALL
    SELECT [database, name], {epoch: taken_at.epoch, ts: taken_at.ts - 1}, [database, name[:36] || '_archived_' || id], taken_at FROM departed),
owners AS (SELECT *, unnest(physical_ids) AS physical_id FROM versions),
last_owners AS (FROM owners QUALIFY row_number() OVER (PARTITION BY id, physical_id ORDER BY epoch DESC, ts DESC, sequence DESC) = 1),
paths AS (
    SELECT id, physical_id, [database, name] AS home, version AS since FROM last_owners
    UNION ALL
    SELECT id, physical_id, arg_min(target, through), arg_min(moved_at, through) FROM paths JOIN moves ON origin = home AND through >= since GROUP BY id, physical_id),
homes AS (SELECT id, physical_id, arg_max(home, since) AS home FROM paths GROUP BY id, physical_id),
reloads AS (SELECT *, unnest(reloaded) AS physical_id FROM versions),
owned AS (
    SELECT f.*, o.id, o.shape AS own FROM table_files f ASOF JOIN owners o ON f.part = o.part AND f.physical_id = o.physical_id AND f.sequence >= o.sequence),
shaped AS (
    SELECT f.path AS file, f.physical_id, f.id, f.own, r.former AS kept_shape FROM owned f LEFT JOIN reloads r ON r.id = f.id AND r.physical_id = f.physical_id
        AND list_sort([c.id FOR c IN r.columns]) != list_sort([c.id FOR c IN r.former.columns])
        AND (r.part = f.part AND r.sequence > f.sequence OR r.part = 0 AND r.epoch > f.epoch)
    QUALIFY row_number() OVER (PARTITION BY f.path ORDER BY r.epoch, r.part != f.part, r.sequence) = 1),
skipped AS (
    SELECT o.id, o.physical_id
    FROM (SELECT *, unnest([[id::VARCHAR], [database, name]]) AS link FROM last_owners ANTI JOIN departed USING (id) WHERE shape.primary_key IS NULL) o
    JOIN (SELECT version, epoch, whole, unnest([[id::VARCHAR], [database, name]]) AS link FROM versions) n ON n.link = o.link AND n.version > o.version
    GROUP BY o.id, o.physical_id HAVING arg_min(n.whole AND n.epoch > o.epoch, (n.version, n.whole))),
named AS (
    SELECT home[1] AS database, home[2] || if(shape.primary_key IS DISTINCT FROM first(shape.primary_key) OVER (PARTITION BY home ORDER BY version DESC)
        OR EXISTS (FROM skipped s WHERE s.id = o.id AND s.physical_id = o.physical_id) OR shape.primary_key IS NULL AND EXISTS (
            FROM reloads r WHERE r.physical_id = o.physical_id AND NOT list_contains(r.physical_ids, r.physical_id) AND (r.epoch, r.ts) > (o.epoch, o.ts)
        ), '_archived', '') AS name, id, physical_id, epoch, ts, shape
    FROM last_owners o JOIN homes USING (id, physical_id))
SELECT database, name, id, read_by.columns AS columns, read_by.primary_key AS primary_key, max({epoch: epoch, ts: ts, is_last: kept_shape IS NULL AND read_by.ts = shape.ts}) AS version,
    list(DISTINCT physical_id) AS physical_ids, list(getvariable('place') || '/' || file) AS paths
FROM (
    SELECT *, if(later.ts < own.ts AND NOT list_has_all([c.id FOR c IN later.columns], [c.id FOR c IN own.columns]), own, later) AS read_by
    FROM (SELECT *, coalesce(kept_shape, shape) AS later FROM named JOIN shaped USING (id, physical_id)))
GROUP BY ALL;

CREATE OR REPLACE TEMP VIEW readable_tables AS
FROM present_tables UNION ALL
SELECT database, name, arg_max(id, version), flatten(list(physical_ids)), arg_max(columns, version)
FROM archived_tables ANTI JOIN definitions USING (database, name) GROUP BY database, name;

CREATE OR REPLACE TEMP VIEW tables AS
FROM readable_tables UNION ALL
SELECT DISTINCT ON (database, name) database, name, id, physical_ids, columns FROM definitions ANTI JOIN present_tables USING (database, name);

-- Columns are found by their ids, which stay through a rename. A file from before a column was added gives its default.
CREATE OR REPLACE TEMP MACRO fields(columns) AS
map_concat(map_from_entries([(c.id, field(c.name, c.type, if(c.type = 'BLOB', from_base64(c.default)::VARCHAR, c.default))) FOR c IN columns]), own_fields());
CREATE OR REPLACE TEMP MACRO literal(text) AS $$'$$ || replace(text, $$'$$, $$''$$) || $$'$$;
CREATE OR REPLACE TEMP MACRO identifier(text) AS '"' || replace(text, '"', '""') || '"';
SET VARIABLE tables = (
    SELECT coalesce(map_from_entries(list(([database, name], {paths: paths,
        no_rows: 'SELECT ' || array_to_string([format('NULL::{} AS {}', c.type, identifier(c.name)) FOR c IN columns], ', ') || ' LIMIT 0',
        fields: fields(columns)
    }))), MAP {})
    FROM readable_tables LEFT JOIN (
        SELECT id, list(getvariable('place') || '/' || path) AS paths
        FROM (SELECT id, unnest(physical_ids) AS physical_id FROM readable_tables) JOIN table_files USING (physical_id) GROUP BY id) USING (id));

-- A row gets another key in the store after a TRUNCATE, so an archive knows it by its primary key, if it has one.
-- A value that its column cannot hold is in _fairfeed_exact, under the name that the column then had.
CREATE OR REPLACE TEMP MACRO exact_text(name) AS format('coalesce(json_extract_string(_fairfeed_exact, {}), {}::VARCHAR, hex(_fairfeed_key))',
    literal('/' || replace(replace(name, '~', '~0'), '/', '~1')), identifier(name));
SET VARIABLE archived = (
    SELECT coalesce(map_from_entries(list(([database, name], versions))), MAP {}) FROM (
        SELECT database, name, list({
            paths: paths, fields: map_concat(fields(columns), MAP {2000000005: field('_fairfeed_exact', 'VARCHAR', NULL)}), age: age,
            identity: if(list_has_all([c.name FOR c IN columns], primary_key),
                array_to_string([literal(k) || ', ' || exact_text(k) FOR k IN primary_key], ', '), 'hex(_fairfeed_key)')} ORDER BY version DESC) AS versions
        FROM (SELECT *, rank() OVER (PARTITION BY database, name ORDER BY version.epoch DESC, version.ts DESC) AS age FROM archived_tables) GROUP BY ALL));

CREATE OR REPLACE TEMP MACRO newest_changes(t) AS TABLE
SELECT * EXCLUDE (_fairfeed_file, _fairfeed_path) FROM (
    FROM read_parquet(t['paths'], schema = t['fields'], filename = '_fairfeed_file', hive_partitioning = false)
    JOIN (SELECT path AS _fairfeed_path, epoch AS _fairfeed_epoch FROM files) ON _fairfeed_path = table_path(_fairfeed_file)
    QUALIFY row_number() OVER (PARTITION BY _fairfeed_key ORDER BY _fairfeed_epoch DESC, _fairfeed_commit_ts DESC) = 1)
WHERE NOT is_cleared(_fairfeed_key, {epoch: _fairfeed_epoch, ts: _fairfeed_commit_ts});

CREATE OR REPLACE TEMP MACRO rows_of(changes) AS
format($$SELECT * EXCLUDE (_fairfeed_op, _fairfeed_commit_ts, _fairfeed_key, _fairfeed_epoch) FROM ({}) WHERE _fairfeed_op != 'delete'$$, changes);
-- The table that had the name last has a key's row. A rename brings no rows, so that one's may be the older.
CREATE OR REPLACE TEMP MACRO archived_changes(db, name) AS format(
    $$SELECT * EXCLUDE (_fairfeed_identity, _fairfeed_age, _fairfeed_exact) FROM (
          FROM (({}) UNION ALL BY NAME {})
          QUALIFY row_number() OVER (PARTITION BY _fairfeed_key ORDER BY _fairfeed_epoch DESC, _fairfeed_commit_ts DESC, _fairfeed_age) = 1)
      QUALIFY row_number() OVER (
          PARTITION BY _fairfeed_identity ORDER BY _fairfeed_age, _fairfeed_op = 'delete', _fairfeed_epoch DESC, _fairfeed_commit_ts DESC) = 1$$,
    getvariable('tables')[[db, name]]['no_rows'],
    array_to_string(list_transform(getvariable('archived')[[db, name]], lambda t, i: format(
        $$SELECT *, [{}] AS _fairfeed_identity, {} AS _fairfeed_age FROM newest_changes(getvariable('archived')[[{}, {}]][{}])$$,
        t['identity'], t['age'], literal(db), literal(name), i)), ' UNION ALL BY NAME '));
CREATE OR REPLACE TEMP MACRO table_query(db, name) AS CASE
    WHEN getvariable('tables')[[db, name]] IS NULL THEN error('there is no such table, or some parts have yet to store its last change. Read rows.sql again')
    WHEN getvariable('archived')[[db, name]] IS NOT NULL THEN rows_of(archived_changes(db, name))
    WHEN getvariable('is_archive') OR getvariable('tables')[[db, name]]['paths'] IS NULL THEN getvariable('tables')[[db, name]]['no_rows']
    ELSE rows_of(format($$FROM newest_changes(getvariable('tables')[[{}, {}]])$$, literal(db), literal(name))) END;
CREATE OR REPLACE TEMP MACRO partial_table_rows(db, name) AS TABLE FROM query(table_query(db, name));

-- The error is raised while a query is planned, since no filter or limit can skip that.
SET VARIABLE problem = NULL;
SET VARIABLE wrong_view = NULL;
CREATE OR REPLACE TEMP MACRO if_whole(statement, others) AS
if(getvariable('problem') IS NULL, statement, error('rows may be missing: ' || getvariable('problem') || '. ' || others || ' has the others'));
CREATE OR REPLACE TEMP VIEW rows AS
FROM query(if(getvariable('wrong_view'), error($$the place has tables. Read each with table_rows('DATABASE', 'NAME')$$), if_whole('FROM partial_rows', 'The view partial_rows')));
CREATE OR REPLACE TEMP MACRO table_rows(db, name) AS TABLE FROM query(if_whole(table_query(db, name), 'partial_table_rows'));
SET VARIABLE wrong_view = getvariable('of_tables');
SET VARIABLE problem = 'the check of the markers has failed';
SET VARIABLE problem = (SELECT problem FROM problems ORDER BY ALL LIMIT 1);
