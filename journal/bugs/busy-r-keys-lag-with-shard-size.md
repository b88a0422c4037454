# Keys that begin with `r` and are written without pause lag with the size of their shard

**Found by** [a review](../lag-past-5-s.md) of the cases in which the manual lets lag pass 5 s.

**How it showed.** At first by arithmetic. A poll of such keys reads every stored version of them. A full shard of 256 MiB takes 12 s at the 21 MiB a second that the lab gives a scan. The small shards of `store/r-keys-without-pause.yaml` had a lag p99 of 1.3 s.

**Cause.** TiKV's feed cannot carry those keys, and each write to them ends a catch-up, which is the only read that we know to filter by time.

**Partly fixed.** A poll remembers where its pages ended. The next cuts the shard there into at most 64 pieces, and asks for a slot for each. Its own slot takes one piece after another, so it never waits for more.

| One run each, with six slots | Lag |
|---|---|
| One slot | 17 s behind when the lab gave up waiting for it to be fresh |
| Pieces | 3.2 to 6.3 s, with every row right and the cap kept |

**Cost.** Such a shard now keeps up to all of its node's slots busy, in the class `history`, so snapshots there are slower. The first poll, and the first after an error, still take one slot.

**Open.** A change can wait for two polls, and six slots need 2.0 s for 256 MiB, so about 4.1 s is the least for this design. Three interrupted catch-ups and the last pieces probably add the rest.
[Three other ways round it](../r-keys.md#when-no-catch-up-can-finish) were wrong or slower.

**Test.** `tikv.TestVersionsThatAreReadInParallelEachComeOnce`.

**Scenario.** `scenarios/known/busy-r-keys-in-a-full-shard.yaml`. No small test can show this, since it is the real time that a node takes to read 256 MiB.
