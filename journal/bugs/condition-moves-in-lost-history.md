# After lost history, a condition can come to test another column of its name

**Found by** [the allow-list's model](../rules-apply-forwards.md), at history 100,500,229.

**How it shows.** Another column gets the name that `--where` tests, and TiKV collects that DDL before any stream has seen it. The seek prints the table with its condition, and an administrator confirms it. Rows that the former column withheld are then sent.

**Cause.** The list records a table's columns only if some are left out, so the seek has no ids to compare.

**Left to try.** Record the ids of the tested columns too, and have `recall` make the table wait if those differ. The list must still fit with one condition for many tables.

**Test.** `view.TestAConditionThatMovedInLostHistoryKeepsItsTableWaiting` is expected to fail.
