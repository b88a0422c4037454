# A table that was repartitioned outside the rules came back with its withheld column

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md).

**How it showed.** A narrowed table was renamed out of the rules, given `PARTITION BY`, and added under its new name. Its withheld column was sent.

**Cause.** It had another name and another id, and no stream had seen the DDL that linked them.

**Fix.** At first a change that added tables traced the definitions from the last 16 departures on. Now [every trail has such DDLs](repartitioned-table-returns-whole.md).

**Cost.** None.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`repartitioned`).
