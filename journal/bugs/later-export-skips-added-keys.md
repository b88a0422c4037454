# After a restore of etcd and a later export, keys that were added for their changes lost some

**Found by** an independent model-run test of the operator's tools, on the manual's own steps.

**How it showed.** Keys were added with `--changes-only` after the snapshot of etcd. The restored subscription ran without them until the later export was imported. A folder, a table and a consumer with a stored position never got their changes of that time.

**Cause.** Those resume from their own position. It was of the edition before the add, but had gone on long after it, and was taken to be true of the added keys too.

**Fix.** A position from before an import vouches for no more than the first such add that it does not know of, or the acknowledged position if that is later. Its stream begins there.

**Cost.** The other keys' changes since then come again, under the import's epoch, as they do for a webhook.

**Test.** `leg.TestAPositionThatWentOnWithoutAnExportsAddedKeysGoesBackForThem`.
