# A new table of history stopped a narrowed stream

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md). Those fixes had caused it, and it was never released.

**How it showed.** The table had all the columns of `orders`, and a primary key of its own. It inherited a list that lacked that key, and the subscription failed.

**Cause.** A copy was told by its columns alone.

**Fix.** A table that is clustered by a column which the original lacks is no copy. The tools create their shadow tables with the original's key. Such a table comes whole unless a rule names it, as in `f4bab5e9`.

**Test.** `TestATableWithAKeyOfItsOwnIsNoCopy`.
