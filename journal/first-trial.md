# A first trial in one command

Nobody has run fairfeed on a real TiKV, and we cannot. The trial was half an hour of shell commands, which needed a puller, wrote to PD's etcd, and read a whole prefix twice. `fairfeed check` replaces most of it.

## What reads the store

| Option | Outcome |
|---|---|
| Start a puller with an etcd of its own | Not built. It would write the ledger to PD, and need a port and a disk |
| A small client for the check | Not built. It would prove only itself |
| **A puller's feed, log, backfill and legs, with no catalog** (`puller.Alone`) | Chosen. The same function assembles both |

Pings and rounds are heard on one stream for each node, with one key registered, so they need no table.

## A proof that is bounded

| Option | Outcome |
|---|---|
| Sum the digests of both snapshots, and of each change less its previous value | Not built. It needs no memory, but reads everything, and one repeated change spoils it |
| Read the head of each shard, and then follow those keys | Not built. A table that only grows has no change there |
| **Follow first, and then read both snapshots from where the writes were** | Chosen. It also proves that the hold keeps history |

It follows 512 shards at most, and always the last. It keeps digests of up to 96 MiB of changes, and shortens the proved time to fit. Shards are compared one by one, busiest first, until `--compare` is spent.

Two snapshots cannot show a dropped change that a later one overwrites. So each change's previous value must also equal the value last seen, even for keys outside the snapshots. In a seeded test, each of 200 changes is dropped or altered in turn, and all are found.

## Runs

Each is one run against the stand-in, which shared four cores of an overloaded machine with the check.

| Store | `--for` | Took | Peak memory | Changes a second: true, estimated |
|---|---|---|---|---|
| The demo's tables | 5 s | 10 s | 59 MiB | 10, 8 |
| 2,000 shards and 192 GB, with leaders moved and a node killed | 30 s | 53 s | 246 MiB | 10,000, 10,039 |
| A million small shards | 10 s | 48 s | 71 MiB | 20,000, 22,048 |
| Two hot shards | 20 s | 37 s | 433 MiB | 100,000, 100,021 |

Pages are read ahead, so the store serves more than twice `--compare`: 38 MiB for 16 with rows of 200 bytes, and 952 MiB for 256 with rows of 4 kB.

## What went wrong

- **The first version passed with a dropped change,** in one of its first two runs. Its minute counted from the feed's clock, which had not been read yet, so a catch-up could bring the whole span and the live feed was never tried. The time now counts from when every shard is live.
- It followed from the hold's timestamp, some seconds back. The two hot shards then had catch-ups too large to hold. It now begins after the probes.
- It watched pings for a fixed time, but a stream counts its own ticks. On a starved machine an unanswered ping could have passed. It now waits for the outcome of the last ping.
- **It failed a sound store** when a node's leaders moved between the look-up and the registration, as before a restart. It now looks up again.
- A restart of PD failed it as "a bug in fairfeed", or as nodes out of reach, with advice to delete them. It now waits for PD as long as `--timeout`, and then names PD.
- **It took an empty value for a missing row,** and so passed a feed that had dropped such a put, or its delete.

Its gaps for `uncertain_previous_value` on hot shards come from the transactions that are open when it begins: 408 at 3,000 changes a second and 200 ms each, whether it followed for 2 s or 25 s.
The rule is not new. A puller of `ef3b092d` had 173 on two hot shards, beside a shortage of memory.

## What it does not prove

It runs no catalog, ledger or sink, and follows no DDL or import. A decoded row is not compared with SQL. The count of pullers is for one subscription, and takes its rates for a core from the simulation.
