# A partition that is exchanged in collected history loses its rules

**Found by** a model that read [the fix for exchanges](exchange-through-unfollowed-table-leaks.md). It was then shown on the real programs, and an independent model-run test of that fix added the case of a staging table outside the rules.

**How it shows.** `orders` has rules for columns and rows. While no puller runs, its partition is exchanged with `flat`, which a rule names, and the store collects that history. After a seek with a snapshot, `flat` comes with all rows and columns.

**Cause.** Where history is gone, tables are compared with those last seen. A lineage had their ids, but not their partitions', and the tables outside the rules were passed over.

**Fix.** It has those too. A table that now has such an id gets the owner's rules, also if the owner was last seen outside the rules. In that case, or if both are partitioned, the rows have passed through a third table, so [the stream stops](shared-staging-table-narrows-whole-table.md).

**What is still open.** A partition that was also added in the lost history has an id that nothing has recorded, so the fix does not find it.

- If `flat` was created in that history too, no rule can tell. The store then has a new partition and a new table, as after `ADD PARTITION` and an unrelated `CREATE TABLE`, but for the order of their ids, which either history can give.
- If `flat` is older, its former id among the partitions of `orders` shows that an exchange took place. A lineage does not have the ids of whole tables, and recording them was not built.

**Cost.** A stream stores the lineage when a narrowed table's partitions change. The ids are stored as differences, which compress well (`view.TestTheLineageOfManyTablesFits`).

**Test.** `tables.TestRulesFollowAPartitionThroughCollectedHistory`. Its last case, `young`, is expected to fail.
