# Ending a read of history could end other registrations

**Found by** a model's reading of TiKV's and PD's source, and then shown on the stand-in.

**How it showed.** A read that was a shard's first registration stopped at a full page, and another client got `region_not_found`.

**Cause.** The first catch-up also builds the node's table of locks, and its failure ends all of the shard's registrations. Each further page could then be the first again.

**Fix.** Unless the feed is live on the shard, a read first registers one key, and keeps that until it ends. Doing so for every read would double the registrations of a backfill.

**Test.** `store.TestEndingAReadOfHistoryLeavesOthersRegistered`.
