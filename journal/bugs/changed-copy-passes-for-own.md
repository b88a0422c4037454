# A copy is sent if most of its original's rows have changed since

**Found by** a model, while it fixed [the same for the first rows](stale-copy-passes-for-own.md).

**How it shows.** `cards_bak` is a copy of `cards`. Then one column of every row of `cards` is updated, or the rows are deleted. `shop.*` with `!shop.cards` is accepted, and sends the copy.

**Cause.** A twin counts as a copy only if sampled rows are equal in every column that both tables have.

**What was tried.** A wider sample was built, and finds a copy of which about a quarter still matches. Taking some equal columns for a match was not built. The test's true shard has its sibling's keys, tenants and names, and differs in one column, exactly as this copy does. So any rule that refuses the one refuses to remove a shard beside the other.

**Test.** The end of `stale` in `tables.TestWhatIsWithheldStaysSo` is expected to fail.
