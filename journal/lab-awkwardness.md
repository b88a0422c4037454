# Making the stand-in fail as TiKV does

## Problem

`1092ed5` passed every scenario, yet lost changes to keys that begin with `r`, delivered a pipelined transaction's first flush, and could fill PD's etcd.
Reading TiKV's and PD's source showed that the stand-in did none of the things that cause these. Each is now modelled, and `scenarios/store/` shows it.
None has been compared with a running TiKV.

## Choices

| Question | Options | Choice |
|---|---|---|
| Is a write to an `r` key missed, or fatal to the shard's registrations? | Encode TiKV's records and look at the last byte, as it does (not built); a hash | A hash, half each way. With random values and the lab's timestamps a whole transaction would be missed about once in 4,000, so a puller that relied on the error would pass. Real values that end in a small integer, and an idle PD's timestamps, are missed far more often |
| How does a scenario get `r` keys? | A prefix for each `data` entry (not built); one range that respells its rows | The range. It can begin inside a shard, and streams, events, subscriptions and the checker needed no change |
| Who makes pipelined transactions? | Computed steps (not built); the official client | The client. The truth is then what it was told, as for its other transactions |
| What does `safety` ask of ingested rows? | Require, forbid or allow them | Allow, and check the value. The feed omits them but a catch-up may meet them, so a right puller can do either |
| How is PD's member replaced? | A second process with its own etcd (not built); a second port | A port. A client sees the same things: a longer member list, "not leader", and then a closed address |

## What I guessed wrong

- I let pipelined transactions conflict, like other client streams. The store's own resolved timestamps then stood still for 20 s, a pipelined lock's lifetime; I take it that a failed flush leaves a lock behind.
  With each open transaction on keys of its own, lag p99 fell from 11.9 s to 0.7 s, and the 1,166 wrong values that the scenario is for stood out.
- A full etcd at first stopped only the timestamps that clients ask for, and `1092ed5` passed `small-etcd.yaml`. TiKV's rounds need them too. With those stopped it fails, with a lag p99 of 16 s.
- I expected a frozen peer to cost healthy shards one 6 s gap. TiKV takes a round's timestamp before it waits, so the late round is also 5 s old: their lag reaches 11 s in `tikv-rounds.yaml`.

## Cost

A tenth of Larkspur (6 nodes, 50,000 shards, 40,000 changes a second, one standing subscription and a scan, 25 s), with the same puller, both labs running side by side on a busy machine:

| `store_cpu_s` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `1092ed5`'s lab | 53.3 | 50.6 | 47.7 |
| This one | 53.2 | 50.4 | 47.7 |

## A store under load

TiKV's source showed three more ways in which the stand-in was kind to a puller that had fallen behind. Each is now [a field](../docs/internals/lab-store.md#as-tikv-does-under-load).

- **A catch-up waits behind its stream's backlog.** As in TiKV, a barrier goes into the stream's queue, and the scan starts when the sender reaches it. Our first test proved nothing, because a blocked sender holds the slot even without the field. It now checks the order of what arrives, and fails with the field off.
- **The slots share one speed.** TiKV would let a lone scan use all 128 MiB/s. That would have made the store faster than before, so each slot keeps its own limit too.
- **A silent client is dropped after 3 s.** The socket option alone does not cover the lab's partitions, since the proxy's kernel acknowledges the node's bytes. So the proxy drops the node's side itself, and hides that from the puller until the cut heals.

On `c298870`, `recovery/restart-over-distance.yaml` was fresh 26.4 s after its faults with the three fields, and 23.5 s without. That is one run of each on a busy machine, and within its noise.
`recovery/contended-clients.yaml` fails there: it is still not steadily fresh 44 s after its faults.
