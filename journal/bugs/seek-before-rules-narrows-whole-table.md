# A seek to before the rules narrowed a whole table, and its copy kept stale rows

**Found by** an independent model-run test of the latest fixes, which followed a lead.

**How it shows.** `orders` is renamed to `old`. Only then a replica is made with `--where` on `orders`, and it has `old` whole. After a seek to before the rename, `old` is narrowed with no `Clear`. The replica keeps the rows that do not match, and their changes never come, under fresh watermarks.

**Cause.** The seek teaches the [lineage](../lineage.md) the earlier name. Nothing compares the tables' views before and after that, so no rows are owed.

**Fix.** A seek to before the rules were set owes every table's rows, if there is a condition and some table has rules by another name. The views before and after are not compared, since the lineage is stored first, and a second try of the seek would see no difference.
A seek that is refused after that has still taught the lineage. That [went with the lineage](../leads.md#ruled-out).

**Cost.** Such a seek scans all the tables, and not only the narrowed one. Keys that take only changes are not scanned.

**Test.** `tables.TestASeekToBeforeTheRulesLeavesNoStaleRows`.
