# A transaction with 4,096 locks on `r` keys still stopped its shard's other changes

**Found by** an independent model-run test of the fixes to the feed.

**How it showed.** As in [its sibling](long-lock-stops-polled-shard-again.md), once 40 MB had been written. With 4,000 locks they went on.

**Cause.** That fix remembered each lock's key, and so gave up when a scan for locks had more than one page.

**Fix.** A poll reads every page, and keeps only a count for each transaction.

**Test.** `feed.TestUnfedKeysGoOnArrivingHoweverMuchIsWrittenBesideALock`, whose store now gives its locks in two pages.
