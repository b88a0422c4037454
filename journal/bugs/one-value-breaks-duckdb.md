# One JSON value made a Parquet place unreadable to DuckDB

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** After a value with `"\ud83d"`, every query of `value` failed, also once that key was deleted.

**Cause** JSON's grammar, and so Go's `json.Valid`, allows half a surrogate pair. DuckDB validates a Parquet column of type JSON more strictly, as it reads.

**Fix** Parquet refuses such a key or value, and leaves out such a previous value. Typing the column as a string would have refused nothing, but would change the schema within a place, and DuckDB casts every file to the first one's type. The other sinks still deliver these rows, which harm no other row there. Huge numbers, `\u0000` and deep nesting were tried too, and DuckDB reads them.

**Test** `TestNoJSONMakesAPlaceUnreadable`.
