# Priority among backfills

## The problem

Snapshots of one size went oldest first. An urgent one sat at 0% until another was throttled by hand, and an exact one pinned history behind every older rolling one.
Figures are single runs on three cores of a busy machine.

## The options

| Question | Options | Choice |
|---|---|---|
| How priorities share | Strictly: a tiny snapshot waits hours for a large urgent one. By slots held, as classes do: the lower keeps one of six, which is 1.2 times the floor before any other loss. Both by arithmetic alone | **By turns, 31 in 32** |
| What ages | A shard that is past its due time, as for classes: three large snapshots are overdue within seconds, and would take most slots. Also by arithmetic | **A shard in line for four to eight minutes, and a snapshot whose ten minutes are running out** |
| Where an exact snapshot goes | A priority above rolling ones: a huge exact one would block a tiny rolling one | **First in its lane** |

## What each step gave

The figure is the time in which a `high` snapshot goes live behind three large ones, over its own floor.

| Step | `urgent-backfill.yaml`, floor 15 s | Shards of 12 MB, floor 19 s | The same, floor 7.7 s |
|---|---|---|---|
| Turns by priority, and a share of memory that ignores lower ones (`2611288c`) | 1.26, on a dearer stand-in | 1.23 | **1.66, 1.57, 1.71, 1.59** |
| Outranked jobs keep a quarter of a share (`80b58068`) | 1.06, 1.08 | 1.14 | **1.34**, 1.30 |
| No other snapshot | | | 1.28 |

Only the last column's last four runs alternated. The other builds differ in more than this step.
We expected memory to sort itself out, since the gate serves by priority. But a read takes its memory before its slot, so the reads that get no slot keep theirs. The urgent snapshot held 17 to 21 of 24 slots.
A snapshot with a floor of a few seconds can still miss 1.3, since its last pages and the wait for a watermark take two.

In `cases/aging-backfill.yaml`, a snapshot of 100 s behind an urgent one of 1,000 s is live at 488 s.

## Slack

A snapshot was paced only if the slots alone needed over ten minutes. In `cases/two-dozen-snapshots.yaml`, `9638e84` took on 589 s of work as being on time, so any fault would have broken the promise.
A verdict now allows for a quarter more, and that is 478 s.

## A fault in the ranks of recoveries

`starvation.yaml` had not been run since recoveries were [ranked by priority and size](second-copies.md). The bystander's lag p99 was **15.6 s**, against 0.23 s on `9638e84`.
A shard that misses a round after its recovery is registered again, which counted as flapping. That lane never empties, so each rank behind the smaller, churning subscription cost a whole 5 s.

| Build | The bystander's lag p99, in the first minute |
|---|---|
| Ranked | 16.0 s |
| No ranks | 1.2 s |
| **No ranks among flapping shards, and a missed round is no new error** | 0.23 s |

Over the whole scenario it is now 0.19 s. The snapshot is live at 196 s, against 194 s. The churning subscription's own p99, which is not judged, is 31 s against 24 s.
