# Parts that spread the work

## The problem

Parts were runs of shards, and a prefix within one shard was halved by its bytes. `--prefix product/ --parts 4` gave 40,000, 0, 0 and 0 keys, and ascending ids always went to the last part.

## Options

A hash spreads anything, but the store cannot scan by hash, so every part reads every shard. Parts could share those reads only if their consumers kept in step, which they need not.

`scenarios/spread-parts.yaml` has one subscription of one shard and one of 3,999, each in four parts. These ran side by side through gateways, on an overloaded machine:

| Division | Worst part, off an even share | Snapshot bytes from the store | The large one's go-live over its floor |
|---|---|---|---|
| Runs of shards, `1092ed5` | 300% | 31.0 MB | 1.23 |
| All by hash: `freeReads` in `admission/division.go` set to `1 << 30` | 7%, unfinished | 60.6 MB, unfinished | Not live after 2.8, with 59% of its rows |
| Runs, with hashes where they are cheap | 1.6% | 35.6 MB | 1.28 |

The third was chosen. It hashes a subscription whole if that costs up to 24 extra reads of a shard. Otherwise it hashes the last shard of each range, where ascending ids arrive,
and then as many more as the runs need to come within 8% of each other.

Cutting inside shards, at sampled keys, would spare those reads. It was not built: it reads the store at creation, and does nothing for ids that are still to come.

## What it does not do

- A hashed tail grows, and a later snapshot reads all of it once for each part. A seek therefore divides the keys anew when that has become dear.
- Runs are even in rows, by the placement server's estimate, and not in writes. Ascending ids in the middle of a large range, as of one table among many, stay in one part.
