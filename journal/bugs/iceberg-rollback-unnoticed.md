# A rollback of an Iceberg table went unnoticed after a restart

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** Spark's `rollback_to_snapshot` took a row away, and the watermark went on.

**Cause.** An owner accepted the head that it had inherited for all its life, since the former owner might yet publish that.

**Fix.** It accepts that head only until it has published the table itself.

**Test.** `iceberg.TestARollbackToTheInheritedSnapshotIsNoticed`.
