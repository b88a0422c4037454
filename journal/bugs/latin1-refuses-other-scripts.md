# A replica in MySQL refuses text that TiDB's latin1 has taken

**Found by** a model's reading of the code against its servers' manuals.

**How it showed.** A Chinese character in a `latin1` column stops the sink with error 1366. In a member of an `ENUM`, it became `?` in silence.

**Cause.** TiDB's `latin1` takes any UTF-8, and the replica's is the real one. The `utf8` of old tables may likewise hold characters of four bytes.

**Fix.** The sink [widens the column](../replica-rules.md#types-that-hold-less-than-tidbs) to `utf8mb4` once a row needs that, or at once if its default or a member does.

**Cost.** One failed attempt and one rewrite of the table, with no watermark meanwhile. If the server will not widen the column, as in a primary key of over 768 characters, the row is still refused, and the error says why.

**Test.** `test/replicas.TestRules`, "latin1 holds any script" and the other cases of "widening".
