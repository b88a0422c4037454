# A column that was left out came under its former name

**Found by** an independent model-run test of tables as a stream.

**How it showed.** After `ssn` became `tax_id`, `change --columns '!tax_id'` sent `ssn` to a consumer that was behind the rename. A seek back or an earlier start did the same.

**Cause.** Rules were checked against the present definitions, and applied by name to older ones.

**Fix.** `create`, `change` and `seek` trace the [lineage](../lineage.md) back from the present, and the names that a column has when the rules are set hold for all its past.

**Cost.** Such a consumer gets the table again.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`lagging`, `back`).
