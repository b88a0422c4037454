# A new table was empty in a REST catalog until its first commit

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** While that commit failed, `count(*)` gave 0.

**Cause.** The table was created by one call, and filled by another.

**Fix.** The create is staged, and one commit with `assert-create` makes the whole table.

**Cost.** The catalog must take staged creates, as it must for Spark's `CREATE TABLE AS`.

**Test.** `iceberg.TestAStrictCatalogTakesEveryCommit`.
