# A rebuilt copy that several parts share keeps keys that are not followed

**Found by** a model's review of [what a copy is owed](../what-a-copy-is-owed.md#what-is-left).

**How it showed.** Keys are removed from a subscription of several parts, its consumers' one copy is restored from before that, and a seek with a snapshot rebuilds it. The removed keys stay. So do keys that were added after an export, if etcd is lost and that export is imported.

**Cause.** A rebuild says which keys to keep with `Reassigned`, on which only a part with a copy of its own may act. No `Clear` names the others, since another subscription may have written them to the same copy.

**What failed.** Only the copy's owner can tell whose rows those are. After a lost etcd, nothing records the added keys, so a clear would have to name every key. After a restore, a clear of the keys that were once removed, less those that other subscriptions follow, was built into the seek. It mended the test's restored copy, and `test/editions` passed.
It was dropped because of a further trial: a second subscription delivered the removed keys and was deleted, and the first one's next snapshot cleared them.
A copy that was restored and one that has since been given rows of those keys, by a subscription that is now deleted or by another cluster, look the same to the catalog. That clear would destroy rows that nothing sends again, to remove rows that are only left over. The list of former keys is also allowed to be too wide.
Repeating the old clear under its old epoch would spare newer rows, but only in a copy that keeps versions, which the manual does not require. And a `Clear` has its stream's epoch, so every consumer that exists would apply it as a new one.

No rule can be right, then: the same requests, in the same order, must delete a key in one copy and keep it in another, and the puller sees neither copy. Only a consumer could say which it has, and one that knows can already delete those keys, since `Reassigned` lists those of each part.

**Fix.** The owner says so, with [`--copy`](../whose-copy.md). Until then such a rebuild is refused.

**Test.** `catalog.TestACopyThatPartsShareLosesTheKeysThatAreNotFollowed`.
