# Two stores shared one watermark in Redis

**Found by** an independent model-run review of the design, by reading.

**How it showed.** If each had a subscription of one name at one Redis, the key rose for one while the other stood still.

**Cause.** The key goes by the name alone, and the manual says so.

**Fix.** `fairfeed:store:NAME` says whose it is, and a second store is refused with two remedies. Publishing the lower of the two was the other option: it would stand still for ever once a store was retired, and say nothing.

**Test.** `tables.TestRedis/namesake`.
