# One delete across many nodes took a puller to nearly three times its limit

**Found by** an independent model-run test of the core.

**How it showed.** One transaction deleted 7 MB of ordinary rows on each of 24 nodes. A puller of 128 MiB peaked at 327 and 359 MiB.

**Cause.** [Abridging](large-delete-breaks-memory-limit.md) bounds one message at 8 MiB, but every node's stream could hold one at once.

**Fix.** A message of over 256 KiB waits for room that all streams share, a sixteenth of the limit, before it is read. The room is given back at the stream's next read, or after half a second, so that a node which freezes in mid-message holds nobody up for long. On links so slow that messages take longer than that, more of them overlap.

The room alone left peaks of 120 to 157 MiB in four runs, since messages made garbage faster than it was collected. So one that takes much of the room also waits for the collector: 101 to 107 MiB in four.

Skipping the rows when there is no room would need no wait. But it would send ordinary catch-ups to be polled, and a poll's messages are as large.

**Test.** `duplex.TestStreamsTakeTurnsWithLargeMessagesAndNoneKeepsItsTurn`.
