# What pullers cost the store

A reading of TiKV's source found four costs that the stand-in did not have, and that nothing in the product bounded. The stand-in now has them, and counts each. None has been seen on a running TiKV.

## The quota

A node keeps 512 MiB for all of its feeds, and each puller [allowed itself 192](bugs/slow-pullers-fill-the-quota.md).

| Option | Verdict |
|---|---|
| 320 MiB over the number of pullers | With 32 pullers that is 10 MiB, a tenth of a second of one hot shard |
| The node's home divides it | A home that is slow or has moved is just when the limit matters |
| By rate alone | Every puller may then be equally late, so one with a trickle is cut off at 0.8 s beside another's 400 MB/s |
| **A fifth evenly, and the rest by rate. Each tells all others its rates, on the streams that carry slots** | Chosen. It is ten bytes for each node and peer, once a second |

A puller that has said nothing, as one of an earlier release, counts as equally busy.

| `slow-pullers.yaml`, one run each | Shards ended by the quota |
|---|---|
| Before: four slow pullers of five | 213 |
| After | 0 |
| After: nine slow of ten, at 1.5 times the writes | 0 |
| `slow-pullers-in-burst.yaml`, with the shares alone | 190 |
| The same, with a second rate over periods of 100 ms | 0 |

I first thought that a burst could not be told from one large transaction, and kept the three periods of a second. But a large transaction has one start timestamp, so the short periods leave out whatever began well before them. [A burst that slows all pullers](bugs/burst-fills-the-nodes-quota.md) took two more fixes.

The streams' lag is 40 s before and 45 s after, since the slow links carry a thirteenth of their changes either way.

The lag p99 of `slow-puller.yaml` varies too much between runs for one pair to compare builds. These shared their cores with other work.

| Build | Lag p99 of each run, s |
|---|---|
| `ef3b092d`, with its own lab | 1.06, 4.98, 11.85 |
| With the shares | 0.85, 0.96, 1.44, 2.73, 10.89 |
| Also counting shards by their catch-ups | 0.97, 2.80, 2.93 |

Every run above 2 s was about 2 s behind two seconds after the link was cut, and no other was. So the figure is probably how long the consumer's stream takes to leave the slow puller. That was not traced.

## Read threads

A scan keeps its thread of the read pool whatever its priority, so six pages can take all six of an 8-core node's.

| Option | Verdict |
|---|---|
| A default cap of three | It halves every snapshot, though TiKV's recommended 16 cores have twelve threads |
| Read the pool's size from the status port | It is exact, but pullers need not reach that port, so it would need a fallback |
| Lower all of a small node's slots | Catch-ups have threads of their own, so recovery would slow for nothing |
| **Ask the node for its cores over gRPC, and give pages half of the default pool** | Chosen. An operator who has made the pool smaller must lower the cap |

The stand-in's nodes have 16 cores unless a scenario says otherwise, so the main job's six slots and its floor are as they were. On 8 cores a snapshot takes twice its floor, which counts slots. In `small-nodes.yaml` pages held five of six threads before, and three after.

## Wakes

Each registration is a Raft read, which wakes a hibernated shard and logs up to six lines. No client can tell which shards hibernate, so all first registrations are paced.

- **The rate.** I began with 1,000 a second. That would have taken the main job's start from 4.3 s to over 8.3, and had no better reason than being round. 1,500 is what fits a second into TiKV's queue of 10,240 log lines.
- **Large nodes** get 100 for each core. That is a guess about TiKV, and was prompted by `five-million-shards.yaml`, whose six nodes stand for hundreds: at a flat rate it would start in nine minutes.
- **Who shares it.** Dividing by all pullers would give one slice a thirty-second of the rate, so only those that have registrations waiting count.
- **Recoveries and takeovers** are not paced. A restart of every puller is, since it is the largest wake of all.

| One run each, on four shared cores | Before | After |
|---|---|---|
| `small-nodes.yaml`: most wakes in a second on a node | 2,088 | 1,731 |
| Its cold start | 3.1 s | 4.0 s |
| `restart-with-hot-shards.yaml` at a tenth of its writes, with 25,000 shards a node: fresh after | 12.8 s | 17.6 s |

The gain is small here, since the stand-in's catch-ups and the machine already held the rate near 2,000. It matters on a node that answers faster.

Pacing bounds the burst, and not how many shards are awake. They stay so for 20 s, so a node of 8,333 still has them all awake together. Preventing that would take a start of minutes.

## Deleted rows

Every puller read each table's first row twice a minute, and so walked the deleted head of every queue. It now reads on from the row that it last found, and scans only the ids between those tables.
A table that has no row is still walked whole. The rest of 50 times each pass bounds that to a fiftieth of one thread for each puller. Reading steady tables less often would spare wakes too, but an older row is a weaker [proof](proving-imports.md).

## Old checkpoints

TiKV skips the files that are older than a catch-up's checkpoint, until compactions have left none. The stand-in makes that a step: from `full_catchup_after_s` on, a catch-up reads its whole range.

| `old-checkpoints.yaml`, whose floor is 24 s; one run each | Live after | Bytes walked | Standing lag p99 |
|---|---|---|---|
| No price for age | 28 s | 0 | 0.32 s |
| Priced from 10 s, an exact snapshot | 86 s | 2.6 GB, for a store of 1.2 | 1.84 s |
| Priced from 10 s, a rolling snapshot | 25 s | 0 | 0.32 s |

The product does nothing new about this. The manual advises rolling snapshots.

## The main job

These are one run each on 32 cores, with every new behaviour of the stand-in on. The host withheld 5% of the cores in the first.

| | Promises | Lag p99 in the scan | Live, over the floor | Cold start | Goals missed |
|---|---|---|---|---|---|
| `larkspur.yaml` | All held | 0.52 s | 1.10 | 6.5 s | None |
| `larkspur-tables.yaml` | All held | 1.64 s | 1.24 | 7.3 s | Lag and going live, by as much as before, and row latency, at 1.11 s |
