# An online schema change sent every withheld column and row

**Found by** an independent model-run trial as a new user.

**How it showed.** Under the manual's `fraud`, the shadow table of pt-online-schema-change came whole.

**Cause.** No rule named the shadow table.

**Fix.** A new table that has a narrowed one's columns is [held back](../held-tables.md), whatever it is called, and gets that one's rules with its name. A stored generated column now goes with the columns that it uses too.

**Cost.** An unrelated table of the same shape waits until a change names it.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`online`, `computed`).
