# A plain consumer is sent away when its own link is what is full

**Found by** `scenarios/paths/consumer-link.yaml`, in which a newcomer's four consumers share a thin link with two standing ones.

**How it showed.** The plain consumer's lag p99 was 5.6 to 6.1 s in four runs, and **17 and 30 s** in two. No row was wrong.

**Cause.** A puller [sends away](../placement.md) a merged stream that is late for its path, since another puller's path may be better. Here all paths end in the same link, and the newcomers were about to give way.
Each move repeats rows on a new connection, which costs 2 to 3 s. In the worst runs it made the stream late enough to be sent away again, six times.

**Partial fix.** A stream that opens late is given up to five times as long, which ended that spiral. These are single runs, mostly three at a time on five cores:

| Build | Lag p99 | Longest lag where one puller's connections really are thin |
|---|---|---|
| `db71d80d`, which sends nobody away | 2.4 and 4.3 s | Not run |
| Nobody is sent away for a path | 5.0 s | Not run |
| Wait until newcomers on that host have given way for 3 s. Dropped | 4.7 and 5.1 s | **5.3 s,** from 3.3 |
| **Longer for a stream that opens late** | 4.2, **6.4 and 6.7 s** | 3.3 s |

**Fix.** One puller cannot tell the two cases apart in time, since its newcomers' bytes drain slowly in both. The other pullers can: only a shared link holds up their connections to that host too.
Heartbeats now name such hosts, and a stream stays unless most of the other pullers are fresh and have not waited for its host.

On seeds 52 to 56, on five cores, nobody was sent away. The lag p99 was 2.9, 2.9, 3.1, 3.7 and 3.9 s, with 1 to 15% of the cores withheld.
What is left is the newcomer's first second, in which it fills the link's queues before anyone is late.

**Tests.** `health.TestAStreamLeavesASlowPathOnlyIfTheOtherPullersAreFreeOfIt` and `puller.TestAStreamThatOpensLateIsGivenLongerBeforeItIsSentAwayAgain`.
