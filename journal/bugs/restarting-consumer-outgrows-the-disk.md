# A consumer that keeps restarting, and owes far more than the disk holds, never catches up

**Found by** the history check, with `--seed 7222 --extras all --heavy-bytes 262144`.

**How it showed.** The pullers have 16 MiB of disk, one key takes values of up to 256 KiB, and the consumer crashes after about 12 s of changes. It broke `delivered`. No row was wrong, and the consumer did get watermarks: they gained 55 s in 200 s.

**Cause.** TiKV sends a shard's history in key order and up to the present. A consumer that forgets all above its watermark can use only what has been sorted by time, which is as much as the disk holds. Each such piece costs a read of the whole debt. In that run a piece was 1 to 8 s of changes, and its read took 3 to 6 s. Whenever a piece is shorter than its read, the debt grows, and the next read is longer.

**Fix.** We had thought that no order of work mends that arithmetic. But a piece need not be sorted, or stored: the changes up to some timestamp can go straight to the consumer in key order, with a watermark after them.
Such a *stride* is bounded by what the consumer takes in one life, and not by the disk. A consumer whose refills lose ground now gets strides, whose length is learned from how far each life got.

In the model, a consumer with lives of six seconds of changes and a disk of one now catches up, where it lost ground. Seed 7222 passed in two runs of two, on three busy cores.

**Open.** In both of those runs the consumer caught up only once the writers had stopped.

- A stride needs the consumer to live through one read of its debt. There a read took over 3 s, after which the merge lets the other slices run ahead, and they spend its life.
- If both the disk and one life hold less than the store writes during a read, the debt must grow. Positions with progress by range were [built and dropped](../catch-up.md#the-options), since a consumer that forgets, as it may, then loses rows. Reading the store as of a series of timestamps would coalesce changes.

**The arithmetic.** Let the store write W bytes a second of the consumer's keys, and read their history at R. A debt of D seconds then takes T = D × W / R to read, since a catch-up has no upper end.
A watermark can pass only what one life has taken whole. Of one read, that is the L seconds of changes that go straight to the consumer in a life, and the K seconds that the disk keeps for later lives.
So a read gains at most K + L, and the debt grows by T meanwhile. It shrinks only while D < (K + L) × R / W. Beyond that each read is longer than the last, whatever the puller does.

| Case | K | L | T | Outcome |
|---|---|---|---|---|
| The model, with long lives | 1 s | 6 s | 1.4 s | Catches up |
| The model, with short lives | 1 s | 1 s | 1.4 s | Loses ground, and could gain |
| Seed 7222 | 1 to 8 s | 12 s, less what other slices spend | 3 to 6 s | Gains slowly, and could gain faster |

Two things remain the puller's doing. It uses a read for a refill or for a stride, and so gains the larger of K and L where it could gain their sum: that is at most a factor of two. And other slices spend L, as above.

Seed 4056 shows the second on a busy machine: in one run the busiest slice ran 80 s ahead and spent each life of 4,500 rows, so the watermark gained 0.6 s in 200 lives.

Seed 3 shows it with plenty of disk, where pullers are short of CPU: a slice waits over 3 s for scan slots, the others spend the life, and the crash cancels its read. That broke `delivered` once, on four cores that two such runs and the sinks' tests shared.
Keeping in step for 30 s while the slowest slice is being read was built, and dropped. Lives with no checkpoint fell from between 10 and 35 to 2 and 5. But in three pairs of runs side by side it ended 4 s sooner, 9 s later and 3 s later, since every stream was waiting for those slots. In a fourth pair, under more load, both failed.

**One read for both** was built, and dropped. Each stride also began a refill from its end, which shared its read, and a later life took that refill before any new stride.
The table has the model's lag in seconds after three minutes, before and with that change. It began at 120, and a second has about 47 changes. Each figure is one run.

| Changes in a life | 20 | 45 | 70 | 100 | 150 | 300 |
|---|---|---|---|---|---|---|
| 16 KiB of disk | 210, 221 | 235, 215 | 241, 191 | 220, 153 | 151, **97** | 0, 0 |
| 32 KiB | 107, **144** | 105, 116 | 105, 101 | 104, 108 | 109, 95 | 105, **0** |

The expected failure, which has lives of 45, still lost ground. And the shortest lives now lost it where refills alone had gained, probably because a stride that fails wastes its refill too.
Left to try: have a refill that overflows keep only keys and timestamps, as [a hot key's list](../reading-history-once.md#under-api-v2) does. That multiplies K by the ratio of a row to its key, and costs a read for each change.

**Other ways round the arithmetic** were worked through, and none was built:

| Idea | Why it does not close this |
|---|---|
| Keep a full refill's last buffers in memory | It would pass the model, whose disk is 16 KiB, and add a few MB to real disks of gigabytes |
| Several reads at once, each for a later life | They share R, and each still needs room for its result |
| Only keys and timestamps | K grows 5 to 8 times for ordinary rows, but a call for each change is slower than such rows are written |

Counting every read against the CPU has lowered R on a busy puller, and [gathering](../those-behind.md) has raised it for consumers that return together.

A hot key, as in seed 7222, is now [read only as far as it is wanted](../reading-history-once.md#a-hot-key), so the arithmetic is left for debts that are spread over many keys. The code calls a stride's length the consumer's *reach*.

A shard of many such keys is now [read in several slots](../lost-backlogs.md), which raises R there. The model has one slot and no hot key, so the expected failure stands.

A refill of tables now [leaves out the rows that updates replaced](../history-speed.md), which about doubles K, and R has risen for debts of many shards. Neither touches the model, which has raw keys and one slot.
Keys and timestamps were weighed again, and not built. They too only move the bound on D, and they need a second way to read values. Only a store that reads a range of time would remove it.

A stream's refills now [share the disk by time](table-debt-is-read-again-for-each-ddl.md), which raises K for its busiest slice. The model has one slice.

The remedies are a larger `--disk-limit`, a consumer that stays up, or a seek with a rolling snapshot.

**Cost.** A consumer that restarted several times and then stays up has its debt read up to six times, where it was read once.

**Tests.** `leg.TestAConsumerThatKeepsCrashingCatchesUpWithHardlyAnyDisk` and `TestAConsumerThatStopsCrashingIsNotHeldToShortStrides`. For what is left, `TestAConsumerWhoseLivesAreShorterThanAReadOfItsDebtCatchesUp` is expected to fail.
