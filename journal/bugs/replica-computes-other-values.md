# A MySQL replica had other values in its stored generated columns than the source

**Found by** a model-written SQL file that inserts a `TIMESTAMP` at `+08:00` beside `day DATE AS (DATE(at)) STORED`.

**How it showed.** The replica's `day` was one earlier, under a watermark. A decimal that was taken from JSON lost digits. A row that a lenient SQL mode had written stopped the sink, and so did a function that MariaDB does not allow there.

**Cause.** The replica declared the column as the source does, and so computed it again, in UTC and in a strict mode. The store's own value was dropped.

**Fix.** The column is an ordinary one with the store's values, unless it is exact arithmetic.

| Other choice, not built | Why not |
|---|---|
| A list of the functions that depend on the session | It cannot be complete, since TiDB's differ from MySQL's in ways that nobody has listed |
| No stored generated column at all | Whoever promotes the replica would lose `price * quantity` for nothing |

A virtual column is computed by its reader, at the source too. A row that is refused only for such a value is written alone in a lenient mode.

**Tests.** `test/tables/testdata/sql/generated-elsewhere.sql`.
