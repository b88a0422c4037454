# A restart during a restore to a point in time sent a withheld column

**Found by** an independent model-run test of the operator's tools.

**How it showed.** BR created a table, and its log then ingested a definition in which the withheld `ssn` was renamed, dated behind the stream. The puller restarted, and the replica got the column under its new name. A withheld table went the same way, and a rename out of the rules dropped a table.

**Cause.** A puller that is running hears of such a definition at the restore's end, as a DDL. One that loads later takes it for old, so no DDL was checked.

**Fix.** The time of a restore counts as checked only once that has ended. At its end a stream checks all the DDLs since it began, and a change or a seek goes back as far.

**Cost.** At the end of a long restore a puller may load the definitions once more, as of its start.

**What it does not cover.** A definition that is dated before the restore began is checked only by a puller that has been running. One that is dated before a command [was another bug](definition-ingested-behind-a-command.md).

**Test.** `tables.TestARestartInARestoreTakesNoStreamPastAStop`.
