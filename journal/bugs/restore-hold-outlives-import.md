# After a restore of etcd, an import did not always let the store's collection go on

**Found by** an independent model-run test of [the hold that a restore places](restore-releases-history-of-later-export.md).

**How it showed.** An export that `9d9df55` had saved was imported, and the safepoint stood still for `--hold-ttl`.

**Cause.** The last request of an import was told by its list of holds, which such an export lacks. Once that was fixed the script still failed, and showed a second cause: the backup did not know the hold of a keeper that had begun to lead after it.

**Fix.** Each request but the last has `next_after`, as a page of an export does. So `9d9df55`'s pullers refuse an import that this release's command has to split. The holds that the [witnesses](../witnesses.md) knew before the restore are released with the restore's own.

**Test.** `catalog.TestTheLastRequestOfAnImportEndsTheHoldOfARestore`.
