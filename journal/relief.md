# Relieving a puller that is over capacity

## The problem

A recut waited until every puller was fresh, which an overloaded one never is, and it gave every machine the same. In `overload/uneven-links.yaml` one link is half the others'.
In `overload/skewed-writes.yaml` the links suffice only if a tenth of the keys is shared out.

## Designs

All runs were on a shared machine with a load of 100 or more on 18 cores, so the figures are rough, and each is one run.

| Design | `skewed-writes` | `uneven-links` |
|---|---|---|
| 1. Check every 5 s, take a quarter of all work from a puller that is overloaded or keeps standbys shed ("Relieve an overloaded puller while it is behind") | Relieved 15 s after the start; the hand-over took 38 s, and the set-up never ended | First relief after 21 s; standing lag p99 4.7 s |
| 2. Check every second, even out the resource that ran short by the reported limits, never shed an awaited slice | Relieved after 10 s; lag up to 9.5 s in one run, p99 0.6 s in a shorter one | First relief after 17 s; p99 1.0 s |
| **3. As 2, but only an overload proves a limit, and shed standbys move nothing** ("Relieve a puller by the resource that ran short") | Relieved after 11 s; p99 2.8 s; the analyst went live at 142 s, where 120 is asked | One relief, after 14 s; p99 0.39 s; live at 62 s |

A trace of the second design showed why it would not settle. A puller reported a limit of 44 Mbit/s for a link of 72, from one passing queue, and kept standbys shed. It was relieved for that,
which overloaded the taker, which had to be relieved in turn. In a tight cluster shed standbys are the normal state, and no reason to move anything.

## What was guessed wrong

- One weight for all work was taken to be enough. Followed shards are a quarter of that weight and cost an outbound link nothing, so an even plan left one link full and another a third full.
- A puller that was to take a slice stood by for it meanwhile, and so could shed it. The first design waited a minute for that to pass.

## What is still open

A puller that is still registering its shards reports too few changes, so the first relief of a cold cluster is inexact and a second follows. Relief also waits for the other pullers to finish registering.
In `skewed-writes` the links are about four fifths full, and the third design moved slices four times in two minutes.
