# The Iceberg sink relied on what only some REST catalogs do

**Found by** a model's reading of the sink against Iceberg's specification.

**How it showed.** An older Java catalog refuses a removal of several snapshots, which would fail every commit after `retain`. One with no `refs` would be reloaded without end, one with another type for a 404 would stall, and one that folds case would lose a renamed table. None of those was run.

**Cause.** The sink was written against two catalogs.

**Fix.** One update for each removal; `current-snapshot-id` says what is shown; any 404 with the protocol's error means missing; drops precede creates. A commit also asserts the last field id, and lets the catalog number a new schema.

**Test.** `iceberg.TestAStrictCatalogTakesEveryCommit`, with a catalog of the test's own.
