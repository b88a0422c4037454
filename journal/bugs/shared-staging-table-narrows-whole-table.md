# A shared staging table narrows or drops a table that is sent whole

**Found by** an independent model-run test of [the fix for exchanges](exchange-through-unfollowed-table-leaks.md), which caused it.

**How it shows.** `orders` is narrowed or excluded, and `events` is whole. Each archives a partition through one staging table, which is truncated between. The replica of `events` loses rows and a column, or is dropped, under fresh watermarks.

**Cause.** The staging table kept the rules of all rows that it had ever had, and gave them to the next table as a fact. A followed staging table had always done so.

**Fix.** An alias says whether it came by an exchange.

- A table outside the rules that has no partitions loses such aliases with its id, since `TRUNCATE` or an exchange has then taken its rows.
- Otherwise nothing says whether it still has them: a `DELETE` is not seen, and a partitioned table's `TRUNCATE` looks like a repartitioning. A table that is being sent gets those aliases as `unsure`. So does one that takes its name from outside the rules.
- A stream stops at an unsure alias that would withhold more than the table's own rules, and a `change` that does not settle it is refused. A new list and condition by name settle it, for later exchanges too.

At first any inherited rule stopped the stream. The remedy's own `*` and `TRUE` then stopped it at the next exchange, in the other direction.

**Cost.** Moving a narrowed table's partition through a staging table into a followed archive stops the stream once, unless the archive has the same rules. A table that has not been sent yet is still narrowed by the guess, and `describe` names it.

**Test.** `tables.TestASharedStagingTableNarrowsNoWholeTable`. The last step of `TestWhatIsWithheldStaysSo` (`staged`) now expects the stop and applies the remedy.

`TestNarrowedCopiesAreRightAtEveryWatermarkThroughRandomDDL` does not know of the stop yet. It passes seeds 1 to 4, and meets the stop with seed 5.
