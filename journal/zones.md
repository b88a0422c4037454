# Losing a zone

## The problem

A third of the nodes and pullers freeze together with placement's leader. `scenarios/zone-lost.yaml` plays that. The figures here are single runs of its small copy and of variants, on 4 cores of a busy machine.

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

## Not changed

- **An heir with no second copy [waits for placement](bugs/heirs-wait-for-placement.md).** A GC hold is no proof that history is whole, since a collector may pass it. With second copies, which are the default, `metadata-outage.yaml` has a longest lag of 0.23 s.
- **Five seconds without placement** cost 5.9 s of lag when it is paused, and 6.8 s when it is killed, in a quiet store of 500,000 shards. The [11 s of a busy one](bugs/placement-outage-lag.md) are the stand-in's restart.
- **A woken puller once opened 60 reads of one shard in 5 s.** The small variants did not show it. Their most was 17, before any fault.
