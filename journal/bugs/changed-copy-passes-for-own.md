# A copy is sent if most of its original's rows have changed since

**Found by** a model, while it fixed [the same for the first rows](stale-copy-passes-for-own.md).

**How it shows.** `cards_bak` is a copy of `cards`. Then one column of every row of `cards` is updated, or the rows are deleted. `shop.*` with `!shop.cards` is accepted, and sends the copy.

**Cause.** A twin counts as a copy only if sampled rows are equal in every column that both tables have.

**What was tried.**

- A wider sample was built, and finds a copy of which about a quarter still matches.
- Refusing every look-alike that is younger than the withheld table, whatever its rows, was built and run. It closes this case, and the six reproductions that exclude a table still held. But `TestWhatIsWithheldStaysSo` failed at each step that excludes one table beside an unrelated one of its shape. It would refuse `--remove-table` for any shard but the youngest, which is a step that the manual prescribes. It would also still send a copy that is the older, after a swap. So it was undone.

**Why no rule can tell.** Take a true shard that has its sibling's keys, tenants and names, and differs in one column, as in the test. The store holds the same definitions and rows as for this copy, and the history that would tell them apart is collected after ten minutes. The first must be sent, and the second must not. This is one of [the histories that no rule can tell apart](../held-tables.md#what-no-rule-can-tell).

**Fix.** [The allow-list](../allow-list.md) reads no rows. A command refuses to list by a wildcard any table that has every column of a withheld one, whatever its rows or age, and prints the list. `--remove-table` no longer withholds, which answers the objection above.

**Test.** `stale` and `retired` in `tables.TestWhatIsWithheldStaysSo`.
