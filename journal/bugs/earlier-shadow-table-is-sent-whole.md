# A shadow table that is older than a condition or an exclusion is sent whole

**Found by** a model's review of [rules that follow renames](../lineage.md), while they were written.

**How it shows.** A subscription to `shop.*` gets `--where 'shop.users: …'` or `--table '!shop.users'` during an online schema change of that table. The shadow table comes with every row, until the swap. Under an exclusion, so do later shadow tables of the same name.

**Cause.** A look-alike that is there when the rules are set counts as a table that their author could see.

**Open.** [It is refused where columns are withheld](earlier-shadow-table-shows-columns.md). The store cannot tell it from a twin: `CREATE TABLE archive LIKE orders` and some inserts leave the same traces. [One reproduction](seek-back-narrows-older-table.md) requires that such a twin comes whole beside a condition, with no rule of its own, and [another](lost-topic-remedy-never-works.md) that one of two tables with the same rows can be removed. The manual's `billing` has the same form. So no rule can satisfy those and close this. Left to decide: give them up, and refuse here too, in `view.Rules.checkTwin`.

**Test.** `TestNoEarlierShadowTableLetsWithheldRowsOut`, expected to fail.
