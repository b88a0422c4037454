# A seek past a reorganization emptied the table

**Found by** an independent model-run test of tables as a stream.

**How it showed.** A partition was added to a hashed table, which changes no row. After `seek --to now` the copy had no rows, under watermarks.

**Cause.** Only the stream that passed a DDL asked for its rows. The list of tables after the seek had the copy drop the old partitions.

**Fix.** A seek asks the history of the definitions what a stream would have scanned between the slowest part and its time, and owes that. One function decides it for streams and seeks. If that history is gone, it owes every table. The same mistake was in four more places:

- Raw keys missed the `Clear` of a drop.
- A drop and an addition of a column are a conversion if they are taken as one step.
- The list of tables did not say what value a skipped `ADD COLUMN` had given the rows.
- A seek back has the copy drop the later tables and columns, so a seek forward that gave up the replay lost them whole.

[The design](../debts-follow-tables.md) has the options.

**Cost.** A seek forward waits for the definitions, up to a second, and fails after 10 s. A copy of tables whose history is gone gets a snapshot at any seek.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL`, `TestCopiesAreRightAfterRandomOperationsBehindDDLs`, `TestSinksKeepTheirRowsThroughOperationsAmongDDLs`, `TestRawKeysAreRightAfterASeekPastDDLs` and `catalog.TestASeekTakesUnknownDDLsToHaveReplacedEveryTable`.
