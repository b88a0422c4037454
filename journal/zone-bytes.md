# Keeping bytes in their zone

## The problem

Clouds charge about two cents for each GB between zones. In `larkspur-zones.yaml` a changed byte crossed 8.1 times, and each crossing costs $3,700 a month there.
[A tenth of it](scenarios/larkspur-zones-tenth.yaml) shows where, on four cores:

| Hop | Measured | Why | The least with today's ownership | The least of any design |
|---|---|---|---|---|
| Store to pullers | 3.98 | A feed is three times its changes, there are two copies, and two thirds of the leaders are elsewhere | 4, or 2 with one copy | 0: follow each shard in its leader's zone |
| Pullers to consumers | 4.09 | About six readers for each change, two thirds of them elsewhere | 0 | 0 |
| Among pullers | 0.47 | The same, for streams that a puller merges | 1: two zones have a copy, and the third needs one | 2: once to each other zone |
| All | 8.54 | | 5, or 4 with one copy | 2 |

## The options for live changes

| Option | Crossings, by arithmetic | Verdict |
|---|---|---|
| Read the second copy if it is near | 4 + 2.2 | Built. Alone it only just saves a quarter, and still grows with the consumers |
| A third copy, from the store | 6 | No: a feed costs 2, which is what it saves. The store would work half as much again |
| The third zone mirrors the owner's log | 4 + 1 | No: legs need the feed's frontiers, gaps and shards too, so it is a second kind of feed |
| A proxy in the third zone, whose legs share a dictionary | 4 + 1 | Built. It knows nothing of changes but their bytes, so the owner's legs keep every promise as before |
| The same, with zstd and a long window in place of a dictionary | | Not tried. It needs all legs on one ordered connection, and its fast levels skip over bytes that look random |
| Always a proxy, and never the second copy | 4 + 2 | No, but it is what an heir falls back to |
| Feeds through a puller in the node's zone, which drops the repeated values | 1.7 + 1 | No: that puller's death would break both copies of a third of the shards |

Zones only decide which puller a piece lists first. So the rule for choosing is unchanged, and whatever is fresher wins.
The dictionary's reader keeps twice what its writer refers to, and a leg that it passes is opened again. Credits would never break a leg, but would need a queue and acknowledgements for each.
We had overlooked that copies are too small for flow control to see: an owner went on sending to the proxy of a paused consumer. A proxy now ends its leg after 5 s of that.

### Each step alone

These are 30 s of [a fortieth](scenarios/larkspur-zones-small.yaml) with no timeline, two at a time on four cores. One run each, but where there are two figures. CPU includes the start.

| Build | Rows | Store | Pullers | Consumers | All | Pullers' CPU, s |
|---|---|---|---|---|---|---|
| Before | Random | 4.01 | 0.52 | 3.20 | 7.73 | 20.6 |
| Near second copies | Random | 4.01 | 0.26 | 1.63 | 5.90 | 22.1 |
| And proxies | Random | 4.01 | 1.34 | 0.11 | 5.46 | 25.6 |
| **And dictionaries** | Random | 3.86 | 0.76 | 0.07 | **4.69** | 24.9 |
| The same | Realistic | 4.04, 4.02 | 1.09, 1.02 | 0.07, 0.30 | 5.20, 5.34 | 24.2, 22.9 |
| **And zstd** | Realistic | 3.99, 3.97 | 0.61, 0.61 | 0.08, 0.04 | **4.68, 4.62** | 26.0, 24.8 |
| With TiKV's gzip | Realistic | 2.02 | 0.69 | 0.05 | 2.76 | 36.6, and the store's 37 for 11 |
| With `--hot-standby=no` | Random | 2.06 | 1.57 | 0.07 | 3.69 | 28.1 |
| With both | Realistic | 1.10 | 1.26 | 0.03 | **2.39** | 30.8 |

So the goal of 2.5 takes both of those settings, and rows that compress. What is left by default is the feed: four fifths of the bytes, which no puller can shorten.
zstd is at its fastest level, [which beat gzip and s2](compression.md) for bytes. It skips frames under 1 KiB, rests after one that does not shrink by an eighth, and stops at 60% of the CPU.

## Snapshots

An exact snapshot asks the follower in its zone for every shard, and turns to the leader at any refusal. It does not guess when followers are ready: a refusal costs a round trip, and no read.
A rolling snapshot's timestamps are always too fresh for a stale read. TiKV's `replica_read` would serve those, and the first 20 s too, but the stand-in lacks it.

**We had guessed that this was free.** But a zone's nodes then work only for its own pullers, whose shares of a snapshot differ, and not at all while those are dead.
So a job that waits for slots also reads the leaders of a zone in which no puller is scanning. Pullers say that in their heartbeats.

