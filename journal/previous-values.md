# Previous values in pessimistic transactions

**The problem.** TiKV reads a prewrite's old value as of its transaction's last pessimistic lock. If the key was never locked, [another commit may lie between](bugs/stale-previous-value.md).
The row has the transaction's start, but not the time of that lock, nor whether the key had one. Versions that a catch-up finds committed are always right, so a [gap](gaps.md) mends a change.
The question is how to leave few gaps, since each costs every reader of the shard a catch-up.

A value can be stale only if its key had a commit after its transaction began. That may be long ago, since a pessimistic lock holds back no resolved timestamp.
So the commits that the feed already remembers, which go at each resolved timestamp, cannot tell.

| Changes that are doubted, by their transaction's age | 20 ms | 1 s | 5 s | 30 s |
|---|---|---|---|---|
| Whenever the shard has had another commit since the start | 9.5% | 99% | 99.5% | 99.5% |
| **With a table of digests by key as well,** of 28 MiB | 0 | 0.008% | 2.4% | 77% |

These are from `BenchmarkPreviousValues` in `internal/capture/assembly`: 100,000 changes a second to distinct keys of 20,000 shards, none of them stale. The first row is the same code with the table's answer ignored.

Two options were not built. Keeping whole values would mend a change in place, but at 200 bytes would reach a thirteenth as far back, for a case that is rare.
Keeping only timestamps would doubt every transaction that had waited for a hot row's lock, which is the usual case.

**Cost.** Only while a subscription wants previous values. In three alternating runs on a crowded machine, joining a prewrite to its commit took 105 to 135 ns without the table, and 390 to 426 with it.
Reading a batch's buckets ahead, so that their cache misses overlap, brought that to 248 to 293. Each shard takes 24 more bytes.

**A trap.** A gap usually means that changes were missed, which casts doubt on every transaction that overlaps it. If this gap did too, a busy shard would never leave it. So a doubted change is still recorded.

**What is left.** A long transaction that touches many busy shards leaves a gap in most of them. A read of just those keys would be cheaper, but the shard's later changes would have to wait for it.
