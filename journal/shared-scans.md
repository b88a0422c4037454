# Reading the store once for many snapshots

## The problem

Each snapshot read the store for itself. In `teams-backfill.yaml` four teams want one table of 11.5 GB, and a pass takes 44 s. The store sent 44.9 GB, and the last team waited for four passes.

## The options

| Option | Verdict |
|---|---|
| Take waiting reads along at the slot, [as history does](shared-history.md) | Not built. A rider must wait for the same key with its memory in hand. A shard of real size has fifty pages, so one that misses a page never meets the others in that shard again |
| One circular scan for each range, to which readers attach | Not built. Readers that overlap in part, or have other parts, need the scan split and joined as they come and go. It also needs rules for whose priority it has, and for when a slow reader is dropped |
| **Every job reads for itself, and hands each page to all who lack it** | Chosen. Any page serves all who can take it, so the bytes hardly depend on who reads what first. Priority and dropping out need no rule |

History keeps its own way. What a catch-up must read depends on its riders, since it spans all of their debts, so they have to be known before the call. A snapshot's page is the same whoever takes it.

## What it gains

Before (`f015dea4`) and after (`4c5f8c97`), three runs each in turn, on 32 cores. The twins are `teams-backfill.yaml` with two teams that start together.

| | Before | After |
|---|---|---|
| Four teams: pages read | 30.0 GB when stopped at 124 s, with two teams unfinished | 19.4 GB, or 1.67 passes |
| The first is live at (the goal is 60 s) | 59.3 to 59.5 s | 57.2 to 59.0 s |
| The last (95 s) | | 87.7 to 89.3 s |
| Twins: passes | 2.01 | 1.01 to 1.02 |
| Both are live at | 98.7 to 99.3 s | 53.0 to 53.3 s |

Six later runs read 1.67 passes too, but **two missed the first goal**, with 60.5 and 61.8 s. See the memory of the first, below.

| Other cases | Passes | Apart | |
|---|---|---|---|
| `sharing/many-teams.yaml`, six runs on 32 cores | 1.90 | 7.1 | The urgent one took 1.14 passes, and the slow one 97 s where its consumer needs 96 |
| `sharing/uneven.yaml`, two runs on four cores | 2.1 | 7.3 | Most fast consumers missed 5 to 8% of the pages that they could have had |
| Four on 9,000 small shards, one run | 1.004 | 4 | Live in 1.14 times the floor, as one alone is. Pullers took 21 s of CPU against 15 |

## Each rule by itself

Each was switched off in the tests of `backfill`, whose store needs 11 s for a pass.

| Without | Result | With it |
|---|---|---|
| Choosing a timestamp that suits others | 1.96 passes, if one's changes are 3 s behind or it is exact | Under 1.1 |
| Progress by key range as the limit of that choice | 2.00 passes beside an open transaction | Under 1.15 |
| Remembering changes for a companion's sake | A rolling leg takes none of an exact one's pages | All |
| Leaving a page to the read that is under way | 1.11 passes for twins, and no more: the older has nearly all slots anyway | Under 1.1 |
| Beginning where another has come to | An urgent latecomer delays the first to 16.2 s | Under 13.8 s |
| Ranking shared reads first | The same, 16.5 s, if the latecomer has two legs | Under 13.8 s |

**The memory of the first.** Every job had an equal share, so each snapshot that queued up took memory from the one in turn, and then the slots that it could not fill. That was so before sharing too.
With four exact snapshots of half that table, a pass of 22 s took the first 35 s. With up to three shares it took 27 s. At a quarter of its size, the first team of `teams-backfill.yaml` is now live at 53.7 s, against 59.8 s before this and other changes.
That is one run each, on four busy cores. In one later run of the full scenario, the first was live at 54.5 s.

## What lost

- **Letting a job that keeps up take bursts beyond its share** (`b02fa04c`). We expected an urgent job's large pages to overflow the others. `many-teams.yaml` read 1.90 passes with and without, three runs each.
- **Giving a shared read the rank of the oldest snapshot that wants it** (`f16f919b`), so that younger jobs would lend it their memory. In a model with 18 slots the first took 18.2 to 19.1 s, against 17.9 to 18.6 without.

## What we got wrong

- We guessed that an urgent latecomer would cost the first snapshot nothing. In `many-teams.yaml` the goal was 62 s, and it ends with the urgent one, at 72 s. Later arrivals want every page, so all of the urgent one's reads count as shared, and none is preferred.
  The next two goals, 75 and 87 s, came out as 79 to 86 and 89 to 91. In `uneven.yaml`, 65 and 95 s came out as 83 and 102, and the urgent one took 1.5 times its floor and not 1.3. Those goals were loosened and then restored on review, so both files miss them.
  There a snapshot with 1% left waited 17 s behind an older one with 25% left: a lane goes by age.
- A newcomer shares nothing for its first second or two. Its start is later than the others' progress until the store has resolved it. Having them read at its start would make them wait for that instead, so it was not built.
- The campaign first got large snapshots to share with. But faults scatter legs over pullers, and a rolling leg that is opened again can no longer take an exact one's pages. Ten of 41 seeds then missed the 30 s, with nodes that owed 25 to 40 s of pages.
  With smaller ones 7 of 59 other seeds still missed it, by 2 to 14 s, played four at once on four cores. No row was wrong in any. The first sizes were restored on review, since a fault test must not be eased.
- Three tests passed with their rule switched off, or never met it. The legs' model has seven keys, so its overlays never forgot one.
