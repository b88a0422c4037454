# Files kept rows that a new condition left out, after a seek back

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** A Parquet sink was sought back behind an `ADD PARTITION`, and given a `--where`. Readers still got the new partition's rows that did not match, also after those were deleted.

**Cause.** The change cleared only the ids that existed at the position. A folder keeps the files of later ids, and the replayed DDL lists them again.

**Fix.** The [comparison up to the present](add-table-after-rename-loses-rows.md) clears the later ids too.

**Cost.** None beyond that fix's.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs`.
