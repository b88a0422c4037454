# Lag past 5 s: whose doing is each case?

## The problem

[The manual](../docs/guarantees.md#when-lag-passes-5-s) listed fourteen cases in which lag passes 5 s, most of them under "Because of TiKV". A caveat is no fix. So we asked of each whether today's code has ended it, and if not, whether any puller could.
A case is *beyond any puller* only if there is an argument that holds for every design. What is merely hard, or risky, is a known issue.

## The cases

| Case | Verdict | Why |
|---|---|---|
| A storage node fails | Beyond any puller | Only a shard's leader can say what has committed, and for 10 to 20 s there is none. The puller's part is small: 4.1 s of lag for the lab's failover of 3 s |
| A storage node freezes soon after shards have moved | Beyond any puller, at real size | The healthy nodes resolve late. In `store/tikv-rounds.yaml` lag reached 11.0 s, of which the puller added 0.02 s at p99. The only other source of a watermark is a poll of each shard. For one node's 8,333 shards at 100 ms, on six slots, a round of those takes 139 s |
| PD is down | Beyond any puller | A watermark is one of PD's timestamps. A made-up one could lie above a commit that comes after PD's return. [The puller's own delay afterwards](bugs/placement-outage-lag.md) is down to about a second |
| A storage node is cut off from one puller | Gone in a small store, and [a known issue](bugs/pullers-fail-in-scan.md) in a large one | Its streams move to an heir. With 3,000 shards, a partition of 15 s cost 1.3 s. With 500,000 and a scan it costs 4.4 to 4.7 s, and more if CPU is short |
| A storage node is cut off from every puller | Beyond any puller | Nothing can be learnt from it meanwhile. TiKV then has dropped the stream, so each shard needs a slot again. With 3,000 shards, a partition of 4 s cost 5.0 s. Whatever is slower than the slots is [a known issue](bugs/slow-recovery-after-random-faults.md) |
| A transaction stays open | [A known issue](bugs/open-transaction-holds-watermark.md) | Only an async commit is beyond any puller. Another's commit could be pushed later |
| Keys that begin with `r` are written without pause | [A known issue](bugs/busy-r-keys-lag-with-shard-size.md) | We know no cheaper read, and once wrongly said that there was no read at all |
| Faults leave most shards on one node | Beyond any puller as far as the slots go, and [a known issue](bugs/slow-recovery-after-random-faults.md) past that | Each shard needs a slot of its leader. 1,200 first pages of 100 ms on three slots take 40 s, in any order. But of [eight late seeds](campaigns.md#the-last-round), that arithmetic excused only one |
| A consumer has missed far more than the disk holds | Beyond any puller that it is late, and [a known issue](bugs/restarting-consumer-outgrows-the-disk.md) that it may never gain | Nothing may be coalesced, so it is not fresh before it has taken all that it missed. That restarts can undo this work is partly ours |
| A puller crashes | Known issues, [in a scan](bugs/pullers-fail-in-scan.md) and [on full links](bugs/streams-never-catch-up-on-full-links.md) | A standby hides a crash, so a puller can do better |
| One connection cannot carry a plain stream | Beyond any puller | The consumer chose one connection and the format, and every change must pass through it. If the changes come faster, lag grows. Newcomers [give way](paths.md) on that path first |
| One puller serves close to 100,000 consumers | [A known issue](bugs/a-pause-reconnects-100000-consumers.md) | The limit allows that many, and the puller had cores to spare |
| No puller reaches etcd for over a minute | [A known issue](bugs/leases-wait-without-etcd.md) | In a partition, either a consumer or its successor must wait. That it is the consumer, after a minute, is our choice |
| A puller loses both etcd and its peers | The same | It stops so that a successor need wait only 5 s |
| A silent puller has no witness | The same | The successor waits so that consumers can outlast a minute without etcd |

The review added a case that the manual lacked: [a puller dies while its heirs cannot reach placement](bugs/heirs-wait-for-placement.md).

## The evidence

The figures for the frozen node and for 3,000 shards are single runs of `6b33c7a` on a busy machine. The partitions were played on the store of `metadata-outage.yaml`, with `stream_timeout_s: 3`. The other figures are from [performance.md](../docs/performance.md) and the linked pages, and were not measured again.
What is said of TiKV rests on its source and on the stand-in, and on no real cluster.

## What we got wrong

The heading "Because of TiKV" said whose behaviour begins each case, and we had read it as saying that nothing could be done. That is wholly true of three of its eight cases.
