# A replay to before a bulk import brings the older rows back

**Found by** a model's review of [what a copy is owed](../what-a-copy-is-owed.md#what-is-left).

**How it showed.** After a seek to before a bulk import or range delete, the changes from before it come again, and nothing puts the later state back. It happens if no rescan was asked for, or if the rescan is older than twice `--hold-ttl`.

**Cause.** [The feed lacks such writes](writes-that-no-feed-carries.md), so a rescan is the catalog's only sign of one. A replay [repeats the rescans](move-undoes-a-rescan.md) that are remembered, and old ones are forgotten.

**Fix.** A rescan was forgotten once no hold could reach behind it, but a seek needs no hold: it goes as far as the safepoint. A rescan is now kept until the safepoint has passed it. One that is too large to keep leaves an outline of its keys.
With no rescan the subscription cannot know of the import at all, which is [the other bug](writes-that-no-feed-carries.md).

**Test.** `catalog.TestAReplayToBeforeAnOldRescanRepeatsIt` and `TestARescanThatIsTooLargeToKeepIsKeptInOutline`.