| Leaders elsewhere are used | Go-live of the fortieth, floor 50 s | Its pages that cross | [With failing pullers](scenarios/pullers-fail-zones.yaml), floor 101 s |
|---|---|---|---|
| Always, as before | 61 s | 68% | 126 s |
| Never | 74, 69 s | 0.6% | 177, 196 s |
| Once a zone has been idle for 5 s | 74, 71 s, with two DDLs | 2.0%, 10.7% | Not run |
| **For 15 s, or at once if its pullers are gone** | 75, 76 s | 0.3%, 2.7% | 156 s |

The wait has [since become 5 s](logs-follow-slices.md#at-full-size). The last three rows ran on fuller cores than the first. At this size a snapshot still takes up to a quarter longer than with leaders alone.
Slices that gave each zone an equal share of the shards would end that. Far reads at a lower rank, which take only slots that would idle, were not built: they would hold memory while they wait.

## The result

The builds ran in turn. Crossings and lag are of the standing load; pages are those after the first 20 s.

| Run | Crossings | Pages that cross | Lag p99, s | Pullers' CPU, s | Scan or go-live, s |
|---|---|---|---|---|---|
| Full size, 32 cores, before (`bf820beb`) | 8.55 | 67% | 1.78 | 1,300 | 133 to scan |
| After, with the 5 s rule | 5.83 | 3.4% | 1.79 | 1,341 | 135 |
| Full size, cut to 135 s, before | 7.87, 8.09 | 67% | 1.92, 1.38 | 1,001, 848 | 99 and 100% scanned by then |
| **After (`d5431275`)** | **4.92, 4.95** | 1.2%, 2.9% | 1.34, 1.55 | 1,004, 1,013 | 97% |
| The tenth at half its writes, 4 shared cores, three seeds, before (`7d0d454a`) | 8.79, 8.79, 8.81 | 67% | 1.24, 1.19, 1.21 | 92, 94, 93 | 64, 63, 62 to go live |
| After, with the 5 s rule | 5.27, 5.22, 5.26 | 0.3%, **7.7%**, 0.8% | **1.44, 1.32,** 1.29 | 116, 117, 109 | 72, 71, 65 |

The hosts of the first two earlier runs withheld 5 and 2% of the CPU, and the second failed `scan_cap` on the work that waited. On quiet hosts zones cost about a fifth more CPU.
The later builds have other gains too: with no zones, and so no counting proxies, theirs has a lag of 1.29 s. So a lag within 10% is not shown in every run.
In the whole runs the newcomer of neither build was live by 170 s: the lab's counting proxies slow the scan, and its backlog then came from the store.
In two of the tenth's later runs the pullers also opened 3,900 and 4,700 reads of history, where the earlier build opened none. A repeat with logs opened none, so the cause is unknown.

| With zones on | Outcome |
|---|---|
| `pullers-fail.yaml`, full size | Its promises hold. Lag p99 3.2 s, live in 1.49 times the floor, 6.5 crossings |
| `zone-lost.yaml`, full size | Fresh by 77 s, but 5.9 s as the zone woke, and invalid since the lab was 97% busy then. That is the [open bug](bugs/slow-recovery-from-lost-zone.md). A woken puller has since been made no proxy. A second run had 4.4 s, failed `scan_cap` with 101 ms of waiting work, and was invalid likewise |
| `recovery/zone-lost-small.yaml` | All of its checks hold |
| The history check, seeds 1, 2 and 11 to 14 | All pass. Fresh 4 to 5 s after the last fault, but for small pullers: seed 2 took 34 and 11 s, and 18 with no zones; seed 14 took **57, 69,** 37 and 18 s, and 33, 32 and 25 with no zones, which was not traced |
| The campaign, seeds 1 to 8 | No wrong row. Seed 3 was fresh after 31 and 28 s, and after 35 with zones in the store alone: a rolling snapshot waits for a node that leads half of the shards |

## Following each shard in its leader's zone

This was not built. By arithmetic, from the hops above:

| Design | Store | Among pullers | All, random rows | With zstd |
|---|---|---|---|---|
| Today | 4 | 0.8 to 1 | 5 | 4.6 |
| Ownership by range and zone, and readers go to the owner | 0 | | 4, and growing with the readers | 2.3 |
| The same, with proxies | 0 | 1.6 to 2 | 2 | 1.2 |

That would save three crossings of five, or $11,000 a month at Larkspur, and the proxies are ready for it. What it costs:

- A slice would be a range and a zone, so a stream has three times the legs, and each leg's keys are scattered shards that change at every election.
- A leader's move across zones, which two thirds of changes of leader are, moves a key from one leg to another. The new leg must wait until the old one has resolved past the move, or the key's order breaks. That is a round of the store, so a second of lag for each.
- Progress by range would have a step for each shard, and no longer for each slice.
- A second copy in the same zone needs two pullers there. After a zone's loss, the survivors would register its shards with no warm copy, as they must today for the new leaders.
