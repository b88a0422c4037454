# A recut made busy pullers register shards that were not their work

**Found by** a trace of full-size runs of `hot-range` and `churn-in-a-burst`.

**How it showed.** When a hot range jumped, a recut had 42% of all shards registered again. In the other run the pullers followed 844,000 shards for a store of 500,000.

**Cause.** Heirs were evened out without regard to how many shards that moved. A second copy that had gone to another heir lingered as if it were a first copy, so no shortage could shed it.

**Fix.** The heaviest slices change heirs first, which makes it 16%. Former second copies go at once, and so do keys that a saturated puller has handed over.

**Tests.** `TestAHotRangeThatJumpsHasFewOtherShardsRegistered`, `TestKeysThatAreOthersWorkDoNotLinger`. [The runs](../what-tips-a-run.md).
