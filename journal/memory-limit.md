# Holding the memory limit against callers

The two budgets for messages, and the rules for slow readers, have since been [replaced](frames.md).

## The problem

The limit was shared out among the log, the feed and pages. Nothing counted what callers made a puller hold. Peaks of resident memory, before this design:

| Load | Limit | Peak |
|---|---|---|
| Twelve descriptions of a million ranges at once | 2 GiB | 3,491 MiB |
| The same as JSON | 2 GiB | 5,125 MiB |
| Twelve consumers of that subscription | 2 GiB | 3,599 MiB, and nearly all timed out |

There are three kinds of cause. A message waits in buffers for a reader that never takes it. A request grows when decoded: an empty range is 2 bytes
on the wire and about 80 in memory. And an answer repeats the catalog, twice for a description.

## Options

| Option | Verdict |
|---|---|
| Reserve each stream's worst case | Not built. At about 1.5 MiB a stream, 2 GiB would serve a few hundred consumers, where 5,000 work |
| Time out every blocked send | Not built. It punishes a consumer that pauses while there is room |
| A fixed share for requests | Not built. A create of a million ranges peaks near 1 GiB, so no share of the default limit that is always free would admit one |
| **A budget for bytes in transit, and promises against the measured heap** | Chosen |

gRPC's `Send` returns before the bytes have left, so a large message is the pool of its own buffer: the budget comes back when gRPC frees that.
A server cannot reset one stream whose data is queued, so what is closed is the connection. Requests are [charged before they are read](bugs/large-requests-pass-memory-limit.md), and their lists are
counted in the encoded bytes before anything is decoded.

## What each part gained

One puller limited to 256 MiB; readers of the JSON API that never read; 100 rows of 120 KB, ten at a time; one healthy consumer beside them. The machine was busy.

| Design | 2,000 readers | 1,000 readers, three pullers |
|---|---|---|
| The budget, and closing stalled connections | 279 MiB | 501 MiB |
| And a bound on what waits for the budget, a 128 KiB window between pullers, and room kept for idle streams to wake | 212 MiB | 213 MiB |

In the second row the healthy consumer got all 100 rows. Forty uploads that stop after 10 MB peaked at 212 MiB.

| A million ranges, twelve at once, 2 GiB | Peak | Outcome |
|---|---|---|
| Descriptions | 1,538 to 1,664 MiB | All answered in one run; three refused after 10 s in another, on a machine with a load of 200 |
| Descriptions as JSON | 1,484 to 1,669 MiB | Three answered, nine refused |
| Gateway streams, each with its own copy of the ranges | 2,127 MiB | Over the limit |
| Gateway streams that share the catalog's copy | 1,776 MiB | All twelve reached a watermark |

## What was guessed wrong

- A semaphore was taken to be enough. But whoever waits for it already holds a message, and its legs hold the next, so the queue was the leak.
- The 4 MiB window between pullers, harmless for one stream, was most of the 501 MiB.
- Once memory held, the twelve streams still did not open. Each `Open` searched for every range three times, took longer than the client's 3 s, and was tried again.
  Sets that share their ranges are now walked in one pass, and the twelve finish in about 8 s.
- A full heap was taken to be the callers' doing. In the history check, pullers limited to 64 MiB fill it by themselves: every stream was refused, and three runs delivered nothing.
  A few streams and small requests are now served however full it is.

## What is still open

The costs for each range and byte are round figures that kept these runs under the limit, and are not derived. So are [the weights of subscriptions](bugs/ranges-pass-smaller-pullers-limit.md).
[Rows that are large for the limit](bugs/large-rows-pass-small-memory-limit.md) can still pass it.
