# A dead client's locks on `r` keys were cleared one transaction a second

**Found by** an independent model-run test of the feed.

**How it showed.** A hundred abandoned transactions held the watermark for 113 s, against 4 s on other keys.

**Cause.** A poll told the resolver only of the oldest lock.

**Fix.** A poll that is held reports every old transaction that its scan for locks found.
Reporting one moving timestamp, which has the resolver try all below it, was rejected: the resolver lengthens its timeout for each transaction that it retries, and would never have seen the same one twice.

**Test.** `feed.TestEveryOldTransactionOnUnfedKeysGoesToTheResolverAtOnce`.
