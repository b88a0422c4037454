# Withheld rows get out through an exchange with a table that is not followed

**Found by** an independent model-run check of clients' records.

**How it shows.** `orders` has rules for columns and rows. `ALTER TABLE stage EXCHANGE PARTITION p0 WITH TABLE orders` moves its rows to a table outside the rules, which is then renamed into them. All its rows and columns are sent.

**Cause.** Of the tables outside the rules, a trail had only those that get a new id, and no exchange was looked for among them. So rules followed a partition only between two followed tables.

**Fix.** A trail also has the tables outside that get one partition for another. Rules and holds go with the rows in every direction: out, in, and between two tables outside. A table outside that has no lineage gives none.

An exchange in history that the store has collected has [a page of its own](exchange-in-collected-history.md).

**Cost.** A staging table kept the rules of the rows that it had had, and passed them on at its next exchange. That was [a bug of its own](shared-staging-table-narrows-whole-table.md).

**Test.** `tables.TestWhatIsWithheldStaysSo` (`staged`) and `view.TestATableThatBecameAPartitionInLostHistoryKeepsItsRules`.
