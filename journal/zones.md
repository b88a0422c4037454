# Losing a zone

## The problem

A third of the nodes and pullers freeze together with placement's leader. `scenarios/zone-lost.yaml` plays that. Unless a section says otherwise, figures are single runs of its small copy and of variants, on 4 cores of a busy machine.

## A new consumer waited a minute

The survivors had told each other that they had lost etcd. After any such *excuse*, a puller could [vouch for no silent peer](takeover-lease.md#pullers-that-go-on-without-etcd), though it had never excused that one.

| Option | |
|---|---|
| Remember excuses for each peer | Built. It is enough if the pullers freeze with placement, and not if they outlast it by a second |
| Grant without etcd only while a majority answers | Built too. The others can then rule out any half or less, 5 s after they last answered it. One of two pullers still goes on alone |
| Only the second | After two of three pullers crash with etcd up, the wait would be a minute, where it is 5 s |

The price of the second is that rows stop if half of three or more pullers die during an outage of etcd. If most of them fall silent after all have lost etcd, the minute remains: they may really be granting. The status then names them, and no longer the consumer.

In `cases/consumer-starts-beside-frozen-pullers.yaml` the consumer is away for 18 s. Its lag p99 was 59.8 s, and is 22.8 s. With the pullers freezing 3 s after placement it is 23.7 s.

Each frozen address in a client's list also cost it a whole time limit, and those double: 3, 6 and 12 s. It now pings a puller that it has not lately heard, for half a second.

## Recovery against the slots

| Catch-up | Copies | Fresh after the election | The slots allow, if leaders are spread evenly |
|---|---|---|---|
| 6 ms | One | 4.7 s | 2.1 s |
| 6 ms, with six hot keys | Two | 6.3 s | 2.1 s |
| 50 ms | One | 26 and 29 s | 17 s |

In the slow run the slots were busy throughout. Two of the four nodes finished 8 s after the others, pages kept a ninth of the slots, and about a tenth went on reading shards a second time.
That last part was a fault. An heir began its keys at its legs' progress, but the outage of etcd also ended the gateways' streams, and their successors began at the watermark, a moment earlier.
Keys now start at the acknowledged position if that is within 4 s. The cause is an inference from the logs, and the slow run was not repeated.

## At full size

We sampled the pullers' queues and the store's slots every 2 s, on 32 cores. Each row is one run. The host's wait is how long it kept the processors waiting, in all.

| Build | Scenario | Host's wait | Fresh again at | Longest lag from 92 s | Newcomer | Reads of a shard in 5 s |
|---|---|---|---|---|---|---|
| [Before](second-copies.md#with-every-step-in) | Whole | At most 9 s | **78 s** | 4.7 s | **Not live** | **108** |
| The first two changes below | Whole | 72 s | **About 80 s** | **6.4 s** | **Not live** | At most 10 |
| The same | To 90 s | 2 s | Just under 77 s | | | At most 10 |
| And no return to a puller that is recovering | To 141 s | 7 s | **79 s** | **6.5 s** | | At most 10 |
| The same | [Every third node](scenarios/zone-lost-evenly.yaml) | 49 s | **About 80 s** | 4.96 s | Live at 239 s | **11** |
| `5017cfbb`: all that was kept | Whole | 147 s | **About 80 s** | **16.6 s** | **Not live** | At most 10 |

**Only the reads are shown to be fixed.** [The rest is open](bugs/slow-recovery-from-lost-zone.md). The runs differ more by their host than by their build, so the other changes rest on the waits that they remove.

| What we saw | Change | Its own gain |
|---|---|---|
| The 108 were no reads. A frozen node wakes to every abandoned attempt to open a feed, and the lab counts all calls that register nothing as one shard's | `d4787284`: a call begins with its first registration | From 108 to at most 10 |
| A puller that had recovered its own shards registered second copies as fast as the others recovered theirs | `46f4537f`: a standby's window stays narrow then, and its slot closes no window of its puller's recoveries | Not isolated |
| Pages and standbys each kept a slot of the last node | The same commit: they sit out a failover | None shown. Pages held 11 slots in place of 40 |
| Woken pullers queued 288,000 recoveries of 80 s each, which nobody read | `61f6de4e`: those begin afresh, in a lower class | Pages had nearly all slots again by 156 s, where it had taken until 160 to 170 s |
| Six subscriptions share a shard, which was read 11 times, probably for two gaps | `9dc2bb8d`: they wait 60 ms for each other | Six reads become one, in a unit test |
| By reading: one such gap makes an heir count as not ready | `5017cfbb` | Not measured |

We guessed wrong three times:

- **That streams returned too early to a woken puller.** We built a probe's flag against that, and the lag stayed at 6.5 s with the streams still at the heirs. It was dropped before it was committed.
- **That a node's stale address played a part.** No node moves here. It was a bug all the same, and addresses are now looked up every 3 s.
- **That the newcomer outlasted the logs.** It was still reading pages.

With these changes, `pullers-fail.yaml` meets its three bounds on lag on three seeds, and [misses that on go-live](../docs/performance.md#pullers).
A tenth of `larkspur-chaos.yaml` had a longest lag of **20.1 s** before the standby's window was narrowed, and 13.9 s in a shorter run after, on a busy machine.

## The lag as the zone wakes

Once the feed and the stand-in had become cheaper, we played [a copy of 103 s](scenarios/zone-lost-short.yaml) at full size, on 32 cores, and asked each second what the latest subscription waited for.
Two builds took turns. In the second, a returning puller recovers its slices at a standby's pace, since no stream waits for it.

| A returning puller registers | Host's wait | Longest lag in the 18 s after the waking | Fresh after the election | First slices go back after |
|---|---|---|---|---|
| As for a start: `5e677c88` | 201, 10 and 8 s | **5.3,** 2.3 and 2.7 s | **17, just over 15, and 18 s** | 14, 6 and 5 s |
| As a standby: `56703d96`'s rule | 43, 8 and 7 s | 2.3, 2.4 and 3.6 s | 13, 14 and just under 15 s | Over 17, over 17 and 15 s |

**The standby's pace lost.** On a quiet host it lowered no lag, and left four pullers with all the work for over twice as long. It never met a host as starved as the first run's.
It was fresh sooner after the election in all three pairs, which we cannot explain: no puller is returning then.

- **The 16.6 s did not come back.** All six runs have `46f4537f` and `61f6de4e`, so those do not cause it by themselves. These runs are shorter, and the zone is away for 70 s in place of 80.
- **The waking fills the machine.** It goes from half busy to over 95% for a second. In the starved run it began at 70%, and stayed over 95% for five seconds. Pullers then missed probes, and pieces left them 44 times for a ready copy.
- **We had blamed clients' transactions, and that was wrong here.** In the run of 5.3 s one shard was regrouped.
- **A second rise, of 2 to 3.6 s, comes 10 to 16 s after the waking.** The latest subscription then has the clients' keys, and mostly says that it reads old changes. The survivors counted 10 to 20 gaps from ambiguous prewrites.

[A tenth of the size](scenarios/zone-lost-tenth.yaml), on four cores of a busy machine, does show the chain of transactions. Its longest lag after the waking was 2.8 and **6.9 s** in two runs of one build and seed.
With five and eight busy loops on those cores for 6 s from the waking, it was **9.3 and 10.5 s;** the lab judged the first of these invalid.
In the three bad runs, transactions stayed open for 5 to 6 s, and the survivors regrouped 1,300 to 1,600 shards. Those waited up to 3 s to be registered again, so the subscriptions with the clients' keys lagged 2 to 3 s more than the others.
In one we also logged the moves: after 1.5 s of silence some pieces left a starved puller for one that was not ready, and came back 2 to 5 s later.

## With the store in zones, on 32 cores

Both runs were cut to 142 s, and their host withheld under 1%.

| Cores | Fresh again at | Longest lag after the waking | Work that waited |
|---|---|---|---|
| 18 for the pullers and 14 for the lab. **Invalid:** the lab's were 97% busy from 83 s | **93 s** | 3.7 s | 84 ms |
| `--cores shared`. Valid: 83% at most through the recovery | 76 s | 3.2 s | **135 ms,** at 8.5 s |

With zones, the lab's counting proxies leave it under three of its 14 cores, while two frozen pullers keep six idle. So play this with `--cores shared`.
We did not trace the first run's tail. At 77 s the survivors begin 300,000 new second copies, so a recovery that is not over by then has those for rivals.

**The work that waited is the product's,** and has nothing to do with the zone. Each puller's window may keep 30 ms at a node. Three pullers reach 88 to 94 ms, six reached 101 and 135, and eight 153.
A home now gives leave to three windows, or to two if more pullers have queues. Each node has its own order, so no puller is left to register alone at the end. Nothing changes for three pullers.
A lower target for each window was not built: with 18 pullers it would be under one catch-up's time, and every window would close. At a tenth of the size, streams were fresh as soon as before, 10 s after the election.

**A woken node's replay was not made cheaper.** It costs 1.0 to 1.3 s of a core and 40 MB. We had it skip the shards that nobody watches, and that gained nothing: two thirds are still watched, by the pullers that froze with it.
Dropping its shards before the replay would end the cost, but would spare those pullers a backlog, which is kinder.

## Not changed

- **An heir with no second copy [waits for placement](bugs/heirs-wait-for-placement.md).** A GC hold is no proof that history is whole, since a collector may pass it. With second copies, which are the default, `metadata-outage.yaml` has a longest lag of 0.23 s.
- **Five seconds without placement** cost 5.9 s of lag when it is paused, and 6.8 s when it is killed, in a quiet store of 500,000 shards. The [11 s of a busy one](bugs/placement-outage-lag.md) are the stand-in's restart.
