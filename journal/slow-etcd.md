# A slow etcd

## The problem

The etcd is PD's own, so whatever slows it slows the store. With each `fsync` taking 500 ms, three pullers took it from answering in 1.7 s to timing out, and streams stopped.
With 1 s, a consumer that restarted stayed out for 25 to 34 s, while the status said that none had connected.

## What etcd pays for

Writes share a commit, so once any client writes steadily, more writers add little. A lease that ends is a delete, which gets a commit of its own. So the number to bound is leases that end.

## Changes

Each was measured on top of those above it, with three pullers and `strace` delaying the `fsync`.

| Change | `fsync` | Before | After |
|---|---|---|---|
| A process keeps one lease for each list until etcd says that it is gone. A witness's id is now a field of its entry, and no longer its lease | 500 ms | 12 leases rose to about 55, writes timed out, lag 44 s | 12 leases throughout, writes of 1.7 s, lag 1.0 s (one run) |
| A consumer waits four times as long for a puller that answers pings | 1 s | The restarted consumer lagged 25 and 34 s | 13 s, and **43 s** |
| Renewals are sent five times a lifetime, without waiting for answers | 1 s; 1.3 s | 13 and 43 s; 17 s | 15 and 17 s; 19 and 19 s |

The second came from a trace. An admission is four calls to etcd in a row, 8.4 s in all. The client gave up after 3 s, and then after 6 s, when the takeover had just been written, so it began a second.
Its price is that a puller which has lost etcd, and still answers, holds a new consumer for the 5 s of its own timeout, where it was 3.

The run of 43 s was a second collapse. etcd's client renews a third of a lifetime after the last *answer*, so a lease of 5 s lapses once answers take 3 s. Six leases then ended together, and etcd timed out.

## Not built

| Idea | Why not |
|---|---|
| Leases whose ids the client chooses, so that a repeated grant is the same lease | etcd may propose an expiry twice, and the second could end the new lease while its puller still counted on it |
| Spacing a puller's writes by how long the last took | Our first guess was that writes were the load. They are not: see above |
| Fewer calls in an admission | Three would still pass the client's 6 s. Waiting works at any delay that the puller's own timeouts allow |
| Longer leases while etcd is slow | They need a way back to short ones, which is another lease that ends |

## What is left

At 2 s for each `fsync`, etcd takes longer than the 5 s of a call or a lease. Running streams went on with a lag of 1.0 s for the 53 s of that run. Sinks stopped, and no consumer got in, as when etcd is down.
