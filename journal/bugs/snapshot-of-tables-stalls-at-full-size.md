# A large new subscription to tables can stop short of going live

**Found by** `scenarios/larkspur-tables.yaml`, in two of [three runs](../cost-of-typed-rows.md) on `a7414230`.

**How it shows.** The new subscription ended 139 s behind, and made no progress after the writes had stopped. That fails `live`, `drained` and `no_silent_stall`. The standing ones kept their promise.

**Cause and fix.** Its changes outgrew the log, and were then read again for each DDL. [The log of tables is now smaller, and a stream holds such changes on disk](../schema-changes-in-a-debt.md).

**Tests.** `pipeline.TestADebtThatOutgrowsMemoryIsNotReadAgainForASchemaChange` and `feed.TestReplacedRowsAreLoggedOnlyOnceWanted`.
