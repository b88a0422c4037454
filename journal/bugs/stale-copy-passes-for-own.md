# A copy was sent once its original's first rows had changed

**Found by** an independent model-run test of the rules for tables.

**How it showed.** `cards_bak` was a copy of `cards`, whose first 8 of 1,000 rows were then updated or deleted. `shop.*` with `!shop.cards` was accepted, and sent every card number.

**Cause.** Only the twin's eight lowest keys were compared, and those are the ones that a purge deletes.

**Fix.** If none of them matches, up to 128 more reads gallop through the twin and bisect their way to its last row. It is a copy if a quarter of those rows whose keys the original has are equal. One match is not enough there, since shards with few distinct values would have one by chance.

**Cost.** Up to 256 more reads for a pair with no partitions, and 40,000 for a request. [A copy that differs in most rows](changed-copy-passes-for-own.md) still passes.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`stale`).
