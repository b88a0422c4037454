# A change did not say that a destination keeps what it withholds

**Found by** a review of the manual.

**How it showed.** A change withheld a column and succeeded. An archive, written files, Iceberg's snapshots and a topic all kept its earlier values, and only the manual said so.

**Cause.** An archive exists in order to keep them, and the others are not rewritten.

**Fix.** A change that withholds something prints what is left out, and what its kind of destination keeps. It [deletes nothing more](../rules-apply-forwards.md#what-no-rule-can-know).

**Test.** `tables.TestASubscriptionThatLacksATableIsIncompleteEverywhere`.
