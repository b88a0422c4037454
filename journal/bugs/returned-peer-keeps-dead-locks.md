# Dead locks were never cleared in a shard whose peer had left its node and returned

**Found by** a model's reading of TiKV's source. It has been shown only in a unit test, since the stand-in gives a returning peer its old id.

**How it showed.** A puller that is cut off while a shard moves away and back registers again by its old route. That succeeds, since a registration names no peer. Every scan for locks does name one, and was refused, so a dead transaction held the watermark until the shard moved again.

**Cause.** The resolver relied on the feed for a fresh route, and the feed had no reason to look one up.

**Fix.** After that refusal the resolver asks placement for the peer's id. Polls and snapshots already look their routes up after any refusal.
Having the feed register again would have served too, but costs a catch-up.

**Test.** `locks.TestLocksAreClearedThoughTheFeedsRouteNamesAFormerPeer`.
