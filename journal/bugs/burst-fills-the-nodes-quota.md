# A sudden burst that slows every puller can fill a node's memory for feeds

**Found by** an independent model-run test. It is partly fixed.

**How it showed.** In `scenarios/store/all-pullers-slow-in-burst.yaml`, five links are cut to 16 Mbit/s, and then the writes rise from 50 to 3,000 a second. That is ten times what the links carry.
The node ended the registrations of all 200 shards, for every client, in two runs of five. No change was lost, and the pullers caught up.

**Cause.** TiKV does not say what it has queued, so a puller [estimates that](../../docs/internals/feed.md#a-slow-puller) from what it has read. Traces of the estimates beside the stand-in's true queue showed three errors.

1. **The rate came late.** It needed three periods of 100 ms of the stream, which took 5 s to read. The pullers estimated 8 MiB in all while the node held 326.
2. **New shards were left out.** On the next stream, catch-ups overtake the queue, so each adds a shard whose live rows are far back in it. One puller estimated 8 MiB while the five had 415.
3. **The shares lagged.** Pullers tell their rates once a second. Until then each compared its new rate with the others' old ones, and took about 240 of the 320 MiB, which the cap for one cut to 192.

**Fix.** A period also ends once it has taken 300 ms to read. A shard counts at the rate of its catch-up until the stream has reached that time.
A slow puller may now take the first 100 ms of a large transaction for a rate, and start over needlessly.

| Six runs side by side, on eight shared cores | Runs that filled the 512 MiB | Peak queue at the burst, MiB | Peak later, MiB |
|---|---|---|---|
| Before | 1 | 185, 185, 186, 204, 253, 511 | 295 to 444 |
| After | 0 | 241, 301, 448, 449, 450, 485 | 209 to 298 |

The later peak is now within the 320 MiB. **The first is not shown to be better:** its median rose. Runs differ in how early the pullers give up their second copies, which halves the rate.
In the run of 485 MiB, no puller's stream brought a newer timestamp for over 2 s, so no period could end. The lagging shares then allowed 176 to 243 MiB each. At the end the estimates came to 433 MiB.

**Tried.** Judging each new stream by the sudden rate of the last failed in one run of three.

**Open.** The third error stands, and a period ends only at a newer timestamp. The rate thus takes from one second to over four to learn, in which a faster burst fills the quota. Pullers could tell a rate at once when it jumps.

**Tests.** `feed.TestPullersThatReadLittleOfABurstLeaveTheNodeRoom` and `TestAShardCountsByItsCatchUpUntilTheStreamHasReachedItsLiveRows`. `TestABurstOfAGigabyteASecondLeavesTheNodeRoom` is expected to fail.
