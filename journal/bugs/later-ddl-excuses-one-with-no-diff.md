# In order by table, rows that passed a DDL with no diff are not taken back

**Found by** a model's reading of the sequencer, and shown by a unit test.

**How it showed.** A row passed a DDL that had no diff. Then a later DDL of the same table was announced. When the first one came, no `Rewind` followed, so the row stayed ahead of its schema change.

**Cause.** A DDL counted as awaited if its table was known to change at or after it, however late that had become known.

**Fix.** Each table's entry also has how far rows had gone when they began to wait. Only a DDL above that was awaited.

**Test.** `pipeline.TestALaterSchemaChangeOfItsTableDoesNotExcuseOneWithNoDiff`.
