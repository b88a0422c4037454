# Reading the puller against TiKV and PD

## The problem

fairfeed has only ever run against the lab's store, and both were written from the same notes on the protocol. A mistake in
those notes would be in both, and every test would pass. So `internal/source`, `internal/feed`, `internal/backfill` and the
lab store's feed, read and GC paths were read beside the real servers' source. Nothing here was run against a real TiKV.

| Source | Commit | Read |
|---|---|---|
| tikv/tikv | `8e964719db0d` (21 August 2026) | `components/cdc/src`: service, endpoint, delegate, initializer, channel, errors, and the observer's role and region hooks. `Storage::scan` and `scan_lock`, the scanner's range check, the epoch and peer checks, raw key decoding |
| tikv/pd | `a186e0cc61de` (21 August 2026) | `BatchScanRegions`, `GetStore`, the three GC safepoint calls and the GC state manager |
| tikv/pd | `6dce4a68e3e9` (v8.5.7) | The gRPC handlers of the three GC safepoint calls |
| tikv/client-go, tikv/pd/client | The versions in `go.mod` | The lock resolver, and the calls above |

Not read: the server side of `KvCheckTxnStatus` and `KvResolveLock` (the official client makes those calls), the MVCC delta
scanner, GC's compaction filter, and how a leader is confirmed before it resolves.

## What worked only on the stand-in

| Finding | Effect on a real store | Now | Test |
|---|---|---|---|
| Live writes to keys that begin with `r` are taken for raw writes. They reach no transactional feed, and their locks do not hold the resolved timestamp | Lost changes. The first fix, polling their history up to the resolved timestamp, still lost a transaction that was open at the time | Polled, and a poll waits for open transactions. The stand-in ignores those locks too | `TestHistoryOfUnfedKeysWaitsForOpenTransactions` |
| A split's children were given their parent's peer id. Feeds ignore it, but reads check it | A dead lock in such a child could never be resolved | Each child takes its own peer from the error | `TestSplitChildrenHaveTheirOwnPeers` |
| `KvScanLock` also lists pessimistic and shared locks | A shared lock fails the official resolver's whole call; an older live lock made a dead transaction look alive | Only puts and deletes are passed on | `TestResolveLocks` |
| The prewrites of Lightning and lossy DDL transactions are hidden, but their locks hold the shard | A dead one would hold it for ever | A shard 30 s behind its stream is searched for locks | `TestShardHeldByUnseenLocksGoesToTheResolver` |
| A registration hears nothing while it waits in the node's queue, which all clients share | With a queue longer than the fixed 10 s of patience, it would rejoin the back for ever | Patience doubles with each stall | `TestStalledCatchUpGivesBackItsSlotWithGrowingPatience` |
| The safepoint was read by proposing 0 to `UpdateGCSafePoint`, up to 100 times a second | One warning in PD's log per call in 8.5.7; four, and its GC mutex, at the head | `GetGCSafePoint`: silent in 8.5.7, cached at the head, where it still logs two lines | `TestSafepointIsNotZeroWhenUnknown` |

## What was wrong on any store

| Finding | Found by | Now |
|---|---|---|
| A newly followed range counted as resolved at its start. A laggard read history up to there while a transaction below it was still open, and the feed then dropped that commit as old | Reading | History waits until the store has moved the range on |
| A range that was dropped and followed again was logged twice, out of order | Reading; then about half of the first 60 simulated histories | It starts above everything logged |
| The end of a catch-up overtakes the live queue, so on a backlogged stream a new shard looked silent | Reading, after a cold start showed silences with no fault injected | Rounds older than the registration do not count |
| A recovery's route waited for every route of a large new range at lower keys | Reading | They are looked up apart |
| A half-open connection with no live shard was never given up | Reading | Keepalive pings, which TiKV allows |
| Spare locks and emptied maps were kept per node, uncounted | Reading | Fewer spares; the map is rebuilt |
| Unfollowed ranges counted as resolved at 0 in a merge | The tests' audit of the table | They count as never |

## What held

- A registration's bounds, epoch, version header and multiplexing feature are written as TiKV reads them.
- An error is the last event of a registration, even for scan rows that were already queued. A deregistration gets one answer, or none if an error came first.
- Live rows start at the scan's snapshot, and resolved timestamps only after the scan's last row has been sent.
- Committing a lock-only record can put an empty row of no type in the feed. It is ignored.
- A page ends at its row limit with locked keys counted, and a lock held in memory voids the whole page.
- PD lists a shard once for several ranges, applies the limit to the whole answer, and leaves holes without an error.
- A hold that comes too late is not an error, and shows only in the minimum that PD returns. That minimum can be ahead of the GC safepoint; the catalog checks both.

## How good the feed's simulation is

`TestSimulation` plays 60 seeded histories of 4,000 steps against a model store. Seven bugs were planted in the feed, one at a time:

| Planted bug | Histories that failed |
|---|---|
| A merged shard resumes from its faster half | 42 |
| A merge forgets that one half was further | 36 |
| A split child forgets what was logged | 53 |
| A split child is put in no queue | 25 |
| Running out of memory leaves no gap | 20 |
| An interrupted catch-up keeps its slot | 60 |
| A registration takes the name of one that has not ended yet | 2 |

## Where the stand-in still differs

- Its snapshot pages take scan slots, and it frees a slot at once on a deregistration. TiKV's pages take none, and a cancelled catch-up finishes its batch first.
- Cancelling the catch-up that builds a shard's lock table ends no other registration. In TiKV it ends them all, which costs a retry.

## What a real store must offer

- PD 8.2 or later, for `BatchScanRegions`.
- `cdc.min-ts-interval` well under 5 s. A new stream that hears nothing for that long is given up.
- Shard boundaries that are encoded keys. One that is not fails every look-up that meets it, with an error that names it.
- No transactional keys that begin with `r`, if it can be helped. TiKV decodes their records as raw values, and a failure ends every registration
  of the shard. A lock that the shard's first catch-up meets on one is never seen to go, and holds the shard until its last registration ends.
