# A table that was repartitioned outside the rules came back with its withheld column

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md).

**How it showed.** A narrowed table was renamed out of the rules, given `PARTITION BY`, and added under its new name. Its withheld column was sent.

**Cause.** It had another name and another id, and no stream had seen the DDL that linked them.

**Fix.** A change that adds tables traces the definitions from the last 16 departures of narrowed tables on, as far as the store still has them. Beyond that nothing links the two, and the table needs a rule under its new name.

**Cost.** Such a change may read more of the definitions' history.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`repartitioned`).
