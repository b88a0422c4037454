# A seek after the hold had expired dropped an added table's snapshot

**Found by** an independent model-run test.

**How it showed.** A subscription with no snapshot was given a table with `--snapshot` while its consumer was away. Its history went, and it was sought to the present. It got a watermark, and none of that table's rows. A new `--where` lost its rows too.

**Cause.** With the history gone, a seek owed every table but for the keys that take only changes, which were all of them. It never looked at the rules that were still to be heard of.

**Fix.** It compares those rules from the time that it seeks to, where the store has the definitions.

**Cost.** Such a seek waits for the definitions.

**Test.** `catalog.TestASeekBringsTheRowsOfNewRulesThoughTheHistoryIsGone`.
