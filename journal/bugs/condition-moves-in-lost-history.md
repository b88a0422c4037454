# After lost history, a condition could come to test another column of its name

**Found by** [the allow-list's model](../rules-apply-forwards.md), at history 100,500,229. `5f0f7990` has it too.

**How it showed.** Another column got the name that `--where` tests, and TiKV collected that DDL before any stream had seen it. The seek printed the table with its condition, and an administrator confirmed it. Rows that the former column withheld were then sent.

**Cause.** The list recorded a table's columns only if some were left out, so the seek had no ids to compare.

**Fix.** It records the tested columns too. If those differ after lost history, the table waits until a command names it.

**Cost.** So does a table whose tested column was converted, and any table with a condition whose list `5f0f7990` has made.

**Test.** `view.TestAConditionThatMovedInLostHistoryKeepsItsTableWaiting`.
