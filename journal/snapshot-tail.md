# Filling the slots to the end of a snapshot

## The problem

`terabyte.yaml` was not live after 1.34 times its floor, and its last tenth took twice as long as the others.

It needs over 20 cores, so we scaled it down for three. The copy keeps the 24 nodes, and has 3,472 shards of 900 rows, slots of 0.22 MiB/s and a floor of 95 s.
A trial build divides the sizes of pages, and their memory, by 16. Each node's running pages were sampled. Figures are single runs on a busy machine.

## The cause

A job had memory for about 22 pages, and gave each to the node with the fewest reads. Ties went to the lowest id, in every job, so the last nodes were always short.
At the end only they had work left. A copy with 8 nodes hid this: 1.23 before the fix, and 1.20 after.

| Design | Go-live over the floor | With links that carry half of the scan each |
|---|---|---|
| Fewest reads | 1.34 | |
| **Reads in proportion to the shards that wait for each node** | 1.14, 1.13 | 1.10, 1.15 |
| And pullers get slots in proportion to the shards that they have left (`1fe9d2fd`) | 1.16 | 1.12, 1.11 |

The third did make pullers end together, but the snapshot no sooner, so it was removed.
What is left is about 5% between pages, the killed puller, and nodes that leader changes have left with more shards. With three times the shards, the third design took 1.11.
That run also failed `scan_cap`, with 105 ms of waiting work. Its pages take four times as long as the real scenario's, and the cause was not traced.

## The rate and the scan cap

A slot reads at a fixed speed, so pages of 2 MiB need that much memory for every slot. In `cases/snapshot-rate.yaml`, with slots of 0.5 MiB/s, in thousands of rows a second:

| Scan cap | The slots allow | An eighth of a share for a page | **Pages shrink while slots are free** |
|---|---|---|---|
| 6 | 12 | | 12 |
| 18 | 37 | | 36 |
| 54 | 112 | 43 | 99, 110 |

They shrink by feedback, and not by the number of slots, since a store that spends 80 ms on setting up each page wants them large.
Parts needed no change. With consumers of 12,000 rows a second, 1, 4 and 8 parts were sent about 11, 55 and 115 thousand, which includes what filled their buffers.

## Pullers that fail

`pullers-fail.yaml` does not have this cause: its pages are tiny, so a job has memory for a read in every slot. [Its twentieth](scenarios/pullers-fail-small.yaml) was live at 1.34 times the floor.
There the node that had been cut off from a puller ended last, with its slots full. The rest of the loss is [registering again](log-by-slice.md).
