# A rebuilt copy that several parts share keeps keys that are not followed

**Found by** a model's review of [what a copy is owed](../what-a-copy-is-owed.md#what-is-left).

**How it showed.** Keys are removed from a subscription of several parts, its consumers' one copy is restored from before that, and a seek with a snapshot rebuilds it. The removed keys stay. So do keys that were added after an export, if etcd is lost and that export is imported.

**Cause.** A rebuild says which keys to keep with `Reassigned`, on which only a part with a copy of its own may act. No `Clear` names the others, since another subscription may have written them to the same copy.

**Open.** No fix has been tried, and only the copy's owner can tell whose rows those are. Left to try: let a seek name keys to clear besides. Until then, empty the copy before it is rebuilt, or delete the keys that no subscription follows.

**Test.** `catalog.TestACopyThatPartsShareLosesTheKeysThatAreNotFollowed`, expected to fail in both ways.
