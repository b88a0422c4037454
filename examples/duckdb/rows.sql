-- Makes the view "rows", with the current rows of a file sink that writes Parquet. It is tested with DuckDB 1.5:
--
--   duckdb -c "SET VARIABLE place = 'files/stock'" -c ".read rows.sql" -c "FROM rows"
--
-- The view "left_out" has the keys that it lacks because their rows were refused.
-- It follows the readers' rule of docs/sinks.md. With key-format=base64, write from_base64 for encode below.
CREATE OR REPLACE TEMP MACRO key_bytes(key) AS if(typeof(key) = 'BLOB', key::BLOB, encode(key::VARCHAR));

-- DuckDB has no CRC-32, so this computes it a bit at a time.
CREATE OR REPLACE TEMP MACRO crc32(bytes) AS xor(4294967295, list_reduce(
    [get_bit(bytes::BIT, xor(i, 7)::INTEGER)::BIGINT FOR i IN range(octet_length(bytes) * 8)],
    lambda crc, bit: xor(crc >> 1, (xor(crc, bit) & 1) * 3988292384), 4294967295));

-- A marker that clears very many ranges is larger than read_json takes by default.
SET VARIABLE marker_paths = getvariable('place') || '/part-*/*/*.json';
SET VARIABLE marker_bytes = (SELECT greatest(max(size), 16777216)::UINTEGER FROM read_blob(getvariable('marker_paths')));

-- Markers of version 1 have no epoch. Their rank serves as one, and is below every real epoch.
CREATE OR REPLACE TEMP TABLE markers AS
SELECT * REPLACE (coalesce(epoch, rank() OVER (ORDER BY epoch NULLS FIRST, generation, session, sequence)::UBIGINT) AS epoch)
FROM read_json(getvariable('marker_paths'), hive_partitioning = false, maximum_object_size = getvariable('marker_bytes'), columns = {
    part: 'BIGINT', parts: 'BIGINT', generation: 'UBIGINT', session: 'UBIGINT', sequence: 'UBIGINT', epoch: 'UBIGINT',
    files: 'STRUCT(path VARCHAR)[]', clear: 'STRUCT(start VARCHAR, "end" VARCHAR, hashed BOOLEAN, before_ts BIGINT)[]',
    left_out: 'STRUCT(key VARCHAR, commit_ts BIGINT)[]'});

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

CREATE OR REPLACE TEMP VIEW rows AS SELECT key, value FROM latest WHERE op != 'left out';
CREATE OR REPLACE TEMP VIEW left_out AS SELECT bytes AS key FROM latest WHERE op = 'left out';
