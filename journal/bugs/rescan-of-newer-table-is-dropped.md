# A rescan of a table that was newer than the position was dropped

**Found by** an independent model-run test of tables as a stream.

**How it showed.** While the consumer was away, a table was truncated, bulk-loaded and named in `--rescan-table`. The command succeeded, no row came, and watermarks went on.

**Cause.** The request named the table's present id. The stream began before that id existed, and cut its debt down to the tables that it had. By the time of the rescan it owed nothing.

**Fix.** A stream of tables keeps all that it owes until it has passed the subscription's last edition, and scans such an id when a DDL brings it. That also covers added tables, the refill of an import, and debts that a seek takes back. The request now waits for the present definitions too. [The design](../debts-follow-tables.md) has the options.

**Cost.** A table that is made while a stream replays towards a refill is scanned, although its changes would have filled it.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL` and `TestCopiesAreRightAfterRandomOperationsBehindDDLs`.
