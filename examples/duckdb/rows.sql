-- Makes the view "rows", with the current rows of a file sink that writes Parquet. It is tested with DuckDB 1.5:
--
--   duckdb -c "SET VARIABLE place = 'files/stock'" -c ".read rows.sql" -c "FROM rows"
--
-- It gives every row, or an error that says what is missing. The view "partial_rows" gives the rows that there are all the same,
-- and "left_out" the keys whose rows were refused. Read this file again to see later changes.
-- It follows the readers' rule of docs/sinks.md. With key-format=base64, write from_base64 for encode below.

-- DuckDB goes on after a statement that fails. The views of an earlier reading must then fail too.
DROP TABLE IF EXISTS temp.stored_markers;
DROP TABLE IF EXISTS temp.markers;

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
    files: 'STRUCT(path VARCHAR)[]', clear: 'STRUCT(start VARCHAR, "end" VARCHAR, hashed BOOLEAN, before_ts BIGINT)[]',
    left_out: 'STRUCT(key VARCHAR, commit_ts BIGINT)[]', watermark: 'UBIGINT', partial: 'BOOLEAN', clears_all: 'BOOLEAN',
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
SELECT m.*, first_needed, cleared.epoch AS first_epoch, watermark IS NULL AND clear IS NULL AND left_out IS NULL AND files = [] AS is_empty
FROM temp.stored_markers m JOIN chains USING (part), cleared WHERE sequence >= first_needed;

-- Lists are unnested in the SELECT. In a FROM, DuckDB would copy the whole list for each of its elements.
CREATE OR REPLACE TEMP VIEW files AS
SELECT file.path AS path, epoch FROM (SELECT epoch, unnest(files) AS file FROM markers);

CREATE OR REPLACE TEMP VIEW clears AS
SELECT from_base64(r.start) AS start_key, from_base64(r."end") AS end_key, coalesce(r.hashed, false) AS hashed, part, parts,
    {epoch: epoch, ts: coalesce(r.before_ts, 0)} AS version
FROM (SELECT part, parts, epoch, unnest(clear) AS r FROM markers);

-- read_parquet refuses an empty list, which a subscription with no rows has. It may spell the place in another way.
SET VARIABLE paths = (SELECT list(getvariable('place') || '/' || path) FROM files);
CREATE OR REPLACE TEMP VIEW changes AS
FROM query(if(getvariable('paths') IS NULL,
    $$SELECT '' AS path, '' AS op, '' AS key, '' AS value, 0::BIGINT AS commit_ts LIMIT 0$$,
    $$SELECT regexp_extract(filename, 'part-[0-9]+/[0-9]+/[^/]+$') AS path, *
      FROM read_parquet(getvariable('paths'), filename = true, hive_partitioning = false)$$));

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
WHERE op != 'delete' AND NOT EXISTS (
    FROM clears WHERE clears.version > newest.version
        AND bytes >= start_key AND (end_key = ''::BLOB OR bytes < end_key)
        AND (NOT hashed OR crc32(bytes) % parts = part));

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

CREATE OR REPLACE TEMP VIEW unfinished_parts AS
SELECT unnest(range(arg_max(parts, epoch))) AS part FROM current_markers
EXCEPT SELECT part FROM current_markers GROUP BY part HAVING arg_max(watermark IS NOT NULL, sequence) FILTER (watermark IS NOT NULL OR clear IS NOT NULL);

-- This spares a reading of the files where no row was ever left out.
SET VARIABLE refused = (SELECT if(count(left_out) > 0, 'FROM left_out', 'FROM range(0)') FROM markers);
CREATE OR REPLACE TEMP VIEW problems AS
SELECT 1 AS rank, format('marker {} of part {} is missing. Bring it back, or seek the subscription with a snapshot', sequence, part) AS problem FROM missing_markers
UNION ALL SELECT 1, 'a marker has no bytes. Bring it back' WHERE getvariable('marker_bytes').least = 0
UNION ALL SELECT 2, format('marker {} of part {} is not the one that the later ones follow. Wait for the restore to end', sequence, part) FROM misplaced_markers
UNION ALL SELECT 3, format('part {} has no watermark yet, as during a snapshot or a change. Wait for it, and read rows.sql again', part) FROM unfinished_parts
UNION ALL SELECT 4, 'the subscription has skipped rows or changes. Seek it with a snapshot' FROM current_markers WHERE partial
UNION ALL SELECT 5, 'the rows of the keys in the view left_out were refused. Write or delete those keys' FROM query(getvariable('refused'));

-- The error is raised while a query is planned, since no filter or limit can skip that.
SET VARIABLE problem = NULL;
CREATE OR REPLACE TEMP VIEW rows AS
FROM query(if(getvariable('problem') IS NULL, 'FROM partial_rows', error('rows may be missing: ' || getvariable('problem') || '. The view partial_rows has the others')));
SET VARIABLE problem = 'the check of the markers has failed';
SET VARIABLE problem = (SELECT problem FROM problems ORDER BY ALL LIMIT 1);
