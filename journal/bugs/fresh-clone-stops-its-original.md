# A clone of etcd that is started within seconds stops the pullers of its original

**Found by** an independent model-run test, which copied a real etcd's volume and started a puller on the copy at once.

**How it shows.** The original's pullers exit with "etcd was restored from a backup, or replaced". The clone takes over the subscriptions a minute later, when the original's leases have lapsed.
After a restart the original holds them all, until `fairfeed cluster claim`. The table and the folder of that test were right after the takeover, and after the claim.

**Cause.** A catalog knows that it is a copy only because the ledger has a later heartbeat. The original beats every 5 s, and until it does the two are alike. Whichever beats first makes the other look restored.

**Fix.** A puller that starts leaves the catalog's heartbeat to the listed ones until they have answered its [roll call](../roll-call.md). The original therefore beats first, and it is the clone's puller that exits.
Holding back only the heartbeat was not enough: in the model the clone claimed a name under the original's id, and both served it. So it gives no stamp and releases no claim meanwhile either.

**Test.** `catalog.TestACloneThatIsStartedBeforeTheNextHeartbeatLeavesItsOriginalRunning`.
