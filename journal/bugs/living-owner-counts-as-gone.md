# A paused, late or moved subscription lost its destination to another

**Found by** an independent model-run test of the known bugs, and an independent model-run review of the design, by reading.

**How it showed.** A second cluster took a paused subscription's Redis with no flag, or its replica's table with `adopt=true`, and deleted the rows. So did the cluster that a running subscription had moved from.

**Cause.** An owner counted as gone if its position was a minute or two old, if it had no session, or if this cluster had a tombstone of it.

**Fix.** The ledger decides: an owner lives while another cluster has the claim of that name and id. The limits on lag are deleted. If that cluster is gone for good, `create --claim` and a delete release the claim, as the error says.
An owner whose name the ledger has never had may be another store's, and is refused with a like remedy. A replica does not record its store, so a paused subscription of another store still counts as gone if this store has had one of the same name.

**Test.** `destination.TestAnOwnerIsGoneOnlyOnceItsClaimIsReleased`, and `catalog.TestASubscriptionOfAnotherClusterLivesUntilItsClaimIsReleased`.
