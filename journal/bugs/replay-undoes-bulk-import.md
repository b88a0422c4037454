# A replay to before a bulk import brings the older rows back

**Found by** a model's review of [what a copy is owed](../what-a-copy-is-owed.md#what-is-left).

**How it showed.** After a seek to before a bulk import or range delete, the changes from before it come again, and nothing puts the later state back. It happens if no rescan was asked for, or if the rescan is older than twice `--hold-ttl`.

**Cause.** [The feed lacks such writes](writes-that-no-feed-carries.md), so a rescan is the catalog's only sign of one. A replay [repeats the rescans](move-undoes-a-rescan.md) that are remembered, and old ones are forgotten.

**Open.** Nothing has been tried for what is left. With no rescan, the subscription cannot know. Left to try: forget a rescan only once the store's safepoint has passed it, since no seek can then go behind it. Until then, rescan those keys again after such a replay.

**Test.** `catalog.TestAReplayToBeforeAnOldRescanRepeatsIt`, expected to fail.
