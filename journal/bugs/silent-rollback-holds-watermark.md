# A silent rollback held a watermark without end

**Found by** a model's reading of TiKV's source.

**How it showed.** A transaction began at the very timestamp at which one of its keys had a commit, and was rolled back. With two pullers the shard's watermark stood for as long as anyone waited, and the status blamed the node's next round.

**Cause.** TiKV writes no record for that rollback, and its feed ignores the deleted lock. It counts the lock until the key is locked again, or the shard has no registration. The resolver found no lock, and nothing followed from that. A second copy kept the shard registered while its owner changed groups.

**Fix.** A shard that is 3 s behind, with no known lock in its group, is scanned for locks. If the scan finds none and a later round still holds the shard, the puller deregisters and polls it for 10 s. Both pullers do so within seconds of each other, and the node forgets the lock. If another client stays, each return doubles the time, up to ten minutes, and the log asks for a leader transfer. Such a return costs about 5 s of lag.

If the key is locked again at once, the node moves on but the puller kept the first lock for ever, which also stopped it timing that node's stream. It now drops a lock that its node has resolved 3 s past.

| Rejected | Why |
|---|---|
| Registering again | The other copy keeps the node's table of locks alive |
| Having the pullers agree on a moment | They find it at nearly the same time anyway, and no agreement reaches another product's feed |
| Polling for good | A poll of a written shard logs about ten lines a second on its node |
| Acting on the known lock alone | My first plan. But a shard changes its group after a second, and that catch-up shows no lock |

A node polls at most 64 shards at once for this reason, and then one more each second. When all of its rounds stand still for another cause, scans find no locks either.

**Open** beside another client of the feed, such as TiCDC. Each return waits 3 s and a round to find the same lock again. It could leave at the first round that names the old timestamp, but a shard keeps only its highest one, which the polls have raised. That was not built.
`feed.TestAShardThatReturnsToItsStaleLockLeavesAtOnce` is expected to fail.

**Tests.** `TestASilentRollbackHoldsNoWatermarkThatHasASecondCopy`, `feed.TestAShardThatIsHeldByNoLockIsPolledForLongerEachTime` and `feed.TestALockThatItsNodeHasPassedIsForgotten`.
