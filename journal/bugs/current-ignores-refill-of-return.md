# `import --current` dropped the refill that a return had begun

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription came back from a second cluster, and etcd was lost during its refill. Nobody had changed it since the export, so that was rightly called current. The consumer kept 10 of 30 rows.

**Cause.** The [witnesses](../witnesses.md) knew of the refills that a restore or an import begins, but not of a mend's.

**Fix.** They hear when each subscription was last mended, and an export from before that is not believed. One time for the whole catalog, as a restore has, would refill every other subscription too.

**Test.** `catalog.TestAnExportFromBeforeTheRefillOfAReturnIsNotCurrent`.
