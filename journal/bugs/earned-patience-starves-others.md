# Slow consumers that had earned patience made a healthy subscription fall ever further behind

**Found by** an independent model-run test of [the fix that gave them that patience](steady-reader-evicted-for-its-own-claims.md), which brought it.

**How it showed.** Twelve late plain consumers took 10 s over each row of 5 MB, at a puller of 256 MiB. A healthy consumer of other keys, with two rows of 600 KB a second, lagged by 86 s after 130. Eighty did the same at the default limit.

**Cause.** They kept both budgets full for up to 16 s at a time, and a message of over 512 KiB stood in line behind one of each. We had counted that wait as a cost, and missed that it is paid for every message.

**Fix.** A connection that has earned patience is *slow*, until it has taken four large messages in a row without need of it.

- Slow connections get half of the budget for sends, and nothing of the workroom past its half. Their claims come last in line.
- One row may be larger than half. So earned patience does not count while any other connection has waited for 0.1 s.
- Coming last must not be for ever. If no slow claim has had a turn for 17 s, the first is passed no more.

The healthy consumer's worst lag is now 0.2 s: in both runs, at 128 MiB, with three pullers, and with rows of 5 MB of its own. The slow ones are closed only until they have earned enough.

**Cost.** Slow consumers have half the memory, so fewer read at once. Where the other half is too little for the rest, they are closed as they were before they earned anything.
A healthy consumer that was [closed twice](one-pause-starves-fast-consumer.md) takes its next four large messages in turn with the slow ones. One that needs over 16 s for a message of over a quarter of the budget is closed even if it is alone.

**Tests.** `memory.TestEarnedPatienceIsNotTakenFromAQuickReader` and `TestQuickReadersDoNotPassALargeRowForEver`.
