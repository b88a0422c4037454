# An export from before a lost shard forgot the loss

**Found by** an independent model-run test of the operator's tools, by reading. A test of the catalog then showed it.

**How it showed.** An unsafe recovery failed a subscription. After an import of an earlier export, or a restore of etcd and a claim, it was served again. One with no snapshot passed the lost changes in silence. One with a snapshot was cleared and refilled unasked, though its copy may have had the only rows left.

**Cause.** The loss was only in the head. The ledger had a new stamp for it, which says that an export is outdated and not why. It got even that only at the next heartbeat.

**Fix.** The name's claim keeps the stamp of the last loss, before the new shard is accepted. An earlier state fails as the original did, unless a seek has answered the loss and the import sends all rows again.

**Cost.** Two fields in a claim, which an earlier release drops when it rewrites one. A loss while the subscription is deleted is [found at its import](shard-lost-before-import.md).

**Test.** `catalog.TestAStateFromBeforeALostShardFailsToo` and `TestALostShardFailsNoImportThatMakesUpForIt`.
