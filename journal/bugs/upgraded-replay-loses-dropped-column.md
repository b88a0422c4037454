# After the upgrade, a replay left out a dropped column of a table that was sent whole

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** A replay to before a released list's first time lacked a column that the last release had replayed. The status said so. This was never released.

**Cause.** Every column that had been dropped by then was hidden.

**Fix.** As in that release, only if the table has some column withheld.

**Test.** `view.TestAReplayBeforeAReleasedListHasTheDroppedColumnsOfAWholeTable`.
