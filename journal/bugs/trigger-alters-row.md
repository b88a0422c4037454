# A row that a trigger had altered read as the store's

**Found by** a model-run test of the PostgreSQL sink, which saw it once. It was then repeated against a real server.

**How it showed.** A `BEFORE` trigger that set the key, the value or `commit_ts` left other rows than the store's, under a current watermark.

**Cause.** The sink went by the number of rows that a statement affected, which shows a skipped row but not an altered one.

**Fix.** If the table has a `BEFORE` row trigger, the sink reads back each chunk, and refuses the rows that differ. That replaces the counts. Refusing all such triggers was rejected, since one may fill the user's own columns. Rows that were altered before the upgrade stay until they are next written or rescanned.

**Cost.** One more look-up for each row, only in a table with such a trigger. It was not measured.

**Test.** `TestARowThatATriggerAltersIsRefused`, `TestATableWithATriggerTakesEveryFormat`.
