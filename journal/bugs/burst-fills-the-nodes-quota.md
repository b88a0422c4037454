# A sudden burst that slowed every puller could fill a node's memory for feeds

**Found by** an independent model-run test.

**How it showed.** In `scenarios/store/all-pullers-slow-in-burst.yaml`, five links are cut to 16 Mbit/s, and then the writes rise from 50 to 3,000 a second. That is ten times what the links carry.
The node ended the registrations of all 200 shards, for every client, in two runs of five. No change was lost, and the pullers caught up.

**Cause.** TiKV does not say what it has queued, so a puller [estimates that](../../docs/internals/feed.md#a-slow-puller) from what it has read. Traces of the estimates beside the stand-in's true queue showed three errors.

1. **The rate came late.** It needed three periods of 100 ms of the stream, which took 5 s to read. The pullers estimated 8 MiB in all while the node held 326.
2. **New shards were left out.** On the next stream, catch-ups overtake the queue, so each adds a shard whose live rows are far back in it. One puller estimated 8 MiB while the five had 415.
3. **The shares lagged.** Pullers tell their rates once a second. Until then each compared its new rate with the others' old ones, and took about 240 of the 320 MiB, which the cap for one cut to 192.

**First fix.** A period also ends once it has taken 300 ms to read. A shard counts at the rate of its catch-up until the stream has reached that time.
A slow puller may now take the first 100 ms of a large transaction for a rate, and start over needlessly.

| Six runs side by side, on eight shared cores | Runs that filled the 512 MiB | Peak queue at the burst, MiB | Peak later, MiB |
|---|---|---|---|
| Before | 1 | 185, 185, 186, 204, 253, 511 | 295 to 444 |
| After | 0 | 241, 301, 448, 449, 450, 485 | 209 to 298 |

The later peak is now within the 320 MiB. **The first is not shown to be better:** its median rose. Runs differ in how early the pullers give up their second copies, which halves the rate.
In the run of 485 MiB, no puller's stream brought a newer timestamp for over 2 s, so no period could end. The lagging shares then allowed 176 to 243 MiB each. At the end the estimates came to 433 MiB.

**Tried.** Judging each new stream by the sudden rate of the last failed in one run of three.

**Second fix.** Neither half waits for news any more.

- **A share is a reservation.** A puller uses the rate that it told a second ago, and the others' latest. So a share falls at once and rises late, and the shares add up to the whole however stale the rates are.
- **The rate takes 0.3 s to learn, however slow the link.** A period ends after 100 ms of reading, and a prewrite's start timestamp ends one too. The head of a burst is all prewrites, which had said nothing of the stream's time.

| The same scenario at three times the burst; three runs side by side, alternately | Runs that filled the quota | Peak queue, MiB |
|---|---|---|
| Before | 5 of 6, with about 200 shards ended in each | 384, and 512 five times |
| After | 0 of 6 | 304, 352, 352, 352, 368, 384 |

At the scenario's own burst the peaks were 256, 304 and 304. The peaks were read from a stand-in that printed its queue in steps of 16 MiB. The two halves were not measured apart.

**Left.** [A burst that begins behind a backlog](burst-behind-a-backlog.md), where the rules that need no estimate are weighed.

**Tests.** `feed.TestABurstOfAGigabyteASecondLeavesTheNodeRoom`, `TestPullersThatReadLittleOfABurstLeaveTheNodeRoom`, `TestAShardCountsByItsCatchUpUntilTheStreamHasReachedItsLiveRows` and `slots.TestSharesOfANodesMemoryFollowTheRatesAndAddUpToOne`.
