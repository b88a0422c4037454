# One ordered link stands in for Raft

## Problem

The store's own mistakes would be blamed on the puller. A resolved timestamp must never pass a commit that has not been sent, and a snapshot must agree with the feed,
while nodes are killed, paused and deposed, and while their clocks differ.

## Options

| Option | Verdict |
|---|---|
| A Raft group for each shard | Not built. Half a million groups would take the machine |
| Nodes decide writes and copy them to placement | Not built. It needs leases to fence a paused leader, and leases need clocks |
| Placement decides writes, and sends them in one order with leader changes and timestamps | Built |

With the last, a node that has received timestamp T knows every write at or below T, and knows that it led its shards then. It resolves only such timestamps and reads
only below them, so no answer depends on its clock. The price is that client writes pass through one process and stop with it.

The journal is written before anything is sent, but only a client's answer waits for the fsync. Resolved timestamps would otherwise wait for a disk that the pullers'
logs also use, and that delay would be counted as their lag.

## What I guessed wrong

- I built traffic stalls into the store's listeners to spare the data path a proxy. A stall was then lost when its node restarted, so the runner's proxies do it, on only the links that a scenario cuts.
- I expected a `client-go` scan to clear an abandoned transaction's locks. The test's watermark stayed held after one; it takes `KvScanLock` and the lock resolver.
