# A seek to before the rules narrows a whole table, and its copy keeps stale rows

**Found by** an independent model-run test of the latest fixes, which followed a lead.

**How it shows.** `orders` is renamed to `old`. Only then a replica is made with `--where` on `orders`, and it has `old` whole. After a seek to before the rename, `old` is narrowed with no `Clear`. The replica keeps the rows that do not match, and their changes never come, under fresh watermarks.

**Cause.** The seek teaches the [lineage](../lineage.md) the earlier name. Nothing compares the tables' views before and after that, so no rows are owed.

**What was tried.** Nothing yet. A seek could owe the rows of each table whose view it changes, as a change of rules does.

**Test.** `tables.TestASeekToBeforeTheRulesLeavesNoStaleRows` is expected to fail.
