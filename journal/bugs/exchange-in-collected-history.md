# A partition that is exchanged in collected history loses its rules

**Found by** a model that read [the fix for exchanges](exchange-through-unfollowed-table-leaks.md). It was then shown on the real programs, and an independent model-run test of that fix added the case of a staging table outside the rules.

**How it shows.** `orders` has rules for columns and rows. While no puller runs, its partition is exchanged with `flat`, which a rule names, and the store collects that history. After a seek with a snapshot, `flat` comes with all rows and columns.

**Cause.** Where history is gone, tables are compared with those last seen. A lineage had their ids, but not their partitions', and the tables outside the rules were passed over.

**Fix.** It has those too. A table that now has such an id gets the owner's rules, also if the owner was last seen outside the rules. In that case, or if both are partitioned, the rows have passed through a third table, so [the stream stops](shared-staging-table-narrows-whole-table.md).

**What that missed.** A partition that was also added in the lost history has an id that nothing has recorded.

**Second fix.** [The allow-list](../allow-list.md) asks the opposite question. After lost history, a table is sent only if the list has recorded all of its ids, and the seek must be confirmed.

**Test.** `tables.TestATableThatMayHaveGotAPartitionInCollectedHistoryWaits`.
