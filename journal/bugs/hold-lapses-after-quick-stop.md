# A new subscription's history was held for 10 minutes, where `create` said 24 hours

**Found by** an independent model-run test of streams and holds.

**How it showed.** `create`, and at once SIGTERM to the only puller. Eleven minutes later the subscription had failed with "history is gone".

**Cause.** A create, seek, change or import placed a hold of its own for 10 minutes. The reply promised the whole TTL, on the assumption that the keeper would take over within a second.
The hold was short so that a puller which died in mid-create would not stop the store's collection for a day.

**Fix.** The hold lasts the whole TTL from the start. What bounds a dead puller's hold is now a marker in etcd, written before the hold and deleted with the publication; the keeper releases the hold of any marker that is 10 minutes old.
The marker existed already for large lists of ranges. A new keeper releases the holds of all acceptances of the last TTL, where it took those of the last 10 minutes.

Two smaller fixes were rejected. A last round at shutdown does nothing for a crash. Extending the hold after the publication races with the keeper's release, and the loser leaves a hold that nobody knows of.

It costs one more write to etcd for each create, seek, change and imported subscription.

**Test.** `catalog.TestNewSubscriptionIsHeldAsPromisedThoughNoKeeperEverRuns`. `TestHoldOfAFailedCreateIsSweptThoughItArrivesLate` and `TestInterruptedCreateIsSweptAndCannotFinish` show that the longer hold does not leak.
