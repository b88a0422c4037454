# A replica in MySQL refuses text that TiDB's latin1 has taken

**Found by** a model's reading of the code against its servers' manuals.

**How it showed.** A Chinese character in a `latin1` column stops the sink with error 1366. Nothing is lost.

**Cause.** TiDB's `latin1` takes any UTF-8, and the replica's is the real one. The `utf8` of old tables may likewise hold characters of four bytes.

**Open.** Giving every such column `utf8mb4` would rewrite existing and adopted tables, and put keys that fit today past 3,072 bytes. Widening one on demand needs a DDL in the middle of a transaction. Until then, convert the column at the source and seek with a snapshot.
By reading, a `latin1` key that has the bare byte E9 and another that has `é` in UTF-8 would also become one row. That was not run.

**Test.** `test/replicas.TestRules`, "latin1 holds any script", is expected to fail, and carries out the remedy.
