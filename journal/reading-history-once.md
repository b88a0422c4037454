# Reading history once

## The problem

A model-run stress test found four late consumers that caught up slowly or never, beside a healthy store. We looked for one design that would rule out all four, and found one fault in four places instead:
a fixed cost was paid again for each small part of a long debt.

| Case | What was paid again | For each |
|---|---|---|
| One key takes 3.6 MB/s, and its 160 MB of debt outgrow a disk of 20 MiB | A read of the key's whole debt | Diskful |
| A transaction of 170 MB is too large for the feed | The node's setup of 100 ms, and the messages in flight | Page |
| The disk takes 20 ms a read, or 100 ms a write | That delay | 10 ms of the log, or a few kilobytes of a refill |
| `Batches` holds a debt that came in key order | A read of all that it holds | Checkpoint |

The figures are from the stand-in, on four cores of a machine at a load of 70 to 140, with up to four runs side by side. Each is one run unless it gives a range. Trust the counts more than the times, which the lab printed every 5 s.

## A hot key

A catch-up sends a key's changes newest first, and has no upper end. The puller turned them round on its disk, kept the oldest that fitted, and read all the rest again.

We had written that TiKV cannot read history in slices of time. That is true of a range, but not of one key: its versions are stored in time order, and [polls of `r` keys](r-keys.md) already read them raw.
A key that outgrows a page is now read that way, oldest first. Scans only go back in time, so the first reads walk down to the oldest change and note where each scan ended. The records are read twice, and long values once.

| A consumer returns at 46 s, with 45 s of debt | Fresh by |
|---|---|
| One key, on `9638e84` | Never. It was 130 s behind at 130 s |
| One key | 50 s |
| Five keys, with deletes and transactions | 50 s |
| One key, a tenth of whose values are 1 MB | 55 s |
| One key with 13,500 changes of 60 bytes a second | 60 s |
| 300 keys in one shard, with 256 MiB and 100 ms of setup | 65 s |
| 60 such keys, each just over a page | 75 s |

The last is the worst size: each key ends a catch-up, and is then read again. Raw reads have not met a real TiKV, and the stand-in does not limit the rate at which it gives long values, which flatters the first rows.

### Under API v2

The store refuses raw reads there, so such a key long went through the disk, [with that fault](bugs/hot-key-outgrows-the-disk.md). Now a catch-up keeps only each version's timestamps and size, and ordinary reads as of those bring the values, oldest first.
The list goes to the disk, since any bound on memory would have held fewer changes than the default disk did.

| The same key in a table, with a consumer that returns at 46 s | Fresh by |
|---|---|
| API v1, with raw reads | 80 s |
| API v2, through the disk | Never. It was 190 s behind at 190 s |
| With a list, and 32 reads at a time | Not by 190 s, when it was 112 s behind. It got 1,400 to 3,000 changes a second |
| **With 256 at a time** | **80 s** |

The four cores had up to 120 threads waiting during the middle two, and far fewer during the last, so the number of reads explains only part of that step.
The debt is listed twice, in about 10 s each: for a refill that outgrows the disk, and then for key order. Keeping a list between repairs would save one. We left that out, since an import can add old versions in between.

## A large transaction

The store does not page a catch-up, so the puller ended it after each page, and registered again. It had become slower since [reads take memory for their messages](bugs/history-reads-hold-uncounted-messages.md), probably because pages then had less room to grow.

A catch-up now pauses after a page. It keeps its slot and its memory for 100 ms, and goes on if a reader asks for the next page in that time. It ends with the first page after a second, so that recoveries get their turn.
Jobs still see one read and one result at a time, so the safepoint's check, the gate and the recall of pages are unchanged.

| Three runs each, side by side | Lag p99, of which the open transaction is 6 s | Streams opened | Catch-ups' bytes |
|---|---|---|---|
| `9d9df55`, which did not count messages | 12.9 to 13.3 s | 146 to 171 | **650 to 730 MB** |
| `9638e84` | 20.5 to 21.5 s | 488 to 523 | 1,390 to 1,630 MB |
| **With pauses** | **11.5 to 12.2 s** | **42 to 47** | 870 to 1,090 MB |

