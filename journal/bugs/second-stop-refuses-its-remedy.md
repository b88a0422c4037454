# The remedy for a stop at an exchange was refused the second time

**Found by** an independent model-run test of [the stop for staging tables](shared-staging-table-narrows-whole-table.md).

**How it showed.** Two narrowed tables archived their partitions into one whole table, through a staging table. The second stopped the stream again, and the `change` that the error named was refused with the same error.

**Cause.** Only a rule with a new text replaced an inherited one, and the remedy's text was already there.

**Fix.** A rule that has settled one such guess about a table settles all its later ones, as the manual says. So there is no second stop.

A first try let the next `change` settle them. That was then accepted, but the stream stayed stopped, probably since a change to the same rules stores nothing.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`archived`).
