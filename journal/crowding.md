# When live changes fill the processors

## The problem

Once bulk work was at its floor and the second copies were gone, nothing else gave way, and [a cluster could stay down](bugs/overloaded-cluster-never-recovers.md).
Its profile was flat. Receiving changes took under a tenth, small messages and their writers about a quarter, probes and reopened legs about a seventh, and the collector up to a fifth.
Small messages and probes can wait, and lose nothing by it.

## The runs

These are single runs of [scan-then-overload.yaml](scenarios/scan-then-overload.yaml), on eight cores of a busy machine. The writes double at 35 s, a node dies at 55 s and its shards have leaders at 70 s. One of the two pullers is away from 90 to 100 s.

| Build | Lag at 55 s | Fresh after the node | Lag at 185 s | Rows delivered |
|---|---|---|---|---|
| `48125e27`, at first beside a compiler | 10.7 s | **Never** | **141 s, and rising** | 13.9 million |
| [Pages counted](bugs/scan-stalls-quiet-shards.md), and longer rests when crowded. No puller was killed | 2.0 s | By 85 s | | |
| And Go readers wait longer, and probes follow the cores | 2.4 s | By 75 s | 18 s, down from 68 | 19.8 million |

In the second run, readers still left a busy puller, and its heir queued 19,000 needless registrations. In the third none left for a cold heir before the kill. No run isolates the last two changes from each other.

## The main job

On 32 cores that ran nothing else. The host's wait is how long it kept the processors waiting, in all.

| Scenario | Seed | Build | Host's wait | Lag p99 | Go-live |
|---|---|---|---|---|---|
| `larkspur` | 53101 | `48125e27` | 9 s | 0.51 s | 108.8 s |
| `larkspur` | 53101 | With these changes | Under 7 s | 0.52 s | 108.4 s |
| `larkspur-tables` | 53102 | The same | Under 7 s | 1.64 s | 127.1 s |

`pullers-fail` [failed in some runs of both builds](bugs/pullers-fail-in-scan.md#a-stall-of-the-shared-disk).

**The runs of `5ad3d1be` all failed.** That build also has other fixes that the runs above lack. Its host kept 7 to 18 of the 32 processors waiting on average, and no older build ran beside it, so they neither show a regression nor rule one out.

| Scenario | Seed | Host's wait | Result |
|---|---|---|---|
| `known/scan-stalls-quiet-shards` | 6021 | 7,308 s, with the next | Invalid: a create failed in the set-up |
| `larkspur` | 53107 | | **Lag p99 94 s,** and not drained |
| `larkspur-tables` | 53108 | 2,657 s | Invalid: **the cold start did not end** in 260 s |
| `pullers-fail` | 53109 | 1,869 s | **Lag p99 10.0 s,** after a cold start of 37 s |

`27a604b1` then kept its promises on another machine, in this order. It missed goals that `f4bab5e9` met, but the host was busier, so whether it is slower is not known.

| Scenario | Seed | Build | Stolen time | Lag p99 in the scan | Goals missed |
|---|---|---|---|---|---|
| `larkspur` | 53202 | `27a604b1` | Not recorded | 1.08 s | Four |
| `larkspur-tables` | 53203 | `27a604b1` | 28 s | 2.02 s | Lag, and go-live |
| `larkspur` | 53202 | `f4bab5e9` | 6 s | 0.57 s | None |
| `larkspur` | 53202 | `27a604b1` | 445 s | 0.69 s | Excess lag, and rows' latency |

A build with [a limit on probes](bugs/threefold-never-starts.md), which was then dropped, kept every promise of these on an idle machine:

| Scenario | Seed | Host's wait | Lag p99 | Goals missed |
|---|---|---|---|---|
| `pullers-fail` | 53401 | 38 s | 3.6 s | None |
| `larkspur` | 53402 | 2 s | 0.49 s | None |
| `larkspur-tables` | 53403 | 5 s | 1.74 s | Lag, and go-live |

## What we guessed wrong

- **That slowing the scan would be enough.** The scan's own goroutines took only about a tenth of the processors.
- **That second copies are given up too soon.** We took that for the cause of an 8 s lag in `pullers-fail`, and built two rules to keep them through their own recovery and through a shrinking backlog.
  No puller gave up a copy in the five runs whose logs we read, with or without those rules, nor in five small runs that were made to provoke it. Both rules were dropped.
