# An online schema change sent every withheld column and row

**Found by** an independent model-run trial as a new user.

**How it showed.** Under the manual's `fraud`, the shadow table of pt-online-schema-change came whole.

**Cause.** No rule named the shadow table.

**Fix.** A new table that has a narrowed one's columns inherits its rules, whatever it is called: see the [lineage](../lineage.md). A stored generated column now goes with the columns that it uses too.

**Cost.** An unrelated table of the same shape is narrowed until a change names it. A shadow table that is older than the subscription counts as any other table.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`online`, `computed`).
