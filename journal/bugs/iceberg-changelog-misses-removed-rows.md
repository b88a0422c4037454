# Spark's changelog of an Iceberg table missed the rows that a reload removed

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** After a truncation the rows were never deleted, and after a rescan they were inserted twice.

**Cause.** A snapshot named the last as its parent, but listed no removed file. A hidden load's files named snapshots that were never published.

**Fix.** A snapshot that does not simply extend the published one has no parent, and lists all its files as added, as when Spark replaces a table.

**Cost.** A read of changes from an earlier snapshot then fails, also after a crash between a state and its publication. One that begins at a time gets the whole table as inserts.

**Test.** `iceberg.TestTheChangesOfTheSnapshotsAddUpToTheTable`.
