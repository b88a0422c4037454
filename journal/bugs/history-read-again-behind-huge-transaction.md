# Behind a huge transaction, a shard's history was read again at once

**Found by** the lab.

**How it showed.** `huge-transaction.yaml` failed `retry_rate` on four or five crowded cores, with 36 to 76 reads of the same history repeated too soon. Every row was right. Earlier builds [failed it too](../reading-history-once.md#a-large-transaction).

**Cause.** A trace of every read of history showed two:

1. A catch-up brings every open lock, so its messages are large. Each repair began with room for 256 KiB, refused a message, and read again. That was 192 of 821 reads.
2. A repair that went only as far as its slowest shard was resolved also read the shards that were already further on. That brought nothing, and the next repair read them again.

**Fix.** A read of a shard in which the feed holds large locks, or has shed them, takes memory for any message first. A partial repair leaves out the keys that are further on.

| One run each, on four cores | Reads repeated |
|---|---|
| Before | 79 |
| Room for any message if the shard has shed its locks. It ran beside builds, and recovered late | 5 |
| Or if it holds large ones | 11 |
| And keys that are further on are left out | 1 |
| And a shard that is catching up counts too | **0**, and every check passed |

A read can still refuse one message if the locks are written after it has begun, or once they are committed.

**Cost.** Such a read takes up to 16 MiB of the gate's memory, so fewer run at once. The held subscription's lag p99 was 39 to 41 s where it had been 36, of which the open transaction is 25.

A read now [takes messages an event at a time](../history-speed.md), so locks need no room, and that part of the fix is gone.

**Tests.** `tikv.TestOnlyItsEventsCountAgainstTheLimitOfALargeMessage` and `leg.TestAPartialRepairDoesNotReadKeysThatAreFurtherOn`.
