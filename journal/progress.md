# Progress that never falls back

## The problem

Progress was the shards that open legs had read, added to the acknowledged ones. In `real-size.yaml` it stood at 22% for three minutes, and later swung between 47% and 95%,
since a leg's count goes with the leg. A shard counted as done once its first key was, so one 96 MiB shard showed 100% at once.

## Options

| Option | Verdict |
|---|---|
| Remember the highest figure shown | Not built. Each puller would have its own, and forget it at a restart |
| Interpolate the position's key within its shard | Not built. Keys are decimal text as often as numbers, and a shard's bounds say little of where its rows are |
| Count the keys first | Not built. It reads the store twice |
| **Count rows in the position, and take totals from the placement server** | Chosen |

A position carries the rows and bytes delivered so far, so the acknowledged figures only rise, and every puller has the same. The census asks the placement server for the size of
at most 32 runs of shards. The owed keys give two bounds, the bytes of the shards that are finished and of those that are begun, and the rows place the share between them.
Each of the three only rises, so their median does; a property test plays ragged scans against wrong sizes.

The price is that a consumer that never acknowledges shows no progress. Its estimate still uses the legs.

## Measured

The stand-in's sizes are off by up to 10%, as real ones are.

| Scenario | Worst error of the estimate | Bound |
|---|---|---|
| `cases/large-shard-progress.yaml` | 5.7 and 7.0 s while the scan kept its consumer's pace; 11 to 17 s on a loaded machine, where the traced runs halved their pace after 10 s | 8 s |
| `scan-status.yaml` | 0.14 to 0.25 s | 3 s |

## What was guessed wrong

- The first version called a snapshot finished when its legs were. Buffers hold seconds of a slow consumer's rows, so it now waits for the acknowledgement.
- The store has no measured cost until a whole shard is read, so one large shard had no estimate. Its own pace so far stands in, less a second for the acknowledgement's age.
- The placement server sizes a small shard as 1 MiB, which would make Larkspur's 6 GB look like 440 GiB. Such shards count for no bytes, and the mean row so far stands in. Doing that only when every shard was small left Larkspur's total seven times too low.
