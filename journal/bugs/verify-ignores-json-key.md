# `verify` ignored the column `key` with `key-format=json`

**Found by** an independent model-run test of the operator's tools, by reading.

**How it showed.** A table whose `key` had been changed counted as equal.

**Cause.** Only `key_bytes` and `value` were read, and an upsert left `key` as it was.

**Fix.** `key` is compared, and an upsert writes all the sink's columns. `commit_ts` cannot be compared, since a scan gives only its own timestamp.

**Cost.** Such an upsert writes one more column.

**Test.** `test/sinks.TestVerifyFindsAndMendsAKeyInJSON`.