Rows now flow at a slot's 21 MiB/s. What is still wasted is locks: a repair that runs while the transaction is open is sent all of them.
In `laggard.yaml`, pauses and raw reads together took the history from 1,013 to 470 MB.
`huge-transaction.yaml` was fresh by 45 s instead of 50. On these four cores it fails `retry_rate` before and after, with 37 and 76 reads repeated behind the open transaction. We suspect reads that refuse a large message.

## A slow disk

There are two changes. A cursor reads many blocks with one call. And whoever waits for the disk over a share of the time that it gains turns to the store: a third for a reader, and a quarter for a refill's writes.

| A consumer returns at 27 s, with 25 s of 3 MB/s. A read takes 20 ms | Fresh by | From the store |
|---|---|---|
| `9638e84` | Never | 4 MB |
| Many blocks a call | 50 s | 4 MB |
| Turning to the store | 40 s | 281 MB |

Either is enough here, and both stay: the first spares the store, and the second works at any delay. With reads of 35 ms to 2 s, or writes of 15 ms to 2 s, it was fresh by 40 to 60 s.
Those runs allowed a reader half. The slowest was a disk that only just met that, so the share became a third.

- **Only waiting counts:** the time of a call beyond 256 MiB/s. By wall time, thousands of cursors that stand in line for the processors would all have run to the store.
- **We first judged a cursor at the end of its turn.** With reads of 2 s, eight legs each took a turn to find that out, and the consumer was not fresh by 75 s. It is now judged before each call.
- **We first let a leg go straight back to the disk.** Each try cost it 5 s, which made the next debt, and a consumer that kept restarting never got out of that.
- A failed refill was likewise tried again by every life, so now none begins to write for a while.

A consumer that restarts every 4 s, beside reads of 300 ms and writes of 100 ms, went from 48 s behind to 26 in 25 s, and cost the store 5 GB. It gains, but slowly.

## Batches

Held changes were never sorted, and an event in key order spans every checkpoint. They now go to the disk by an external merge sort, and are sorted in memory once they outlast a second checkpoint.
In the unit test, a debt of 4.5 MB moved over 1 GB through the disk, and now moves at most 27 MB. A consumer that owed 2.2 GB read 4.4 GB from sockets and disk, and was fresh in 12 s.

Handing over fewer, larger batches would have been less code. But a consumer that restarts would lose more, and a database would get huge transactions.

## Ways to catch up

The aim was fewer ways and less code. A repair is now always one read of the store, which is a refill or in key order. Strides had a loop and a record of their own, and are now only an end for the latter.
But the code has grown, by the raw reads, the pauses and the sort. We weighed three deletions:

| Delete | Why not |
|---|---|
| That end, so that restarting consumers get only refills | Tried. In the model, one with a second of disk went from 2 to 4 minutes behind, and with none it gained nothing. A slow disk is now none |
| Refills | Not tried again. A consumer whose lives are shorter than one read would never gain, [whatever the disk](catch-up.md) |
| The second cursor, by moving the first back | Done later, in `eff7d464` |

A leg now has one cursor and two states for a key, and attaches keys by one path, at its start and after a repair. Watermarks go on while the cursor rereads.
But the cursor must remember where it was, and for which keys, so the code has moved more than it has shrunk. Sending the other keys again instead was not built: behind an open transaction that could be minutes of changes for each repair.

## Tests

| Case | Test |
|---|---|
| Hot keys | `backfill.TestHotKeysAreReadOnceWithNoDisk`, `tikv.TestAKeysHistoryComesOldestFirstInPartsOfAnySize` |
| Large transactions | `backfill.TestACatchUpGoesOnWhileItsPagesAreTaken`, `TestNoConsumerKeepsACatchUpOpenForLong` |
| Slow disks | `changelog.TestSmallBlocksAreReadManyToACall`, `leg.TestALateConsumerLeavesTheLogOnlyIfItsDiskLosesGround`, `TestALateConsumerGivesUpARefillOnASlowDisk` |
| Batches | `sorter.TestADebtInKeyOrderIsNotReadAgainForEachBatch` |
